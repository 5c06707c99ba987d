package com.bilwater.winnow.core.round;

import java.util.List;

/**
 * One task: a pure function of its arguments, its inputs and its stage's broadcast.
 *
 * @param arguments everything else that {@link Algorithm#runTask} needs; at most a few KiB
 * @param memoryBytes the reservation that bounds all of the task's allocations and reader buffers
 * @param bufferedRecords the most capped records that the task holds at once, reader buffers
 *     included; at most {@code RecordCap.bufferedRecords}
 * @param maxThreadCount how many cores {@link TaskContext#runInParallel} can use. A stage of
 *     multithreaded tasks should have at most one per worker.
 */
@SuppressWarnings("ArrayRecordComponent")
public record TaskPlan(
    byte[] arguments,
    List<Run> inputs,
    long memoryBytes,
    long bufferedRecords,
    int maxThreadCount) {}
