package com.bilwater.winnow.server.coordinator.catalog;

/**
 * When the leader created a log entry.
 *
 * @param wallMillis milliseconds since 1970, used only for reports
 * @param clusterMillis the sum of the monotonic time that leaders have measured. Timeouts and
 *     retention use it, so a clock jump neither fails a job nor deletes a result.
 */
public record LogTime(long wallMillis, long clusterMillis) {}
