package com.bilwater.winnow.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.bilwater.winnow.simulation.scheduler.Event;
import com.bilwater.winnow.simulation.scheduler.EventSource;
import com.bilwater.winnow.simulation.scheduler.ProcessState;
import com.bilwater.winnow.simulation.scheduler.Scheduler;
import java.util.concurrent.Callable;
import java.util.concurrent.Delayed;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An executor with one thread, whose delays are virtual. An exception of a task without a future,
 * which production would lose, fails the simulation.
 */
final class SimulatedEventLoop extends ThreadPoolExecutor implements ScheduledExecutorService {
  private final Scheduler scheduler;
  private final ProcessState process;
  private final EventSource source;

  SimulatedEventLoop(Scheduler scheduler, ProcessState process, ThreadFactory factory) {
    super(1, 1, 0, NANOSECONDS, new LinkedBlockingQueue<>(), factory, new DiscardPolicy());
    this.scheduler = scheduler;
    this.process = process;
    source = scheduler.createSource();
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable action, long delay, TimeUnit unit) {
    return schedule(Executors.callable(action), delay, unit);
  }

  @Override
  public <V> ScheduledFuture<V> schedule(Callable<V> task, long delay, TimeUnit unit) {
    return new DelayedTask<>(task, null).enqueueAfter(unit.toNanos(delay));
  }

  @Override
  public ScheduledFuture<?> scheduleAtFixedRate(
      Runnable action, long initialDelay, long period, TimeUnit unit) {
    return new DelayedTask<>(Executors.callable(action), late -> unit.toNanos(period) - late)
        .enqueueAfter(unit.toNanos(initialDelay));
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable action, long initialDelay, long delay, TimeUnit unit) {
    return new DelayedTask<>(Executors.callable(action), _ -> unit.toNanos(delay))
        .enqueueAfter(unit.toNanos(initialDelay));
  }

  private final class DelayedTask<V> extends FutureTask<V> implements ScheduledFuture<V> {
    /** Maps the time since the last run was due to the next delay; null for a single run. */
    private final @Nullable LongUnaryOperator nextDelayNanos;

    private long dueNanos;
    private @Nullable Event timer;

    DelayedTask(Callable<V> task, @Nullable LongUnaryOperator nextDelayNanos) {
      super(task);
      this.nextDelayNanos = nextDelayNanos;
    }

    DelayedTask<V> enqueueAfter(long delayNanos) {
      dueNanos = scheduler.getTimeNanos() + delayNanos;
      if (delayNanos <= 0) {
        execute(this);
      } else {
        timer = source.scheduleEvent(delayNanos, process, () -> execute(this));
      }
      return this;
    }

    @Override
    public void run() {
      if (nextDelayNanos == null) {
        super.run();
      } else if (runAndReset()) {
        var _ = enqueueAfter(nextDelayNanos.applyAsLong(scheduler.getTimeNanos() - dueNanos));
      }
    }

    @Override
    protected void done() {
      if (timer != null) {
        timer.cancel();
      }
    }

    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(dueNanos - scheduler.getTimeNanos(), NANOSECONDS);
    }

    @Override
    public int compareTo(Delayed other) {
      return Long.compare(getDelay(NANOSECONDS), other.getDelay(NANOSECONDS));
    }
  }
}
