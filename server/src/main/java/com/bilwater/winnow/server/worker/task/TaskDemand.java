package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.protocol.message.Attempt;

/**
 * What the scheduler knows about a task.
 *
 * @param expectedShort whether the task's input is so small that it should not wait for a core
 */
record TaskDemand(ShareGroup group, long urgency, long memoryBytes, boolean expectedShort) {
  /**
   * Returns whether the task keeps the normal CPU priority. Those of a narrow stage wait for many
   * round trips, and a low priority delays each wake-up.
   */
  boolean isLatencyBound() {
    return expectedShort || urgency >= Attempt.NARROW_STAGE_URGENCY;
  }
}
