package com.bilwater.winnow.core.job;

/**
 * Upper bounds for one planned round.
 *
 * @param taskRecords the records that one task reads from a shuffle
 * @param shuffleRecords the records that all map tasks write to the shuffle
 * @param outputRecords the records that the round commits
 */
public record RoundBound(
    String name, long taskMemoryBytes, long taskRecords, long shuffleRecords, long outputRecords) {}
