package com.bilwater.winnow.client;

import com.bilwater.winnow.client.CoordinatorConnection.Request;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.result.ParquetTrailer;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;

/** Writes result tables to files, which appear only if they match the published digest. */
final class TableDownloader {
  /** Damage in transit does not recur, so further mismatches mean that the stored rows differ. */
  private static final int MAX_MISMATCH_COUNT = 3;

  private static final int COPY_BUFFER_BYTES = 64 * 1024;

  private final CoordinatorConnection coordinators;
  private final HttpTransport transport;
  private final boolean pageStreamsEnabled;
  private final WorkerRanking ranking = new WorkerRanking();

  TableDownloader(
      CoordinatorConnection coordinators, HttpTransport transport, boolean pageStreamsEnabled) {
    this.coordinators = coordinators;
    this.transport = transport;
    this.pageStreamsEnabled = pageStreamsEnabled;
  }

  void downloadTable(String jobId, JobStatus.Table table, Path outputFile)
      throws IOException, InterruptedException {
    boolean parquet = outputFile.toString().toLowerCase(Locale.ROOT).endsWith(".parquet");
    try (AtomicFile file = new AtomicFile(outputFile)) {
      for (int mismatchCount = 0; mismatchCount < MAX_MISMATCH_COUNT; mismatchCount++) {
        if (parquet ? downloadParquet(jobId, table, file) : downloadCsv(jobId, table, file)) {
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

  /** Replaces the contents of {@code file}, and returns whether they match the digest. */
  private boolean downloadCsv(String jobId, JobStatus.Table table, AtomicFile file)
      throws IOException, InterruptedException {
    try (DownloadSink sink = new DownloadSink(file, table.byteCount())) {
      new CsvDownload(coordinators, transport, ranking, jobId, table, pageStreamsEnabled)
          .writeTable(sink);
      return sink.finishDownload().finishDigest().equals(table.digest());
    }
  }

  /** Replaces the contents of {@code file}, and returns whether they match the digest. */
  private boolean downloadParquet(String jobId, JobStatus.Table table, AtomicFile file)
      throws InterruptedException {
    String path =
        ApiPaths.getJobPath(jobId)
            + "/result?format=parquet&trailer=true&table="
            + ApiPaths.encodeComponent(table.name());
    return coordinators.sendRequest(
        new Request("GET", path),
        body -> {
          try (DownloadSink sink = new DownloadSink(file, table.byteCount())) {
            byte[] trailer = copyBeforeTrailer(body, sink);
            return Arrays.equals(
                trailer, ParquetTrailer.computeTrailer(sink.finishDownload(), table.digest()));
          }
        });
  }

  /** Copies all of {@code body} but its last bytes, and returns those. */
  private static byte[] copyBeforeTrailer(InputStream body, OutputStream output)
      throws IOException {
    int trailerBytes = ParquetTrailer.BYTE_COUNT;
    byte[] buffer = Arrays.copyOf(body.readNBytes(trailerBytes), trailerBytes + COPY_BUFFER_BYTES);
    int byteCount;
    while ((byteCount = body.read(buffer, trailerBytes, COPY_BUFFER_BYTES)) >= 0) {
      output.write(buffer, 0, byteCount);
      System.arraycopy(buffer, byteCount, buffer, 0, trailerBytes);
    }
    return Arrays.copyOf(buffer, trailerBytes);
  }
}
