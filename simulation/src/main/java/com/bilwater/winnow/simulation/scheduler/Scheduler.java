package com.bilwater.winnow.simulation.scheduler;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs events in the order of a virtual clock, on the platform thread that created it. Steps of
 * simulated threads, timers and packets are all events, so only one of them runs at a time, and
 * computation takes no virtual time.
 */
public final class Scheduler {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long MAX_WAKE_UP_NANOS = 50_000;
  private static final long MAX_STALL_NANOS = 10_000_000;
  private static final double[] STALL_PROBABILITIES = {0, 0.001, 0.02};
  private static final int MIN_PURGED_EVENTS = 1024;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Thread carrierThread = Thread.currentThread();
  private final SplittableRandom random;
  private final double stallProbability;
  private long timeNanos;
  private long sourceCount;
  private long eventCount;
  private int cancellationCount;
  private long traceHash;
  private volatile @Nullable SimulatedThread currentThread;
  private volatile @Nullable Throwable failure;

  public Scheduler(long seed) {
    random = new SplittableRandom(seed);
    stallProbability = STALL_PROBABILITIES[random.nextInt(STALL_PROBABILITIES.length)];
  }

  /** Creates the source of the events and random numbers of one thread, socket or disk. */
  public EventSource createSource() {
    return new EventSource(this, ++sourceCount, random.split());
  }

  public long getTimeNanos() {
    return timeNanos;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of the time and the source of all past events, and of the traced values. */
  public long getTraceHash() {
    return traceHash;
  }

  public void traceValue(long value) {
    traceHash = Long.rotateLeft(traceHash ^ value, 27) * HASH_MULTIPLIER;
  }

  /** Returns the running simulated thread, or null in a timer or outside the simulation. */
  public @Nullable SimulatedThread findCurrentThread() {
    SimulatedThread thread = currentThread;
    return thread != null && thread.getThread().equals(Thread.currentThread()) ? thread : null;
  }

  /** Returns the running simulated thread, which must be the caller. */
  public SimulatedThread getCurrentThread() {
    SimulatedThread thread = findCurrentThread();
    if (thread == null) {
      throw new IllegalStateException(Thread.currentThread() + " is not a simulated thread");
    }
    return thread;
  }

  /** Ends {@link #runUntil} after the current event. Only the first failure is kept. */
  public void reportFailure(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  /**
   * Runs events until {@code condition} holds.
   *
   * @return false if no event remains before the virtual time {@code timeLimit}
   * @throws AssertionError with the cause that {@link #reportFailure} received
   */
  public boolean runUntil(BooleanSupplier condition, Duration timeLimit) {
    long limitNanos = timeLimit.toNanos();
    while (failure == null && !condition.getAsBoolean()) {
      Event event = events.poll();
      if (event == null || (!event.isCancelled() && event.getTimeNanos() > limitNanos)) {
        return false;
      }
      if (event.claimExecution()) {
        timeNanos = event.getTimeNanos();
        eventCount++;
        traceValue(timeNanos + event.getSourceId() * HASH_MULTIPLIER);
        event.runAction();
      }
    }
    if (failure != null) {
      throw new AssertionError(
          failure instanceof AssertionError ? failure.getMessage() : failure.toString(), failure);
    }
    return true;
  }

  /** Returns the delay between a wake-up and the thread's next step, which orders the threads. */
  long drawWakeUpNanos(SplittableRandom sourceRandom) {
    boolean stalled = sourceRandom.nextDouble() < stallProbability;
    return 1 + sourceRandom.nextLong(stalled ? MAX_STALL_NANOS : MAX_WAKE_UP_NANOS);
  }

  void addEvent(Event event) {
    events.add(event);
  }

  /** Most timeouts are cancelled long before they are due, and would fill the queue. */
  void countCancellation() {
    if (++cancellationCount > Math.max(MIN_PURGED_EVENTS, events.size() / 2)) {
      cancellationCount = 0;
      events.removeIf(Event::isCancelled);
    }
  }

  void setCurrentThread(@Nullable SimulatedThread thread) {
    currentThread = thread;
  }

  boolean isInStepOf(SimulatedThread thread) {
    return thread.equals(currentThread);
  }

  /** Returns whether the caller is an event of this scheduler. */
  boolean isCalledByEvent() {
    return carrierThread.equals(Thread.currentThread()) || findCurrentThread() != null;
  }
}
