package com.bilwater.winnow.server.policy;

import com.bilwater.winnow.protocol.message.WorkerInfo;

/** Decides which workers may get new work, and whose replicas count. */
public final class WorkerEligibility {
  private WorkerEligibility() {}

  /**
   * Returns whether {@code worker} may be chosen for {@code use} while healthy workers remain.
   *
   * <p>A late heartbeat excludes a worker only as a relay or driver host, where it would delay
   * others. A failing disk does not matter to a relay, which stores nothing.
   */
  public static boolean isEligible(WorkerInfo worker, WorkerUse use, ClusterView view) {
    if (worker.state() != WorkerInfo.State.UP || view.degradedWorkerIds().contains(worker.id())) {
      return false;
    }
    boolean suspect = view.suspectWorkerIds().contains(worker.id());
    boolean storing = canStoreReplicas(worker, view.disks().getFault(worker.id()).failing());
    return switch (use) {
      case TASK -> true;
      case FIRST_REPLICA, FURTHER_REPLICA -> storing;
      case RELAY -> !suspect;
      case DRIVER -> storing && !suspect;
    };
  }

  /** Returns whether replicas on {@code worker} can count. A degraded worker's can. */
  public static boolean canStoreReplicas(WorkerInfo worker, boolean diskFailing) {
    return worker.state() == WorkerInfo.State.UP && !diskFailing;
  }
}
