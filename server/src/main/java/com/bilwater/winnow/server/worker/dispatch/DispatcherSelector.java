package com.bilwater.winnow.server.worker.dispatch;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.node.MonotonicClock;
import com.bilwater.winnow.server.policy.ClusterView;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Divides the workers into groups of consecutive ids, and chooses one host's dispatcher in each.
 *
 * <p>All hosts use the same few members of a group, so those keep their connections to the rest
 * from job to job. Consecutive ids often share a machine or a rack, and so fail together with their
 * dispatcher. Thread-safe.
 */
final class DispatcherSelector {
  private static final int DISPATCHERS_PER_GROUP = 4;
  private static final long FAULT_BACKOFF_MILLIS = 30_000;

  private final int dispatcherIndex;
  private final Map<String, Long> faultMillisByAddress = new ConcurrentHashMap<>();
  private Map<String, WorkerInfo> membership = Map.of();
  private List<WorkerInfo> workers = List.of();

  DispatcherSelector(String hostAddress) {
    dispatcherIndex = Math.floorMod(Hashing.mixBits(hostAddress.hashCode()), DISPATCHERS_PER_GROUP);
  }

  /** Returns the address of a healthy member of the group of {@code worker}, if it has one. */
  @SuppressWarnings("ReferenceEquality")
  synchronized @Nullable String selectDispatcher(ClusterView view, WorkerInfo worker) {
    if (view.workers() != membership) {
      membership = view.workers();
      workers = membership.values().stream().sorted(Comparator.comparing(WorkerInfo::id)).toList();
    }
    int index = Collections.binarySearch(workers, worker, Comparator.comparing(WorkerInfo::id));
    if (index < 0) {
      return null;
    }
    int groupSize = (int) Math.ceil(Math.sqrt(workers.size()));
    int start = index / groupSize * groupSize;
    List<WorkerInfo> group = workers.subList(start, Math.min(workers.size(), start + groupSize));
    for (int step = 0; step < DISPATCHERS_PER_GROUP; step++) {
      WorkerInfo candidate =
          group.get(
              (dispatcherIndex + step)
                  % DISPATCHERS_PER_GROUP
                  * group.size()
                  / DISPATCHERS_PER_GROUP);
      if (isUsable(view, candidate)) {
        return candidate.address();
      }
    }
    return null;
  }

  private boolean isUsable(ClusterView view, WorkerInfo candidate) {
    Long faultMillis = faultMillisByAddress.get(candidate.address());
    return candidate.state() == WorkerInfo.State.UP
        && !view.suspectWorkerIds().contains(candidate.id())
        && !view.degradedWorkerIds().contains(candidate.id())
        && (faultMillis == null
            || MonotonicClock.getTimeMillis() - faultMillis > FAULT_BACKOFF_MILLIS);
  }

  void recordFault(String dispatcherAddress) {
    faultMillisByAddress.put(dispatcherAddress, MonotonicClock.getTimeMillis());
  }
}
