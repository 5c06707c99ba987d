package com.bilwater.winnow.server.coordinator.health;

import com.bilwater.winnow.protocol.message.ProbePlan;
import java.util.List;
import java.util.stream.Collectors;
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

  private static final int PROBE_UNIT_BYTES = 64 << 10;

  /** Small workers usually share a machine, and so get small probes. */
  private static final long MEMORY_BYTES_PER_PROBE_UNIT = 256L << 20;

  private ProbePlanner() {}

  /** Sets the plans of {@code ring}, which is in {@link WorkerInfo#RING_ORDER}. */
  static void assignPlans(List<ObservedWorker> ring) {
    long memoryBytes =
        (long)
            Baseline.computeBaseline(
                ring.stream().mapToDouble(worker -> (double) worker.memoryBytes));
    int byteCount =
        PROBE_UNIT_BYTES
            * Math.clamp(
                memoryBytes / MEMORY_BYTES_PER_PROBE_UNIT,
                1,
                ProbePlan.MAX_BYTE_COUNT / PROBE_UNIT_BYTES);
    long maxWorkersPerHost =
        ring.stream()
            .collect(
                Collectors.groupingBy(worker -> worker.info.getHostName(), Collectors.counting()))
            .values()
            .stream()
            .max(Long::compare)
            .orElse(0L);
    int intervalMillis =
        Math.clamp(
            Math.max(
                Math.min(MAX_FLEET_INTERVAL_MILLIS, INTERVAL_MILLIS_PER_WORKER * ring.size()),
                INTERVAL_MILLIS_PER_HOSTED_WORKER * maxWorkersPerHost),
            ProbePlan.MIN_INTERVAL_MILLIS,
            ProbePlan.MAX_INTERVAL_MILLIS);
    for (int index = 0; index < ring.size(); index++) {
      ObservedWorker worker = ring.get(index);
      worker.plannedPeers =
          IntStream.rangeClosed(index + 1, index + Math.min(PEER_COUNT, ring.size() - 1))
              .mapToObj(position -> ring.get(position % ring.size()))
              .toList();
      worker.plan =
          new ProbePlan(
              worker.plannedPeers.stream().map(peer -> peer.info.address()).toList(),
              byteCount,
              intervalMillis);
    }
  }
}
