package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A task that reads source files: it lists, inspects, counts or loads them. */
public final class SourceTask extends Task {
  /**
   * What the task reads.
   *
   * @param holders the only workers that see the files, or empty if any worker can read them
   * @param upload the upload that provides the files, if any
   * @param access null if a failure on one worker ends the task
   */
  record Source(
      long byteCount,
      List<SourceSet.FileRange> ranges,
      List<WorkerState> holders,
      @Nullable Upload upload,
      @Nullable SourceAccess access) {
    /** Returns the source of a task that reads at most {@code maxByteCount} of {@code ranges}. */
    static Source describeRanges(
        List<SourceSet.FileRange> ranges,
        long maxByteCount,
        @Nullable Upload upload,
        SourceAccess access) {
      List<WorkerState> firstHolders = ranges.getFirst().part().holders();
      List<WorkerState> holders = new ArrayList<>(firstHolders);
      ranges.forEach(range -> holders.retainAll(range.part().holders()));
      return new Source(
          Math.min(SourceSet.countBytes(ranges), maxByteCount),
          ranges,
          holders.size() == firstHolders.size() ? firstHolders : List.copyOf(holders),
          upload,
          upload == null ? access : null);
    }
  }

  /** A smaller task ends on its holder before a transfer would pay. */
  private static final long MIN_REMOTE_LOAD_BYTES = 16 << 20;

  private static final int MIN_TYPICAL_ROW_BYTES = 12;
  private static final double ROW_BYTES_MARGIN = 1.1;
  private static final byte[] NO_SUMMARY = {};
  private static final Source NO_SOURCE = new Source(0, List.of(), List.of(), null, null);

  private final Resources writerResources;
  private @Nullable TaskKey workKey;
  private double minRowBytes = MIN_TYPICAL_ROW_BYTES;
  private Source source;

  /** The parts beyond {@link #source} that an attempt may read from their holders. */
  private List<SourceSet.FileRange> optionalRanges = List.of();

  private Function<WorkerState, TaskWork> workFactory;
  private final @Nullable Consumer<byte[]> summaryConsumer;

  /** Whether the last failure may be the fault of its worker, and other workers remain. */
  private boolean triesOtherWorkers;

  /** While this worker is usable, the task avoids the racks in which it has failed. */
  private @Nullable WorkerState workerInOtherRack;

  /**
   * Creates a task.
   *
   * @param summaryConsumer if set, receives the first attempt's summary, which is then not kept
   */
  SourceTask(
      Stage stage,
      Source source,
      Function<WorkerState, TaskWork> workFactory,
      @Nullable Consumer<byte[]> summaryConsumer) {
    this(stage, source, null, workFactory, summaryConsumer);
  }

  /** Creates a task that stores records as {@code inspection} says, if that is set. */
  SourceTask(
      Stage stage,
      Source source,
      TaskWork.@Nullable Inspection inspection,
      Function<WorkerState, TaskWork> workFactory,
      @Nullable Consumer<byte[]> summaryConsumer) {
    super(stage);
    writerResources =
        inspection == null
            ? new Resources(0, 0, 1)
            : new Resources(inspection.getWriterBytes(), inspection.sortedRunRows(), 1);

    this.source = source;
    this.workFactory = workFactory;
    this.summaryConsumer = summaryConsumer;
  }

  /** Returns a load task of an accepted job, whose source files may no longer exist. */
  public static SourceTask createAccepted(Stage stage) {
    SourceTask task = new SourceTask(stage, NO_SOURCE, SourceTask::rejectRerun, null);
    task.discardSource();
    return task;
  }

  private static TaskWork rejectRerun(WorkerState worker) {
    throw new IllegalStateException("The source of an accepted load task has been discarded");
  }

  /** Takes the mean size of the rows that were counted. Other splits may have shorter ones. */
  void setRowBytes(double rowBytes) {
    minRowBytes = rowBytes / ROW_BYTES_MARGIN;
  }

  /** Makes the task wait for the holders of {@code parts} once it has failed to reach a worker. */
  void setOptionalParts(List<SourcePart> parts) {
    optionalRanges = parts.stream().map(part -> new SourceSet.FileRange(part, 0, 0)).toList();
  }

  /** Lets a successor driver adopt the output; see {@link #computeWorkKey}. */
  void setWorkKey(@Nullable TaskKey workKey) {
    this.workKey = workKey;
  }

  @Override
  protected @Nullable TaskKey computeWorkKey() {
    return workKey;
  }

  /**
   * A rerun ignores change times, so only its comparison with the first digest proves its input.
   */
  @Override
  protected boolean isAdoptable() {
    return !isFinished();
  }

  /** Forbids reruns, and drops the references to the input's listing. */
  public void discardSource() {
    forbidReruns();
    source = NO_SOURCE;
    workFactory = SourceTask::rejectRerun;
  }

  @Override
  protected Resources getResources(RecordCap cap) {
    return new Resources(
        writerResources.memoryBytes(),
        writerResources.bufferedRecords() + Resources.createStreaming(cap).bufferedRecords(),
        1);
  }

  @Override
  protected long getWorkBytes() {
    return source.byteCount();
  }

  @Override
  protected long estimateOutputRecords() {
    return (long) ((double) getWorkBytes() / minRowBytes);
  }

  /** A load task finds no records if no Parquet row group starts in its range. */
  @Override
  protected boolean isTimeRepresentative(TaskOutput attemptOutput) {
    return summaryConsumer == null
        || attemptOutput.streams().stream().anyMatch(stream -> !stream.blocks().isEmpty());
  }

  @Override
  protected boolean prepareInputs() {
    if (source.upload() != null) {
      return source.upload().isComplete();
    }
    SourceAccess access = source.access();
    return access == null
        || ((!source.holders().isEmpty() || access.checkHolders(source.ranges()))
            && (!hasFailedWith(ErrorCode.CLUSTER_UNAVAILABLE)
                || access.checkHolders(optionalRanges)));
  }

  @Override
  protected Map<WorkerState, Long> getLocalBytes() {
    if (stage.durable && !source.holders().isEmpty()) {
      Map<WorkerState, Long> bytesByHolder = new LinkedHashMap<>();
      source.holders().forEach(holder -> bytesByHolder.put(holder, source.byteCount()));
      return bytesByHolder;
    }
    Upload upload = source.upload();
    return upload != null && upload.isComplete() && stage.durable
        ? upload.getLocalBytes(source.ranges())
        : Map.of();
  }

  @Override
  public List<WorkerState> getRequiredWorkers() {
    return source.holders();
  }

  /** After any failure only the holders try, whose own errors name the cause. */
  @Override
  protected boolean canReadRemotely() {
    return stage.durable
        && source.byteCount() >= MIN_REMOTE_LOAD_BYTES
        && getFailedWorkers().isEmpty()
        && source.holders().stream()
            .anyMatch(holder -> holder.isResponsive() && !holder.isDegraded());
  }

  @Override
  protected TaskWork createWork(WorkerState worker) {
    return workFactory.apply(worker);
  }

  @Override
  protected boolean isExcluded(WorkerState worker) {
    SourceAccess access = source.access();
    return access != null
        && ((triesOtherWorkers && getFailedWorkers().contains(worker))
            || (workerInOtherRack != null
                && workerInOtherRack.isUsable()
                && hasFailedInRack(worker))
            || access.isExcluded(worker));
  }

  @Override
  protected boolean tryOtherWorker(WorkerState worker, ErrorCode code) {
    SourceAccess access = source.access();
    triesOtherWorkers =
        access != null && SourceAccess.isAccessFailure(code) && access.recordFailure(this, worker);
    workerInOtherRack =
        access != null && triesOtherWorkers
            ? access.findWorkerInOtherRack(this, getResources(RecordCap.UNLIMITED))
            : null;
    return triesOtherWorkers;
  }

  @Override
  protected void requireSameDigest(long firstDigest, long laterDigest) {
    if (firstDigest != laterDigest) {
      throw new WinnowException(
          ErrorCode.INPUT_CHANGED,
          "The input changed during loading: a rerun of " + getLabel() + " read different records");
    }
  }

  @Override
  protected TaskOutput acceptOutput(TaskOutput attemptOutput) {
    if (isFinished()) {
      requireSameDigest(getOutput().digest(), attemptOutput.digest());
    }
    if (summaryConsumer == null) {
      return attemptOutput;
    }
    if (!isFinished()) {
      summaryConsumer.accept(attemptOutput.summary());
    }
    return new TaskOutput(attemptOutput.streams(), NO_SUMMARY, attemptOutput.digest());
  }

  @Override
  protected Reason describeFailure(Reason reason) {
    return SourceAccess.addWorkerIds(reason, getFailedWorkers());
  }
}
