package com.bilwater.winnow.simulation.network;

import com.bilwater.winnow.simulation.scheduler.Event;
import com.bilwater.winnow.simulation.scheduler.EventSource;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One direction of a connection: delivers segments in order, and retransmits them if it cannot. */
final class SegmentQueue {
  private static final long MIN_RETRANSMISSION_NANOS = 200_000_000;
  private static final int MAX_BACKOFF_SHIFT = 4;

  /** About 15 minutes, as on Linux. */
  private static final int MAX_RETRANSMISSIONS = 290;

  private record Segment(long arrivalNanos, Runnable onArrival) {}

  private final NetworkHost sourceHost;
  private final NetworkHost targetHost;
  private final SimulatedNetwork network;
  private final EventSource source;
  private final Runnable onTimeout;
  private final Queue<Segment> segments = new ArrayDeque<>(2);
  private @Nullable Event delivery;
  private int retransmissionCount;

  SegmentQueue(
      NetworkHost sourceHost, NetworkHost targetHost, EventSource source, Runnable onTimeout) {
    this.sourceHost = sourceHost;
    this.targetHost = targetHost;
    this.source = source;
    this.onTimeout = onTimeout;
    network = sourceHost.getNetwork();
  }

  /** Sends a segment whose arrival runs {@code onArrival}. A control segment has no bytes. */
  void sendSegment(int byteCount, Runnable onArrival) {
    long departureNanos =
        byteCount == 0
            ? network.getScheduler().getTimeNanos()
            : sourceHost.reserveBandwidth(targetHost, byteCount);
    segments.add(
        new Segment(departureNanos + network.drawDelayNanos(source.getRandom()), onArrival));
    scheduleDelivery();
  }

  void discardSegments() {
    segments.clear();
    retransmissionCount = 0;
    if (delivery != null) {
      delivery.cancel();
      delivery = null;
    }
  }

  private void scheduleDelivery() {
    if (delivery == null && !segments.isEmpty()) {
      long delayNanos = segments.element().arrivalNanos() - network.getScheduler().getTimeNanos();
      delivery = source.scheduleEvent(delayNanos, null, this::deliverSegment);
    }
  }

  private void deliverSegment() {
    delivery = null;
    if (!sourceHost.isPoweredOn()) {
      discardSegments();
    } else if (network.isReachable(sourceHost, targetHost)) {
      retransmissionCount = 0;
      segments.remove().onArrival().run();
      scheduleDelivery();
    } else if (retransmissionCount < MAX_RETRANSMISSIONS) {
      long delayNanos =
          MIN_RETRANSMISSION_NANOS << Math.min(retransmissionCount++, MAX_BACKOFF_SHIFT);
      delivery = source.scheduleEvent(delayNanos, null, this::deliverSegment);
    } else {
      discardSegments();
      onTimeout.run();
    }
  }
}
