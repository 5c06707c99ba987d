package com.bilwater.winnow.server.coordinator.health;

import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.protocol.message.ProbePlan;
import com.bilwater.winnow.server.coordinator.health.ObservedWorker.Finding;
import com.bilwater.winnow.server.coordinator.health.ObservedWorker.Sample;
import com.bilwater.winnow.server.coordinator.health.ObservedWorker.Severity;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds workers with a slow link. A slow transfer has two ends, so a worker is slow only if its
 * transfers with several otherwise healthy peers are.
 */
final class LinkAssessment {
  private static final Logger LOG = LoggerFactory.getLogger(LinkAssessment.class);
  private static final int MAX_SAMPLE_COUNT = 8;
  private static final int WINDOW_SAMPLE_COUNT = 4;
  private static final int MIN_SLOW_SAMPLE_COUNT = 3;
  private static final int MAX_SAMPLE_AGE_INTERVALS = 12;
  private static final int MAX_FAULT_SAMPLE_AGE_INTERVALS = 40;

  private static final double MIN_LONG_TRANSFER_SLOWDOWN = 8;
  private static final double MIN_BUSY_SLOWDOWN = 16;
  private static final double MIN_IDLE_SLOWDOWN = 4;

  /** The time until the JIT compiler has compiled a new process's transport. */
  private static final long WARM_UP_MILLIS = 20_000;

  /**
   * For this long after heavy traffic, moderately slow transfers count only if all samples are
   * slow: healthy machines lag briefly then.
   */
  private static final long PROVEN_RATE_MILLIS = 300_000;

  /** A worker that has resumed from a pause reports the stall within this time. */
  private static final long STALL_REPORT_MILLIS = 200;

  private double typicalMillis = Double.POSITIVE_INFINITY;
  private double typicalBytesPerSecond;

  void recordTransfer(ObservedWorker sender, ObservedWorker receiver, long millis, long nowMillis) {
    receiver.lastTransferMillis = millis;
    HealthReport.Load senderLoad = sender.report.load();
    HealthReport.Load receiverLoad = receiver.report.load();
    int byteCount = receiver.plan.getTransferBytes();
    boolean idle = !senderLoad.cpuBusy() && !receiverLoad.cpuBusy() && receiver.plan.large();
    boolean warmedUp =
        nowMillis - Math.max(sender.firstSeenMillis, receiver.firstSeenMillis) >= WARM_UP_MILLIS;
    double minRateMillis =
        receiver.plan.large()
            ? byteCount * 1e3 / ObservedWorker.HEALTHY_BYTES_PER_SECOND
            : ProbePlan.SLOW_PROBE_MILLIS;
    boolean strict = idle || sender.finding != null || receiver.finding != null;
    double slowdown = (double) millis / typicalMillis;
    boolean verySlow =
        millis >= ProbePlan.SLOW_PROBE_MILLIS && slowdown >= MIN_LONG_TRANSFER_SLOWDOWN;
    boolean belowRate = (double) millis >= minRateMillis;
    boolean slow =
        verySlow
            || (warmedUp
                && belowRate
                && slowdown >= (strict ? MIN_IDLE_SLOWDOWN : MIN_BUSY_SLOWDOWN));
    if (belowRate) {
      LOG.debug(
          "A transfer from {} {} to {} {} took {} ms, against {}",
          sender.info.id(),
          senderLoad,
          receiver.info.id(),
          receiverLoad,
          millis,
          typicalMillis);
    }
    boolean explainedByPeer =
        !verySlow && (sender.isCarryingTraffic() || receiver.isCarryingTraffic());
    for (ObservedWorker end : List.of(sender, receiver)) {
      boolean sent = end.equals(sender);
      ObservedWorker peer = sent ? receiver : sender;
      // A saturated link delays heartbeats too, so a worker's own silence excuses nothing. While
      // the whole fleet is busy, a transfer below the rate shows no recovery.
      boolean inconclusive =
          slow
              ? peer.isExcused(nowMillis)
                  || nowMillis < end.stalledUntilMillis
                  || explainedByPeer
                  || isBusy(end)
              : belowRate && end.finding != null && !isBusy(end);
      if (!inconclusive) {
        addSample(
            sent ? end.sentSamples : end.receivedSamples,
            new Sample(peer, nowMillis, millis, slow, verySlow));
      }
    }
  }

  private boolean isBusy(ObservedWorker worker) {
    return worker.isCarryingTraffic()
        && (double) worker.getTrafficBytesPerSecond() >= typicalBytesPerSecond / 2;
  }

  private static void addSample(Deque<Sample> samples, Sample sample) {
    samples.addFirst(sample);
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeLast();
    }
  }

  /** Adds to {@code findings}, whose workers are no evidence against their peers. */
  void assessLinks(
      List<ObservedWorker> workers, Map<ObservedWorker, Finding> findings, long nowMillis) {
    typicalMillis =
        Baseline.computeBaseline(
            workers.stream()
                .mapToDouble(worker -> (double) worker.lastTransferMillis)
                .filter(millis -> millis >= 0));
    typicalBytesPerSecond =
        Baseline.computeBaseline(
            workers.stream().mapToDouble(worker -> (double) worker.getTrafficBytesPerSecond()));
    List<ObservedWorker> candidates =
        workers.stream()
            .filter(worker -> countSlowSamples(worker) >= MIN_SLOW_SAMPLE_COUNT)
            .sorted(Comparator.comparingLong(LinkAssessment::countSlowSamples).reversed())
            .toList();
    for (ObservedWorker worker : candidates) {
      Predicate<Sample> evidence =
          sample ->
              !findings.containsKey(sample.peer())
                  && sample.peer().finding == null
                  && sample.timeMillis() + STALL_REPORT_MILLIS <= worker.reportMillis
                  && nowMillis - sample.timeMillis()
                      <= (long)
                              (worker.finding == null
                                  ? MAX_SAMPLE_AGE_INTERVALS
                                  : MAX_FAULT_SAMPLE_AGE_INTERVALS)
                          * worker.plan.intervalMillis();
      boolean proven = worker.finding == null && nowMillis < worker.provenRateUntilMillis;
      if (proven && !isAlwaysSlow(worker)) {
        evidence = evidence.and(sample -> sample.verySlow() || !sample.slow());
      }
      long millis =
          Math.max(
              measureSlowness(worker.sentSamples, evidence),
              measureSlowness(worker.receivedSamples, evidence));
      if (millis > 0) {
        findings.putIfAbsent(
            worker,
            new Finding(
                "its link is slow: %d KiB take %d ms or more, against %.0f ms between other workers"
                    .formatted(worker.plan.getTransferBytes() >> 10, millis, typicalMillis),
                Severity.SLOW));
      }
    }
    for (ObservedWorker worker : workers) {
      if (worker.isCarryingTraffic()) {
        worker.provenRateUntilMillis = nowMillis + PROVEN_RATE_MILLIS;
      }
    }
  }

  private static boolean isAlwaysSlow(ObservedWorker worker) {
    return countSlowSamples(worker) == 2 * MAX_SAMPLE_COUNT;
  }

  private static long countSlowSamples(ObservedWorker worker) {
    long slowCount = 0;
    for (Deque<Sample> samples : List.of(worker.sentSamples, worker.receivedSamples)) {
      for (Sample sample : samples) {
        slowCount += sample.slow() ? 1 : 0;
      }
    }
    return slowCount;
  }

  /** Returns the shortest of the latest transfers that are slow, or 0 if those are too few. */
  private static long measureSlowness(Deque<Sample> samples, Predicate<Sample> evidence) {
    List<Sample> slowSamples =
        samples.stream().filter(evidence).limit(WINDOW_SAMPLE_COUNT).filter(Sample::slow).toList();
    return slowSamples.size() >= MIN_SLOW_SAMPLE_COUNT
            && slowSamples.stream().map(Sample::peer).distinct().count() > 1
        ? slowSamples.stream().mapToLong(Sample::millis).min().orElseThrow()
        : 0;
  }
}
