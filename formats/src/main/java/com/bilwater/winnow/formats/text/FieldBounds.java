package com.bilwater.winnow.formats.text;

import static com.bilwater.winnow.formats.text.DigitWords.ONES;

/**
 * The bounds of one column's fields in consecutive lines. Columns are visited from the last to the
 * first: a field's end is known, and whatever parses it finds its start.
 *
 * <p>The starts, the ends and the vectors of {@link ColumnDecoder} are ranges of one array, at
 * constant offsets that are multiples of a cache line. C2 aligns only one access of a loop, and
 * this aligns all others with it.
 */
final class FieldBounds {
  /** Keeps the vectors in the first-level cache. */
  static final int MAX_ROW_COUNT = 256;

  /** One cache line more, so that equal rows of the vectors map to different cache sets. */
  static final int VECTOR_STRIDE = MAX_ROW_COUNT + 8;

  static final int STARTS = 0;
  static final int ENDS = VECTOR_STRIDE;

  private final long delimiters;
  private final long[] cells;
  private byte[] text = new byte[0];

  FieldBounds(int delimiter, int cellCount) {
    delimiters = delimiter * ONES;
    cells = new long[cellCount];
  }

  /** Moves behind the last column of {@code count} lines. */
  void selectLines(byte[] text, LineIndex index, int firstLine, int count) {
    this.text = text;
    index.copyLineEnds(firstLine, count, cells);
  }

  /** Moves over one separator. The new fields are empty until their starts are found. */
  void moveToPreviousColumn(int count) {
    for (int row = 0; row < count; row++) {
      long end = cells[STARTS + row] - 1;
      cells[STARTS + row] = end;
      cells[ENDS + row] = end;
    }
  }

  /** Starts a field after the nearest delimiter or control character, and returns that start. */
  int findStart(int row) {
    int start = findSeparator(getEnd(row)) + 1;
    setStart(row, start);
    return start;
  }

  /**
   * Returns the index of the last delimiter or control character before {@code end}. A step takes
   * two words, so that fields of about 8 bytes cause no mispredicted branch.
   */
  int findSeparator(int end) {
    for (int position = end; ; position -= 2 * Long.BYTES) {
      int nearZeros = Long.numberOfLeadingZeros(markSeparators(position - Long.BYTES));
      int farZeros = Long.numberOfLeadingZeros(markSeparators(position - 2 * Long.BYTES));
      int zeros = nearZeros + (farZeros & -(nearZeros / Long.SIZE));
      if (zeros < 2 * Long.SIZE) {
        return position - 1 - (zeros >>> 3);
      }
    }
  }

  private long markSeparators(int position) {
    return DigitWords.markSeparators(DigitWords.loadWord(text, position), delimiters);
  }

  byte[] getText() {
    return text;
  }

  int getStart(int row) {
    return (int) cells[STARTS + row];
  }

  void setStart(int row, int start) {
    cells[STARTS + row] = start;
  }

  boolean isDelimiter(byte character) {
    return character == (byte) delimiters;
  }

  int getEnd(int row) {
    return (int) cells[ENDS + row];
  }

  long[] getCells() {
    return cells;
  }
}
