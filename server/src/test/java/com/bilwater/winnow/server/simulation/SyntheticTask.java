package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task of the {@link SyntheticAlgorithm}. It writes a sample of its input, whose content depends
 * on every record that it read, so one wrong or mixed input changes the job's result.
 *
 * @param partitionCount the runs that a map task writes; 0 for a reduce task
 */
record SyntheticTask(
    int roundIndex, int taskIndex, int partitionCount, int samplePercent, int summaryBytes) {
  private static final int STATE_RECORDS = 10;

  static SyntheticTask decodeTask(byte[] arguments) {
    return RecordCodec.decode(SyntheticTask.class, arguments);
  }

  /** Returns the task that {@code attempt} runs, or null if it belongs to no round. */
  static @Nullable SyntheticTask findTask(Attempt attempt) {
    return attempt.work() instanceof TaskWork.Compute work ? decodeTask(work.arguments()) : null;
  }

  boolean isReduceTask() {
    return partitionCount == 0;
  }

  TaskResult computeResult(long inputChecksum, long inputRecordCount) {
    long sampleKey = Hashing.hashLong(Hashing.deriveKey(inputChecksum, roundIndex), taskIndex);
    RecordRange sample = new RecordRange(sampleKey, 0, inputRecordCount * samplePercent / 100);
    RecordRange state = new RecordRange(sampleKey + 1, 0, taskIndex < 2 ? STATE_RECORDS : 0);
    return new TaskResult(
        new byte[summaryBytes],
        isReduceTask()
            ? List.of(
                new TaskResult.OutputStream(OutputKind.ROUND_RECORDS, sample, 1),
                new TaskResult.OutputStream(OutputKind.ROUND_STATE, state, 1))
            : List.of(
                new TaskResult.OutputStream(OutputKind.SHUFFLE_RECORDS, sample, partitionCount)));
  }
}
