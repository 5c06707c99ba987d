package com.bilwater.winnow.client.download;

import com.bilwater.winnow.client.http.ApiPaths;
import com.bilwater.winnow.client.http.CoordinatorConnection;
import com.bilwater.winnow.client.http.CoordinatorConnection.Request;
import com.bilwater.winnow.client.http.HttpTransport;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.core.result.PageStream;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.ResultPartList;
import com.bilwater.winnow.protocol.api.ResultPartList.Part;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/**
 * Downloads the row ranges of a table from several workers at once, and passes them on in order.
 */
final class RangeDownload implements PartFetch.Source {
  /** Receives a range, whose buffers are valid only during the call. */
  @FunctionalInterface
  interface RowsConsumer {
    void acceptRows(PartFetch.Rows rows) throws IOException;
  }

  /** One connection may carry only a fraction of a link's rate, and is idle between requests. */
  private static final int MAX_CONCURRENT_REQUESTS = 24;

  /** The least share of one of several readers, each of which has holders of its own. */
  private static final int MIN_READER_REQUESTS = 8;

  /** The parts whose text may exist, starting with the next one to hash. */
  private static final int MAX_FORMATTED_PARTS = 8;

  private static final int MIN_READER_FORMATTED_PARTS = 2;

  private static final int MAX_FETCHED_TEXT_PARTS = 12;
  private static final int MAX_UNCONSUMED_PARTS = 4;

  /**
   * Pages are small, so they are fetched further ahead. That hides the first requests to a worker,
   * which need a handshake and run uncompiled code.
   */
  private static final int MAX_FETCHED_PAGE_PARTS = 72;

  /** A request is slow after this multiple of the median time of recent ones. */
  private static final int SLOW_REQUEST_FACTOR = 4;

  private static final int RECENT_REQUEST_COUNT = 15;
  private static final long MIN_SLOW_REQUEST_NANOS = Duration.ofMillis(150).toNanos();
  private static final long INITIAL_SLOW_REQUEST_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * Four threads format faster than SHA-256 runs. Until the formatter is compiled, more would only
   * contend for its profile counters and delay the compiler.
   */
  private static final Semaphore FORMAT_PERMITS =
      new Semaphore(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4), true);

  /** Several segments are hashed at once, and last long enough for the formatter to be compiled. */
  private static final Semaphore SEGMENT_FORMAT_PERMITS =
      new Semaphore(Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 1, 8), true);

  private final CoordinatorConnection coordinators;
  private final HttpTransport transport;
  private final WorkerRanking ranking;
  private final String jobPath;
  private final String tableQuery;
  private final boolean usesPageStreams;
  private final Queue<PartBuffer> textBuffers = new ConcurrentLinkedQueue<>();
  private final Queue<PartBuffer> responseBuffers = new ConcurrentLinkedQueue<>();

  /** Guarded by this object. */
  private final Deque<Long> recentRequestNanos = new ArrayDeque<>();

  private final List<Part> parts;
  private final int partBytes;
  private final Semaphore formatPermits;

  RangeDownload(
      CoordinatorConnection coordinators,
      HttpTransport transport,
      WorkerRanking ranking,
      String jobId,
      JobStatus.Table table,
      boolean usesPageStreams)
      throws InterruptedException {
    this.coordinators = coordinators;
    this.transport = transport;
    this.ranking = ranking;
    jobPath = ApiPaths.getJobPath(jobId);
    tableQuery = "?table=" + ApiPaths.encodeComponent(table.name());
    this.usesPageStreams = usesPageStreams;
    formatPermits = table.segmentByteCounts().size() > 2 ? SEGMENT_FORMAT_PERMITS : FORMAT_PERMITS;
    parts = listParts();
    // Rows differ in length, so a buffer has a margin.
    partBytes = Math.toIntExact(table.byteCount() / parts.size() * 9 / 8);
  }

  /**
   * Returns the size of a part's buffers. One for pages grows to at most about that of the text.
   */
  long estimatePartMemoryBytes() {
    return (usesPageStreams ? 2L : 1L) * partBytes;
  }

  List<Part> getParts() {
    return parts;
  }

  /**
   * Writes the CSV text of {@code selectedParts} to {@code digest}, and passes each to {@code
   * consumer}.
   *
   * @param readerCount the threads that call this method at once, and so share the requests
   */
  void readParts(
      List<Part> selectedParts,
      int readerCount,
      DownloadMemory memory,
      OutputStream digest,
      RowsConsumer consumer)
      throws IOException, InterruptedException {
    Deque<Part> pendingParts = new ArrayDeque<>(selectedParts);
    Deque<PartFetch> fetches = new ArrayDeque<>();
    Deque<CompletableFuture<Void>> consumptions = new ArrayDeque<>();
    CompletableFuture<Void> lastConsumption = CompletableFuture.completedFuture(null);
    try {
      while (!pendingParts.isEmpty() || !fetches.isEmpty()) {
        while (!consumptions.isEmpty()
            && (consumptions.getFirst().isDone() || consumptions.size() > MAX_UNCONSUMED_PARTS)) {
          FileSink.awaitResult(consumptions.removeFirst());
        }
        while (!pendingParts.isEmpty()
            && canStartFetch(fetches, readerCount)
            && memory.tryAddPart(fetches.size() + consumptions.size())) {
          fetches.addLast(new PartFetch(pendingParts.removeFirst(), this, ranking));
        }
        if (fetches.isEmpty()) {
          FileSink.awaitResult(consumptions.removeFirst());
          continue;
        }
        fetches.stream()
            .limit(Math.max(MIN_READER_FORMATTED_PARTS, MAX_FORMATTED_PARTS / readerCount))
            .forEach(PartFetch::allowFormatting);
        PartFetch.Rows rows = fetches.getFirst().awaitRows();
        fetches.getFirst().close();
        // SHA-256 limits the rate, so this thread does nothing else with the bytes.
        rows.text().writeTo(digest);
        lastConsumption = startConsumer(consumer, rows, lastConsumption);
        consumptions.addLast(lastConsumption);
        fetches.removeFirst();
      }
      FileSink.awaitResult(lastConsumption);
    } finally {
      fetches.forEach(PartFetch::close);
      lastConsumption.handle((_, _) -> true).join();
    }
  }

  private boolean canStartFetch(Deque<PartFetch> fetches, int readerCount) {
    return fetches.size()
            < (usesPageStreams ? MAX_FETCHED_PAGE_PARTS / readerCount : MAX_FETCHED_TEXT_PARTS)
        && fetches.stream().filter(fetch -> !fetch.isReceived()).count()
            < Math.max(MIN_READER_REQUESTS, MAX_CONCURRENT_REQUESTS / readerCount);
  }

  /**
   * Passes {@code rows} to {@code consumer} in another thread, after the {@code preceding} ones.
   */
  private static CompletableFuture<Void> startConsumer(
      RowsConsumer consumer, PartFetch.Rows rows, CompletableFuture<Void> preceding) {
    return preceding.thenRunAsync(
        () -> {
          try {
            consumer.acceptRows(rows);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          rows.releaseBuffers();
        },
        FileSink.THREADS);
  }

  private List<Part> listParts() throws InterruptedException {
    return coordinators
        .requestJson(new Request("GET", jobPath + "/parts" + tableQuery), ResultPartList.class)
        .parts();
  }

  @Override
  public List<String> listWorkerUrls(Part part) throws InterruptedException {
    return listParts().reversed().stream()
        .filter(listedPart -> listedPart.firstRow() <= part.firstRow())
        .findFirst()
        .orElseThrow()
        .workerUrls();
  }

  @Override
  public boolean readPart(Part part, String workerUrl, int timeoutMillis, OutputStream body)
      throws IOException {
    long startNanos = System.nanoTime();
    String range = "&first_row=" + part.firstRow() + "&row_count=" + part.rowCount();
    String pageVersion = usesPageStreams ? "&page_version=" + PageFormat.VERSION : "";
    URI url = URI.create(workerUrl + jobPath + "/result" + tableQuery + range + pageVersion);
    HttpURLConnection connection = transport.createRequest("GET", url, timeoutMillis);
    try (InputStream input = HttpTransport.openResponse(connection)) {
      input.transferTo(body);
    }
    recordRequestTime(System.nanoTime() - startNanos);
    return PageStream.CONTENT_TYPE.equals(connection.getContentType());
  }

  @Override
  public PartBuffer formatPages(Part part, PartBuffer pages) throws IOException {
    formatPermits.acquireUninterruptibly();
    try {
      PartBuffer text = PartBuffer.acquireBuffer(textBuffers, partBytes);
      PageStream.convertToCsv(pages.openStream(), text, part.firstRow() == 0);
      return text;
    } finally {
      formatPermits.release();
    }
  }

  private synchronized void recordRequestTime(long nanos) {
    if (recentRequestNanos.size() == RECENT_REQUEST_COUNT) {
      recentRequestNanos.removeFirst();
    }
    recentRequestNanos.addLast(nanos);
  }

  @Override
  public synchronized long getSlowRequestNanos() {
    if (recentRequestNanos.isEmpty()) {
      return INITIAL_SLOW_REQUEST_NANOS;
    }
    long medianNanos =
        recentRequestNanos.stream().sorted().toList().get(recentRequestNanos.size() / 2);
    return Math.max(MIN_SLOW_REQUEST_NANOS, SLOW_REQUEST_FACTOR * medianNanos);
  }

  @Override
  public Duration getRetryTimeout() {
    return coordinators.getRetryTimeout();
  }

  @Override
  public PartBuffer acquireBuffer() {
    return PartBuffer.acquireBuffer(responseBuffers, usesPageStreams ? partBytes / 3 : partBytes);
  }
}
