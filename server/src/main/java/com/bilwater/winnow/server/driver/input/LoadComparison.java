package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.statistics.SketchOptions;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads a loaded input again, from one copy of each file, and refuses it if the records differ.
 * That replaces the proof by change times, which a hard link or a copy on each worker invalidates.
 */
final class LoadComparison {
  private final DriverContext context;
  private final WorkerTable workers;
  private final TaskScheduler scheduler;
  private final SourceLoader loader;
  private final Set<WorkerState> readers = new HashSet<>();
  private final Set<WorkerState> failedReaders = new HashSet<>();
  private @Nullable WinnowException lastFailure;

  /** The inspection, and then one task per load task. */
  private @Nullable Stage stage;

  private boolean finished;

  LoadComparison(
      DriverContext context, WorkerTable workers, TaskScheduler scheduler, SourceLoader loader) {
    this.context = context;
    this.workers = workers;
    this.scheduler = scheduler;
    this.loader = loader;
  }

  /** Returns whether the finished {@code loadTasks}, one per group, have been reproduced. */
  boolean compareLoad(List<List<SourceSet.FileRange>> groups, List<Task> loadTasks) {
    if (finished || (stage == null && !submitTasks(groups)) || !checkTasks()) {
      return finished;
    }
    List<Task> tasks = Objects.requireNonNull(stage).tasks;
    TaskWork.Inspection repeated =
        tasks.getFirst().decodeSummary(TaskWork.InspectionSummary.class).inspection();
    if (repeated == null
        || !repeated.schema().equals(loader.getSchema())
        || !Arrays.equals(repeated.layout(), loader.getInspection().layout())) {
      throw createChanged(loader.getLocator().getLocation());
    }
    for (int index = 0; index < groups.size(); index++) {
      if (tasks.get(index + 1).getOutput().digest() != loadTasks.get(index).getOutput().digest()) {
        List<SourceSet.FileRange> group = groups.get(index);
        throw createChanged(
            group.getFirst().part().file().location()
                + (group.size() > 1 ? " or a following part" : ""));
      }
    }
    finished = true;
    return true;
  }

  private static WinnowException createChanged(String location) {
    return new WinnowException(
        ErrorCode.INPUT_CHANGED,
        location
            + " was rewritten during loading or differs between workers, although its size and"
            + " modification time are equal; submit the job again when all copies are complete");
  }

  /** Returns whether all tasks have finished, and discards them if they need another reader. */
  private boolean checkTasks() {
    Stage running = Objects.requireNonNull(stage);
    try {
      if (running.checkFinished()) {
        return true;
      }
      if (readers.stream().noneMatch(WorkerState::isLost)
          && running.tasks.stream().noneMatch(this::needsOtherReader)) {
        return false;
      }
    } catch (WinnowException failure) {
      if (!SourceAccess.isAccessFailure(failure.getCode())) {
        throw failure;
      }
      lastFailure = failure;
    }
    running.tasks.stream()
        .filter(task -> task.getFailure() != null || task.isInputUnresponsive())
        .forEach(task -> failedReaders.addAll(task.getFailedWorkers()));
    withdrawTasks();
    context.requestAdvance();
    return false;
  }

  /** A reader that has failed before is the last choice, so its task waits for its timeout. */
  private boolean needsOtherReader(Task task) {
    return task.isInputUnresponsive() && !failedReaders.containsAll(task.getFailedWorkers());
  }

  void withdrawTasks() {
    finished = false;
    if (stage != null) {
      stage.tasks.forEach(scheduler::withdrawTask);
      stage = null;
    }
  }

  /** Returns false while a part has no responsive reader. */
  private boolean submitTasks(List<List<SourceSet.FileRange>> groups) {
    Map<List<WorkerState>, WorkerState> readersByHolders = new HashMap<>();
    for (SourcePart part : loader.getSources().parts()) {
      if (readersByHolders.computeIfAbsent(part.holders(), this::chooseReader) == null) {
        context.reportWait(
            ErrorCode.INSUFFICIENT_WORKERS, "a worker that can read " + part.file().location());
        return false;
      }
    }
    readers.clear();
    readers.addAll(readersByHolders.values());
    UnaryOperator<SourcePart> selectCopy =
        part ->
            part.holders().isEmpty()
                ? part
                : part.retainCopy(Objects.requireNonNull(readersByHolders.get(part.holders())));
    WorkerState sharedReader = readersByHolders.get(List.of());
    stage = new Stage("comparing the loaded records", Stage.Output.NONE);
    List<SourcePart> inspectedParts = loader.listInspectedParts().stream().map(selectCopy).toList();
    addTask(
        List.of(new SourceSet.FileRange(inspectedParts.getFirst(), 0, 0)),
        sharedReader,
        worker -> loader.createInspectionWork(inspectedParts, worker),
        null);
    for (List<SourceSet.FileRange> group : groups) {
      List<SourceSet.FileRange> ranges =
          group.stream()
              .map(
                  range ->
                      new SourceSet.FileRange(
                          selectCopy.apply(range.part()), range.start(), range.end()))
              .toList();
      addTask(ranges, sharedReader, worker -> createDigestWork(ranges, worker), _ -> {});
    }
    scheduler.submitStage(stage);
    return true;
  }

  private @Nullable WorkerState chooseReader(List<WorkerState> holders) {
    WorkerState clientFileWorker = loader.getLocator().getClientFileWorker();
    if (clientFileWorker != null) {
      if (clientFileWorker.isLost() || failedReaders.contains(clientFileWorker)) {
        // The client then uploads, because another worker may have other files.
        throw new WinnowException(
            ErrorCode.INPUT_UNREADABLE,
            clientFileWorker.getInfo().id() + " no longer reads the client's files");
      }
      return clientFileWorker;
    }
    WorkerState reader =
        (holders.isEmpty() ? workers.getRing() : holders)
            .stream()
                .filter(WorkerState::isResponsive)
                .min(
                    Comparator.<WorkerState, Boolean>comparing(failedReaders::contains)
                        .thenComparing(WorkerState::getHealth)
                        .thenComparingInt(worker -> -worker.getInfo().slotCount()))
                .orElse(null);
    if (lastFailure != null && failedReaders.contains(reader)) {
      throw lastFailure;
    }
    return reader;
  }

  private void addTask(
      List<SourceSet.FileRange> ranges,
      @Nullable WorkerState sharedReader,
      Function<WorkerState, TaskWork> workFactory,
      @Nullable Consumer<byte[]> summaryConsumer) {
    SourceTask.Source source =
        sharedReader == null
            ? SourceTask.Source.describeRanges(
                ranges, Long.MAX_VALUE, null, loader.getLocator().getAccess())
            : new SourceTask.Source(
                SourceSet.countBytes(ranges), ranges, List.of(sharedReader), null, null);
    Objects.requireNonNull(stage)
        .tasks
        .add(new SourceTask(stage, source, loader.getInspection(), workFactory, summaryConsumer));
  }

  /** Returns a load that stores no record. */
  private TaskWork createDigestWork(List<SourceSet.FileRange> ranges, WorkerState worker) {
    return new TaskWork.LoadInput(
        loader.getInspection(),
        SourceSet.locateSplits(ranges, worker, null),
        loader.getOutputKind(),
        new SketchOptions(context.assignment.spec().seed(), false),
        List.of(new TaskWork.StreamRange(loader.getOutputKind(), 0, Long.MAX_VALUE)));
  }
}
