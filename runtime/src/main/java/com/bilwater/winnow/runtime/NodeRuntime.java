package com.bilwater.winnow.runtime;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Condition;
import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that a node uses: clocks, timed waits, threads, randomness, files and
 * sockets. Production delegates to the JDK, and the simulation derives all of it from a seed.
 *
 * <p>Every thread belongs to one runtime, that of the factory which created it. Untimed waits, such
 * as {@code Lock.lock} and {@code Future.get}, need no runtime. Code must not wait, or access a
 * file or a socket, while it holds a monitor: the JVM wakes a monitor's contenders in real time.
 * Use a {@link ScopedLock} there. See journal/node-runtime.md.
 */
public abstract class NodeRuntime {
  private static final ScopedValue<NodeRuntime> BINDING = ScopedValue.newInstance();

  /** Spares production the lookup. Not volatile: a bound thread reads its own write. */
  private static boolean bindingUsed;

  private final Map<NodeLocal<?>, Object> localValues = new ConcurrentHashMap<>();

  /** Returns the runtime of the calling thread. */
  public static NodeRuntime getCurrent() {
    return bindingUsed ? BINDING.orElse(SystemRuntime.INSTANCE) : SystemRuntime.INSTANCE;
  }

  /** Runs {@code action} with {@code runtime} as the calling thread's runtime. */
  protected static void runWithRuntime(NodeRuntime runtime, Runnable action) {
    bindingUsed = true;
    ScopedValue.where(BINDING, runtime).run(action);
  }

  /** Returns the monotonic time, which is not negative and has an arbitrary origin. */
  public abstract long getTimeNanos();

  /** Returns the milliseconds since 1970, which can jump and differ between machines. */
  public abstract long getWallTimeMillis();

  /** Like {@link Thread#sleep(Duration)}. */
  public abstract void sleep(Duration duration) throws InterruptedException;

  /** Waits for at most {@code nanos}, or until an interrupt or {@code LockSupport.unpark}. */
  public abstract void parkNanos(long nanos);

  /** Returns whether the permits were acquired within {@code timeout}. */
  public abstract boolean tryAcquire(Semaphore semaphore, int permitCount, Duration timeout)
      throws InterruptedException;

  /** Returns whether {@code latch} reached 0 within {@code timeout}. */
  public abstract boolean awaitLatch(CountDownLatch latch, Duration timeout)
      throws InterruptedException;

  /** Returns whether the wait ended before {@code timeout}. The caller holds the lock. */
  public abstract boolean awaitCondition(Condition condition, Duration timeout)
      throws InterruptedException;

  /** Like {@link Future#get(long, java.util.concurrent.TimeUnit)}. */
  public abstract <T> T awaitResult(Future<T> future, Duration timeout)
      throws ExecutionException, InterruptedException, TimeoutException;

  /** Like {@link CompletableFuture#orTimeout}. */
  public abstract <T> CompletableFuture<T> failAfterTimeout(
      CompletableFuture<T> future, Duration timeout);

  /** Returns whether {@code thread} ended within {@code timeout}. */
  public abstract boolean joinThread(Thread thread, Duration timeout) throws InterruptedException;

  /** Returns whether an executor of this runtime terminated within {@code timeout}. */
  public abstract boolean awaitTermination(ExecutorService executor, Duration timeout)
      throws InterruptedException;

  /**
   * Returns a factory of daemon platform threads, for computation and disk access. If {@code name}
   * ends in a hyphen, a counter is appended.
   */
  public abstract ThreadFactory createThreadFactory(String name);

  /** Starts a daemon platform thread. */
  public final Thread startThread(String name, Runnable action) {
    Thread thread = createThreadFactory(name).newThread(action);
    thread.start();
    return thread;
  }

  /**
   * Starts a thread that its node cannot work without. An exception that ends {@code service}
   * becomes a {@link ServiceError}, unless the thread was interrupted, as when its node closes.
   */
  public final Thread startServiceThread(String name, Runnable service) {
    return startThread(
        name,
        () -> {
          try {
            service.run();
          } catch (RuntimeException e) {
            if (Thread.currentThread().isInterrupted()) {
              throw e;
            }
            throw new ServiceError("The service thread " + name + " has ended", e);
          }
        });
  }

  /** Starts a virtual thread, for an action that mostly waits. */
  public abstract Thread startVirtualThread(Runnable action);

  /** Returns whether the calling thread was started by {@link #startVirtualThread}. */
  public abstract boolean isVirtualThread();

  /**
   * Returns a pool without a queue or a size limit, whose threads end after {@code idleTimeout}.
   */
  public abstract ThreadPoolExecutor createCachedPool(ThreadFactory factory, Duration idleTimeout);

  /**
   * Returns a pool with an unbounded queue and at most {@code threadCount} threads, which end after
   * {@code idleTimeout}.
   */
  public abstract ThreadPoolExecutor createFixedPool(
      ThreadFactory factory, int threadCount, Duration idleTimeout);

  /**
   * Starts an executor with one platform thread, which therefore has the caller's CPU priority. It
   * releases a cancelled task at once, and discards tasks that become due after its shutdown.
   */
  public abstract ScheduledExecutorService startEventLoop(String threadName);

  /** Returns a fast generator, for jitter. Only the calling thread may use it. */
  public abstract RandomGenerator getRandom();

  /** Returns a thread-safe generator for ids and nonces, which is unpredictable in production. */
  public abstract RandomGenerator getSecureRandom();

  /**
   * Returns the file system in which to resolve a path that arrives as text. {@code Files} and
   * {@code FileChannel} then reach it through the path, fsync and direct I/O included.
   */
  public abstract FileSystem getFileSystem();

  /** Returns the path {@code text} in the file system of the calling thread's runtime. */
  public static Path parsePath(String text, String... more) {
    return getCurrent().getFileSystem().getPath(text, more);
  }

  /** Returns the operating system's id of the process. */
  public abstract long getProcessId();

  /**
   * Returns whether threads and sockets are the kernel's, so that native calls and {@code /proc}
   * apply to them. Otherwise callers act as on a system that lacks those.
   */
  public abstract boolean hasNativeAccess();

  /**
   * Registers the release of a resource that the kernel reclaims when a process exits. It runs only
   * where the JVM outlives the node, after the node's last thread has stopped, and must not block.
   */
  public abstract void addExitAction(Runnable action);

  /** Resolves {@code address} and listens on it. Port 0 selects a free port. */
  public abstract StreamListener openListener(InetSocketAddress address) throws IOException;

  /** Resolves {@code address} and returns a socket that {@link StreamSocket#connect} connects. */
  public abstract StreamSocket openSocket(InetSocketAddress address) throws IOException;

  /** Returns a selector for the sockets and listeners of this runtime. */
  public abstract StreamSelector openSelector() throws IOException;

  final Map<NodeLocal<?>, Object> getLocalValues() {
    return localValues;
  }
}
