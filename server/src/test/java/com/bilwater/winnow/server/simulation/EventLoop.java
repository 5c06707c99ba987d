package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.hash.Hashing;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The virtual clock, the event queue and the only source of randomness of one simulation. */
final class EventLoop {
  private static final Logger LOG = LoggerFactory.getLogger(EventLoop.class);
  private static final int MAX_EVENTS_PER_MILLI = 1_000_000;

  private record Event(long timeMillis, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeMillis == other.timeMillis
          ? Long.compare(sequence, other.sequence)
          : Long.compare(timeMillis, other.timeMillis);
    }
  }

  final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long timeMillis;
  private long lastSequence;
  private long traceHash;
  private int simultaneousEventCount;

  EventLoop(long seed) {
    random = new SplittableRandom(seed);
  }

  long getTimeMillis() {
    return timeMillis;
  }

  /** Returns a hash of the time and order of all events so far. */
  long getTraceHash() {
    return traceHash;
  }

  void scheduleAction(long delayMillis, Runnable action) {
    events.add(new Event(timeMillis + delayMillis, ++lastSequence, action));
  }

  /** Runs events until {@code condition} holds, and returns false after {@code timeoutMillis}. */
  boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMillis = timeMillis + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (timeMillis >= deadlineMillis) {
        return false;
      }
      advanceTime(100);
    }
    return true;
  }

  void advanceTime(long durationMillis) {
    long endMillis = timeMillis + durationMillis;
    while (!events.isEmpty() && events.element().timeMillis() <= endMillis) {
      Event event = events.remove();
      simultaneousEventCount = event.timeMillis() == timeMillis ? simultaneousEventCount + 1 : 0;
      if (simultaneousEventCount > MAX_EVENTS_PER_MILLI) {
        throw new AssertionError("Livelock at " + timeMillis + " ms");
      }
      timeMillis = event.timeMillis();
      traceHash = Hashing.hashLong(traceHash + timeMillis, event.sequence());
      event.action().run();
    }
    timeMillis = endMillis;
  }

  boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Returns a value from {@code min} to {@code max} whose logarithm is uniform. */
  int drawLogUniform(int min, int max) {
    return (int) (min * StrictMath.pow((max + 1.0) / min, random.nextDouble()));
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  void logEvent(String event, Object subject) {
    LOG.info("time={} {} {}", timeMillis, event, subject);
  }
}
