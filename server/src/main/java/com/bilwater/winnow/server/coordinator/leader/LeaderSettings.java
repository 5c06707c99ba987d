package com.bilwater.winnow.server.coordinator.leader;

/**
 * The part of a coordinator's configuration that its decisions depend on.
 *
 * @param version the release; a worker must have the same major version
 */
public record LeaderSettings(
    String version,
    double maxInputFraction,
    long retentionMillis,
    int maxRetainedJobs,
    long workerTimeoutMillis) {}
