package com.bilwater.winnow.protocol.api;

/**
 * What a committed round did.
 *
 * @param maxTaskRecords the most records that one task read from the shuffle
 * @param broadcastBytes the size of one copy of the broadcast
 */
public record RoundReport(
    String name,
    long inputRecords,
    long outputRecords,
    long maxTaskRecords,
    long shuffleBytes,
    long broadcastBytes,
    double seconds,
    int taskCount,
    long maxTaskMemoryBytes,
    double maxTaskSeconds) {}
