package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A task that reads source files: it lists, inspects, counts or loads them. */
final class SourceTask extends Task {
  /**
   * What the task reads.
   *
   * @param holders the only workers that see the files, or empty if all do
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
      List<WorkerState> holders = new ArrayList<>(ranges.getFirst().part().holders());
      ranges.forEach(range -> holders.retainAll(range.part().holders()));
      return new Source(
          Math.min(SourceSet.countBytes(ranges), maxByteCount),
          ranges,
          List.copyOf(holders),
          upload,
          upload == null ? access : null);
    }
  }

  private static final int MIN_TYPICAL_ROW_BYTES = 12;
  private static final Source NO_SOURCE = new Source(0, List.of(), List.of(), null, null);

  private Source source;
  private Function<WorkerState, TaskWork> workFactory;
  private final @Nullable Consumer<byte[]> summaryConsumer;

  /** Whether the last failure may be the fault of its worker, and other workers remain. */
  private boolean triesOtherWorkers;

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
    super(stage);

    this.source = source;
    this.workFactory = workFactory;
    this.summaryConsumer = summaryConsumer;
  }

  /** Returns a load task of an accepted job, whose source files may no longer exist. */
  static SourceTask createAccepted(Stage stage) {
    SourceTask task = new SourceTask(stage, NO_SOURCE, SourceTask::rejectRerun, null);
    task.discardSource();
    return task;
  }

  private static TaskWork rejectRerun(WorkerState worker) {
    throw new IllegalStateException("The source of an accepted load task has been discarded");
  }

  /** Forbids reruns, and drops the references to the input's listing. */
  void discardSource() {
    rerunnable = false;
    source = NO_SOURCE;
    workFactory = SourceTask::rejectRerun;
  }

  @Override
  Resources getResources(RecordCap cap) {
    return Resources.createStreaming(cap);
  }

  @Override
  long getWorkBytes() {
    return source.byteCount();
  }

  @Override
  long estimateOutputRecords() {
    return getWorkBytes() / MIN_TYPICAL_ROW_BYTES;
  }

  /** A load task finds no records if no Parquet row group starts in its range. */
  @Override
  boolean isTimeRepresentative(TaskOutput attemptOutput) {
    return summaryConsumer == null
        || attemptOutput.streams().stream().anyMatch(stream -> !stream.blocks().isEmpty());
  }

  @Override
  boolean prepareInputs() {
    return source.upload() == null || source.upload().isComplete();
  }

  @Override
  Map<WorkerState, Long> getLocalBytes() {
    Upload upload = source.upload();
    return upload != null && upload.isComplete() && stage.durable
        ? upload.getLocalBytes(source.ranges())
        : Map.of();
  }

  @Override
  List<WorkerState> getRequiredWorkers() {
    return source.holders();
  }

  @Override
  TaskWork createWork(WorkerState worker) {
    return workFactory.apply(worker);
  }

  @Override
  boolean isExcluded(WorkerState worker) {
    SourceAccess access = source.access();
    return access != null
        && ((triesOtherWorkers && failedWorkers.contains(worker)) || access.isExcluded(worker));
  }

  @Override
  boolean tryOtherWorker(WorkerState worker, ErrorCode code) {
    SourceAccess access = source.access();
    triesOtherWorkers =
        access != null && SourceAccess.isAccessFailure(code) && access.recordFailure(this, worker);
    return triesOtherWorkers;
  }

  @Override
  TaskOutput acceptOutput(TaskOutput attemptOutput) {
    if (output != null && output.digest() != attemptOutput.digest()) {
      throw new WinnowException(
          ErrorCode.INPUT_CHANGED,
          "The input changed during loading: a rerun of " + getLabel() + " read different records");
    }
    if (summaryConsumer == null) {
      return attemptOutput;
    }
    if (output == null) {
      summaryConsumer.accept(attemptOutput.summary());
    }
    return new TaskOutput(attemptOutput.streams(), new byte[0], attemptOutput.digest());
  }

  @Override
  Reason describeFailure(Reason reason) {
    return SourceAccess.addWorkerIds(reason, failedWorkers);
  }
}
