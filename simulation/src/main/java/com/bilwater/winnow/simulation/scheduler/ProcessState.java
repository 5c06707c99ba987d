package com.bilwater.winnow.simulation.scheduler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Whether the threads and timers of a process run. */
public final class ProcessState {
  private final List<Event> deferredEvents = new ArrayList<>();
  private boolean paused;
  private boolean killed;

  /** Drops all events. The threads never run again, not even their {@code finally} blocks. */
  public void kill() {
    killed = true;
    deferredEvents.clear();
  }

  public boolean isKilled() {
    return killed;
  }

  public void pause() {
    paused = true;
  }

  /** Runs the overdue events: those of one source in order, and the sources in a random order. */
  public void resume() {
    paused = false;
    Map<EventSource, Long> delayNanosBySource = new HashMap<>();
    for (Event event : deferredEvents) {
      event.enqueueAfter(
          delayNanosBySource.compute(
              event.getSource(),
              (source, previous) -> previous == null ? source.drawWakeUpNanos() : previous + 1));
    }
    deferredEvents.clear();
  }

  boolean deferIfPaused(Event event) {
    if (paused) {
      deferredEvents.add(event);
    }
    return paused;
  }
}
