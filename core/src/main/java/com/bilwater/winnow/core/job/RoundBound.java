package com.bilwater.winnow.core.job;

/**
 * Upper bounds for one planned round.
 *
 * @param taskRecords the records that one task reads from a shuffle
 * @param shuffleRecords the records that all map tasks write to the shuffle
 * @param outputRecords the records that the round commits
 */
public record RoundBound(
    String name, long taskMemoryBytes, long taskRecords, long shuffleRecords, long outputRecords) {
  /** Returns bounds of this name that also hold for a round with the bounds {@code other}. */
  public RoundBound includeBound(RoundBound other) {
    return new RoundBound(
        name,
        Math.max(taskMemoryBytes, other.taskMemoryBytes),
        Math.max(taskRecords, other.taskRecords),
        Math.max(shuffleRecords, other.shuffleRecords),
        Math.max(outputRecords, other.outputRecords));
  }
}
