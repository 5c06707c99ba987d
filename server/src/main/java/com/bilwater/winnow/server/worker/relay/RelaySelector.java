package com.bilwater.winnow.server.worker.relay;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.policy.ClusterView;
import com.bilwater.winnow.server.policy.Topology;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides the workers into groups of consecutive cells, and chooses one origin's relay in each.
 *
 * <p>All origins use the same few members of a group, so those keep their connections to the rest
 * from job to job. Not thread-safe.
 */
final class RelaySelector {
  private static final int RELAYS_PER_GROUP = 4;
  private static final long FAULT_BACKOFF_MILLIS = 30_000;

  /** One faulty relay loses the messages of all members, which must not exclude its successors. */
  private static final long MIN_FAULT_INTERVAL_MILLIS = 2000;

  /** The workers behind one relay. */
  private static final class Group {
    final List<WorkerInfo> members = new ArrayList<>();
    @Nullable String lastRelayAddress;
    long nextFaultMillis = Long.MIN_VALUE;
  }

  private final int firstRelayIndex;
  private final int groupSize;
  private final Map<String, Long> backoffEndsByAddress = new HashMap<>();
  private final Map<String, Group> groupsByAddress = new HashMap<>();
  private Map<String, WorkerInfo> membership = Map.of();

  RelaySelector(String originAddress, int groupSize) {
    this.groupSize = groupSize;
    firstRelayIndex = Math.floorMod(Hashing.mixBits(originAddress.hashCode()), RELAYS_PER_GROUP);
  }

  /** Returns the relay for the worker at {@code address}, or null if its group has none. */
  @Nullable String selectRelay(ClusterView view, String address, long nowMillis) {
    refreshGroups(view);
    Group group = groupsByAddress.get(address);
    if (group == null) {
      return null;
    }
    group.lastRelayAddress = null;
    // An overloaded origin suspects every relay, and must not connect to all members instead.
    long earliestEndMillis = Long.MAX_VALUE;
    for (int step = 0; step < RELAYS_PER_GROUP && earliestEndMillis > nowMillis; step++) {
      int relayIndex = (firstRelayIndex + step) % RELAYS_PER_GROUP;
      WorkerInfo member = group.members.get(relayIndex * group.members.size() / RELAYS_PER_GROUP);
      long endMillis = backoffEndsByAddress.getOrDefault(member.address(), Long.MIN_VALUE);
      if (endMillis < earliestEndMillis && WorkerEligibility.canRelay(member, view)) {
        group.lastRelayAddress = member.address();
        earliestEndMillis = endMillis;
      }
    }
    return group.lastRelayAddress;
  }

  /** Avoids the relay that was last used for the worker at {@code address}. */
  void recordLoss(String address, long nowMillis) {
    Group group = groupsByAddress.get(address);
    if (group != null && group.lastRelayAddress != null && nowMillis >= group.nextFaultMillis) {
      backoffEndsByAddress.values().removeIf(endMillis -> endMillis <= nowMillis);
      backoffEndsByAddress.put(group.lastRelayAddress, nowMillis + FAULT_BACKOFF_MILLIS);
      group.nextFaultMillis = nowMillis + MIN_FAULT_INTERVAL_MILLIS;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void refreshGroups(ClusterView view) {
    if (view.workers() == membership) {
      return;
    }
    membership = view.workers();
    groupsByAddress.clear();
    Group group = new Group();
    for (List<WorkerInfo> cell : Topology.create(membership.values()).listCells()) {
      if (group.members.size() >= groupSize) {
        group = new Group();
      }
      for (WorkerInfo worker : cell) {
        group.members.add(worker);
        groupsByAddress.put(worker.address(), group);
      }
    }
  }
}
