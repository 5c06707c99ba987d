package com.bilwater.winnow.protocol.api;

import java.util.List;

/**
 * What a committed round did.
 *
 * @param maxTaskRecords the most records that one task read from the shuffle
 * @param broadcastBytes the size of one copy of the broadcast
 * @param rerunWorkerIds at most 8 workers whose lost, failed or slow attempts caused reruns since
 *     the previous commit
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
    double maxTaskSeconds,
    List<String> rerunWorkerIds) {}
