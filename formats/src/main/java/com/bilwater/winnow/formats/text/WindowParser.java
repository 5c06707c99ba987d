package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.formats.schema.InputFormat;
import com.bilwater.winnow.formats.schema.InputLimits;

/**
 * The fast path: parses the regular rows of a window of text, one column at a time.
 *
 * <p>A row is regular if it has the same separators as the last row that {@link RowParser} read,
 * and every field is valid without regard to the others. This class reports no errors: it stops
 * before the first other row, and leaves that row to {@link RowParser}.
 */
final class WindowParser {
  private static final int MIN_VECTOR_ROWS = 64;

  private final TextDialect dialect;
  private final RowParser rowParser;
  private final RecordBatch batch;
  private final SeparatorIndex index;
  private final ColumnDecoder decoder;
  private int fieldCount;
  private int slotsPerRow;
  private byte lineTerminator;
  private int nextSlot;

  WindowParser(TextDialect dialect, RowParser rowParser, RecordBatch batch) {
    this.dialect = dialect;
    this.rowParser = rowParser;
    this.batch = batch;
    index = new SeparatorIndex(dialect.delimiter());
    decoder = new ColumnDecoder(index, dialect.getDecimalPoint(), batch.getCapacity());
  }

  /** Takes the current line, a record that the row parser has just read, as the regular form. */
  void setRowTemplate(LineBuffer lines) {
    int terminatorLength = lines.getPosition() - lines.getLineEnd();
    fieldCount = rowParser.getLastFieldCount();
    slotsPerRow = terminatorLength == 2 ? fieldCount + 1 : fieldCount;
    lineTerminator = terminatorLength == 0 ? (byte) '\n' : lines.getBytes()[lines.getLineEnd()];
  }

  /** Starts a window at a line start, and returns its row count if all its rows are regular. */
  int openWindow(byte[] bytes, int start, int length) {
    nextSlot = 0;
    return index.indexWindow(bytes, start, length) / slotsPerRow;
  }

  /** Returns the size of the rows parsed from the window. */
  int getParsedBytes() {
    return index.getStart(nextSlot) - index.getStart(0);
  }

  /** Appends at most {@code rowCount} rows of the window to the batch; false if it stops early. */
  boolean parseRows(int rowCount) {
    int startRow = batch.getRowCount();
    int endRow = startRow + rowCount;
    for (int field = 0; field < slotsPerRow && endRow > startRow; field++) {
      endRow = parseColumn(field, startRow, endRow);
    }
    endRow = rowParser.findRepeatedHeader(batch, startRow, endRow);
    batch.setRowCount(endRow);
    nextSlot += (endRow - startRow) * slotsPerRow;
    return endRow == startRow + rowCount;
  }

  /** Returns the first irregular row of {@code field}, or else {@code endRow}. */
  private int parseColumn(int field, int startRow, int endRow) {
    FieldParser parser = rowParser.getFieldParser(field);
    byte terminator = getTerminator(field);
    int baseSlot = nextSlot + field - startRow * slotsPerRow;
    int row = startRow;
    if (parser != null && parser.getType() == ColumnType.INT64) {
      decoder.decodeIntegers(
          nextSlot + field,
          slotsPerRow,
          endRow - startRow,
          terminator,
          batch.getLongs(parser.getColumn()),
          startRow);
    } else if (parser != null
        && parser.getType() == ColumnType.FLOAT64
        && isVectorizable(nextSlot + field, endRow - startRow)) {
      decoder.decodeDecimals(
          nextSlot + field,
          slotsPerRow,
          endRow - startRow,
          terminator,
          batch.getDoubles(parser.getColumn()),
          startRow);
      row += decoder.findDefect(0);
    }
    while (row < endRow) {
      int slot = baseSlot + row * slotsPerRow;
      row =
          parser == null
              ? skipPlainFields(field, slot, terminator, row, endRow)
              : switch (parser.getType()) {
                case INT64 -> startRow + decoder.findDefect(row - startRow);
                case FLOAT64 ->
                    LongDecimalParser.parseDecimals(
                        index,
                        slot,
                        slotsPerRow,
                        terminator,
                        dialect.getDecimalPoint(),
                        batch.getDoubles(parser.getColumn()),
                        row,
                        endRow);
                case STRING ->
                    copyPlainStrings(
                        batch.getStrings(parser.getColumn()), slot, terminator, row, endRow);
              };
      if (row == endRow || !parseField(field, baseSlot + row * slotsPerRow, row)) {
        break;
      }
      row++;
    }
    return parser == null ? row : parser.findValueOutOfRange(batch, startRow, row);
  }

  private boolean isVectorizable(int firstSlot, int rowCount) {
    return rowCount >= MIN_VECTOR_ROWS
        && index.getEnd(firstSlot) - index.getStart(firstSlot) < 2 * Long.BYTES;
  }

  private byte getTerminator(int field) {
    if (field < fieldCount - 1) {
      return (byte) dialect.delimiter();
    }
    return field == fieldCount - 1 ? lineTerminator : (byte) '\n';
  }

  private int copyPlainStrings(
      StringColumn strings, int slot, byte terminator, int startRow, int endRow) {
    byte[] text = index.getText();
    for (int row = startRow; row < endRow; row++, slot += slotsPerRow) {
      int start = index.getStart(slot);
      int end = index.getEnd(slot);
      if (text[end] != terminator
          || !isPlainText(text, start, end)
          || end - start > InputLimits.MAX_ID_BYTES) {
        return row;
      }
      strings.setValue(row, text, start, end - start);
    }
    return endRow;
  }

  private int skipPlainFields(int field, int slot, byte terminator, int startRow, int endRow) {
    byte[] text = index.getText();
    boolean surplus = field >= rowParser.getFieldCount();
    boolean descriptor = isDescriptor(field);
    for (int row = startRow; row < endRow; row++, slot += slotsPerRow) {
      int start = index.getStart(slot);
      int end = index.getEnd(slot);
      if (text[end] != terminator
          || (surplus ? start != end : !isPlainText(text, start, end))
          || (descriptor && !RowParser.isEdgeDescriptor(text, start, end))) {
        return row;
      }
    }
    return endRow;
  }

  private boolean isDescriptor(int field) {
    return field == 0 && dialect.format() == InputFormat.DIMACS;
  }

  private static boolean isPlainText(byte[] text, int start, int end) {
    byte first = text[start];
    return start < end
        && first != '"'
        && first != ' '
        && text[end - 1] != ' '
        && !LineKind.isCommentMarker(first);
  }

  /**
   * Parses a field that the column loops cannot: padded, quoted, or a number in another notation.
   */
  private boolean parseField(int field, int slot, int row) {
    byte[] text = index.getText();
    int start = index.getStart(slot);
    int end = index.getEnd(slot);
    if (text[end] != getTerminator(field)
        || field >= rowParser.getFieldCount()
        || isDescriptor(field)) {
      return false;
    }
    while (start < end && text[start] == ' ') {
      start++;
    }
    while (start < end && text[end - 1] == ' ') {
      end--;
    }
    FieldParser parser = rowParser.getFieldParser(field);
    if (start == end) {
      // A comment may be indented with tabs.
      return parser == null
          && dialect.delimiter() != TextDialect.WHITESPACE
          && (field > 0 || dialect.delimiter() != '\t');
    }
    if (text[start] == '"') {
      int closingQuote = ++start;
      while (closingQuote < end && text[closingQuote] != '"') {
        closingQuote++;
      }
      if (closingQuote != --end) {
        return false;
      }
    } else if (field == 0 && LineKind.isCommentMarker(text[start])) {
      return false;
    }
    return parser == null || parser.storeValue(text, start, end, batch, row);
  }
}
