package com.bilwater.winnow.server.policy;

import com.bilwater.winnow.protocol.message.WorkerInfo;

/** Decides which workers may relay messages, and whose replicas count. */
public final class WorkerEligibility {
  private WorkerEligibility() {}

  /**
   * Returns whether {@code worker} may be a relay while healthy workers remain. A late heartbeat
   * excludes it, because it would delay others. A failing disk does not, because it stores nothing.
   */
  public static boolean canRelay(WorkerInfo worker, ClusterView view) {
    return worker.state() == WorkerInfo.State.UP
        && !view.degradedWorkerIds().contains(worker.id())
        && !view.suspectWorkerIds().contains(worker.id());
  }

  /** Returns whether replicas on {@code worker} can count. A degraded worker's can. */
  public static boolean canStoreReplicas(WorkerInfo worker, boolean diskFailing) {
    return worker.state() == WorkerInfo.State.UP && !diskFailing;
  }
}
