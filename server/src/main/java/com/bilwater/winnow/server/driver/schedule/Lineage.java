package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.output.BlockRange;
import com.bilwater.winnow.server.driver.output.BlockTable;
import com.bilwater.winnow.server.driver.output.Replicator;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Maps runs to the blocks that hold them now, and recomputes the ones that are lost.
 *
 * <p>A run is a record range of a task's stream, and every attempt writes the same stream. So a
 * rerun's blocks replace the lost ones without any change to the plans that read them. A rerun
 * whose own inputs are lost or retired recomputes those first, back to the loaded input.
 */
public final class Lineage {
  private static final long RERUN_BYTES_PER_MILLI = 80_000;
  private static final long DEGRADED_BYTES_PER_MILLI = 5_000;

  /** The expected delay of reading anything from a degraded worker. */
  private static final long DEGRADED_READ_MILLIS = 1000;

  /** While a commit waits for one block, the others are checked for losses at this rate. */
  private static final int SCANNED_BLOCKS_PER_MILLI = 50;

  private final DriverContext context;
  private final BlockTable blocks;
  private final TaskScheduler scheduler;
  private final Replicator replicator;
  private final InputRecovery reloader;
  private final List<Stage> stages = new ArrayList<>();

  /** The stage that will be added next, once some of its runs are in use. */
  private @Nullable Stage runningStage;

  private int lastRetiredStageIndex;
  private Supplier<Set<Block>> liveBlocks = Set::of;

  public Lineage(
      DriverContext context,
      BlockTable blocks,
      TaskScheduler scheduler,
      Replicator replicator,
      InputRecovery reloader) {
    this.context = context;
    this.blocks = blocks;
    this.scheduler = scheduler;
    this.replicator = replicator;
    this.reloader = reloader;
  }

  /** Appends a finished stage, the load first, and returns its output. */
  public StageOutput addStage(Stage stage) {
    stage.index = stages.size();
    stages.add(stage);
    scheduler.adoption.addStage(stage);
    return stage.createOutput();
  }

  /** Returns the output of the first tasks of the stage that will be added next. */
  public StageOutput readPartialOutput(Stage stage) {
    runningStage = stage;
    return stage.createPartialOutput(stages.size());
  }

  public List<Stage> getStages() {
    return stages;
  }

  /** Returns the index of the reduce stage of the first finished round that is not committed. */
  public int findUncommittedStageIndex() {
    int stageIndex = lastRetiredStageIndex + 2;
    return stageIndex < stages.size() ? stageIndex : Stage.UNFINISHED_INDEX;
  }

  /** Retires the output of the rounds' stages up to {@code lastStageIndex}, except live blocks. */
  public void retireOutputs(int lastStageIndex, Supplier<Set<Block>> newLiveBlocks) {
    lastRetiredStageIndex = lastStageIndex;
    liveBlocks = newLiveBlocks;
    List<Task> reruns =
        scheduler.getActiveTasks().stream()
            .filter(task -> task.stage.index > 0 && task.stage.index <= lastStageIndex)
            .toList();
    // Later stages read only the input and the live blocks.
    if (!reruns.isEmpty() && liveBlocks.get().stream().allMatch(Block::isAvailable)) {
      reruns.forEach(scheduler::withdrawTask);
    }
    retireRecomputedOutputs();
  }

  /** Retires the output of retired stages that is neither live nor read by an unfinished task. */
  public void retireRecomputedOutputs() {
    Set<Block> unusedBlocks = new LinkedHashSet<>();
    for (int index = 1; index <= lastRetiredStageIndex; index++) {
      stages.get(index).getBlocks(_ -> true).stream()
          .filter(block -> !block.isRetired())
          .forEach(unusedBlocks::add);
    }
    unusedBlocks.removeAll(liveBlocks.get());
    for (Task task : scheduler.getActiveTasks()) {
      if (task.stage.index <= lastRetiredStageIndex
          && !unusedBlocks.isEmpty()
          && task instanceof RunTask reader) {
        unusedBlocks.removeAll(reader.getInputBlocks());
      }
    }
    unusedBlocks.forEach(blocks::retireBlock);
  }

  private Task getProducer(Run run) {
    Stage stage =
        run.stage() < stages.size()
            ? stages.get(run.stage())
            : Objects.requireNonNull(runningStage);
    return stage.tasks.get(run.task());
  }

  public List<BlockRange> getRanges(Run run) {
    return reloader.replaceLostRanges(getStoredRanges(run));
  }

  private List<BlockRange> getStoredRanges(Run run) {
    Task producer = getProducer(run);
    return BlockRange.sliceStream(
        producer.getBlocks(run.kind()),
        producer.stage.getStreamPosition(producer, run.offset()),
        run.recordCount());
  }

  public Set<Block> getBlocks(List<Run> runs) {
    Set<Block> runBlocks = new LinkedHashSet<>();
    runs.forEach(run -> getRanges(run).forEach(range -> runBlocks.add(range.block())));
    return runBlocks;
  }

  public long estimateBytes(List<Run> runs) {
    long byteCount = 0;
    for (Run run : runs) {
      for (BlockRange range : getRanges(run)) {
        byteCount += range.estimateBytes();
      }
    }
    return byteCount;
  }

  public List<TaskWork.LocatedRun> locateRuns(List<Run> runs) {
    return locateRuns(runs, Block::getAddresses);
  }

  boolean isAnyReplaced(List<Run> runs) {
    return runs.stream().anyMatch(run -> getProducer(run).outputReplaced);
  }

  /**
   * Locates the runs that may have moved. It omits the holders of unavailable blocks, for each of
   * which a reader would wait a timeout.
   */
  List<TaskWork.LocatedRun> locateRecomputedRuns(List<Run> runs) {
    return locateRuns(
        runs.stream().filter(this::mayHaveMoved).toList(),
        block -> block.isAvailable() ? block.getAddresses() : List.of());
  }

  /** A run of a silent worker may have been copied or reloaded instead of recomputed. */
  private boolean mayHaveMoved(Run run) {
    return getProducer(run).rerunRequested
        || getStoredRanges(run).stream()
            .flatMap(range -> range.block().listWorkers().stream())
            .anyMatch(worker -> !worker.isResponsive());
  }

  private List<TaskWork.LocatedRun> locateRuns(
      List<Run> runs, Function<Block, List<String>> addressFinder) {
    List<TaskWork.LocatedRun> locatedRuns = new ArrayList<>(runs.size());
    for (Run run : runs) {
      List<BlockSlice> slices = new ArrayList<>(1);
      for (BlockRange range : getRanges(run)) {
        slices.add(range.toSlice(addressFinder.apply(range.block())));
      }
      locatedRuns.add(new TaskWork.LocatedRun(run, slices));
    }
    return locatedRuns;
  }

  /** Returns whether {@code runs} can be read, and starts the recovery of those that cannot. */
  public boolean ensureAvailable(List<Run> runs) {
    boolean available = true;
    for (Run run : runs) {
      for (BlockRange range : getRanges(run)) {
        Task producer = getProducer(run);
        available &= ensureAvailable(producer, range.block());
      }
    }
    return available;
  }

  /**
   * Returns whether readers wait for a rerun, because that should take less time than reading
   * {@code block} from a degraded worker.
   */
  private boolean awaitsRerun(Task producer, Block block) {
    if (block.hasReliableHolder()
        || !producer.canRerunElsewhere()
        || (!producer.stage.durable && producer.stage.index <= lastRetiredStageIndex)) {
      return false;
    }
    if (producer.rerunDeadlineMillis < 0) {
      long outputBytes = producer.getStreams().values().stream().mapToLong(Block::countBytes).sum();
      long rerunMillis = producer.getWorkBytes() / RERUN_BYTES_PER_MILLI;
      boolean worthwhile =
          rerunMillis <= DEGRADED_READ_MILLIS + outputBytes / DEGRADED_BYTES_PER_MILLI;
      producer.rerunDeadlineMillis =
          worthwhile ? context.getTimeMillis() + 2 * (rerunMillis + DEGRADED_READ_MILLIS) : 0;
    }
    if (context.getTimeMillis() >= producer.rerunDeadlineMillis) {
      return false;
    }
    scheduler.rerunTask(producer, block);
    return true;
  }

  private boolean ensureAvailable(Task producer, Block block) {
    if (block.isAvailable()) {
      return !awaitsRerun(producer, block);
    }
    if (producer.rerunnable) {
      scheduler.rerunTask(producer, block);
    } else {
      reloader.requestReload(producer);
      List<String> ids = block.listWorkers().stream().map(worker -> worker.getInfo().id()).toList();
      String failure = reloader.findFailureMessage(producer);
      if (context.isDiskWaitUnlimited() && reloader.isReloading(producer)) {
        context.postponeWaitTimeout();
        failure = "its reload waits for workers with free disk space";
      }
      context.reportWait(
          ErrorCode.INPUT_LOST,
          "a replica of input block "
              + block.getId()
              + (ids.isEmpty() ? "" : ", last seen on " + ids)
              + (failure == null ? "" : ", or for its source: " + failure));
    }
    return false;
  }

  /** Returns whether the round output of {@code stage} is replicated, and recovers what is lost. */
  public boolean ensureReplicated(Stage stage) {
    Block awaited = stage.unreplicatedBlock;
    if (awaited != null
        && context.getTimeMillis() < stage.nextReplicationScanMillis
        && awaited.isAvailable()
        && !replicator.isReplicated(awaited)) {
      return false;
    }
    stage.unreplicatedBlock = null;
    int blockCount = 0;
    for (Task task : stage.tasks) {
      for (Map.Entry<OutputKind, List<Block>> stream : task.getStreams().entrySet()) {
        for (Block block : stream.getKey().isShuffle() ? List.<Block>of() : stream.getValue()) {
          blockCount++;
          if (!replicator.isReplicated(block)) {
            stage.unreplicatedBlock = block;
            ensureAvailable(task, block);
          }
        }
      }
    }
    stage.nextReplicationScanMillis =
        context.getTimeMillis() + blockCount / SCANNED_BLOCKS_PER_MILLI;
    if (stage.unreplicatedBlock != null) {
      stage.unreplicatedBlock.listConfirmedWorkers().stream()
          .findFirst()
          .ifPresent(context.timeline::recordAwaitedHolder);
    }
    return stage.unreplicatedBlock == null;
  }
}
