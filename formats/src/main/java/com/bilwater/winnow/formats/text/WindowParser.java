package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.formats.schema.IdForms;
import com.bilwater.winnow.formats.schema.InputFormat;
import com.bilwater.winnow.formats.schema.InputLimits;

/**
 * The fast path: parses the regular rows of a window of text, one column at a time from the last.
 *
 * <p>A row is regular if it has the same separators as the last row that {@link RowParser} read,
 * and every field is valid without regard to the others. This class reports no errors: it stops
 * before the first other row, and leaves that row to {@link RowParser}.
 */
final class WindowParser {
  private static final int MIN_VECTOR_ROWS = 32;
  private static final int MAX_VECTOR_DECIMAL_BYTES = 23;

  /** A quote, padding, a comment marker and the first byte of a byte order mark. */
  private static final boolean[] SPECIAL_FIRST_BYTES = markSpecialFirstBytes();

  private final TextDialect dialect;
  private final RowParser rowParser;
  private final RecordBatch batch;
  private final LineIndex index = new LineIndex();
  private final FieldBounds bounds;
  private final ColumnDecoder decoder;

  private final SeparatorIndex separators;

  private byte[] text = new byte[0];
  private int fieldCount;
  private boolean hasCrlf;
  private byte lineTerminator;
  private int nextLine;

  WindowParser(TextDialect dialect, RowParser rowParser, RecordBatch batch) {
    this.dialect = dialect;
    this.rowParser = rowParser;
    this.batch = batch;
    bounds = new FieldBounds(dialect.delimiter(), ColumnDecoder.CELL_COUNT);
    decoder = new ColumnDecoder(bounds, dialect);
    separators = new SeparatorIndex(dialect.delimiter());
  }

  /** Takes the current line, a record that the row parser has just read, as the regular form. */
  void setRowTemplate(LineBuffer lines) {
    int terminatorLength = lines.getPosition() - lines.getLineEnd();
    fieldCount = rowParser.getLastFieldCount();
    hasCrlf = terminatorLength == 2;
    lineTerminator = terminatorLength == 1 ? lines.getBytes()[lines.getLineEnd()] : (byte) '\n';
  }

  /**
   * Starts a window at a line start, and returns its line count. Overwrites the byte before {@code
   * start}, so that the first line follows a terminator too.
   */
  int openWindow(byte[] bytes, int start, int length) {
    text = bytes;
    text[start - 1] = lineTerminator;
    nextLine = 0;
    separators.openWindow(text, start - 1, length + 1);
    return index.indexWindow(text, start, length, lineTerminator);
  }

  /** Returns the size of the rows parsed from the window. */
  int getParsedBytes() {
    return index.getLineStart(nextLine) - index.getLineStart(0);
  }

  /** Appends at most {@code rowCount} rows of the window to the batch; false if it stops early. */
  boolean parseRows(int rowCount) {
    bounds.selectLines(text, index, nextLine, rowCount);
    int count = rowCount;
    // An empty field lies between the two bytes of CRLF.
    for (int field = hasCrlf ? fieldCount : fieldCount - 1; field >= 0 && count > 0; field--) {
      bounds.moveToPreviousColumn(count);
      count = parseColumn(field, count);
    }
    int startRow = batch.getRowCount();
    int endRow = rowParser.findRepeatedHeader(batch, startRow, startRow + count);
    batch.setRowCount(endRow);
    nextLine += endRow - startRow;
    return endRow == startRow + rowCount;
  }

  /** Returns the first irregular row of {@code field}, or else {@code count}. */
  private int parseColumn(int field, int count) {
    if (field >= rowParser.getFieldCount()) {
      return skipEmptyFields(getSeparator(field), count);
    }
    FieldParser parser = rowParser.getFieldParser(field);
    if (parser == null) {
      return parseFields(field, 0, count);
    }
    if (decodeAddresses(parser, getSeparator(field), count)) {
      return count;
    }
    int row;
    if (decodeNumbers(parser, getSeparator(field), count)) {
      row = decoder.findDefect(0);
      while (row < count && parseFields(field, row, row + 1) > row) {
        row = decoder.findDefect(row + 1);
      }
    } else {
      row = parseFields(field, 0, count);
    }
    int offset = batch.getRowCount();
    return parser.findValueOutOfRange(batch, offset, offset + row) - offset;
  }

  /** Returns true if every field is an address, and stores them as numbers. */
  private boolean decodeAddresses(FieldParser parser, byte separator, int count) {
    if (parser.getType() != ColumnType.STRING || dialect.delimiter() == '.') {
      return false;
    }
    StringColumn strings = batch.getStrings(parser.getColumn());
    return strings.hasAddresses(batch.getRowCount())
        && text[bounds.getEnd(0) - 1] <= '9'
        && decoder.decodeAddresses(count, separator, strings, batch.getRowCount());
  }

  /** Runs the decoder and returns true if it suits the column. */
  private boolean decodeNumbers(FieldParser parser, byte separator, int count) {
    int offset = batch.getRowCount();
    if (parser.getType() == ColumnType.INT64) {
      decoder.decodeIntegers(
          count, separator, parser.isIdTypeInferred(), batch.getLongs(parser.getColumn()), offset);
      return true;
    }
    if (parser.getType() == ColumnType.FLOAT64
        && count >= MIN_VECTOR_ROWS
        && dialect.getDecimalPoint() != dialect.delimiter()
        && suitsDecoder(bounds.findSeparator(bounds.getEnd(0)) + 1, bounds.getEnd(0))) {
      decoder.decodeDecimals(count, separator, batch.getDoubles(parser.getColumn()), offset);
      return true;
    }
    return false;
  }

  /** Returns whether a decimal is short enough for the decoder, and has no exponent. */
  private boolean suitsDecoder(int start, int end) {
    int position = start;
    while (position < end && text[position] <= '9') {
      position++;
    }
    return position == end && end - start <= MAX_VECTOR_DECIMAL_BYTES;
  }

  /** Parses fields without the decoder; returns the first irregular row, or else {@code endRow}. */
  private int parseFields(int field, int startRow, int endRow) {
    for (int row = startRow; row < endRow; row++) {
      row = parsePlainFields(field, row, endRow);
      if (row < endRow && !parseField(field, row)) {
        return row;
      }
    }
    return endRow;
  }

  /**
   * Returns {@code endRow}, or the first row that needs {@link #parseField}, with its start found.
   */
  private int parsePlainFields(int field, int startRow, int endRow) {
    FieldParser parser = rowParser.getFieldParser(field);
    byte separator = getSeparator(field);
    if (parser == null) {
      return skipPlainFields(separator, isDescriptor(field), startRow, endRow);
    }
    return switch (parser.getType()) {
      case INT64 -> {
        bounds.findStart(startRow);
        yield startRow;
      }
      case FLOAT64 ->
          LongDecimalParser.parseDecimals(
              bounds,
              startRow,
              endRow,
              separator,
              dialect.getDecimalPoint(),
              batch.getDoubles(parser.getColumn()),
              batch.getRowCount());
      case STRING ->
          copyPlainStrings(batch.getStrings(parser.getColumn()), separator, startRow, endRow);
    };
  }

  /** Returns the byte that precedes {@code field}. */
  private byte getSeparator(int field) {
    if (field == 0) {
      return lineTerminator;
    }
    return (byte) (field < fieldCount ? dialect.delimiter() : '\r');
  }

  private int copyPlainStrings(StringColumn strings, byte separator, int startRow, int endRow) {
    int plainEndRow = findPlainStrings(separator, startRow, endRow);
    strings.setValues(
        batch.getRowCount() + startRow,
        plainEndRow - startRow,
        text,
        bounds.getCells(),
        FieldBounds.STARTS + startRow,
        FieldBounds.ENDS + startRow);
    return plainEndRow;
  }

  private int findPlainStrings(byte separator, int startRow, int endRow) {
    separators.indexWindow();
    byte[] bytes = text;
    for (int row = startRow; row < endRow; row++) {
      int end = bounds.getEnd(row);
      int start = separators.findSeparator(end) + 1;
      bounds.setStart(row, start);
      if (bytes[start - 1] != separator
          || !isPlainText(bytes, start, end)
          || end - start > InputLimits.MAX_ID_BYTES
          || TextDialect.isDash(bytes, start, end)
          || IdForms.isNullMarker(bytes, start, end)) {
        return row;
      }
    }
    return endRow;
  }

  private int skipEmptyFields(byte separator, int count) {
    int row = 0;
    while (row < count && text[bounds.getStart(row) - 1] == separator) {
      row++;
    }
    return row;
  }

  private int skipPlainFields(byte separator, boolean descriptor, int startRow, int endRow) {
    for (int row = startRow; row < endRow; row++) {
      int start = bounds.findStart(row);
      if (text[start - 1] != separator) {
        return row;
      }
      int end = bounds.getEnd(row);
      if (!isPlainText(text, start, end)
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
    return start < end && !SPECIAL_FIRST_BYTES[text[start] & 0xff] && text[end - 1] != ' ';
  }

  private static boolean[] markSpecialFirstBytes() {
    boolean[] special = new boolean[1 << Byte.SIZE];
    for (int value = 0; value < special.length; value++) {
      special[value] =
          value == '"' || value == ' ' || value == 0xef || LineKind.isCommentMarker((byte) value);
    }
    return special;
  }

  /**
   * Parses a field that the column loops cannot: padded, quoted, or a number in another notation.
   */
  private boolean parseField(int field, int row) {
    int start = bounds.getStart(row);
    int end = bounds.getEnd(row);
    if (text[start - 1] != getSeparator(field)
        || isDescriptor(field)
        || LineBuffer.hasByteOrderMark(text, start, end)) {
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
      return (parser == null || skipWeight(parser, start, end, row))
          && dialect.delimiter() != TextDialect.WHITESPACE
          && (field > 0 || dialect.delimiter() != '\t');
    }
    if (dialect.isQuote(text[start])) {
      int closingQuote = ++start;
      while (closingQuote < end
          && text[closingQuote] != '"'
          && !dialect.isEscape(text[closingQuote])) {
        closingQuote++;
      }
      if (closingQuote != --end || text[end] != '"') {
        return false;
      }
    } else if (field == 0 && LineKind.isCommentMarker(text[start])) {
      return false;
    }
    return parser == null
        || parser.storeValue(text, start, end, batch, batch.getRowCount() + row)
        || skipWeight(parser, start, end, row);
  }

  /**
   * Skips the invalid weight of an edge. Valid ids show that the line is a record; other defects
   * need the row parser.
   */
  private boolean skipWeight(FieldParser parser, int start, int end, int row) {
    return parser.getType() == ColumnType.FLOAT64
        && batch.getTypes().getFirst() != ColumnType.FLOAT64
        && !rowParser.mayBeColumnName(text, start, end)
        && parser.skipValue(text, start, end, batch, batch.getRowCount() + row);
  }
}
