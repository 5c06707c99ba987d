package com.bilwater.winnow.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.StreamListener;
import com.bilwater.winnow.runtime.StreamSocket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The production runtime and the simulated one pass the same tests. */
class RuntimeContractTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(20);
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(2);

  @ParameterizedTest
  @EnumSource
  void timedWaitsExpireWithoutAnInterrupt(RuntimeImplementation implementation) throws Exception {
    implementation.runCheck(
        runtime -> {
          long startNanos = runtime.getTimeNanos();
          ReentrantLock lock = new ReentrantLock();
          lock.lock();
          runtime.sleep(SHORT_TIMEOUT);

          assertThat(runtime.tryAcquire(new Semaphore(1), 2, SHORT_TIMEOUT)).isFalse();
          assertThat(runtime.awaitLatch(new CountDownLatch(1), SHORT_TIMEOUT)).isFalse();
          assertThat(runtime.awaitCondition(lock.newCondition(), SHORT_TIMEOUT)).isFalse();
          assertThatThrownBy(() -> runtime.awaitResult(new CompletableFuture<>(), SHORT_TIMEOUT))
              .isInstanceOf(TimeoutException.class);
          assertThatThrownBy(
                  runtime.failAfterTimeout(new CompletableFuture<>(), SHORT_TIMEOUT)::get)
              .hasCauseInstanceOf(TimeoutException.class);
          assertThat(runtime.getTimeNanos() - startNanos)
              .isGreaterThanOrEqualTo(6 * SHORT_TIMEOUT.toNanos());
          assertThat(lock.isHeldByCurrentThread()).isTrue();
          assertThat(Thread.interrupted()).isFalse();
        });
  }

  @ParameterizedTest
  @EnumSource
  void timedWaitsEndWithTheirEvent(RuntimeImplementation implementation) throws Exception {
    implementation.runCheck(
        runtime -> {
          Semaphore semaphore = new Semaphore(0);
          ReentrantLock lock = new ReentrantLock();
          Condition condition = lock.newCondition();
          lock.lock();
          Future<Boolean> result =
              startTask(
                  () -> {
                    semaphore.release(2);
                    lock.lock();
                    condition.signal();
                    lock.unlock();
                    return runtime.isVirtualThread();
                  });

          assertThat(runtime.tryAcquire(semaphore, 2, LONG_TIMEOUT)).isTrue();
          assertThat(runtime.awaitCondition(condition, LONG_TIMEOUT)).isTrue();
          assertThat(runtime.awaitResult(result, LONG_TIMEOUT)).isTrue();
          assertThat(runtime.awaitResult(result, Duration.ZERO)).isTrue();
          assertThat(runtime.isVirtualThread()).isFalse();
        });
  }

  @ParameterizedTest
  @EnumSource
  void interruptIsNotTakenForATimeout(RuntimeImplementation implementation) throws Exception {
    implementation.runCheck(
        runtime -> {
          FutureTask<Boolean> wait =
              new FutureTask<>(() -> runtime.awaitLatch(new CountDownLatch(1), LONG_TIMEOUT));
          Thread thread = runtime.startThread("waiter", wait);
          assertThat(runtime.joinThread(thread, SHORT_TIMEOUT)).isFalse();

          thread.interrupt();

          assertThat(runtime.joinThread(thread, LONG_TIMEOUT)).isTrue();
          assertThat(wait.exceptionNow()).isInstanceOf(InterruptedException.class);
        });
  }

  @ParameterizedTest
  @EnumSource
  void eventLoopRunsTasksInOrderUntilItsShutdown(RuntimeImplementation implementation)
      throws Exception {
    implementation.runCheck(
        runtime -> {
          ScheduledExecutorService eventLoop = runtime.startEventLoop("loop");
          List<String> names = new CopyOnWriteArrayList<>();
          CountDownLatch repetitions = new CountDownLatch(3);
          eventLoop.execute(() -> names.add("immediate"));
          eventLoop.schedule(() -> names.add("cancelled"), 60_000, MILLISECONDS).cancel(false);
          eventLoop.schedule(() -> names.add("early"), 10, MILLISECONDS);
          eventLoop.schedule(() -> names.add("never"), 60_000, MILLISECONDS);
          Future<?> late = eventLoop.schedule(() -> names.add("late"), 20, MILLISECONDS);
          eventLoop.scheduleWithFixedDelay(repetitions::countDown, 0, 5, MILLISECONDS);
          late.get();
          repetitions.await();

          eventLoop.shutdown();
          eventLoop.execute(() -> names.add("discarded"));

          assertThat(runtime.awaitTermination(eventLoop, LONG_TIMEOUT)).isTrue();
          assertThat(names).containsExactly("immediate", "early", "late");
        });
  }

  @ParameterizedTest
  @EnumSource
  void idlePoolThreadsEnd(RuntimeImplementation implementation) throws Exception {
    implementation.runCheck(
        runtime -> {
          var factory = runtime.createThreadFactory("pool-");
          for (ThreadPoolExecutor pool :
              List.of(
                  runtime.createCachedPool(factory, SHORT_TIMEOUT),
                  runtime.createFixedPool(factory, 2, SHORT_TIMEOUT))) {
            Thread thread = pool.submit(Thread::currentThread).get();

            assertThat(runtime.joinThread(thread, LONG_TIMEOUT)).isTrue();
            assertThat(pool.submit(NodeRuntime::getCurrent).get()).isSameAs(runtime);
            pool.shutdown();
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void socketCarriesAFileAndThenItsEnd(
      RuntimeImplementation implementation, @TempDir Path directory) throws Exception {
    byte[] content = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(content);
    implementation.runCheck(
        runtime -> {
          Path file = runtime.getFileSystem().getPath(directory.toString(), "file");
          Files.createDirectories(file.getParent());
          Files.write(file, content);
          try (Sockets sockets = Sockets.connectPair(runtime)) {
            Future<?> transfer = startTask(() -> sendFile(file, sockets.client()));
            ByteBuffer received = ByteBuffer.allocate(content.length + 1);
            int byteCount = 0;
            while (byteCount >= 0) {
              byteCount = sockets.server().read(received);
            }

            transfer.get();
            assertThat(received.flip()).isEqualTo(ByteBuffer.wrap(content));
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void readTimeoutKeepsASocketAndADeadlineClosesIt(RuntimeImplementation implementation)
      throws Exception {
    implementation.runCheck(
        runtime -> {
          try (Sockets sockets = Sockets.connectPair(runtime)) {
            StreamSocket server = sockets.server();
            ByteBuffer buffer = ByteBuffer.allocate(8);
            assertThat(server.read(buffer, 20)).isZero();
            sockets.client().write(ByteBuffer.wrap(new byte[] {7}));
            assertThat(server.read(buffer, 60_000)).isOne();
            assertThat(buffer.flip().get()).isEqualTo((byte) 7);
            assertThat(server.isTimedOut()).isFalse();

            server.setDeadline(runtime.getTimeNanos() + SHORT_TIMEOUT.toNanos());

            assertThatThrownBy(() -> server.read(buffer.clear()))
                .isInstanceOf(ClosedChannelException.class);
            assertThat(server.isTimedOut()).isTrue();
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void interruptClosesASocket(RuntimeImplementation implementation) throws Exception {
    implementation.runCheck(
        runtime -> {
          try (Sockets sockets = Sockets.connectPair(runtime)) {
            Thread.currentThread().interrupt();

            assertThatThrownBy(() -> sockets.client().read(ByteBuffer.allocate(1)))
                .isInstanceOf(ClosedByInterruptException.class);
            assertThat(Thread.interrupted()).isTrue();
            assertThat(sockets.server().read(ByteBuffer.allocate(1))).isEqualTo(-1);
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void portHasOneListener(RuntimeImplementation implementation) throws Exception {
    implementation.runCheck(
        runtime -> {
          try (StreamListener listener = runtime.openListener(createLoopbackAddress(0))) {
            assertThatThrownBy(
                    () -> runtime.openListener(createLoopbackAddress(listener.getPort())))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("in use");
          }
        });
  }

  private static long sendFile(Path file, StreamSocket socket) throws IOException {
    try (socket;
        FileChannel channel = FileChannel.open(file)) {
      ByteBuffer buffer = ByteBuffer.allocate((int) channel.size());
      while (buffer.hasRemaining()) {
        channel.read(buffer);
      }
      buffer.flip();
      while (buffer.hasRemaining()) {
        socket.write(buffer);
      }
      return buffer.limit();
    }
  }

  private static <T> Future<T> startTask(Callable<T> task) {
    FutureTask<T> future = new FutureTask<>(task);
    NodeRuntime.getCurrent().startVirtualThread(future);
    return future;
  }

  private static InetSocketAddress createLoopbackAddress(int port) {
    return InetSocketAddress.createUnresolved("127.0.0.1", port);
  }

  private record Sockets(StreamSocket client, StreamSocket server) implements AutoCloseable {
    static Sockets connectPair(NodeRuntime runtime) throws IOException {
      try (StreamListener listener = runtime.openListener(createLoopbackAddress(0))) {
        StreamSocket client = runtime.openSocket(createLoopbackAddress(listener.getPort()));
        client.connect();
        return new Sockets(client, listener.acceptSocket());
      }
    }

    @Override
    public void close() {
      client.close();
      server.close();
    }
  }
}
