package com.bilwater.winnow.server.worker.result;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.result.CsvWriter;
import com.bilwater.winnow.core.result.DigestSink;
import com.bilwater.winnow.core.result.PageStream;
import com.bilwater.winnow.core.result.ResultWriter;
import com.bilwater.winnow.core.result.TableDigestSink;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.http.HttpCall;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** Formats rows of a published table as the response to one download. */
final class TableResponse {
  /** A preempted download keeps one batch and its text, which takes 4 times the bytes of pages. */
  private static final int TEXT_BATCH_DIVISOR = 4;

  /**
   * A range of up to this size is formatted twice, to learn its length. The JDK sends a body of
   * unknown length in chunks of 4 KiB, which costs a client more; see journal/parallel-results.md.
   */
  private static final long MAX_MEASURED_BYTES = 16 << 20;

  private final HttpCall call;
  private final ResultManifest.Table table;
  private final DownloadSession session;
  private final RecordBatch batch;
  private final ByteArrayOutputStream formattedBatch = new ByteArrayOutputStream();

  TableResponse(
      HttpCall call, ResultManifest.Table table, DownloadSession session, boolean sendsPages) {
    this.call = call;
    this.table = table;
    this.session = session;
    int capacity = RecordBatch.getMaxCapacity(table.columns().size());
    batch =
        new RecordBatch(
            Column.getTypes(table.columns()),
            sendsPages ? capacity : Math.ceilDiv(capacity, TEXT_BATCH_DIVISOR));
  }

  /**
   * Returns the size of a buffer that should hold a row range, or 0 if none would help. Pages of
   * numbers take under a third of the bytes of their text.
   */
  long estimateBufferBytes(long rowCount, boolean asPages) {
    if (call.isHeadRequest() || (!asPages && rowCount == table.recordCount())) {
      return 0;
    }
    return (long) (estimateCsvBytes(rowCount) * (asPages ? 0.5 : 1.125));
  }

  private double estimateCsvBytes(long rowCount) {
    return (double) rowCount
        / (double) Math.max(1, table.recordCount())
        * (double) table.csvBytes();
  }

  /**
   * Sends a row range as CSV, with the header if {@code firstRow} is 0.
   *
   * @param buffer saves the pass that measures a range, unless it is empty
   */
  void sendCsv(long firstRow, long rowCount, byte[] buffer) throws IOException {
    long byteCount = -1;
    if (rowCount == table.recordCount()) {
      byteCount = table.csvBytes();
    } else if (buffer.length == 0
        && !call.isHeadRequest()
        && estimateCsvBytes(rowCount) <= MAX_MEASURED_BYTES) {
      byteCount = measureCsv(firstRow, rowCount);
    }
    RecordReader reader = session.openRows(firstRow, rowCount, 0, 1);
    BufferedBody body = openBody(reader, ResultFormat.CSV.getContentType(), byteCount, buffer);
    writeCsv(reader, firstRow, body);
    body.finishBody();
  }

  private long measureCsv(long firstRow, long rowCount) throws IOException {
    LongAdder byteCount = new LongAdder();
    OutputStream counter =
        new FilterOutputStream(OutputStream.nullOutputStream()) {
          @Override
          public void write(byte[] bytes, int offset, int length) {
            byteCount.add(length);
          }
        };
    try (RecordReader reader = session.openRows(firstRow, rowCount, 0, 1)) {
      reader.readBatch(batch);
      writeCsv(reader, firstRow, counter);
    }
    return byteCount.sum();
  }

  private void writeCsv(RecordReader reader, long firstRow, OutputStream output)
      throws IOException {
    if (firstRow == 0) {
      output.write(CsvWriter.encodeHeader(table.columns()));
    }
    sendBatches(reader, output, text -> new CsvWriter(table.columns(), text));
  }

  /** Sends a row range as a {@link PageStream}, with its length if it fits {@code buffer}. */
  void sendPages(long firstRow, long rowCount, byte[] buffer) throws IOException {
    RecordReader reader = session.openRows(firstRow, rowCount, 0, 1);
    BufferedBody body = openBody(reader, PageStream.CONTENT_TYPE, -1, buffer);
    body.write(PageStream.encodeHeader(table.columns()));
    sendBatches(reader, body, PageStream::createPageWriter);
    body.write(new byte[PageStream.MIN_PADDING_BYTES]);
    body.finishBody();
  }

  /**
   * Sends the table as Parquet, and computes the digest of the same rows as CSV. That digest either
   * goes into a trailer for the client to check, or is checked here before the footer is sent.
   *
   * @param maxBufferedRowCount the rows of a row group that may be buffered instead of read again
   */
  void sendParquet(long maxBufferedRowCount, boolean hasTrailer) throws IOException {
    RecordReader reader = session.openRows(0, table.recordCount(), 0, 2);
    BufferedBody body = openBody(reader, ResultFormat.PARQUET.getContentType(), -1, new byte[0]);
    DigestSink fileDigest = new DigestSink();
    TableDigestSink csvDigest = new TableDigestSink(table.segmentByteCounts());
    csvDigest.write(CsvWriter.encodeHeader(table.columns()));
    ResultWriter writer =
        ResultFormat.PARQUET.openWriter(
            table.columns(),
            hasTrailer ? fileDigest.observeStream(body) : body,
            maxBufferedRowCount,
            (firstRow, rowCount) -> session.openRows(firstRow, rowCount, 1, 2));
    for (; hasRowsToSend(); reader.readBatch(batch)) {
      session.formatBatch(batch, () -> new CsvWriter(table.columns(), csvDigest));
      writer.writeBatch(batch);
    }
    String digest = csvDigest.finishDigest();
    if (!hasTrailer && !call.isHeadRequest() && !digest.equals(table.digest())) {
      throw new IOException(
          "The stored rows have SHA-256 %s but the published digest is %s"
              .formatted(digest, table.digest()));
    }
    writer.finish();
    if (hasTrailer) {
      fileDigest.write(digest.getBytes(US_ASCII));
      body.write(fileDigest.finishDigest().getBytes(US_ASCII));
    }
  }

  /**
   * Reads the first batch before the headers, so that an unavailable result gets an error status.
   */
  private BufferedBody openBody(
      RecordReader reader, String contentType, long byteCount, byte[] buffer) {
    reader.readBatch(batch);
    return new BufferedBody(
        buffer,
        bufferedBytes ->
            session.createPreemptibleStream(
                call.startResponse(200, contentType, Math.max(byteCount, bufferedBytes))));
  }

  private boolean hasRowsToSend() {
    return batch.getRowCount() > 0 && !call.isHeadRequest();
  }

  private void sendBatches(
      RecordReader reader, OutputStream body, Function<OutputStream, ResultWriter> writerFactory)
      throws IOException {
    for (; hasRowsToSend(); reader.readBatch(batch)) {
      session.formatBatch(batch, () -> writerFactory.apply(formattedBatch));
      formattedBatch.writeTo(body);
      formattedBatch.reset();
    }
  }
}
