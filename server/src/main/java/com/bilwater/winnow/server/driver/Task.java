package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A unit of work, its attempts, and the output of the one attempt that counts. */
abstract class Task {
  /** What an attempt needs on its worker. */
  record Resources(long memoryBytes, long bufferedRecords, int maxThreadCount) {
    private static final long MAX_STREAMING_RECORDS = 1 << 17;

    /** Returns the resources of a task that only passes records through its buffers. */
    static Resources createStreaming(RecordCap cap) {
      return createStreaming(cap, MAX_STREAMING_RECORDS);
    }

    static Resources createStreaming(RecordCap cap, long maxRecords) {
      return new Resources(0, Math.min(maxRecords, cap.bufferedRecords() / 2), 1);
    }
  }

  final Stage stage;
  final int index;

  /** The attempts that have neither ended nor been cancelled. */
  final List<TaskAttempt> attempts = new ArrayList<>(1);

  final List<WorkerState> failedWorkers = new ArrayList<>();
  final Map<OutputKind, List<Block>> streams = new EnumMap<>(OutputKind.class);

  /** The unavailable blocks for which the task is being rerun. */
  final List<Block> missingBlocks = new ArrayList<>();

  @Nullable TaskOutput output;
  @Nullable Reason failure;
  long firstThrottledMillis = Long.MAX_VALUE;
  int localityGroup;

  /** The locality group of its largest input run, or -1. */
  int inputLocalityGroup = -1;

  /** The capped records of the runs that it reads. */
  long cappedInputRecords;

  /** The stream offset of the task's first record; nonzero only in the loaded input. */
  long baseOffset;

  boolean rerunnable = true;
  boolean launched;

  /** Whether its stage will wait for it alone, so that it gets a duplicate from its start. */
  boolean critical;

  int failureWeight;
  int moveCount;
  long nextLaunchMillis;

  Task(Stage stage) {
    this.stage = stage;
    index = stage.tasks.size();
  }

  abstract Resources getResources(RecordCap cap);

  /** Returns an estimate of the bytes that the task reads. */
  abstract long getWorkBytes();

  /** Returns a guess of the capped records that the task writes. */
  long estimateOutputRecords() {
    return cappedInputRecords;
  }

  /** Returns whether all inputs can be read, and requests the recovery of those that cannot. */
  abstract boolean prepareInputs();

  /** Returns the input bytes that each worker holds. */
  abstract Map<WorkerState, Long> getLocalBytes();

  /** Returns the only workers that can run the task, or an empty list if any can. */
  abstract List<WorkerState> getRequiredWorkers();

  /** Returns whether {@code worker} has shown that it cannot run the task. */
  boolean isExcluded(WorkerState worker) {
    return false;
  }

  /** Returns whether a failure on {@code worker} may be that worker's alone, and so is free. */
  boolean tryOtherWorker(WorkerState worker, ErrorCode code) {
    return false;
  }

  /** Returns the reason with which the task ends after {@code reason} on its last worker. */
  Reason describeFailure(Reason reason) {
    return reason;
  }

  abstract TaskWork createWork(WorkerState worker);

  /** Receives each successful attempt's output, and returns the part to keep. */
  abstract TaskOutput acceptOutput(TaskOutput attemptOutput);

  final String getLabel() {
    return stage.name + " task=" + index;
  }

  final TaskOutput getOutput() {
    return Objects.requireNonNull(output);
  }

  final boolean isOutputAvailable() {
    return streams.values().stream().flatMap(List::stream).allMatch(Block::isAvailable);
  }

  final <T> T decodeSummary(Class<T> type) {
    return RecordCodec.decode(type, getOutput().summary());
  }

  final List<Block> getBlocks(OutputKind kind) {
    return streams.getOrDefault(kind, List.of());
  }

  /** Returns whether the time of an attempt with this output predicts that of the other tasks. */
  boolean isTimeRepresentative(TaskOutput attemptOutput) {
    return true;
  }
}
