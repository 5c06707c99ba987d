package com.bilwater.winnow.server.coordinator.health;

import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.server.coordinator.health.ObservedWorker.Finding;
import com.bilwater.winnow.server.coordinator.health.ObservedWorker.Severity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds workers whose link loses packets in either direction. Only a sender counts a loss, and it
 * may be the fault of either end. So each worker's worst peer is left out, as are faulty peers.
 *
 * <p>A busy receiver drops packets too. So a busy worker is judged only by what it sends, and
 * without several of its worst peers. See journal/packet-loss.md.
 */
final class LossAssessment {
  private static final Logger LOG = LoggerFactory.getLogger(LossAssessment.class);
  private static final double MIN_LOST_SHARE = 0.02;
  private static final double MAX_MILD_LOST_SHARE = 0.15;
  private static final double MIN_LOSS_RATIO = 5;
  private static final int MIN_LOST_COUNT = 3;

  /** Longer than one burst of losses stays in the reports. */
  private static final double PERSISTENCE_INTERVALS = HealthReport.Loss.INTERVAL_COUNT + 0.5;

  /** The three successors that get its replicas, and one more. */
  private static final int BUSY_OMITTED_PEER_COUNT = 4;

  /** The segments of one direction of a link, and those that were lost with each peer. */
  private static final class Direction {
    final List<Integer> lostCounts = new ArrayList<>(0);
    long segmentCount;

    double getLostShare(int omittedPeerCount) {
      long count =
          lostCounts.stream()
              .sorted(Comparator.reverseOrder())
              .skip(omittedPeerCount)
              .mapToLong(Integer::longValue)
              .sum();
      return count < MIN_LOST_COUNT ? 0 : (double) count / (double) Math.max(count, segmentCount);
    }
  }

  private LossAssessment() {}

  /** Adds to {@code findings}, whose workers are no evidence against their peers. */
  static void assessLosses(
      List<ObservedWorker> workers, Map<ObservedWorker, Finding> findings, long nowMillis) {
    Map<ObservedWorker, Double> shares = measureLostShares(workers, findings, nowMillis);
    double typicalShare =
        Baseline.computeBaseline(shares.values().stream().mapToDouble(Double::doubleValue));
    shares.forEach(
        (worker, share) -> {
          boolean lossy = share >= Math.max(MIN_LOST_SHARE, MIN_LOSS_RATIO * typicalShare);
          if (lossy) {
            LOG.debug("{} loses {}: {}", worker.info.id(), share, worker.report);
          }
          worker.lossySinceMillis =
              lossy ? Math.min(worker.lossySinceMillis, nowMillis) : Long.MAX_VALUE;
          if (lossy
              && (worker.finding != null
                  || (double) (nowMillis - worker.lossySinceMillis)
                      >= PERSISTENCE_INTERVALS * worker.plan.intervalMillis())) {
            findings.putIfAbsent(
                worker,
                new Finding(
                    "its link loses packets: at least %.0f%% of its segments, against %.1f%% on other workers"
                        .formatted(100 * share, 100 * typicalShare),
                    share < MAX_MILD_LOST_SHARE ? Severity.MILD : Severity.SLOW));
          }
        });
  }

  /** Returns the share of each worker's worse direction. */
  private static Map<ObservedWorker, Double> measureLostShares(
      List<ObservedWorker> workers, Map<ObservedWorker, Finding> findings, long nowMillis) {
    Predicate<ObservedWorker> isFaulty =
        worker ->
            findings.containsKey(worker) || worker.finding != null || worker.isExcused(nowMillis);
    Set<String> faultyHosts = new HashSet<>();
    Map<String, Direction> inboundByHost = new HashMap<>();
    for (ObservedWorker worker : workers) {
      HealthReport.Loss loss = worker.report.loss();
      for (String host : loss.localHosts()) {
        inboundByHost.computeIfAbsent(host, _ -> new Direction()).segmentCount +=
            loss.receivedCount();
      }
      if (isFaulty.test(worker)) {
        faultyHosts.addAll(loss.localHosts());
      } else {
        loss.lostCountsByHost()
            .forEach(
                (host, count) ->
                    inboundByHost
                        .computeIfAbsent(host, _ -> new Direction())
                        .lostCounts
                        .add(count));
      }
    }
    Map<ObservedWorker, Double> shares = new LinkedHashMap<>();
    for (ObservedWorker worker : workers) {
      HealthReport.Loss loss = worker.report.loss();
      Direction outbound = new Direction();
      outbound.segmentCount = loss.sentCount();
      loss.lostCountsByHost()
          .forEach(
              (host, count) -> outbound.lostCounts.add(faultyHosts.contains(host) ? 0 : count));
      boolean busy = worker.isCarryingTraffic();
      double share = outbound.getLostShare(busy ? BUSY_OMITTED_PEER_COUNT : 1);
      for (String host : busy ? Set.<String>of() : loss.localHosts()) {
        share = Math.max(share, Objects.requireNonNull(inboundByHost.get(host)).getLostShare(1));
      }
      shares.put(worker, share);
    }
    return shares;
  }
}
