package com.bilwater.winnow.bench;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.Body;
import com.bilwater.winnow.protocol.transport.Reply;
import com.bilwater.winnow.protocol.transport.Response;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the node transport over loopback, with both ends in this process: latency with idle and
 * busy cores, bulk throughput, and the cost of a connection. Pin it to one core to model a small
 * worker. The arguments are a new directory and {@code plaintext} or {@code tls}.
 */
public final class TransportBenchmark {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int BODY_BYTES = 1 << 20;
  private static final int CONNECTION_COUNT = 2000;

  private TransportBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    var credentials = ClusterCredentials.generateWithCertificates(directory, List.of());
    TransportOptions options =
        TransportOptions.createDefault(arguments[1].equals("tls")).withConnectionLimits(8, 4096);

    Path file = Files.write(directory.resolve("body"), new byte[BODY_BYTES]);
    try (RpcServer<String> server =
            RpcServer.bind("127.0.0.1:0", String.class, credentials, options);
        RpcClient<String> client = RpcClient.create(String.class, credentials, options)) {
      server.start(
          (request, _) ->
              request.equals("read")
                  ? new Reply<>(request, Body.ofFile(FileChannel.open(file), 0, BODY_BYTES))
                  : Reply.of(request));
      String address = "127.0.0.1:" + server.getPort();
      for (int requestCount : new int[] {1, 10, 100, 1000, 1000}) {
        measureThroughput(client, address, requestCount);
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

  private static void measureThroughput(RpcClient<String> client, String address, int requestCount)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocateDirect(BODY_BYTES);
    long startNanos = System.nanoTime();
    for (int index = 0; index < requestCount; index++) {
      try (Response<String> response = client.exchange(address, "read", Body.EMPTY, TIMEOUT)) {
        response.readFully(buffer.clear());
      }
    }
    System.out.printf(
        "%d reads of 1 MiB: %.3f GB/s%n",
        requestCount, (double) requestCount * BODY_BYTES / (System.nanoTime() - startNanos));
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
