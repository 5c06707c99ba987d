package com.bilwater.winnow.protocol.api;

/**
 * One committed change of a job.
 *
 * @param timeMillis milliseconds since 1970 UTC, by the clock of the leading coordinator
 * @param type SUBMITTED, DRIVER_ASSIGNED, DRIVER_ERROR, WORKERS_SKIPPED, ROUND_COMMITTED,
 *     REPLANNED, ROUNDS_REPEATED, HEALTH_CHANGED, RESULT_REPAIRED, REPAIR_FAILED or the new {@link
 *     JobState}
 */
public record JobEvent(long timeMillis, String type, String message) {}
