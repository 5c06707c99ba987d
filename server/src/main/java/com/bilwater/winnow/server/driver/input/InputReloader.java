package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.statistics.SketchOptions;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ListingPurpose;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.output.BlockRange;
import com.bilwater.winnow.server.driver.output.JobStorage;
import com.bilwater.winnow.server.driver.schedule.InputRecovery;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loads part of an accepted input again while all of its replicas are unavailable.
 *
 * <p>The source is listed again for this, so a successor driver can reload too, and no driver keeps
 * a listing after acceptance. The source may have been deleted or changed since, so a reload counts
 * only if it reproduces the digest of the accepted task. It stores only the lost blocks' records,
 * so the input takes no more space than was planned. The log still names the accepted blocks.
 *
 * <p>The source may also return, so it is listed again for as long as the job waits.
 */
public final class InputReloader implements InputRecovery {
  private static final long MAX_RETRY_DELAY_MILLIS = 5000;

  /** The source of an accepted load task. */
  private record TaskSource(LoadedSource source, SourceExtent extent) {}

  /** A task that stores the records of {@code lostBlocks} of {@code acceptedTask}, in order. */
  private record Reload(Task acceptedTask, Task task, List<Block> lostBlocks, int sourceHash) {
    boolean hasFailed() {
      return task.getFailure() != null
          || (task.isFinished() && task.getOutput().digest() != acceptedTask.getOutput().digest());
    }

    boolean isNeeded() {
      return !lostBlocks.stream().allMatch(Block::isAvailable);
    }
  }

  /** The position of a lost block's records in the output of a reload. */
  private record Replacement(Reload reload, OutputKind kind, long offset) {}

  /** The failed tries to reload one task. */
  private static final class Failures {
    String message = "";

    /** The hash of the last file ranges that had other records, which are not read again. */
    @Nullable Integer changedSourceHash;

    /**
     * The wait clock's time from which no reload starts. A reload's writes restart the job's wait
     * timeout, so reloads that keep failing need a timeout of their own.
     */
    long deadlineMillis = Long.MAX_VALUE;
  }

  private final DriverContext context;
  private final WorkerTable workers;
  private final JobStorage storage;
  private final TaskScheduler scheduler;
  private final List<Reload> reloads = new ArrayList<>();
  private final Map<Block, Replacement> replacementsByBlock = new HashMap<>();

  /** The tasks that wait for a listing of their source. */
  private final Set<Task> requestedTasks = new LinkedHashSet<>();

  private final Map<Task, Failures> failuresByTask = new HashMap<>();
  private long nextListingMillis;

  /** By task index; empty until the input is accepted. */
  private List<TaskSource> taskSources = List.of();

  private @Nullable SourceLocator locator;
  private @Nullable LoadedSource listedSource;

  public InputReloader(
      DriverContext context, WorkerTable workers, JobStorage storage, TaskScheduler scheduler) {
    this.context = context;
    this.workers = workers;
    this.storage = storage;
    this.scheduler = scheduler;
  }

  public void enableReloads(List<LoadedSource> sources) {
    taskSources =
        sources.stream()
            .flatMap(
                source -> source.extents().stream().map(extent -> new TaskSource(source, extent)))
            .toList();
  }

  /** Deletes the reloaded records whose accepted blocks are available again. */
  public void discardUnneededReloads() {
    for (Reload reload : List.copyOf(reloads)) {
      if (!reload.isNeeded()) {
        discardReload(reload);
      } else if (isUsable(reload) && reload.lostBlocks().stream().anyMatch(Block::isAvailable)) {
        reload.lostBlocks().stream()
            .filter(Block::isAvailable)
            .forEach(replacementsByBlock::remove);
        reload.lostBlocks().removeIf(Block::isAvailable);
        Set<Block> neededBlocks = streamReplacingBlocks(reload).collect(Collectors.toSet());
        reload.task().stage.getBlocks(_ -> true).stream()
            .filter(block -> !neededBlocks.contains(block))
            .forEach(storage.blocks::retireBlock);
      }
    }
  }

  private boolean isUsable(Reload reload) {
    return reload.task().isFinished()
        && !reload.hasFailed()
        && streamReplacingBlocks(reload).allMatch(Block::isAvailable);
  }

  /** Returns the blocks of a finished reload that have records of its lost blocks. */
  private Stream<Block> streamReplacingBlocks(Reload reload) {
    return reload.lostBlocks().stream()
        .flatMap(
            lost ->
                sliceReplacement(
                    Objects.requireNonNull(replacementsByBlock.get(lost)),
                    new BlockRange(lost, 0, lost.getInfo().recordCount()))
                    .stream())
        .map(BlockRange::block);
  }

  @Override
  public void requestReload(Task task) {
    if (!taskSources.isEmpty()
        && getLocation(task) != null
        && reloads.stream()
            .noneMatch(reload -> reload.acceptedTask().equals(task) && !isUsable(reload))
        && requestedTasks.add(task)) {
      context.requestAdvance();
    }
  }

  @Override
  public boolean isReloading(Task task) {
    return reloads.stream()
        .anyMatch(
            reload ->
                reload.acceptedTask().equals(task)
                    && !reload.task().isFinished()
                    && !reload.hasFailed());
  }

  @Override
  public @Nullable String findFailureMessage(Task task) {
    Failures failures = failuresByTask.get(task);
    return failures == null ? null : failures.message;
  }

  private Failures recordFailure(Task task, String message) {
    delayListing();
    Failures failures = failuresByTask.computeIfAbsent(task, _ -> new Failures());
    failures.message = message;
    return failures;
  }

  private void delayListing() {
    nextListingMillis =
        context.getTimeMillis()
            + Math.min(MAX_RETRY_DELAY_MILLIS, context.settings.waitTimeoutMillis() / 4);
  }

  private void recordFailedReload(Reload reload) {
    Reason reason = reload.task().getFailure();
    Failures failures =
        recordFailure(
            reload.acceptedTask(),
            reason == null
                ? "It has other records than at the job's acceptance"
                : reason.message());
    failures.changedSourceHash = reason == null ? reload.sourceHash() : null;
    failures.deadlineMillis =
        Math.min(
            failures.deadlineMillis,
            context.getWaitClockMillis() + context.settings.waitTimeoutMillis());
  }

  private @Nullable String getLocation(Task task) {
    return taskSources.get(task.index).source().location();
  }

  @Override
  public List<BlockRange> replaceLostRanges(List<BlockRange> ranges) {
    return reloads.isEmpty()
        ? ranges
        : ranges.stream().flatMap(range -> replaceLostRange(range).stream()).toList();
  }

  private List<BlockRange> replaceLostRange(BlockRange range) {
    Replacement replacement = replacementsByBlock.get(range.block());
    if (replacement == null || range.block().isAvailable() || !isUsable(replacement.reload())) {
      return List.of(range);
    }
    return sliceReplacement(replacement, range);
  }

  private static List<BlockRange> sliceReplacement(Replacement replacement, BlockRange range) {
    return BlockRange.sliceStream(
        replacement.reload().task().getBlocks(replacement.kind()),
        replacement.offset() + range.firstRecord(),
        range.recordCount());
  }

  private boolean needsReload(Block block) {
    return !block.isAvailable() && !replacementsByBlock.containsKey(block);
  }

  /**
   * Starts the requested reloads, and discards those that have failed, are lost or are unneeded.
   */
  public void checkReloads() {
    requestedTasks.removeIf(task -> streamBlocks(task).noneMatch(this::needsReload));
    failuresByTask.keySet().removeIf(task -> streamBlocks(task).allMatch(Block::isAvailable));
    if (requestedTasks.isEmpty()) {
      stopListing();
    } else if (locator != null || context.getTimeMillis() >= nextListingMillis) {
      advanceListing();
    }
    for (Reload reload : List.copyOf(reloads)) {
      if (reload.hasFailed()) {
        recordFailedReload(reload);
        discardReload(reload);
      } else if (reload.task().isFinished()
          ? !isUsable(reload)
          : !reload.isNeeded() || hasLostHolders(reload.task())) {
        discardReload(reload);
      } else if (reload.task().isFinished()) {
        failuresByTask.remove(reload.acceptedTask());
      }
    }
  }

  private static Stream<Block> streamBlocks(Task task) {
    return task.getStreams().values().stream().flatMap(List::stream);
  }

  private static boolean hasLostHolders(Task reload) {
    List<WorkerState> holders = reload.getRequiredWorkers();
    return !holders.isEmpty() && holders.stream().allMatch(WorkerState::isDown);
  }

  private void advanceListing() {
    if (locator == null) {
      Task first = requestedTasks.iterator().next();
      listedSource = taskSources.get(first.index).source();
      String location = Objects.requireNonNull(getLocation(first));
      locator =
          new SourceLocator(
              context,
              workers,
              storage,
              scheduler,
              location,
              listedSource.getSelection(),
              ListingPurpose.RELOAD);
    }
    SourceSet sources;
    String failureMessage = "A file is missing or has become shorter";
    try {
      sources = locator.findSources();
    } catch (WinnowException failure) {
      context.logEvent("cannot list its source for a reload: " + failure.getMessage());
      failureMessage = failure.getReason().message();
      sources = SourceSet.createShared(List.of(), null);
    }
    if (sources == null) {
      return;
    }
    Map<Long, Integer> partIndexes = SourceExtent.indexParts(sources);
    for (Task task : List.copyOf(requestedTasks)) {
      if (taskSources.get(task.index).source().equals(listedSource)) {
        requestedTasks.remove(task);
        TaskSource taskSource = taskSources.get(task.index);
        List<SourceSet.FileRange> ranges = taskSource.extent().findRanges(sources, partIndexes);
        if (ranges.isEmpty()) {
          recordFailure(task, failureMessage);
        } else if (canRetryReload(task, ranges)) {
          startReload(task, taskSource.source(), ranges, locator.getAccess());
        } else {
          delayListing();
        }
      }
    }
    stopListing();
  }

  private boolean canRetryReload(Task task, List<SourceSet.FileRange> ranges) {
    Failures failures = failuresByTask.get(task);
    return failures == null
        || (context.getWaitClockMillis() < failures.deadlineMillis
            && !Objects.equals(failures.changedSourceHash, ranges.hashCode()));
  }

  private void startReload(
      Task task, LoadedSource source, List<SourceSet.FileRange> ranges, SourceAccess access) {
    SourceTask.Source readSource =
        SourceTask.Source.describeRanges(ranges, Long.MAX_VALUE, null, access);
    context.logEvent(task.getLabel() + " is reloaded because its output is unavailable");
    Stage stage = Stage.createReload();
    List<TaskWork.StreamRange> skippedRanges = new ArrayList<>();
    Task reloadTask =
        new SourceTask(
            stage,
            readSource,
            source.inspection(),
            worker ->
                new TaskWork.LoadInput(
                    source.inspection(),
                    SourceSet.locateSplits(SourceSet.removeChangeTimes(ranges), worker, null),
                    source.kind(),
                    new SketchOptions(context.assignment.spec().seed(), false),
                    skippedRanges),
            _ -> {});
    stage.tasks.add(reloadTask);
    Reload reload = new Reload(task, reloadTask, new ArrayList<>(), ranges.hashCode());
    task.getStreams()
        .keySet()
        .forEach(kind -> skippedRanges.addAll(assignLostBlocks(reload, kind)));
    reloads.add(reload);
    scheduler.submitInputRecovery(reloadTask);
  }

  /** Assigns the lost blocks of one stream to {@code reload}, and returns the others' ranges. */
  private List<TaskWork.StreamRange> assignLostBlocks(Reload reload, OutputKind kind) {
    List<TaskWork.StreamRange> skippedRanges = new ArrayList<>();
    long acceptedOffset = 0;
    long reloadOffset = 0;
    for (Block block : reload.acceptedTask().getBlocks(kind)) {
      long recordCount = block.getInfo().recordCount();
      if (needsReload(block)) {
        reload.lostBlocks().add(block);
        replacementsByBlock.put(block, new Replacement(reload, kind, reloadOffset));
        reloadOffset += recordCount;
      } else {
        skippedRanges.add(
            new TaskWork.StreamRange(kind, acceptedOffset, acceptedOffset + recordCount));
      }
      acceptedOffset += recordCount;
    }
    return skippedRanges;
  }

  private void stopListing() {
    if (locator != null) {
      locator.discardListing();
      locator = null;
      context.environment.getListingBudget().releaseReservation(context.lease);
    }
  }

  private void discardReload(Reload reload) {
    reloads.remove(reload);
    reload.lostBlocks().forEach(replacementsByBlock::remove);
    scheduler.withdrawTask(reload.task());
    reload.task().stage.getBlocks(_ -> true).forEach(storage.blocks::retireBlock);
  }
}
