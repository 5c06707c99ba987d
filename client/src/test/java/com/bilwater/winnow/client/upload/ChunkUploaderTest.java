package com.bilwater.winnow.client.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.client.http.HttpTransport;
import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChunkUploaderTest {
  /** More than the socket buffers hold. */
  private static final int CHUNK_BYTES = 32 << 20;

  @TempDir Path directory;

  @Test
  void closesARequestThatTheWorkerDoesNotRead() throws Exception {
    ClusterCredentials.generate(directory);
    ChunkUploader uploader =
        new ChunkUploader(new HttpTransport(ClientCredentials.load(directory), false));
    InputFile file =
        LocalInputFiles.describeFile(
            Files.write(directory.resolve("input.csv"), new byte[CHUNK_BYTES]));
    Map<String, InputFile> offer = Map.of(file.location(), ChangeTimes.addToVersion(file));
    try (ServerSocket worker = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      UploadChunk chunk =
          new UploadChunk(
              file.location(), 0, CHUNK_BYTES, "http://127.0.0.1:" + worker.getLocalPort(), file);

      assertThatThrownBy(() -> uploader.uploadChunks(List.of(chunk), offer, 300))
          .isInstanceOf(SocketTimeoutException.class);

      try (Socket request = worker.accept()) {
        assertThat(request.getInputStream().transferTo(OutputStream.nullOutputStream()))
            .isLessThan(CHUNK_BYTES);
      }
    }
  }

  @Test
  void limitsTheRequestsOfAllJobs() throws Exception {
    try (SlowWorker worker = new SlowWorker();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<Boolean> upload = () -> worker.uploadChunk(60_000);
      for (Future<Boolean> outcome : executor.invokeAll(Collections.nCopies(40, upload))) {
        assertThat(outcome.get()).isTrue();
      }
      assertThat(worker.peakRequestCount).hasValueBetween(1, 16);
    }
  }

  @Test
  void adaptsTheTimeoutToASlowLink() throws Exception {
    try (SlowWorker worker = new SlowWorker()) {
      for (int attemptCount = 1; !worker.uploadChunk(50); attemptCount++) {
        assertThat(attemptCount).isLessThan(10);
      }
    }
  }

  /** Responds after 300 ms, as if the chunk were still in the socket buffers. */
  private final class SlowWorker implements AutoCloseable {
    private final AtomicInteger requestCount = new AtomicInteger();
    private final AtomicInteger peakRequestCount = new AtomicInteger();
    private final HttpServer server;
    private final ChunkUploader uploader;
    private final InputFile file;

    SlowWorker() throws IOException {
      ClusterCredentials.generate(directory);
      uploader = new ChunkUploader(new HttpTransport(ClientCredentials.load(directory), false));
      file =
          LocalInputFiles.describeFile(Files.writeString(directory.resolve("input.csv"), "1,2\n"));
      server =
          HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 128, "/", this::handleRequest);
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      server.start();
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
      exchange.getRequestBody().readAllBytes();
      peakRequestCount.accumulateAndGet(requestCount.incrementAndGet(), Math::max);
      LockSupport.parkNanos(300_000_000);
      requestCount.decrementAndGet();
      exchange.sendResponseHeaders(204, -1);
      exchange.close();
    }

    boolean uploadChunk(int timeoutMillis) throws InterruptedException {
      UploadChunk chunk =
          new UploadChunk(
              file.location(),
              0,
              4,
              "http://127.0.0.1:" + server.getAddress().getPort() + "/",
              file);
      try {
        uploader.uploadChunks(
            List.of(chunk), Map.of(file.location(), ChangeTimes.addToVersion(file)), timeoutMillis);
        return true;
      } catch (IOException _) {
        return false;
      }
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }
}
