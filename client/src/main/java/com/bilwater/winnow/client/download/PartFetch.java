package com.bilwater.winnow.client.download;

import com.bilwater.winnow.client.http.RetrySchedule;
import com.bilwater.winnow.protocol.api.ResultPartList.Part;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The download of one row range. A request that fails, or takes much longer than those for other
 * ranges, is repeated on another worker, and the first complete response is used.
 */
final class PartFetch implements AutoCloseable {
  /** The requests and buffers of a table. Its methods are called from several threads. */
  interface Source {
    /**
     * Copies the response for {@code part} to {@code body}; returns whether it is a page stream.
     */
    boolean readPart(Part part, String workerUrl, int timeoutMillis, OutputStream body)
        throws IOException;

    /** Returns the CSV text of a page stream. */
    PartBuffer formatPages(Part part, PartBuffer pages) throws IOException;

    /** Asks the leader for the current workers of {@code part}. */
    List<String> listWorkerUrls(Part part) throws InterruptedException;

    /** Returns the time after which a request counts as slow. */
    long getSlowRequestNanos();

    Duration getRetryTimeout();

    /** Returns an empty buffer for a response. */
    PartBuffer acquireBuffer();
  }

  /** A range as CSV text and, if the worker sent one, as a page stream. */
  record Rows(PartBuffer text, @Nullable PartBuffer pages) {
    void releaseBuffers() {
      text.releaseBuffer();
      if (pages != null) {
        pages.releaseBuffer();
      }
    }
  }

  /** Has either the rows or a failure. */
  private record Outcome(String workerUrl, @Nullable Rows rows, @Nullable Throwable failure) {}

  private final Part part;
  private final Source source;
  private final WorkerRanking ranking;
  private final RetrySchedule schedule = new RetrySchedule();
  private final BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
  private final CompletableFuture<Boolean> formattingAllowed = new CompletableFuture<>();
  private final List<String> activeUrls = new ArrayList<>();
  private final List<String> unusedUrls;
  private long requestStartNanos;
  private volatile boolean closed;

  /**
   * Whether a complete response is being formatted or awaits that, which no other worker could
   * speed up.
   */
  private volatile boolean received;

  /** Starts the first request. */
  PartFetch(Part part, Source source, WorkerRanking ranking) {
    this.part = part;
    this.source = source;
    this.ranking = ranking;
    unusedUrls = new ArrayList<>(part.workerUrls());
    startRequest();
  }

  boolean isReceived() {
    return received;
  }

  /** Lets a page stream be formatted, which takes a text buffer. */
  void allowFormatting() {
    formattingAllowed.complete(true);
  }

  /** Returns the rows. Further requests start only while this method waits. */
  Rows awaitRows() throws InterruptedException {
    while (true) {
      long remainingNanos = requestStartNanos + source.getSlowRequestNanos() - System.nanoTime();
      Outcome outcome =
          unusedUrls.isEmpty() || received
              ? outcomes.take()
              : outcomes.poll(remainingNanos, TimeUnit.NANOSECONDS);
      if (outcome == null) {
        if (!received) {
          ranking.recordFailure(activeUrls.getLast());
          startRequest();
        }
        continue;
      }
      activeUrls.remove(outcome.workerUrl());
      switch (outcome.failure()) {
        case null -> {
          return Objects.requireNonNull(outcome.rows());
        }
        case IOException failure -> retryRequest(failure);
        case RuntimeException failure -> throw failure;
        default -> throw new IllegalStateException(outcome.failure());
      }
    }
  }

  private void retryRequest(IOException failure) throws InterruptedException {
    received = false;
    if (unusedUrls.isEmpty()) {
      schedule.awaitRetry(
          failure, source.getRetryTimeout(), "The download from row " + part.firstRow());
      unusedUrls.addAll(source.listWorkerUrls(part));
      unusedUrls.removeAll(activeUrls);
    }
    startRequest();
  }

  private void startRequest() {
    if (!unusedUrls.isEmpty()) {
      String workerUrl = ranking.startRequest(unusedUrls);
      unusedUrls.remove(workerUrl);
      activeUrls.add(workerUrl);
      requestStartNanos = System.nanoTime();
      int timeoutMillis = schedule.getTimeoutMillis();
      FileSink.THREADS.execute(() -> outcomes.add(runRequest(workerUrl, timeoutMillis)));
    }
  }

  private Outcome runRequest(String workerUrl, int timeoutMillis) {
    try {
      PartBuffer body = source.acquireBuffer();
      boolean pageStream =
          source.readPart(part, workerUrl, timeoutMillis, createCancellableStream(body));
      received = true;
      if (pageStream) {
        formattingAllowed.join();
      }
      Rows rows =
          pageStream ? new Rows(source.formatPages(part, body), body) : new Rows(body, null);
      return new Outcome(workerUrl, rows, null);
    } catch (IOException e) {
      ranking.recordFailure(workerUrl);
      return new Outcome(workerUrl, null, e);
    } catch (RuntimeException | OutOfMemoryError e) {
      return new Outcome(workerUrl, null, e);
    } finally {
      ranking.finishRequest(workerUrl);
    }
  }

  private OutputStream createCancellableStream(OutputStream body) {
    return new FilterOutputStream(body) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        if (closed) {
          throw new CancellationException();
        }
        out.write(bytes, offset, length);
      }
    };
  }

  /** Ends the remaining requests when they next receive data or time out. */
  @Override
  public void close() {
    closed = true;
    formattingAllowed.cancel(false);
  }
}
