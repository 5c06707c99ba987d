package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.core.system.CpuPriority;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.ServiceError;
import com.bilwater.winnow.runtime.StreamSelector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that serves sockets, timers and brief tasks. It runs as long as its node. */
final class EventLoop {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventLoop.class);
  private static final ScopedValue<EventLoop> CURRENT = ScopedValue.newInstance();
  private static final long MAX_SLEEP_NANOS = Duration.ofHours(1).toNanos();

  /** Above this sum of incomplete frames and TLS records, no connection may begin another. */
  private static final long MAX_PARTIAL_INPUT_BYTES = 2 << 20;

  private final NodeRuntime runtime;
  private final String threadName;
  private final StreamSelector selector;
  private final AtomicBoolean started = new AtomicBoolean();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final TreeSet<Timer> timers = new TreeSet<>();
  private long timerCount;

  /** Not raised when a timer is cancelled, so that most new timers need no wake-up. */
  private volatile long wakeNanos;

  private final List<Runnable> pausedReaders = new ArrayList<>();
  private long partialInputBytes;

  /** A scheduled action. */
  record Timer(long deadlineNanos, long sequence, Runnable action) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      int order = Long.compare(deadlineNanos, other.deadlineNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  EventLoop(NodeRuntime runtime, String threadName) {
    this.runtime = runtime;
    this.threadName = threadName;
    try {
      selector = runtime.openSelector();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot open the selector of " + threadName, e);
    }
  }

  static boolean isAnyLoopThread() {
    return CURRENT.isBound();
  }

  /** Throws on an event loop, where a wait for the network would never end. */
  static void requireBlockingAllowed() {
    if (isAnyLoopThread()) {
      throw new IllegalStateException("A blocking call is not allowed on an event loop");
    }
  }

  /** Runs {@code task} on the loop, after the handlers of the current selection. */
  void executeTask(Runnable task) {
    tasks.add(task);
    wakeUp();
  }

  Timer scheduleTimer(long deadlineNanos, Runnable action) {
    Timer timer;
    boolean earliest;
    synchronized (timers) {
      timer = new Timer(deadlineNanos, timerCount++, action);
      timers.add(timer);
      earliest = deadlineNanos < wakeNanos;
      if (earliest) {
        wakeNanos = deadlineNanos;
      }
    }
    if (earliest || !started.get()) {
      wakeUp();
    }
    return timer;
  }

  void cancelTimer(Timer timer) {
    synchronized (timers) {
      timers.remove(timer);
    }
  }

  /** Only the loop may call this and the following two methods. */
  StreamSelector getSelector() {
    return selector;
  }

  /** Returns whether input is over its limit; {@code resumption} then runs once it no longer is. */
  boolean tryPauseReader(Runnable resumption) {
    return partialInputBytes > MAX_PARTIAL_INPUT_BYTES && pausedReaders.add(resumption);
  }

  void addPartialInput(long byteDelta) {
    partialInputBytes += byteDelta;
    if (partialInputBytes <= MAX_PARTIAL_INPUT_BYTES && !pausedReaders.isEmpty()) {
      tasks.addAll(pausedReaders);
      pausedReaders.clear();
    }
  }

  private void wakeUp() {
    if (!started.get() && !started.getAndSet(true)) {
      CpuPriority.runAtNormalPriority(
          () ->
              runtime.startThread(
                  threadName, () -> ScopedValue.where(CURRENT, this).run(this::runLoop)));
    } else if (!CURRENT.isBound() || CURRENT.get() != this) {
      selector.wakeUp();
    }
  }

  private void runLoop() {
    while (true) {
      try {
        runIteration();
      } catch (IOException | RuntimeException | LinkageError | StackOverflowError e) {
        LOGGER.error("An action of event loop {} failed", threadName, e);
        ServiceError.reportIfPermanent(e);
      }
    }
  }

  private void runIteration() throws IOException {
    selector.selectSockets(
        tasks.isEmpty() ? Duration.ofNanos(wakeNanos - runtime.getTimeNanos()) : Duration.ZERO);
    long nowNanos = runtime.getTimeNanos();
    while (nowNanos >= wakeNanos) {
      Timer timer = pollDueTimer(nowNanos);
      if (timer != null) {
        timer.action().run();
      }
    }
    // Tasks that these add wait for the next selection, so that no socket starves.
    for (int count = tasks.size(); count > 0; count--) {
      tasks.remove().run();
    }
  }

  private @Nullable Timer pollDueTimer(long nowNanos) {
    synchronized (timers) {
      long nextNanos =
          timers.isEmpty() ? nowNanos + MAX_SLEEP_NANOS : timers.first().deadlineNanos();
      if (nextNanos <= nowNanos) {
        return timers.pollFirst();
      }
      wakeNanos = nextNanos;
      return null;
    }
  }
}
