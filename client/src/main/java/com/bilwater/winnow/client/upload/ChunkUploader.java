package com.bilwater.winnow.client.upload;

import com.bilwater.winnow.client.http.HttpTransport;
import com.bilwater.winnow.client.http.RetrySchedule;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Sends byte ranges of the offered input files to the workers that the driver chose. */
public final class ChunkUploader {
  private static final int CONCURRENT_UPLOADS = 8;
  private static final int CONCURRENT_UPLOADS_OF_ALL_JOBS = 16;
  private static final int BUFFER_BYTES = 128 * 1024;

  private final HttpTransport transport;
  private final Semaphore permits = new Semaphore(CONCURRENT_UPLOADS_OF_ALL_JOBS, true);

  /**
   * Twice the duration of the last request. On a slow link, data can stay in the socket buffers for
   * most of that time without any sign of progress.
   */
  private volatile int minTimeoutMillis;

  public ChunkUploader(HttpTransport transport) {
    this.transport = transport;
  }

  /**
   * Uploads {@code chunks} in parallel. The driver lists the failed ones again.
   *
   * @throws IOException if no chunk was uploaded
   */
  public void uploadChunks(
      List<UploadChunk> chunks, Map<String, InputFile> offeredFiles, int timeoutMillis)
      throws IOException, InterruptedException {
    Deque<UploadChunk> pending = new ArrayDeque<>(chunks);
    Deque<Upload> running = new ArrayDeque<>();
    List<IOException> failures = new ArrayList<>();
    try {
      while (!pending.isEmpty() || !running.isEmpty()) {
        while (!pending.isEmpty() && running.size() < CONCURRENT_UPLOADS) {
          UploadChunk chunk = pending.getFirst();
          InputFile file = offeredFiles.get(chunk.location());
          if (file == null || !ChangeTimes.removeFromVersion(file).equals(chunk.file())) {
            throw new WinnowException(
                ErrorCode.INPUT_CHANGED,
                "The cluster requested "
                    + chunk.location()
                    + ", but the input has no file of that name, size and version");
          }
          if (running.isEmpty()) {
            permits.acquire();
          } else if (!permits.tryAcquire(0, TimeUnit.NANOSECONDS)) {
            // Unlike tryAcquire(), this does not overtake the jobs that wait.
            break;
          }
          running.add(
              new Upload(pending.removeFirst(), file, Math.max(timeoutMillis, minTimeoutMillis)));
          Thread.ofPlatform().daemon().start(running.getLast().task);
        }
        try {
          running.removeFirst().awaitCompletion();
        } catch (IOException e) {
          failures.add(e);
        }
      }
    } finally {
      running.forEach(Upload::cancelRequest);
    }
    if (failures.size() == chunks.size()) {
      throw failures.getLast();
    }
  }

  /**
   * One PUT request. Socket writes have no timeout, so it runs on a thread of its own. That is a
   * platform thread, because the socket pollers of virtual threads delay the exit of the JVM by 0.3
   * s.
   */
  private final class Upload {
    private final UploadChunk chunk;
    private final InputFile file;
    private final int timeoutMillis;
    private final FutureTask<byte[]> task = new FutureTask<>(this::sendChunk);
    private volatile @Nullable HttpURLConnection openConnection;
    private final long startNanos = System.nanoTime();
    private volatile long lastProgressNanos = startNanos;

    Upload(UploadChunk chunk, InputFile file, int timeoutMillis) {
      this.chunk = chunk;
      this.file = file;
      this.timeoutMillis = timeoutMillis;
    }

    void awaitCompletion() throws IOException, InterruptedException {
      try {
        while (true) {
          long progressNanos = lastProgressNanos;
          try {
            task.get(
                progressNanos + timeoutMillis * 1_000_000L - System.nanoTime(),
                TimeUnit.NANOSECONDS);
            return;
          } catch (TimeoutException e) {
            if (progressNanos == lastProgressNanos) {
              recordDuration();
              throw new SocketTimeoutException(
                  "PUT " + chunk.url() + " stalled for " + timeoutMillis + " ms");
            }
          }
        }
      } catch (ExecutionException e) {
        if (e.getCause() instanceof SocketTimeoutException) {
          recordDuration();
        }
        if (e.getCause() instanceof WinnowException failure
            && (failure.getCode() == ErrorCode.INPUT_CHANGED
                || failure.getCode() == ErrorCode.INPUT_UNREADABLE)) {
          throw failure;
        }
        throw new IOException("PUT " + chunk.url() + ": " + e.getMessage(), e);
      } finally {
        cancelRequest();
      }
    }

    private void recordDuration() {
      long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      minTimeoutMillis = Math.clamp(2 * millis, 0, RetrySchedule.MAX_TIMEOUT_MILLIS);
    }

    /**
     * Frees the permit, and closes the socket of an unfinished request. With TLS that may block, so
     * it takes a thread.
     */
    void cancelRequest() {
      permits.release();
      boolean unfinished = task.cancel(true);
      HttpURLConnection connection = openConnection;
      if (unfinished && connection != null) {
        Thread.ofPlatform().daemon().start(connection::disconnect);
      }
    }

    private byte[] sendChunk() throws IOException {
      requireUnchangedFile();
      HttpURLConnection connection =
          transport.createRequest("PUT", URI.create(chunk.url()), timeoutMillis);
      openConnection = connection;
      connection.setDoOutput(true);
      connection.setRequestProperty("Content-Type", "application/octet-stream");
      connection.setFixedLengthStreamingMode(chunk.length());
      try (InputStream input = Files.newInputStream(Path.of(file.location()));
          OutputStream output = connection.getOutputStream()) {
        input.skipNBytes(chunk.offset());
        byte[] buffer = new byte[BUFFER_BYTES];
        for (long remaining = chunk.length();
            remaining > 0 && !task.isCancelled();
            remaining -= buffer.length) {
          int length = input.readNBytes(buffer, 0, (int) Math.min(remaining, buffer.length));
          if (remaining <= buffer.length) {
            // Checked before the last write, so that a modified chunk never arrives complete.
            requireUnchangedFile();
          }
          output.write(buffer, 0, length);
          lastProgressNanos = System.nanoTime();
        }
      }
      try (InputStream response = HttpTransport.openResponse(connection)) {
        recordDuration();
        return response.readAllBytes();
      }
    }

    private void requireUnchangedFile() throws IOException {
      if (!Files.isReadable(Path.of(file.location()))) {
        throw new WinnowException(
            ErrorCode.INPUT_UNREADABLE,
            "Input file " + file.location() + " is missing or unreadable");
      }
      if (!ChangeTimes.addToVersion(LocalInputFiles.describeFile(Path.of(file.location())))
          .equals(file)) {
        throw new WinnowException(
            ErrorCode.INPUT_CHANGED,
            "Input file "
                + file.location()
                + " changed during the upload; submit the job again when it is complete");
      }
    }
  }
}
