package com.bilwater.winnow.client.download;

import com.bilwater.winnow.client.http.CoordinatorConnection;
import com.bilwater.winnow.client.http.HttpTransport;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.result.PageStream;
import com.bilwater.winnow.core.result.ResultWriter;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Writes result tables to files, which appear only if they match the published digest. */
public final class TableDownloader {
  /** Damage in transit does not recur, so further mismatches mean that the stored rows differ. */
  private static final int MAX_MISMATCH_COUNT = 3;

  /** A smaller table arrives as CSV before this process could load and compile the page decoder. */
  private static final long MIN_PAGE_STREAM_CSV_BYTES = 2 << 20;

  private static final long PARQUET_WRITER_BYTES = 3 << 20;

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
    long fixedBytes =
        FileSink.estimateMemoryBytes(table.byteCount())
            + (parquet ? Math.min(8 * table.byteCount(), PARQUET_WRITER_BYTES) : 0);
    try (DownloadMemory memory =
            new DownloadMemory(fixedBytes, download.estimatePartMemoryBytes());
        FileSink sink = new FileSink(file, table.byteCount())) {
      String digest =
          parquet
              ? writeParquet(download, memory, sink)
              : download.readTable(memory, rows -> rows.text().writeTo(sink));
      sink.finishWrites();
      return digest;
    }
  }

  private static String writeParquet(
      RangeDownload download, DownloadMemory memory, OutputStream output)
      throws IOException, InterruptedException {
    // The columns arrive with the first range, which also has them in its hashed text.
    AtomicReference<@Nullable ResultWriter> writer = new AtomicReference<>();
    String digest =
        download.readTable(
            memory,
            rows -> {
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
            });
    Objects.requireNonNull(writer.get()).finish();
    return digest;
  }
}
