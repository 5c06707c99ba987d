package com.bilwater.winnow.server.worker.download;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.result.CsvWriter;
import com.bilwater.winnow.core.result.DigestSink;
import com.bilwater.winnow.core.result.PageStream;
import com.bilwater.winnow.core.result.ResultWriter;
import com.bilwater.winnow.core.result.TableDigestSink;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.formats.result.RowSource;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.http.HttpCall;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Formats rows of a published table as the response to one download. */
final class TableResponse {
  /** A preempted download keeps one formatted batch, and text takes 4 times the bytes of pages. */
  private static final int TEXT_BATCH_DIVISOR = 4;

  /** Long names make a batch of text shorter, so that it has about this size. */
  private static final int TEXT_BATCH_BYTES = 48 << 10;

  /**
   * A range of up to this size is formatted twice, to learn its length. The JDK sends a body of
   * unknown length in chunks of 4 KiB, which costs a client more; see journal/parallel-results.md.
   */
  private static final long MAX_MEASURED_BYTES = 16 << 20;

  private final HttpCall call;
  private final ResultManifest.Table table;
  private final DownloadSession session;
  private final List<ColumnType> types;
  private final int batchCapacity;
  private final ByteArrayOutputStream formattedBatch = new ByteArrayOutputStream();

  TableResponse(
      HttpCall call, ResultManifest.Table table, DownloadSession session, boolean sendsPages) {
    this.call = call;
    this.table = table;
    this.session = session;
    int capacity = RecordBatch.getMaxCapacity(table.columns().size());
    types = Column.getTypes(table.columns());
    long textRowCount = (long) (TEXT_BATCH_BYTES / estimateCsvBytes(1));
    batchCapacity =
        sendsPages
            ? capacity
            : Math.clamp(textRowCount, 1, Math.ceilDiv(capacity, TEXT_BATCH_DIVISOR));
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
    BufferedBody body = openBody(ResultFormat.CSV.getContentType(), byteCount, buffer);
    writeCsv(firstRow, rowCount, body);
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
    writeCsv(firstRow, rowCount, counter);
    return byteCount.sum();
  }

  private void writeCsv(long firstRow, long rowCount, OutputStream output) throws IOException {
    if (firstRow == 0) {
      formattedBatch.write(CsvWriter.encodeHeader(table.columns()));
    }
    sendBatches(firstRow, rowCount, output, text -> new CsvWriter(table.columns(), text));
  }

  /** Sends a row range as a {@link PageStream}, with its length if it fits {@code buffer}. */
  void sendPages(long firstRow, long rowCount, byte[] buffer) throws IOException {
    BufferedBody body = openBody(PageStream.CONTENT_TYPE, -1, buffer);
    formattedBatch.write(PageStream.encodeHeader(table.columns()));
    sendBatches(firstRow, rowCount, body, PageStream::createPageWriter);
    body.write(new byte[PageStream.MIN_PADDING_BYTES]);
    body.finishBody();
  }

  /**
   * Sends the table as Parquet, and computes the digest of the same rows as CSV. That digest either
   * goes into a trailer for the client to check, or is checked here before the footer is sent.
   *
   * @param maxBufferedRowCount the rows of a row group that may be buffered instead of read again
   * @param bufferRelease implements {@link RowSource#tryReleaseBuffer}
   */
  void sendParquet(long maxBufferedRowCount, BooleanSupplier bufferRelease, boolean hasTrailer)
      throws IOException {
    RecordReader reader = session.openRows(0, table.recordCount(), 0, 2);
    RecordBatch batch = RecordBatch.createSmallBatch(types);
    // Reading before the first write gives an unavailable result an error status.
    reader.readBatch(batch);
    BufferedBody body = openBody(ResultFormat.PARQUET.getContentType(), -1, new byte[0]);
    DigestSink fileDigest = new DigestSink();
    TableDigestSink csvDigest = new TableDigestSink(table.segmentByteCounts());
    csvDigest.write(CsvWriter.encodeHeader(table.columns()));
    ResultWriter writer =
        ResultFormat.PARQUET.openWriter(
            table.columns(),
            hasTrailer ? fileDigest.observeStream(body) : body,
            maxBufferedRowCount,
            new RowSource() {
              @Override
              public RecordReader openRows(long firstRow, long rowCount) {
                return session.openRows(firstRow, rowCount, 1, 2);
              }

              @Override
              public boolean tryReleaseBuffer() {
                return bufferRelease.getAsBoolean();
              }
            });
    for (; batch.getRowCount() > 0 && !call.isHeadRequest(); reader.readBatch(batch)) {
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

  private BufferedBody openBody(String contentType, long byteCount, byte[] buffer) {
    return new BufferedBody(
        buffer,
        bufferedBytes ->
            session.createPreemptibleStream(
                call.startResponse(200, contentType, Math.max(byteCount, bufferedBytes))));
  }

  /** The first write follows the first read, so that an unavailable result gets an error status. */
  private void sendBatches(
      long firstRow,
      long rowCount,
      OutputStream body,
      Function<OutputStream, ResultWriter> writerFactory)
      throws IOException {
    try (RecordReader reader = session.openRows(firstRow, rowCount, 0, 1)) {
      long remainingRowCount = rowCount;
      do {
        if (remainingRowCount > 0) {
          remainingRowCount -= formatNextBatch(reader, writerFactory);
        }
        formattedBatch.writeTo(body);
        formattedBatch.reset();
      } while (remainingRowCount > 0 && !call.isHeadRequest());
    }
  }

  /** Appends the next rows to {@link #formattedBatch}, and returns their count. */
  private int formatNextBatch(
      RecordReader reader, Function<OutputStream, ResultWriter> writerFactory) throws IOException {
    RecordBatch batch = session.acquireBatch(() -> new RecordBatch(types, batchCapacity));
    if (!reader.readBatch(batch)) {
      throw new EOFException("Table '%s' has fewer rows than its manifest".formatted(table.name()));
    }
    session.formatBatch(batch, () -> writerFactory.apply(formattedBatch));
    return batch.getRowCount();
  }
}
