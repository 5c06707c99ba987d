package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.protocol.message.HealthReport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Sums the segments and losses of the worker's connections over its last samples. One thread adds
 * samples, and any may read the report.
 */
final class LossMeter {
  private static final int MAX_REPORTED_HOSTS = 32;

  private final Deque<HealthReport.Loss> samples = new ArrayDeque<>();
  private Map<Long, TcpCounters.Connection> countedById = Map.of();
  private volatile HealthReport.Loss report = HealthReport.EMPTY.loss();

  HealthReport.Loss getReport() {
    return report;
  }

  /**
   * Counts what {@code connections} have done since the last sample. One that is recovering counts
   * once it has recovered, so that the retransmissions to an unreachable peer never do.
   */
  void addSample(List<TcpCounters.Connection> connections) {
    Map<Long, TcpCounters.Connection> newCountedById = new HashMap<>();
    Set<String> localHosts = new TreeSet<>();
    Map<String, Integer> lostCountsByHost = new HashMap<>();
    long sentCount = 0;
    long receivedCount = 0;
    for (TcpCounters.Connection connection : connections) {
      TcpCounters.Connection previous =
          countedById.getOrDefault(
              connection.id(), new TcpCounters.Connection(connection.id(), "", "", 0, 0, 0, false));
      newCountedById.put(connection.id(), connection.recovering() ? previous : connection);
      if (!connection.recovering() && !connection.peerHost().equals(connection.localHost())) {
        localHosts.add(connection.localHost());
        sentCount += connection.sentCount() - previous.sentCount();
        receivedCount += connection.receivedCount() - previous.receivedCount();
        if (connection.lostCount() != previous.lostCount()) {
          lostCountsByHost.merge(
              connection.peerHost(), connection.lostCount() - previous.lostCount(), Integer::sum);
        }
      }
    }
    countedById = newCountedById;
    samples.add(new HealthReport.Loss(localHosts, sentCount, receivedCount, lostCountsByHost));
    if (samples.size() > HealthReport.Loss.INTERVAL_COUNT) {
      samples.removeFirst();
    }
    report =
        new HealthReport.Loss(
            localHosts,
            samples.stream().mapToLong(HealthReport.Loss::sentCount).sum(),
            samples.stream().mapToLong(HealthReport.Loss::receivedCount).sum(),
            sumLostCounts());
  }

  private Map<String, Integer> sumLostCounts() {
    return samples.stream()
        .flatMap(sample -> sample.lostCountsByHost().entrySet().stream())
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Integer::sum))
        .entrySet()
        .stream()
        .filter(entry -> entry.getValue() > 0)
        .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
        .limit(MAX_REPORTED_HOSTS)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
