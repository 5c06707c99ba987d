package com.bilwater.winnow.server.storage.replication;

import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.storage.store.StorageEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Ranks peers by the coordinators' suspicion and by this worker's own recent timeouts, which are
 * known sooner and also cover a partition between two workers.
 */
public final class PeerHealth {
  private static final long PENALTY_NANOS = Duration.ofSeconds(5).toNanos();

  private final StorageEnvironment environment;
  private final Map<String, Long> failureNanosByAddress = new ConcurrentHashMap<>();

  public PeerHealth(StorageEnvironment environment) {
    this.environment = environment;
  }

  void recordFailure(String address) {
    failureNanosByAddress.values().removeIf(PeerHealth::isExpired);
    failureNanosByAddress.put(address, NodeRuntime.getCurrent().getTimeNanos());
  }

  void recordSuccess(String address) {
    failureNanosByAddress.remove(address);
  }

  boolean isSuspect(String address) {
    return environment.isSuspect(address);
  }

  /** Returns 0 for a healthy peer, and more for one that is less likely to answer. */
  int getPenalty(String address) {
    Long failureNanos = failureNanosByAddress.get(address);
    return (failureNanos == null || isExpired(failureNanos) ? 0 : 2)
        + (isSuspect(address) || environment.isDegraded(address) ? 1 : 0);
  }

  /** Returns {@code addresses} in ascending order of penalty, and otherwise in the given order. */
  List<String> sortByPenalty(List<String> addresses) {
    Map<String, Integer> penalties = new HashMap<>();
    addresses.forEach(address -> penalties.put(address, getPenalty(address)));
    List<String> sorted = new ArrayList<>(addresses);
    sorted.sort(Comparator.comparingInt(address -> penalties.getOrDefault(address, 0)));
    return sorted;
  }

  private static boolean isExpired(long failureNanos) {
    return NodeRuntime.getCurrent().getTimeNanos() - failureNanos > PENALTY_NANOS;
  }
}
