package com.bilwater.winnow.server.worker.task;

/**
 * What the scheduler knows about a task.
 *
 * @param expectedShort whether the task's input is so small that it should not wait for a core
 */
record TaskDemand(ShareGroup group, long urgency, long memoryBytes, boolean expectedShort) {}
