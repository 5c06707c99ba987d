package com.bilwater.winnow.simulation.scheduler;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** An action at a virtual time. Simultaneous events of one source run in their creation order. */
public final class Event implements Comparable<Event> {
  private final EventSource source;
  private final long sequenceNumber;
  private final @Nullable ProcessState owner;
  private @Nullable Runnable action;
  private long timeNanos;

  Event(EventSource source, long sequenceNumber, @Nullable ProcessState owner, Runnable action) {
    this.source = source;
    this.sequenceNumber = sequenceNumber;
    this.owner = owner;
    this.action = action;
  }

  /** Has no effect on an event that has started. */
  public void cancel() {
    if (action != null) {
      action = null;
      source.getScheduler().countCancellation();
    }
  }

  public long getTimeNanos() {
    return timeNanos;
  }

  @Override
  public int compareTo(Event other) {
    if (timeNanos != other.timeNanos) {
      return Long.compare(timeNanos, other.timeNanos);
    }
    return getSourceId() != other.getSourceId()
        ? Long.compare(getSourceId(), other.getSourceId())
        : Long.compare(sequenceNumber, other.sequenceNumber);
  }

  void enqueueAfter(long delayNanos) {
    timeNanos = source.getScheduler().getTimeNanos() + delayNanos;
    source.getScheduler().addEvent(this);
  }

  /** Returns whether the event runs now. A paused owner keeps it until it resumes. */
  boolean claimExecution() {
    return !isCancelled() && (owner == null || !owner.deferIfPaused(this));
  }

  void runAction() {
    Runnable claimedAction = requireNonNull(action);
    action = null;
    claimedAction.run();
  }

  boolean isCancelled() {
    return action == null || (owner != null && owner.isKilled());
  }

  EventSource getSource() {
    return source;
  }

  long getSourceId() {
    return source.getId();
  }
}
