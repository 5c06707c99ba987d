package com.bilwater.winnow.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.StreamListener;
import com.bilwater.winnow.runtime.StreamSelector;
import com.bilwater.winnow.runtime.StreamSocket;
import com.bilwater.winnow.simulation.scheduler.ProcessState;
import com.bilwater.winnow.simulation.scheduler.Scheduler;
import com.bilwater.winnow.simulation.scheduler.SimulatedThread;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Condition;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The runtime of one simulated node. A restart is a new process on the same machine. */
public final class SimulatedProcess extends NodeRuntime {
  private static final Duration TERMINATION_POLL_INTERVAL = Duration.ofMillis(1);
  private static final long MAX_CLOCK_ORIGIN_NANOS = 1_000_000_000_000L;

  private final Scheduler scheduler;
  private final SimulatedMachine machine;
  private final ProcessState state = new ProcessState();
  private final List<Runnable> exitActions = new ArrayList<>();
  private final RandomGenerator random;
  private final long processId;

  /** Differs between processes, which must not compare their monotonic clocks. */
  private final long clockOriginNanos;

  /** The body of a thread. */
  @FunctionalInterface
  public interface Action {
    void runAction() throws Exception;
  }

  SimulatedProcess(Scheduler scheduler, SimulatedMachine machine) {
    this.scheduler = scheduler;
    this.machine = machine;
    random = scheduler.createSource().getRandom();
    processId = random.nextInt(1, Integer.MAX_VALUE);
    clockOriginNanos = scheduler.getTimeNanos() - random.nextLong(MAX_CLOCK_ORIGIN_NANOS);
  }

  /** Starts a thread of this process, whose exception fails the simulation. */
  public Thread startAction(Action action) {
    return startThread(
        "main",
        () -> {
          try {
            action.runAction();
          } catch (Exception e) {
            scheduler.reportFailure(e);
          }
        });
  }

  /** Runs {@code task} on a new thread of this process. A kill leaves the future incomplete. */
  public <T> Future<T> submitTask(Callable<T> task) {
    FutureTask<T> future = new FutureTask<>(task);
    startThread("main", future);
    return future;
  }

  /** Acts as SIGKILL: the kernel closes the sockets, and keeps the unsynced writes. */
  public void kill() {
    SimulatedThread caller = scheduler.findCurrentThread();
    if (caller != null && caller.getProcess().equals(state)) {
      throw new IllegalStateException("A simulated process cannot kill itself");
    }
    state.kill();
    machine.getHost().closeSockets(state);
    exitActions.forEach(Runnable::run);
    exitActions.clear();
  }

  public boolean isKilled() {
    return state.isKilled();
  }

  /** Acts as SIGSTOP: the clocks advance, and the kernel still accepts connections and bytes. */
  public void pause() {
    state.pause();
  }

  public void resume() {
    state.resume();
  }

  @Override
  public long getTimeNanos() {
    return scheduler.getTimeNanos() - clockOriginNanos;
  }

  @Override
  public long getWallTimeMillis() {
    return machine.getWallTimeMillis();
  }

  @Override
  public void sleep(Duration duration) throws InterruptedException {
    if (!scheduler.getCurrentThread().sleepNanos(NANOSECONDS.convert(duration))) {
      Thread.interrupted();
      throw new InterruptedException("sleep interrupted");
    }
  }

  @Override
  public void parkNanos(long nanos) {
    scheduler.getCurrentThread().parkNanos(nanos);
  }

  @Override
  public boolean tryAcquire(Semaphore semaphore, int permitCount, Duration timeout)
      throws InterruptedException {
    return completeWait(() -> semaphore.acquire(permitCount), timeout);
  }

  @Override
  public boolean awaitLatch(CountDownLatch latch, Duration timeout) throws InterruptedException {
    return completeWait(latch::await, timeout);
  }

  @Override
  public boolean awaitCondition(Condition condition, Duration timeout) throws InterruptedException {
    return completeWait(condition::await, timeout);
  }

  @Override
  public <T> T awaitResult(Future<T> future, Duration timeout)
      throws ExecutionException, InterruptedException, TimeoutException {
    return scheduler
        .getCurrentThread()
        .<T, ExecutionException>awaitWithTimeout(NANOSECONDS.convert(timeout), future::get);
  }

  @Override
  public <T> CompletableFuture<T> failAfterTimeout(CompletableFuture<T> future, Duration timeout) {
    Thread timer =
        startVirtualThread(
            () -> {
              if (scheduler.getCurrentThread().sleepNanos(NANOSECONDS.convert(timeout))) {
                future.completeExceptionally(new TimeoutException());
              }
            });
    var _ =
        future.whenComplete(
            (_, _) -> {
              if (!timer.equals(Thread.currentThread())) {
                timer.interrupt();
              }
            });
    return future;
  }

  @Override
  public boolean joinThread(Thread thread, Duration timeout) throws InterruptedException {
    return completeWait(thread::join, timeout);
  }

  @Override
  public boolean awaitTermination(ExecutorService executor, Duration timeout)
      throws InterruptedException {
    long startNanos = getTimeNanos();
    while (!executor.isTerminated() && getTimeNanos() - startNanos < NANOSECONDS.convert(timeout)) {
      sleep(TERMINATION_POLL_INTERVAL);
    }
    return executor.isTerminated();
  }

  @Override
  public ThreadFactory createThreadFactory(String name) {
    return action -> createThread(name, true, action);
  }

  @Override
  public Thread startVirtualThread(Runnable action) {
    Thread thread = createThread("virtual", false, action);
    thread.start();
    return thread;
  }

  @Override
  public boolean isVirtualThread() {
    return !scheduler.getCurrentThread().isPlatformThread();
  }

  @Override
  public ThreadPoolExecutor createCachedPool(ThreadFactory factory, Duration idleTimeout) {
    BlockingQueue<Runnable> queue =
        new SynchronousQueue<>() {
          @Override
          public @Nullable Runnable poll(long timeout, TimeUnit unit) throws InterruptedException {
            return pollQueue(this, unit.toNanos(timeout));
          }
        };
    return new ThreadPoolExecutor(
        0, Integer.MAX_VALUE, idleTimeout.toNanos(), NANOSECONDS, queue, factory);
  }

  @Override
  public ThreadPoolExecutor createFixedPool(
      ThreadFactory factory, int threadCount, Duration idleTimeout) {
    BlockingQueue<Runnable> queue =
        new LinkedBlockingQueue<>() {
          @Override
          public @Nullable Runnable poll(long timeout, TimeUnit unit) throws InterruptedException {
            return pollQueue(this, unit.toNanos(timeout));
          }
        };
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount, threadCount, idleTimeout.toNanos(), NANOSECONDS, queue, factory);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  @Override
  public ScheduledExecutorService startEventLoop(String threadName) {
    return new SimulatedEventLoop(scheduler, state, createThreadFactory(threadName));
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public RandomGenerator getSecureRandom() {
    return random;
  }

  @Override
  public FileSystem getFileSystem() {
    return machine.getDisk().getFileSystem();
  }

  @Override
  public long getProcessId() {
    return processId;
  }

  @Override
  public boolean hasNativeAccess() {
    return false;
  }

  @Override
  public void addExitAction(Runnable action) {
    exitActions.add(action);
  }

  @Override
  public StreamListener openListener(InetSocketAddress address) throws IOException {
    return machine.getHost().openListener(state, address);
  }

  @Override
  public StreamSocket openSocket(InetSocketAddress address) {
    return machine.getHost().openSocket(state, address);
  }

  @Override
  public StreamSelector openSelector() {
    return machine.getHost().openSelector(state);
  }

  private Thread createThread(String name, boolean platformThread, Runnable action) {
    String fullName = machine.getHost().getName() + "/" + name;
    return new SimulatedThread(
            scheduler, state, fullName, platformThread, () -> runWithRuntime(this, action))
        .getThread();
  }

  private @Nullable Runnable pollQueue(BlockingQueue<Runnable> queue, long timeoutNanos)
      throws InterruptedException {
    try {
      return scheduler
          .getCurrentThread()
          .<Runnable, RuntimeException>awaitWithTimeout(timeoutNanos, queue::take);
    } catch (TimeoutException _) {
      return null;
    }
  }

  /** Returns whether {@code wait} ended within {@code timeout}. */
  private boolean completeWait(VoidWait wait, Duration timeout) throws InterruptedException {
    try {
      return scheduler
          .getCurrentThread()
          .<Boolean, RuntimeException>awaitWithTimeout(
              NANOSECONDS.convert(timeout),
              () -> {
                wait.awaitEnd();
                return true;
              });
    } catch (TimeoutException _) {
      return false;
    }
  }

  @FunctionalInterface
  private interface VoidWait {
    void awaitEnd() throws InterruptedException;
  }
}
