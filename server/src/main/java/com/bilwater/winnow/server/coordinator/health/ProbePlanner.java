package com.bilwater.winnow.server.coordinator.health;

import com.bilwater.winnow.protocol.message.ProbePlan;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Has each worker probe its successors on the ring along which replicas are placed. The ring's
 * order is independent of the racks, so the probes are an even sample of the paths between them.
 */
final class ProbePlanner {
  private static final int PEER_COUNT = 6;
  private static final int MAX_FLEET_INTERVAL_MILLIS = 3_000;
  private static final int INTERVAL_MILLIS_PER_WORKER = 4;

  /** Keeps the probes of the workers that share a computer to about a fifth of a core. */
  private static final int INTERVAL_MILLIS_PER_HOSTED_WORKER = 50;

  /** Large probes show the rate of an idle disk or link, but are too costly on a shared host. */
  private static final int MAX_LARGE_PROBE_WORKERS_PER_HOST = 2;

  private ProbePlanner() {}

  /** Sets the plans of {@code ring}, which is in {@link WorkerInfo#RING_ORDER}. */
  static void assignPlans(List<ObservedWorker> ring) {
    int maxWorkersPerHost = WorkerInfo.countMostPerHost(ring.stream().map(worker -> worker.info));
    int intervalMillis =
        Math.clamp(
            Math.max(
                Math.min(MAX_FLEET_INTERVAL_MILLIS, INTERVAL_MILLIS_PER_WORKER * ring.size()),
                (long) INTERVAL_MILLIS_PER_HOSTED_WORKER * maxWorkersPerHost),
            ProbePlan.MIN_INTERVAL_MILLIS,
            ProbePlan.MAX_INTERVAL_MILLIS);
    boolean large = maxWorkersPerHost <= MAX_LARGE_PROBE_WORKERS_PER_HOST;
    for (int index = 0; index < ring.size(); index++) {
      ObservedWorker worker = ring.get(index);
      worker.plannedPeers =
          IntStream.rangeClosed(index + 1, index + Math.min(PEER_COUNT, ring.size() - 1))
              .mapToObj(position -> ring.get(position % ring.size()))
              .toList();
      worker.plan =
          new ProbePlan(
              worker.plannedPeers.stream().map(peer -> peer.info.address()).toList(),
              large,
              intervalMillis);
    }
  }
}
