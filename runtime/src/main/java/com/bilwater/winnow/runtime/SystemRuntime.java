package com.bilwater.winnow.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RunnableScheduledFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The production runtime. It is the only subclass that a production process loads, so the JIT
 * compiler inlines its methods.
 */
final class SystemRuntime extends NodeRuntime {
  private static final long ORIGIN_NANOS = Math.min(0, System.nanoTime());
  static final SystemRuntime INSTANCE = new SystemRuntime();

  private SystemRuntime() {}

  @Override
  public long getTimeNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  @Override
  public long getWallTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void sleep(Duration duration) throws InterruptedException {
    Thread.sleep(duration);
  }

  @Override
  public void parkNanos(long nanos) {
    LockSupport.parkNanos(nanos);
  }

  @Override
  public boolean tryAcquire(Semaphore semaphore, int permitCount, Duration timeout)
      throws InterruptedException {
    return semaphore.tryAcquire(permitCount, NANOSECONDS.convert(timeout), NANOSECONDS);
  }

  @Override
  public boolean awaitLatch(CountDownLatch latch, Duration timeout) throws InterruptedException {
    return latch.await(NANOSECONDS.convert(timeout), NANOSECONDS);
  }

  @Override
  @SuppressWarnings("WaitNotInLoop")
  public boolean awaitCondition(Condition condition, Duration timeout) throws InterruptedException {
    return condition.await(NANOSECONDS.convert(timeout), NANOSECONDS);
  }

  @Override
  public <T> T awaitResult(Future<T> future, Duration timeout)
      throws ExecutionException, InterruptedException, TimeoutException {
    return future.get(NANOSECONDS.convert(timeout), NANOSECONDS);
  }

  @Override
  public <T> CompletableFuture<T> failAfterTimeout(CompletableFuture<T> future, Duration timeout) {
    return future.orTimeout(NANOSECONDS.convert(timeout), NANOSECONDS);
  }

  @Override
  public boolean joinThread(Thread thread, Duration timeout) throws InterruptedException {
    return thread.join(timeout);
  }

  @Override
  public boolean awaitTermination(ExecutorService executor, Duration timeout)
      throws InterruptedException {
    return executor.awaitTermination(NANOSECONDS.convert(timeout), NANOSECONDS);
  }

  @Override
  public ThreadFactory createThreadFactory(String name) {
    Thread.Builder builder = Thread.ofPlatform().daemon();
    return (name.endsWith("-") ? builder.name(name, 0) : builder.name(name)).factory();
  }

  @Override
  public Thread startVirtualThread(Runnable action) {
    return Thread.startVirtualThread(action);
  }

  @Override
  public boolean isVirtualThread() {
    return Thread.currentThread().isVirtual();
  }

  @Override
  public ThreadPoolExecutor createCachedPool(ThreadFactory factory, Duration idleTimeout) {
    return new ThreadPoolExecutor(
        0,
        Integer.MAX_VALUE,
        idleTimeout.toNanos(),
        NANOSECONDS,
        new SynchronousQueue<>(),
        factory);
  }

  @Override
  public ThreadPoolExecutor createFixedPool(
      ThreadFactory factory, int threadCount, Duration idleTimeout) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            idleTimeout.toNanos(),
            NANOSECONDS,
            new LinkedBlockingQueue<>(),
            factory);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  @Override
  public ScheduledExecutorService startEventLoop(String threadName) {
    ScheduledThreadPoolExecutor eventLoop =
        new ScheduledThreadPoolExecutor(
            1, createThreadFactory(threadName), new ThreadPoolExecutor.DiscardPolicy()) {
          // The future would hide that an error occurred, or that a periodic action has ended.
          @Override
          protected void afterExecute(Runnable action, @Nullable Throwable unused) {
            if (action instanceof RunnableScheduledFuture<?> future
                && future.state() == Future.State.FAILED
                && (future.isPeriodic() || future.exceptionNow() instanceof Error)
                && !isShutdown()) {
              throw new ServiceError(
                  "An action of " + threadName + " failed", future.exceptionNow());
            }
          }
        };
    eventLoop.setRemoveOnCancelPolicy(true);
    eventLoop.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    eventLoop.prestartCoreThread();
    return eventLoop;
  }

  @Override
  public RandomGenerator getRandom() {
    return ThreadLocalRandom.current();
  }

  @Override
  public RandomGenerator getSecureRandom() {
    return SecureRandomHolder.RANDOM;
  }

  @Override
  public FileSystem getFileSystem() {
    return FileSystems.getDefault();
  }

  @Override
  public long getProcessId() {
    return ProcessHandle.current().pid();
  }

  @Override
  public boolean hasNativeAccess() {
    return true;
  }

  @Override
  public void addExitAction(Runnable action) {}

  @Override
  public StreamListener openListener(InetSocketAddress address) throws IOException {
    return TcpListener.bindAddress(resolveAddress(address));
  }

  @Override
  public StreamSocket openSocket(InetSocketAddress address) throws IOException {
    InetSocketAddress peerAddress = resolveAddress(address);
    return TcpSocket.wrapChannel(SocketChannel.open(), peerAddress);
  }

  @Override
  public StreamSelector openSelector() throws IOException {
    return new TcpSelector();
  }

  private static InetSocketAddress resolveAddress(InetSocketAddress address) {
    return address.isUnresolved()
        ? new InetSocketAddress(address.getHostString(), address.getPort())
        : address;
  }

  /** Loads the security providers on first use. */
  private static final class SecureRandomHolder {
    static final SecureRandom RANDOM = new SecureRandom();
  }
}
