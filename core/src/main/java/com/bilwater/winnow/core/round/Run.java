package com.bilwater.winnow.core.round;

import java.util.Objects;

/**
 * A range of records in one output stream of one task. It is the same for every attempt.
 *
 * @param stage 0 for the loaded input, whose offsets are row numbers unless its runs are sorted;
 *     then one per stage
 * @param partition the label that the task gave the run
 * @param localityGroup equal for runs that were written on the same worker
 */
public record Run(
    int stage,
    int task,
    OutputKind kind,
    long offset,
    long recordCount,
    int partition,
    int localityGroup) {
  /**
   * The partition of a run of the loaded input whose edges ascend by weight. Its low bits are those
   * of the partition 0, which the input's other runs have.
   */
  public static final int SORTED_INPUT_PARTITION = 1 << 30;

  public boolean isSortedByWeight() {
    return stage == 0 && partition == SORTED_INPUT_PARTITION;
  }

  /** Returns the {@code count} records that start {@code start} records into this run. */
  public Run slice(long start, long count) {
    Objects.checkFromIndexSize(start, count, recordCount);
    return new Run(stage, task, kind, offset + start, count, partition, localityGroup);
  }
}
