package com.bilwater.winnow.protocol.message;

/**
 * Identifies a task across the drivers of its job. Tasks with equal keys have equal outputs.
 *
 * @param planId equal for the tasks of one load, and for those of all rounds under the same limits
 * @param stageIndex 0 for the load, and then one per stage
 */
public record TaskIdentity(TaskKey key, long planId, int stageIndex) {}
