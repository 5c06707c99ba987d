package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.TaskIdentity;
import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.output.Block;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A unit of work, its attempts, and the output of the one attempt that counts. */
public abstract class Task {
  /** Bounds the heap of a task that is retried on full disks without a timeout. */
  private static final int MAX_FAILED_WORKERS = 1024;

  /** A listing or an inspection has no peers, and a mount may hang on one worker only. */
  private static final long MAX_METADATA_TASK_MILLIS = 2000;

  /** What an attempt needs on its worker. */
  public record Resources(long memoryBytes, long bufferedRecords, int maxThreadCount) {
    private static final long MAX_STREAMING_RECORDS = 1 << 17;

    /** Returns whether {@code worker} has the task memory, and the heap for every split. */
    public boolean fitsWorker(WorkerInfo worker) {
      return memoryBytes <= worker.taskMemoryBytes()
          && maxThreadCount <= WorkerInfo.getMaxSplitCount(worker.slotCount());
    }

    /** Returns the resources of a task that only passes records through its buffers. */
    public static Resources createStreaming(RecordCap cap) {
      return createStreaming(cap, MAX_STREAMING_RECORDS);
    }

    public static Resources createStreaming(RecordCap cap, long maxRecords) {
      return new Resources(0, Math.min(maxRecords, cap.bufferedRecords() / 2), 1);
    }
  }

  public final Stage stage;
  public final int index;

  /** The attempts that have neither ended nor been cancelled. */
  public final List<TaskAttempt> attempts = new ArrayList<>(0);

  // A load can have tens of thousands of tasks, so these collections are immutable and usually
  // empty or shared.
  private List<WorkerState> failedWorkers = List.of();
  private Map<OutputKind, List<Block>> streams = Map.of();

  /** The unavailable blocks for which the task is being rerun. */
  List<Block> missingBlocks = List.of();

  /** Set when it is submitted, unless no driver can adopt its output. */
  @Nullable TaskIdentity identity;

  @Nullable TaskOutput output;
  @Nullable WorkerState outputWorker;

  /** The worker of the first attempt, which has delayed the task if another one finishes it. */
  @Nullable WorkerState firstWorker;

  /**
   * A worker that has read the same source, and so has it cached or is connected to its holders.
   */
  @Nullable WorkerState sourceReader;

  @Nullable Reason failure;

  /** The last failure, if the input did not respond and no attempt has made progress since. */
  @Nullable Reason inputTimeout;

  /** The last failure, if it ends the task unless an untried worker succeeds. */
  @Nullable Reason accessFailure;

  /** The consecutive failures on full disks. */
  int diskFailureCount;

  /** The last failure, if it had an external cause and no attempt has made progress since. */
  @Nullable Reason externalFailure;

  /** For how long its attempts have been failing for external causes. */
  long failingMillis;

  /** The wait clock's time at the last such failure, or -1. */
  long lastExternalFailureMillis = -1;

  int localityGroup;

  /** The locality group of its largest input run, or -1. */
  int inputLocalityGroup = -1;

  boolean readsShuffle;

  /** The capped records of the runs that it reads. */
  long cappedInputRecords;

  /** The stream offset of the task's first record; nonzero only in the loaded input. */
  long baseOffset;

  boolean rerunnable = true;
  boolean launched;

  /** Whether it lists or reloads the source of a lost input block. */
  boolean recoversInput;

  /** Whether its output has been unavailable, so that readers may have outdated locations. */
  boolean rerunRequested;

  /** Whether a rerun has finished. */
  boolean outputReplaced;

  /** Whether its stage will wait for it alone, so that it gets a duplicate from its start. */
  boolean critical;

  /** Whether nothing waits for it yet, so that it runs only where it delays little. */
  boolean background;

  /** Whether the writer of its input has been given an optional attempt. */
  boolean duplicatedOnWriter;

  /** Whether that writer was found to hold too little of the input, which no pass checks again. */
  boolean writerHoldsNoInput;

  int failureWeight;
  int moveCount;

  /** Whether a worker has evicted one of its attempts after a long run. */
  boolean evicted;

  long nextLaunchMillis;

  /**
   * Until when its readers wait for a rerun instead of reading from a degraded worker, or -1 before
   * the first such rerun.
   */
  long rerunDeadlineMillis = -1;

  protected Task(Stage stage) {
    this.stage = stage;
    index = stage.tasks.size();
  }

  protected abstract Resources getResources(RecordCap cap);

  /** Returns an estimate of the bytes that the task reads. */
  protected abstract long getWorkBytes();

  /** Returns a guess of the capped records that the task writes. */
  protected long estimateOutputRecords() {
    return cappedInputRecords;
  }

  /** Returns whether all inputs can be read, and requests the recovery of those that cannot. */
  protected abstract boolean prepareInputs();

  /** Returns where input {@code run} can be read, or null after it has requested its recovery. */
  TaskWork.@Nullable LocatedRun locateAvailableRun(Run run) {
    throw new IllegalStateException(getLabel() + " has no input " + run);
  }

  /** Returns the inputs that may have moved, with their responsive holders. */
  List<TaskWork.LocatedRun> locateRecomputedRuns() {
    return List.of();
  }

  /** Returns whether it reads blocks, most of which have a holder other than {@code worker}. */
  boolean hasMostBlocksElsewhere(WorkerState worker) {
    return false;
  }

  /** Returns whether a rerun has replaced one of its inputs. */
  boolean hasReplacedInput() {
    return false;
  }

  /** Returns whether no input has to be read from a degraded or unresponsive worker. */
  boolean hasReliableInputs() {
    return true;
  }

  /** Returns whether it restores a block, for which running attempts may be waiting. */
  final boolean isRecovery() {
    return recoversInput || !missingBlocks.isEmpty();
  }

  /** Returns whether it lists the source for a reload, and so belongs to no stage of the plan. */
  final boolean isReloadListing() {
    return recoversInput && !stage.writesBlocks;
  }

  /** Returns whether a rerun could put the output on a healthy worker. */
  final boolean canRerunElsewhere() {
    return rerunnable
        && (getRequiredWorkers().isEmpty()
            || getRequiredWorkers().stream().anyMatch(WorkerState::isHealthy));
  }

  /** Returns the input bytes that each worker holds. */
  protected abstract Map<WorkerState, Long> getLocalBytes();

  /** Returns the only workers that see the input, or an empty list if any can run the task. */
  public abstract List<WorkerState> getRequiredWorkers();

  /** Returns whether another worker could now read the input from one of the required workers. */
  protected boolean canReadRemotely() {
    return false;
  }

  /** Returns whether {@code worker} has shown that it cannot run the task. */
  protected boolean isExcluded(WorkerState worker) {
    return false;
  }

  /** Returns whether a failure on {@code worker} may be that worker's alone, and so is free. */
  protected boolean tryOtherWorker(WorkerState worker, ErrorCode code) {
    return false;
  }

  /**
   * Returns the run time after which an attempt's worker may be cut off from an external store, or
   * 0 if attempts are compared only with their peers.
   */
  protected long getStoreTimeoutMillis() {
    return !stage.writesBlocks && getWorkBytes() == 0 ? MAX_METADATA_TASK_MILLIS : 0;
  }

  /** Returns whether an attempt has failed in the rack of {@code worker}. */
  public final boolean hasFailedInRack(WorkerState worker) {
    return getFailedWorkers().stream().anyMatch(worker::sharesRack);
  }

  /** Returns the reason with which the task ends after {@code reason} on its last worker. */
  protected Reason describeFailure(Reason reason) {
    return reason;
  }

  protected abstract TaskWork createWork(WorkerState worker);

  /**
   * Returns the key of all that its output depends on beyond its job and the earlier stages, or
   * null if that is unknown.
   */
  protected @Nullable TaskKey computeWorkKey() {
    return null;
  }

  /**
   * Returns whether a successor driver may take the output of a new attempt without comparing it.
   */
  protected boolean isAdoptable() {
    return true;
  }

  /** Fails the job unless the digests of two of its attempts are equal. */
  protected void requireSameDigest(long firstDigest, long laterDigest) {
    if (firstDigest != laterDigest) {
      throw createMismatch(firstDigest, laterDigest);
    }
  }

  final WinnowException createMismatch(long firstDigest, long laterDigest) {
    return new WinnowException(
        ErrorCode.NONDETERMINISTIC_TASK,
        "A rerun of %s differs from its first output (digests %x and %x)"
            .formatted(getLabel(), laterDigest, firstDigest));
  }

  /** Receives each successful attempt's output, and returns the part to keep. */
  protected abstract TaskOutput acceptOutput(TaskOutput attemptOutput);

  public final boolean isFinished() {
    return output != null;
  }

  /** Returns whether the task is retried because its input does not respond. */
  public final boolean isInputUnresponsive() {
    return inputTimeout != null;
  }

  /** Returns whether its last attempt has failed with the external cause {@code code}. */
  protected final boolean hasFailedWith(ErrorCode code) {
    return externalFailure != null && externalFailure.code() == code;
  }

  public final @Nullable Reason getFailure() {
    return failure;
  }

  public final int getLocalityGroup() {
    return localityGroup;
  }

  public final void setBaseOffset(long offset) {
    baseOffset = offset;
  }

  public final boolean isRerunnable() {
    return rerunnable;
  }

  /** Makes its output irreplaceable, except by an {@link InputRecovery}. */
  public final void forbidReruns() {
    rerunnable = false;
  }

  /** Returns the worker of each of the latest failed attempts. */
  public final List<WorkerState> getFailedWorkers() {
    return failedWorkers;
  }

  final void addFailedWorker(WorkerState worker) {
    failedWorkers =
        Stream.concat(failedWorkers.stream(), Stream.of(worker))
            .skip(failedWorkers.size() < MAX_FAILED_WORKERS ? 0 : 1)
            .toList();
  }

  /** Returns the blocks of its non-empty streams, in the order of their kinds. */
  public final Map<OutputKind, List<Block>> getStreams() {
    return streams;
  }

  /** Sets the streams to those of {@code newOutput}. */
  final void setStreams(TaskOutput newOutput, Function<BlockInfo, Block> blockResolver) {
    Map<OutputKind, List<Block>> blocksByKind = new EnumMap<>(OutputKind.class);
    newOutput
        .streams()
        .forEach(
            stream ->
                blocksByKind.put(
                    stream.kind(),
                    List.copyOf(stream.blocks().stream().map(blockResolver).toList())));
    streams = blocksByKind.size() > 1 ? blocksByKind : Map.copyOf(blocksByKind);
  }

  public final String getLabel() {
    return stage.name + " task=" + index;
  }

  public final TaskOutput getOutput() {
    return Objects.requireNonNull(output);
  }

  /** Returns the worker of the attempt that counts, if this driver started it. */
  public final @Nullable WorkerState getOutputWorker() {
    return outputWorker;
  }

  public final <T> T decodeSummary(Class<T> type) {
    return RecordCodec.decode(type, getOutput().summary());
  }

  public final List<Block> getBlocks(OutputKind kind) {
    return streams.getOrDefault(kind, List.of());
  }

  /** Returns whether the time of an attempt with this output predicts that of the other tasks. */
  protected boolean isTimeRepresentative(TaskOutput attemptOutput) {
    return true;
  }

  /**
   * Returns the wait that a transfer must save beyond its own time. Sending source text slows the
   * other loads of its holder, which has no other replica to leave that to.
   */
  long estimateHolderCostMillis(long transferMillis) {
    return getRequiredWorkers().isEmpty() ? 0 : transferMillis;
  }

  /**
   * Prefers the worker on which {@code earlierTask} has read the same source, if it has finished.
   */
  public void followTask(Task earlierTask) {
    sourceReader = earlierTask.outputWorker;
  }
}
