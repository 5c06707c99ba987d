package com.bilwater.winnow.client.download;

import com.bilwater.winnow.client.http.CoordinatorConnection;
import com.bilwater.winnow.client.http.HttpTransport;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.result.DigestSink;
import com.bilwater.winnow.core.result.PageStream;
import com.bilwater.winnow.core.result.ResultWriter;
import com.bilwater.winnow.core.result.TableDigestSink;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.ResultPartList.Part;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Writes result tables to files, which appear only if they match the published digest. */
public final class TableDownloader {
  /** Damage in transit does not recur, so further mismatches mean that the stored rows differ. */
  private static final int MAX_MISMATCH_COUNT = 3;

  /** A smaller table arrives as CSV before this process could load and compile the page decoder. */
  private static final long MIN_PAGE_STREAM_CSV_BYTES = 2 << 20;

  private static final long PARQUET_WRITER_BYTES = 3 << 20;

  /**
   * Each segment has other holders, whose first responses are slow, so more segments are open than
   * hashing needs.
   */
  private static final int MAX_SEGMENT_THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

  private record Segment(int index, long offset, long byteCount, boolean wholeTable) {}

  private final CoordinatorConnection coordinators;
  private final HttpTransport transport;
  private final boolean pageStreamsEnabled;
  private final WorkerRanking ranking = new WorkerRanking();

  public TableDownloader(
      CoordinatorConnection coordinators, HttpTransport transport, boolean pageStreamsEnabled) {
    this.coordinators = coordinators;
    this.transport = transport;
    this.pageStreamsEnabled = pageStreamsEnabled;
  }

  public void downloadTable(String jobId, JobStatus.Table table, Path outputFile)
      throws IOException, InterruptedException {
    boolean parquet = ResultFormat.fromLocation(outputFile.toString()) == ResultFormat.PARQUET;
    try (AtomicFile file = new AtomicFile(outputFile)) {
      for (int mismatchCount = 0; mismatchCount < MAX_MISMATCH_COUNT; mismatchCount++) {
        if (writeFile(jobId, table, file, parquet).equals(table.digest())) {
          file.commit();
          return;
        }
      }
    }
    throw new WinnowException(
        ErrorCode.RESULT_LOST,
        "%d downloads of table '%s' of job %s did not match the published digest %s; run the job again"
            .formatted(MAX_MISMATCH_COUNT, table.name(), jobId, table.digest()));
  }

  /** Replaces the contents of {@code file}, and returns the digest of its rows as CSV. */
  private String writeFile(String jobId, JobStatus.Table table, AtomicFile file, boolean parquet)
      throws IOException, InterruptedException {
    boolean usesPageStreams =
        parquet || (pageStreamsEnabled && table.byteCount() >= MIN_PAGE_STREAM_CSV_BYTES);
    RangeDownload download =
        new RangeDownload(coordinators, transport, ranking, jobId, table, usesPageStreams);
    file.truncate();
    return parquet ? writeParquet(download, table, file) : writeCsv(download, table, file);
  }

  /** Writes several segments at once, because one thread hashes slower than a disk writes. */
  private static String writeCsv(RangeDownload download, JobStatus.Table table, AtomicFile file)
      throws IOException, InterruptedException {
    List<Long> byteCounts =
        table.segmentByteCounts().isEmpty()
            ? List.of(table.byteCount())
            : table.segmentByteCounts();
    if (byteCounts.size() > 1) {
      file.extendFile(byteCounts.stream().mapToLong(Long::longValue).sum());
    }
    int threadCount = Math.min(byteCounts.size(), MAX_SEGMENT_THREADS);
    ExecutorService threads =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().daemon().name("winnow-segment").factory());
    try {
      CompletionService<String> completions = new ExecutorCompletionService<>(threads);
      List<Future<String>> digests = new ArrayList<>();
      long offset = 0;
      for (long byteCount : byteCounts) {
        Segment segment = new Segment(digests.size(), offset, byteCount, byteCounts.size() == 1);
        digests.add(completions.submit(() -> writeSegment(download, segment, threadCount, file)));
        offset += byteCount;
      }
      for (int index = 0; index < digests.size(); index++) {
        completions.take().get();
      }
      return TableDigestSink.combineDigests(digests.stream().map(Future::resultNow).toList());
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IOException(e);
      }
    } finally {
      threads.shutdownNow();
      threads.close();
    }
  }

  /** Returns the segment's digest; or none, if its bytes do not fill its part of the file. */
  private static String writeSegment(
      RangeDownload download, Segment segment, int threadCount, AtomicFile file)
      throws IOException, InterruptedException {
    List<Part> parts =
        download.getParts().stream()
            .filter(part -> part.segmentIndex() == segment.index())
            .toList();
    DigestSink digest = new DigestSink();
    try (DownloadMemory memory =
            new DownloadMemory(
                FileSink.estimateMemoryBytes(segment.byteCount()),
                download.estimatePartMemoryBytes());
        FileSink sink = new FileSink(file, segment.offset(), segment.byteCount())) {
      download.readParts(parts, threadCount, memory, digest, rows -> rows.text().writeTo(sink));
      sink.finishWrites();
    }
    return segment.wholeTable() || digest.getByteCount() == segment.byteCount()
        ? digest.finishDigest()
        : "";
  }

  private static String writeParquet(RangeDownload download, JobStatus.Table table, AtomicFile file)
      throws IOException, InterruptedException {
    long fixedBytes =
        FileSink.estimateMemoryBytes(table.byteCount())
            + Math.min(8 * table.byteCount(), PARQUET_WRITER_BYTES);
    TableDigestSink digest = new TableDigestSink(table.segmentByteCounts());
    try (DownloadMemory memory =
            new DownloadMemory(fixedBytes, download.estimatePartMemoryBytes());
        FileSink sink = new FileSink(file, 0, table.byteCount())) {
      // The columns arrive with the first range, which also has them in its hashed text.
      AtomicReference<@Nullable ResultWriter> writer = new AtomicReference<>();
      download.readParts(
          download.getParts(), 1, memory, digest, rows -> copyPages(rows, writer, sink));
      Objects.requireNonNull(writer.get()).finish();
      sink.finishWrites();
    }
    return digest.finishDigest();
  }

  private static void copyPages(
      PartFetch.Rows rows, AtomicReference<@Nullable ResultWriter> writer, OutputStream output)
      throws IOException {
    PartBuffer pages = rows.pages();
    if (pages == null) {
      throw new WinnowException(
          ErrorCode.INCOMPATIBLE_VERSION,
          "A worker has another page version than this client; download CSV, or use the"
              + " cluster's release");
    }
    PageStream.copyRows(
        pages.openStream(),
        columns -> {
          if (writer.get() == null) {
            writer.set(ResultFormat.PARQUET.openWriter(columns, output));
          }
          return Objects.requireNonNull(writer.get());
        });
  }
}
