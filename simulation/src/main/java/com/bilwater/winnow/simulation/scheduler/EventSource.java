package com.bilwater.winnow.simulation.scheduler;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The origin of events, with its own random numbers and sequence. The schedule therefore does not
 * depend on the order in which one step wakes threads or closes sockets, which for a {@code
 * HashSet} of objects differs between runs.
 */
public final class EventSource {
  /** Far beyond any time limit, and far from an overflow. */
  private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 4;

  private final Scheduler scheduler;
  private final long id;
  private final SplittableRandom random;
  private long sequenceNumber;

  EventSource(Scheduler scheduler, long id, SplittableRandom random) {
    this.scheduler = scheduler;
    this.id = id;
    this.random = random;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /**
   * Schedules {@code action}, which must not block.
   *
   * @param owner the process whose pause defers the action and whose end drops it, or null for an
   *     action of the kernel
   */
  public Event scheduleEvent(long delayNanos, @Nullable ProcessState owner, Runnable action) {
    Event event = new Event(this, sequenceNumber++, owner, action);
    event.enqueueAfter(Math.clamp(delayNanos, 0, MAX_DELAY_NANOS));
    return event;
  }

  long drawWakeUpNanos() {
    return scheduler.drawWakeUpNanos(random);
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  long getId() {
    return id;
  }
}
