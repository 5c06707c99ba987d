package com.bilwater.winnow.bench;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.FrameHandler;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the node transport over loopback, with both ends in this process: latency with idle and
 * busy cores, the CPU time of a stream of a cached file, and the cost of a connection. Pin it to
 * one core to model a small worker. The arguments are a new directory and {@code plaintext} or
 * {@code tls}.
 */
public final class TransportBenchmark {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int CREDIT_BYTES = Integer.getInteger("creditBytes", 1 << 20);
  private static final int PART_BYTES = 256 << 10;
  private static final int FILE_CREDIT_COUNT = (64 << 20) / CREDIT_BYTES;
  private static final int CONNECTION_COUNT = 2000;

  private TransportBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    var credentials = ClusterCredentials.generateWithCertificates(directory, List.of());
    TransportOptions options =
        TransportOptions.createDefault(arguments[1].equals("tls")).withConnectionLimits(8, 4096);

    try (RpcServer<String> server =
            RpcServer.bind("127.0.0.1:0", String.class, credentials, options);
        RpcClient<String> client = RpcClient.create(String.class, credentials, options);
        FileChannel file = createFile(directory.resolve("pages"));
        ExecutorService diskThread = Executors.newSingleThreadExecutor()) {
      server.start(request -> request, new FileSender(file, diskThread));
      String address = "127.0.0.1:" + server.getPort();
      for (int mebibytes : new int[] {100, 1000, 2000, 2000}) {
        measureStream(client, address, (int) (((long) mebibytes << 20) / CREDIT_BYTES));
      }
      measureLatency("warm-up", client, address, 30_000, 0);
      measureLatency("idle core", client, address, 30_000, 0);
      Thread spinner =
          Thread.ofPlatform()
              .start(
                  () -> {
                    while (!Thread.currentThread().isInterrupted()) {
                      Thread.onSpinWait();
                    }
                  });
      measureLatency("busy core, 2 ms between calls", client, address, 1000, 2);
      spinner.interrupt();
      measureConnections(address, credentials, options);
    }
  }

  private static FileChannel createFile(Path path) throws IOException {
    FileChannel file =
        FileChannel.open(
            path,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    for (int index = 0; index < FILE_CREDIT_COUNT; index++) {
      file.write(ByteBuffer.allocate(CREDIT_BYTES));
    }
    return file;
  }

  /** Consumes {@code creditCount} credits on this thread, with two of them granted at once. */
  private static void measureStream(RpcClient<String> client, String address, int creditCount) {
    Semaphore filledCredits = new Semaphore(0);
    MemorySegment window = Arena.ofAuto().allocate(2L * CREDIT_BYTES);
    long startNanos = System.nanoTime();
    Duration startCpu = getCpuTime();
    MessageStream<String> stream =
        client.openStream(
            address,
            "read",
            StreamPriority.TASK,
            Long.MAX_VALUE,
            new StreamHandler<>() {
              @Override
              public void handlePages(MemorySegment pages, long recordCount) {
                filledCredits.release();
              }

              @Override
              public void handleEnd(String trailer) {}

              @Override
              public void handleReset(Reason reason) {
                throw new IllegalStateException(reason.message());
              }
            });
    for (int index = 0; index < creditCount + 2; index++) {
      if (index >= 2) {
        filledCredits.acquireUninterruptibly();
      }
      if (index < creditCount) {
        stream.grantCredit(window.asSlice(index % 2 * (long) CREDIT_BYTES, CREDIT_BYTES), 0);
      }
    }
    stream.endStream("end");
    double byteCount = (double) creditCount * CREDIT_BYTES;
    System.out.printf(
        "%d credits of %d KiB: %.3f GB/s, %.2f CPU ns per byte%n",
        creditCount,
        CREDIT_BYTES >> 10,
        byteCount / (double) (System.nanoTime() - startNanos),
        (double) getCpuTime().minus(startCpu).toNanos() / byteCount);
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  /** Answers each credit from a file, as a holder does, and each call on the loop. */
  private record FileSender(FileChannel file, Executor diskThread) implements FrameHandler<String> {
    @Override
    public CompletableFuture<String> startCall(String request) {
      return CompletableFuture.completedFuture(request);
    }

    @Override
    public StreamHandler<String> acceptStream(String request, MessageStream<String> stream) {
      MemorySegment buffer = Arena.ofAuto().allocate(PART_BYTES);
      return new StreamHandler<>() {
        private int creditCount;

        @Override
        public void handleCredit(long byteCount, long recordCount) {
          long position = creditCount++ % FILE_CREDIT_COUNT * byteCount;
          diskThread.execute(() -> sendRange(stream, buffer, position));
        }

        @Override
        public void handleEnd(String trailer) {
          stream.endStream(trailer);
        }

        @Override
        public void handleReset(Reason reason) {}
      };
    }

    private void sendRange(MessageStream<String> stream, MemorySegment buffer, long position) {
      Semaphore sent = new Semaphore(0);
      for (int offset = 0; offset < CREDIT_BYTES; offset += PART_BYTES) {
        MemorySegment part = buffer.asSlice(0, Math.min(PART_BYTES, CREDIT_BYTES - offset));
        try {
          file.read(part.asByteBuffer(), position + offset);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        if (offset + PART_BYTES < CREDIT_BYTES
            ? stream.trySendPart(part, sent::release)
            : stream.trySendPages(part, 0, sent::release)) {
          sent.acquireUninterruptibly();
        }
      }
    }
  }

  private static void measureLatency(
      String label, RpcClient<String> client, String address, int callCount, int pauseMillis)
      throws IOException {
    long[] latencies = new long[callCount];
    for (int index = 0; index < callCount; index++) {
      LockSupport.parkNanos(pauseMillis * 1_000_000L);
      long startNanos = System.nanoTime();
      client.call(address, "ping", TIMEOUT);
      latencies[index] = (System.nanoTime() - startNanos) / 1000;
    }
    Arrays.sort(latencies);
    System.out.printf(
        "%s: median %d us, 99th percentile %d us%n",
        label, latencies[callCount / 2], latencies[callCount * 99 / 100]);
  }

  private static void measureConnections(
      String address, ClusterCredentials credentials, TransportOptions options) throws IOException {
    long initialHeapBytes = measureLiveHeapBytes();
    long startNanos = System.nanoTime();
    List<RpcClient<String>> clients = new ArrayList<>();
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      clients.add(RpcClient.create(String.class, credentials, options));
      clients.getLast().call(address, "ping", TIMEOUT);
    }
    System.out.printf(
        "per connection, both ends: %d us to open, %d heap bytes when idle%n",
        (System.nanoTime() - startNanos) / 1000 / CONNECTION_COUNT,
        (measureLiveHeapBytes() - initialHeapBytes) / CONNECTION_COUNT);
    clients.forEach(RpcClient::close);
  }

  private static long measureLiveHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
