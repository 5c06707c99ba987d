package com.bilwater.winnow.simulation.scheduler;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Constructor;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A virtual thread whose steps, each from a wake-up to the next wait, are events. Any wait that the
 * seed does not determine fails the simulation with the thread's stack.
 *
 * <p>The JDK has no public API for a virtual thread's scheduler, so this needs {@code --add-opens
 * java.base/java.lang=ALL-UNNAMED}. With {@code -Djdk.trackAllThreads=false}, the threads of killed
 * processes are garbage collected.
 */
public final class SimulatedThread {
  private static final Constructor<?> BUILDER_CONSTRUCTOR = findBuilderConstructor();

  /** The real time within which a thread of the JDK, such as the cleaner, releases a monitor. */
  private static final Duration MONITOR_TIMEOUT = Duration.ofSeconds(5);

  private static final long MONITOR_POLL_NANOS = 50_000;

  private final Scheduler scheduler;
  private final ProcessState process;
  private final EventSource source;
  private final Thread thread;
  private final boolean platformThread;
  private @Nullable Runnable continuation;
  private @Nullable Event nextStep;
  private volatile boolean resubmitted;

  /**
   * A wait without a timeout.
   *
   * @param <T> its result
   * @param <E> its checked exception
   */
  @FunctionalInterface
  public interface Wait<T extends @Nullable Object, E extends Exception> {
    T awaitResult() throws E, InterruptedException;
  }

  /**
   * Creates an unstarted thread.
   *
   * @param platformThread whether it stands for a platform thread of production
   */
  public SimulatedThread(
      Scheduler scheduler,
      ProcessState process,
      String name,
      boolean platformThread,
      Runnable action) {
    this.scheduler = scheduler;
    this.process = process;
    this.platformThread = platformThread;
    source = scheduler.createSource();
    thread =
        createBuilder(this::submitContinuation)
            .name(name)
            .uncaughtExceptionHandler((_, failure) -> scheduler.reportFailure(failure))
            .unstarted(action);
  }

  public Thread getThread() {
    return thread;
  }

  public ProcessState getProcess() {
    return process;
  }

  public boolean isPlatformThread() {
    return platformThread;
  }

  public RandomGenerator getRandom() {
    return source.getRandom();
  }

  /** Parks the caller, which is this thread, for at most {@code nanos} and a wake-up delay. */
  public void parkNanos(long nanos) {
    Event timer =
        scheduleTimer(
            nanos,
            () -> {
              LockSupport.unpark(thread);
              runStepIfRunnable();
            });
    LockSupport.park();
    timer.cancel();
  }

  /** Lets other events run for at least {@code nanos}; returns false early after an interrupt. */
  public boolean sleepNanos(long nanos) {
    long startNanos = scheduler.getTimeNanos();
    long elapsedNanos = 0;
    while (!thread.isInterrupted() && (elapsedNanos == 0 || elapsedNanos < nanos)) {
      parkNanos(nanos - elapsedNanos);
      elapsedNanos = scheduler.getTimeNanos() - startNanos;
    }
    return !thread.isInterrupted();
  }

  /** Repeats {@code wait} until it returns true, and preserves the interrupt status. */
  public static void repeatUninterruptibly(BooleanSupplier wait) {
    boolean interrupted = Thread.interrupted();
    while (!wait.getAsBoolean()) {
      interrupted |= Thread.interrupted();
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Runs {@code wait} on this thread, and ends it with an interrupt after {@code timeoutNanos}. */
  public <T extends @Nullable Object, E extends Exception> T awaitWithTimeout(
      long timeoutNanos, Wait<T, E> wait) throws E, InterruptedException, TimeoutException {
    TimedWait timedWait = new TimedWait();
    Event timer = scheduleTimer(timeoutNanos, timedWait::expireTimeout);
    try {
      T result = wait.awaitResult();
      if (timedWait.expired) {
        Thread.interrupted();
      }
      return result;
    } catch (InterruptedException e) {
      if (timedWait.expired) {
        throw new TimeoutException();
      }
      throw e;
    } finally {
      timedWait.finished = true;
      timer.cancel();
    }
  }

  private Event scheduleTimer(long nanos, Runnable action) {
    long delayNanos = Math.clamp(nanos, 0, Long.MAX_VALUE / 2) + source.drawWakeUpNanos();
    return source.scheduleEvent(delayNanos, process, action);
  }

  /** The JDK calls this whenever the thread becomes runnable. */
  private void submitContinuation(Runnable submitted) {
    if (continuation == null) {
      continuation = submitted;
    }
    if (!submitted.equals(continuation)) {
      throw reportViolation("started a virtual thread directly; use NodeRuntime");
    } else if (scheduler.isInStepOf(this)) {
      resubmitted = true;
    } else if (scheduler.isCalledByEvent()) {
      nextStep = source.scheduleEvent(source.drawWakeUpNanos(), process, this::runStepIfRunnable);
    } else {
      // Reading the stack of a runnable thread would call this method again.
      var violation =
          new IllegalStateException(
              "Thread %s was woken by %s, which is real or of another simulation; use a NodeLocal instead of a static field"
                  .formatted(thread.getName(), Thread.currentThread()));
      scheduler.reportFailure(violation);
      throw violation;
    }
  }

  private void runStepIfRunnable() {
    if (nextStep == null) {
      return;
    }
    nextStep.cancel();
    nextStep = null;
    scheduler.setCurrentThread(this);
    do {
      resubmitted = false;
      requireNonNull(continuation).run();
    } while (awaitResubmission());
    scheduler.setCurrentThread(null);
  }

  /**
   * Returns whether the step continues, because the thread only waited for a monitor that a real
   * thread held. No other event runs meanwhile, so a simulated owner never releases it.
   */
  private boolean awaitResubmission() {
    Thread.State state = thread.getState();
    if (state == Thread.State.TIMED_WAITING) {
      var _ = reportViolation("waits on the real clock; use NodeRuntime");
    } else if (state == Thread.State.BLOCKED || state == Thread.State.RUNNABLE) {
      long startNanos = System.nanoTime();
      while (!resubmitted && System.nanoTime() - startNanos < MONITOR_TIMEOUT.toNanos()) {
        LockSupport.parkNanos(MONITOR_POLL_NANOS);
      }
      if (!resubmitted) {
        var _ = reportViolation("needs a monitor whose owner is waiting; use a ScopedLock");
      }
    }
    return resubmitted;
  }

  private IllegalStateException reportViolation(String description) {
    var violation = new IllegalStateException("Thread " + thread.getName() + " " + description);
    violation.setStackTrace(thread.getStackTrace());
    scheduler.reportFailure(violation);
    return violation;
  }

  private static Thread.Builder createBuilder(Executor executor) {
    try {
      return (Thread.Builder) BUILDER_CONSTRUCTOR.newInstance(executor);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot create a virtual thread with a scheduler", e);
    }
  }

  private static Constructor<?> findBuilderConstructor() {
    try {
      Constructor<?> constructor =
          Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
              .getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return constructor;
    } catch (ReflectiveOperationException | RuntimeException e) {
      throw new IllegalStateException(
          "The simulation needs JDK 25 and --add-opens java.base/java.lang=ALL-UNNAMED", e);
    }
  }

  /** Runs the thread right after its timeout's interrupt, so no other interrupt merges with it. */
  private final class TimedWait {
    private boolean finished;
    private boolean expired;

    void expireTimeout() {
      runStepIfRunnable();
      if (!finished && !thread.isInterrupted()) {
        expired = true;
        thread.interrupt();
        runStepIfRunnable();
      }
    }
  }
}
