package com.bilwater.winnow.server.coordinator.raft;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes every peer on a dedicated thread. A probe touches no disk, so a slow fsync never looks
 * like a failure, while a closed port is noticed within one probe interval.
 */
final class PeerMonitor implements AutoCloseable {
  static final Duration PROBE_INTERVAL = Duration.ofMillis(50);

  private static final Logger LOG = LoggerFactory.getLogger(PeerMonitor.class);

  /**
   * A leader that is silent for this long is replaced, so it must exceed a full garbage collection.
   */
  private static final Duration REPORT_LIFETIME = Duration.ofMillis(1_500);

  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMillis(500);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** A report, the confirmation round at which it was requested, and its arrival time. */
  private record Observation(
      MemberReport report, long round, long receivedNanos, long replacementVersion) {}

  private final RaftConfiguration configuration;
  private final PeerChannel channel;
  private final Predicate<MemberReport> admission;
  private final Map<Integer, Observation> observations = new TreeMap<>();
  private final List<Thread> threads = new ArrayList<>();
  private long requestedRound;
  private volatile boolean closed;

  /** {@code admission} accepts the reports of peers that are not foreign. It must not block. */
  PeerMonitor(
      RaftConfiguration configuration, PeerChannel channel, Predicate<MemberReport> admission) {
    this.admission = admission;
    this.configuration = configuration;
    this.channel = channel;
  }

  void start() {
    IntStream.range(0, configuration.memberCount())
        .filter(index -> index != configuration.memberIndex())
        .forEach(
            index ->
                threads.add(
                    NodeRuntime.getCurrent()
                        .startServiceThread("raft-probe-" + index, () -> probeUntilClosed(index))));
  }

  /** Returns the {@link #getReplies} of the peers that are not foreign. */
  List<MemberReport> getReports() {
    return getReplies().stream().filter(admission).toList();
  }

  /** Returns the latest report of each peer that is reachable now. */
  synchronized List<MemberReport> getReplies() {
    long nowNanos = System.nanoTime();
    return observations.values().stream()
        .filter(this::isFromCurrentProcess)
        .filter(observation -> nowNanos - observation.receivedNanos() < REPORT_LIFETIME.toNanos())
        .map(Observation::report)
        .toList();
  }

  /**
   * Returns whether a majority, this member included, reported no term above {@code term} to probes
   * sent after this call began. Concurrent callers share probes.
   */
  synchronized boolean confirmTerm(long term) throws InterruptedException {
    long round = ++requestedRound;
    notifyAll();
    long deadlineNanos = System.nanoTime() + CONFIRMATION_TIMEOUT.toNanos();
    while (countConfirmations(round, term) + 1 < configuration.getMajorityCount()) {
      if (!waitForSignal(deadlineNanos)) {
        return false;
      }
    }
    return true;
  }

  private long countConfirmations(long round, long term) {
    return observations.values().stream()
        .filter(this::isFromCurrentProcess)
        .filter(observation -> observation.round() >= round)
        .map(Observation::report)
        .filter(admission)
        .filter(report -> report.gate().hasFloor() && report.term() <= term)
        .count();
  }

  /** A restarted member can probe a replaced process before it learns of the replacement. */
  private boolean isFromCurrentProcess(Observation observation) {
    return observation.replacementVersion()
        == channel.getReplacementVersion(observation.report().memberIndex());
  }

  private void probeUntilClosed(int memberIndex) {
    boolean failureLogged = false;
    try {
      for (long round = 0; !closed; round = waitForNextRound(round)) {
        try {
          long replacementVersion = channel.getReplacementVersion(memberIndex);
          byte[] reply =
              channel.callMember(memberIndex, RaftEnvelope.Kind.PROBE, new byte[0], PROBE_TIMEOUT);
          addObservation(RecordCodec.decode(MemberReport.class, reply), round, replacementVersion);
          failureLogged = false;
        } catch (IOException | RuntimeException exception) {
          removeObservation(memberIndex);
          if (!failureLogged && !closed) {
            LOG.warn("Coordinator {} is unreachable: {}", memberIndex, exception.toString());
          }
          failureLogged = true;
          Thread.sleep(PROBE_INTERVAL);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void addObservation(
      MemberReport report, long round, long replacementVersion) {
    observations.put(
        report.memberIndex(),
        new Observation(report, round, System.nanoTime(), replacementVersion));
    notifyAll();
  }

  private synchronized void removeObservation(int memberIndex) {
    observations.remove(memberIndex);
  }

  private synchronized long waitForNextRound(long completedRound) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PROBE_INTERVAL.toNanos();
    boolean beforeDeadline = true;
    while (requestedRound == completedRound && beforeDeadline) {
      beforeDeadline = waitForSignal(deadlineNanos);
    }
    return requestedRound;
  }

  private synchronized boolean waitForSignal(long deadlineNanos) throws InterruptedException {
    long remainingNanos = deadlineNanos - System.nanoTime();
    TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    return remainingNanos > 0;
  }

  @Override
  public void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
  }
}
