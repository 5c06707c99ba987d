package com.bilwater.winnow.server.coordinator.catalog;

/** One process of a worker. */
public record WorkerProcess(String workerId, long incarnation) {}
