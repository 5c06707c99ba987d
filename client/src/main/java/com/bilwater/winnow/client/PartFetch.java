package com.bilwater.winnow.client;

import com.bilwater.winnow.protocol.api.ResultPartList.Part;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The download of one row range as CSV. A request that fails, or takes much longer than those for
 * other ranges, is repeated on another worker, and the first complete response is used.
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
    ByteArrayOutputStream formatPages(Part part, ByteArrayOutputStream pages) throws IOException;

    /** Asks the leader for the current workers of {@code part}. */
    List<String> listWorkerUrls(Part part) throws InterruptedException;

    /** Returns the time after which a request counts as slow. */
    long getSlowRequestNanos();

    Duration getRetryTimeout();

    /** Returns an empty buffer for a response. */
    ByteArrayOutputStream acquireBuffer();
  }

  /** Has either the text or a failure. */
  private record Outcome(
      String workerUrl, @Nullable ByteArrayOutputStream text, @Nullable Throwable failure) {}

  private final Part part;
  private final Source source;
  private final WorkerRanking ranking;
  private final RetrySchedule schedule = new RetrySchedule();
  private final BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
  private final List<String> activeUrls = new ArrayList<>();
  private final List<String> unusedUrls;
  private long requestStartNanos;
  private volatile boolean closed;

  /** Whether a complete response is being formatted, which no other worker could speed up. */
  private volatile boolean received;

  /** Starts the first request. */
  PartFetch(Part part, Source source, WorkerRanking ranking) {
    this.part = part;
    this.source = source;
    this.ranking = ranking;
    unusedUrls = new ArrayList<>(part.workerUrls());
    startRequest();
  }

  /** Returns the text. Further requests start only while this method waits. */
  ByteArrayOutputStream awaitText() throws InterruptedException {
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
          return Objects.requireNonNull(outcome.text());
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
    Optional<String> workerUrl = ranking.selectWorker(unusedUrls.stream());
    if (workerUrl.isPresent()) {
      unusedUrls.remove(workerUrl.get());
      activeUrls.add(workerUrl.get());
      requestStartNanos = System.nanoTime();
      int timeoutMillis = schedule.getTimeoutMillis();
      DownloadSink.THREADS.execute(() -> outcomes.add(runRequest(workerUrl.get(), timeoutMillis)));
    }
  }

  private Outcome runRequest(String workerUrl, int timeoutMillis) {
    try {
      ByteArrayOutputStream body = source.acquireBuffer();
      boolean pageStream =
          source.readPart(part, workerUrl, timeoutMillis, createCancellableStream(body));
      received = true;
      return new Outcome(workerUrl, pageStream ? source.formatPages(part, body) : body, null);
    } catch (IOException e) {
      ranking.recordFailure(workerUrl);
      return new Outcome(workerUrl, null, e);
    } catch (RuntimeException | OutOfMemoryError e) {
      return new Outcome(workerUrl, null, e);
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
  }
}
