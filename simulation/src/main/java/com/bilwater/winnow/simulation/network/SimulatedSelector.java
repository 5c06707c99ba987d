package com.bilwater.winnow.simulation.network;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.bilwater.winnow.runtime.StreamSelector;
import com.bilwater.winnow.runtime.StreamSocket;
import com.bilwater.winnow.simulation.scheduler.Event;
import com.bilwater.winnow.simulation.scheduler.EventSource;
import com.bilwater.winnow.simulation.scheduler.ProcessState;
import com.bilwater.winnow.simulation.scheduler.Scheduler;
import com.bilwater.winnow.simulation.scheduler.WaitQueue;
import java.io.IOException;
import java.nio.channels.ClosedSelectorException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Runs handlers in a random order. Like epoll, it does not examine idle sockets. */
final class SimulatedSelector implements StreamSelector {
  private static final long MAX_TIMEOUT_MILLIS = Integer.MAX_VALUE;

  private final Scheduler scheduler;
  private final ProcessState owner;
  private final EventSource source;
  private final WaitQueue selectingThread = new WaitQueue();

  /** Those that were ready in the last selection, or have changed since. */
  private final Set<Entry> candidates = new TreeSet<>(Comparator.comparingLong(entry -> entry.id));

  private long registrationCount;
  private boolean wakeUpRequested;
  private boolean closed;

  SimulatedSelector(Scheduler scheduler, ProcessState owner) {
    this.scheduler = scheduler;
    this.owner = owner;
    source = scheduler.createSource();
  }

  @Override
  public Registration registerSocket(StreamSocket socket, Handler handler) throws IOException {
    SimulatedSocket simulated = (SimulatedSocket) socket;
    Entry entry = new Entry(simulated, handler);
    simulated.startNonBlockingMode(entry::markChanged);
    entry.markChanged();
    return entry;
  }

  @Override
  public void selectSockets(Duration timeout) {
    if (closed) {
      throw new ClosedSelectorException();
    }
    if (timeout.isPositive() && !canReturn()) {
      long timeoutMillis = Math.ceilDiv(NANOSECONDS.convert(timeout), 1_000_000);
      Event timer =
          source.scheduleEvent(
              Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS) * 1_000_000, owner, this::wakeUp);
      var _ = selectingThread.waitUntil(this::canReturn);
      timer.cancel();
    } else {
      // A loop that always finds a ready socket must let the virtual time advance.
      var _ = scheduler.getCurrentThread().sleepNanos(0);
    }
    wakeUpRequested = false;
    List<Entry> entries = new ArrayList<>(candidates);
    Collections.shuffle(entries, source.getRandom());
    entries.forEach(Entry::runHandlerIfReady);
  }

  @Override
  public void wakeUp() {
    wakeUpRequested = true;
    selectingThread.signalThreads();
  }

  @Override
  public void close() {
    closed = true;
    wakeUp();
  }

  private boolean canReturn() {
    candidates.removeIf(entry -> !entry.isReadable() && !entry.isWritable());
    return wakeUpRequested || !candidates.isEmpty();
  }

  private final class Entry implements Registration {
    private final long id = registrationCount++;
    private final SimulatedSocket socket;
    private final Handler handler;
    private boolean readInterest = true;
    private boolean writeInterest;

    Entry(SimulatedSocket socket, Handler handler) {
      this.socket = socket;
      this.handler = handler;
    }

    @Override
    public void setInterest(boolean readable, boolean writable) {
      readInterest = readable;
      writeInterest = writable;
      markChanged();
    }

    void markChanged() {
      candidates.add(this);
      selectingThread.signalThreads();
    }

    boolean isReadable() {
      return !closed && readInterest && socket.isReadReady();
    }

    boolean isWritable() {
      return !closed && writeInterest && socket.isWriteReady();
    }

    void runHandlerIfReady() {
      if (isReadable() || isWritable()) {
        handler.handleReadiness(isReadable(), isWritable());
      } else {
        candidates.remove(this);
      }
    }
  }
}
