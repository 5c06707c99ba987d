package com.bilwater.winnow.server.worker.membership;

import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.policy.ClusterView;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A worker's view of the cluster, and the version of the catalog's worker table that it reflects.
 */
public record VersionedView(long membershipVersion, ClusterView cluster) {
  public static final VersionedView EMPTY =
      new VersionedView(
          0,
          new ClusterView(
              Map.of(),
              Set.of(),
              Set.of(),
              Set.of(),
              List.of(),
              false,
              0,
              DiskView.EMPTY,
              Long.MAX_VALUE));

  /**
   * Returns the view after {@code update}, which must answer a heartbeat with this view's version.
   */
  public VersionedView applyUpdate(MembershipMessage.ViewUpdate update) {
    Map<String, WorkerInfo> workers = cluster.workers();
    if (!update.changedWorkers().isEmpty()) {
      Map<String, WorkerInfo> updated = new TreeMap<>(membershipVersion == 0 ? Map.of() : workers);
      update.changedWorkers().forEach(worker -> updated.put(worker.id(), worker));
      updated.values().removeIf(worker -> worker.state() == WorkerInfo.State.REMOVED);
      workers = Collections.unmodifiableMap(new LinkedHashMap<>(updated));
    }
    return new VersionedView(
        update.membershipVersion(),
        new ClusterView(
            workers,
            Set.copyOf(update.suspectWorkerIds()),
            Set.copyOf(update.degradedWorkerIds()),
            Set.copyOf(update.brokenPaths()),
            update.idleWorkerIds(),
            update.busy(),
            update.activeJobCount(),
            update.disks(),
            update.restartAgeMillis()));
  }
}
