package com.bilwater.winnow.server.coordinator.catalog;

/** One process of a worker. */
public record WorkerProcess(String workerId, long incarnation) {
  /** Stands for the leading coordinator, which holds the lease of a result that it repairs. */
  public static final WorkerProcess LEADER = new WorkerProcess("", 0);
}
