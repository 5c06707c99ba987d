package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.StringColumn;
import java.io.IOException;
import java.util.stream.IntStream;

/**
 * Reads the records of a text range into batches, alternating between {@link RowParser} for
 * irregular lines and {@link WindowParser} for the rows between them.
 *
 * <p>After an irregular line, the window shrinks to twice the bytes that were parsed from it, and
 * repeated failures double the count of rows left to the row parser. So the work that is discarded
 * stays proportional to the input size, however the irregular lines are spaced.
 */
final class RecordScanner {
  private static final int STRING_WINDOW_BYTES = 16 * 1024;
  private static final int TARGET_WINDOW_ROWS = FieldBounds.MAX_ROW_COUNT * 17 / 16;

  /**
   * A window is parsed in multiples of this many rows. With equal counts, the processor predicts
   * the ends of the many short loops of {@link ColumnDecoder}.
   */
  private static final int GROUP_ROWS = 32;

  private static final int MIN_WINDOW_ROWS = 8;
  private static final int MAX_BACKOFF_ROWS = 1024;

  private final RowParser rowParser;
  private final WindowParser windowParser;
  private final RecordBatch batch;
  private final RecordWriter writer;
  private final StringColumn[] stringColumns;
  private int windowBytes;
  private long recordCount;

  /** The empty rows since the last record. They are invalid rows unless they end the file. */
  private long emptyRowCount;

  private long firstEmptyRowOffset;

  RecordScanner(TextDialect dialect, RowParser rowParser, RecordBatch batch, RecordWriter writer) {
    this.rowParser = rowParser;
    this.batch = batch;
    this.writer = writer;
    windowParser = new WindowParser(dialect, rowParser, batch);
    stringColumns =
        IntStream.range(0, batch.getTypes().size())
            .filter(column -> batch.getTypes().get(column) == ColumnType.STRING)
            .mapToObj(batch::getStrings)
            .toArray(StringColumn[]::new);
  }

  /** Writes the records that start before {@code endOffset}, and returns their count. */
  long scanRecords(LineBuffer lines, long endOffset) throws IOException {
    int maxWindowBytes =
        stringColumns.length > 0 ? STRING_WINDOW_BYTES : LineIndex.MAX_WINDOW_BYTES;
    windowBytes = STRING_WINDOW_BYTES;
    int backoffRows = 1;
    while (parseSingleRows(lines, endOffset, backoffRows)) {
      if (rowParser.getFilter() != null) {
        // Only the row parser sees the fields that the job does not store.
        backoffRows = MAX_BACKOFF_ROWS;
        continue;
      }
      int minWindowBytes =
          Math.min(maxWindowBytes, MIN_WINDOW_ROWS * (lines.getPosition() - lines.getLineStart()));
      long startOffset = lines.getOffset();
      windowParser.setRowTemplate(lines);
      boolean regular = true;
      while (regular) {
        windowBytes = Math.clamp(windowBytes, minWindowBytes, maxWindowBytes);
        regular = parseWindow(lines, endOffset);
      }
      boolean productive = lines.getOffset() - startOffset >= minWindowBytes / 2;
      backoffRows = productive ? 1 : Math.min(2 * backoffRows, MAX_BACKOFF_ROWS);
    }
    flushBatch();
    return recordCount;
  }

  /** Parses {@code rowCount} records with the row parser; returns false if the range ends first. */
  private boolean parseSingleRows(LineBuffer lines, long endOffset, int rowCount)
      throws IOException {
    int remainingRows = rowCount;
    while (remainingRows > 0 && lines.getOffset() < endOffset && lines.readLine()) {
      RowParser.RowKind kind = rowParser.splitRow(lines);
      if (kind == RowParser.RowKind.RECORD) {
        appendEmptyRows();
        rowParser.storeRow(lines, batch, batch.getRowCount());
        finishRow();
        remainingRows--;
      } else if (kind == RowParser.RowKind.EMPTY && emptyRowCount++ == 0) {
        firstEmptyRowOffset = lines.getLineOffset();
      }
    }
    // The record that follows the last empty rows of this range may belong to a later range.
    while (emptyRowCount > 0 && lines.readLine()) {
      if (rowParser.splitRow(lines) == RowParser.RowKind.RECORD) {
        appendEmptyRows();
      }
    }
    return remainingRows == 0;
  }

  private void appendEmptyRows() {
    for (; emptyRowCount > 0; emptyRowCount--) {
      rowParser.storeEmptyRow(firstEmptyRowOffset, batch, batch.getRowCount());
      finishRow();
    }
  }

  private void finishRow() {
    batch.setRowCount(batch.getRowCount() + 1);
    flushBatchIfFull();
  }

  /** Returns false if the next line needs the row parser. */
  private boolean parseWindow(LineBuffer lines, long endOffset) throws IOException {
    int length = lines.requestBytes(Math.clamp(endOffset - lines.getOffset(), 0, windowBytes));
    int remainingRows = windowParser.openWindow(lines.getBytes(), lines.getPosition(), length);
    int meanRowBytes = length / Math.max(1, remainingRows);
    boolean regular = remainingRows > 0;
    remainingRows -= remainingRows > 4 * GROUP_ROWS ? remainingRows % GROUP_ROWS : 0;
    while (regular && remainingRows > 0) {
      int rowCount =
          Math.min(
              Math.min(remainingRows, FieldBounds.MAX_ROW_COUNT),
              batch.getCapacity() - batch.getRowCount());
      regular = windowParser.parseRows(rowCount);
      remainingRows -= rowCount;
      flushBatchIfFull();
    }
    lines.consumeBytes(windowParser.getParsedBytes());
    windowBytes = Math.min(2 * windowParser.getParsedBytes(), TARGET_WINDOW_ROWS * meanRowBytes);
    return regular;
  }

  private void flushBatchIfFull() {
    int rowCount = batch.getRowCount();
    int stringBytes = 0;
    for (StringColumn strings : stringColumns) {
      stringBytes = Math.max(stringBytes, strings.getMaxByteCount(rowCount));
    }
    if (rowCount == batch.getCapacity()
        || stringBytes > RecordBatch.MAX_STRING_BYTES - STRING_WINDOW_BYTES) {
      flushBatch();
    }
  }

  private void flushBatch() {
    if (batch.getRowCount() > 0) {
      recordCount += batch.getRowCount();
      writer.writeBatch(batch);
      batch.setRowCount(0);
    }
  }
}
