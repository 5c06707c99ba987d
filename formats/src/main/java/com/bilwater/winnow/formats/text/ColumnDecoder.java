package com.bilwater.winnow.formats.text;

import static com.bilwater.winnow.formats.text.DigitWords.WORD_RADIX;
import static com.bilwater.winnow.formats.text.DigitWords.combineReversedDigits;
import static com.bilwater.winnow.formats.text.DigitWords.countBytes;
import static com.bilwater.winnow.formats.text.DigitWords.toDigits;
import static com.bilwater.winnow.formats.text.FieldBounds.ENDS;
import static com.bilwater.winnow.formats.text.FieldBounds.STARTS;
import static com.bilwater.winnow.formats.text.FieldBounds.VECTOR_STRIDE;

import com.bilwater.winnow.core.data.StringColumn;
import java.util.Arrays;

/**
 * Decodes the plain numbers or IPv4 addresses of one column from right to left with SIMD
 * instructions, and so finds the starts of their fields. A number may be quoted, and may follow one
 * space.
 *
 * <p>A scalar loop copies the word before each field's start to a vector, with its last character
 * in the lowest byte. Most other loops are element-wise arithmetic, which C2 vectorizes as long as
 * each stays short and has no branch and no variable shift. A field that is not decoded has a
 * defect, and an arbitrary start. See journal/csv-scanner.md.
 */
final class ColumnDecoder {
  private static final int MAX_INTEGER_DIGITS = 19;
  private static final int MAX_WORD_COUNT = 3;

  /** The result of {@link #locateStopBytes} if every word has 8 digits. */
  private static final long WHOLE_WORDS = Long.MIN_VALUE;

  // The offsets of further vectors in FieldBounds.getCells().
  private static final int WORDS = ENDS + VECTOR_STRIDE;

  /** The byte before each start, XOR '0'; or 0 after a word of digits only. */
  private static final int STOP_BYTES = WORDS + VECTOR_STRIDE;

  private static final int VALUES = STOP_BYTES + VECTOR_STRIDE;

  /** Negative where the digits or the quotes are invalid. */
  private static final int ERRORS = VALUES + VECTOR_STRIDE;

  /** -1 where an optional byte was skipped, and otherwise 0. */
  private static final int MATCHES = ERRORS + VECTOR_STRIDE;

  private static final int FRACTION_STARTS = MATCHES + VECTOR_STRIDE;
  private static final int CLOSING_QUOTES = FRACTION_STARTS + VECTOR_STRIDE;

  static final int CELL_COUNT = CLOSING_QUOTES + VECTOR_STRIDE;

  private final FieldBounds bounds;
  private final TextDialect dialect;
  private final long[] cells;
  private int count;
  private int quoteLength;
  private long separatorByte;
  private boolean hasDefects;

  ColumnDecoder(FieldBounds bounds, TextDialect dialect) {
    this.bounds = bounds;
    this.dialect = dialect;
    cells = bounds.getCells();
  }

  /** Returns the first field from {@code start} that was not decoded, or else the field count. */
  int findDefect(int start) {
    int row = hasDefects ? start : count;
    while (row < count && cells[ERRORS + row] >= 0 && cells[STOP_BYTES + row] == separatorByte) {
      row++;
    }
    return row;
  }

  /**
   * Decodes integers of at most 19 digits that follow {@code separator} into {@code target}. With
   * {@code checksLeadingZeros}, a field such as 007 is a defect.
   */
  void decodeIntegers(
      int fieldCount, byte separator, boolean checksLeadingZeros, long[] target, int startRow) {
    startColumn(fieldCount, separator);
    gatherWords(bounds.getText());
    int wordCount = accumulateDigits(checksLeadingZeros);
    if (!checksLeadingZeros) {
      checkDigitCounts(quoteLength, 1, MAX_INTEGER_DIGITS);
    } else if (wordCount == MAX_WORD_COUNT) {
      checkOverflow(quoteLength + MAX_INTEGER_DIGITS);
    }
    consumePrefixes(mayHaveSigns());
    System.arraycopy(cells, VALUES, target, startRow, count);
  }

  /**
   * Decodes decimals of at most 19 digits, at most 8 of them before a point, into {@code target}.
   */
  void decodeDecimals(int fieldCount, byte separator, double[] target, int startRow) {
    startColumn(fieldCount, separator);
    int scale = findFirstScale(bounds.getText());
    if (scale < Long.BYTES && gatherWithoutPoints(bounds.getText(), scale)) {
      decodeFixedScale(scale, target, startRow);
    } else {
      decodeVariableScale(target, startRow);
    }
  }

  /**
   * Decodes canonical IPv4 addresses that follow {@code separator} into {@code target}. If any
   * field is something else, it returns false and leaves the fields empty.
   */
  boolean decodeAddresses(int fieldCount, byte separator, StringColumn target, int startRow) {
    startColumn(fieldCount, separator);
    Arrays.fill(cells, VALUES, VALUES + count, 0);
    decodeOctets(0);
    for (int shift = Byte.SIZE; shift < Integer.SIZE; shift += Byte.SIZE) {
      if (checkForDefects('.' ^ '0')) {
        return resetStarts();
      }
      moveStarts(1);
      decodeOctets(shift);
    }
    consumeQuotesAndSpaces();
    if (hasDefects) {
      return resetStarts();
    }
    target.setAddresses(startRow, count, cells, VALUES);
    return true;
  }

  private boolean resetStarts() {
    System.arraycopy(cells, ENDS, cells, STARTS, count);
    return false;
  }

  private void decodeOctets(int shift) {
    loadDigits();
    checkLastWords();
    consumePartialWords();
    accumulateOctets(shift);
  }

  /** A number with more than three digits exceeds 255, or has a leading zero. */
  private void accumulateOctets(int shift) {
    for (int row = 0; row < count; row++) {
      long digits = cells[WORDS + row];
      long octet = (digits & 0xff) + ((digits >>> 8) & 0xff) * 10 + (digits >>> 16) * 100;
      cells[VALUES + row] |= octet << shift;
      cells[ERRORS + row] |= 0xff - octet;
    }
  }

  /** Without its point, a field is an integer of at most 15 digits. */
  private void decodeFixedScale(int scale, double[] target, int startRow) {
    moveStarts(1);
    boolean narrow = accumulateDigits(false) == 1;
    checkDigitCounts(quoteLength + 1, scale, LongDecimalParser.MAX_EXACT_DIGITS);
    consumePrefixes(mayHaveSigns());
    double divisor = (double) combineReversedDigits(1L << (scale * Byte.SIZE));
    if (narrow) {
      divideNarrowMantissas(divisor, target, startRow);
    } else {
      divideMantissas(divisor, target, startRow);
    }
  }

  /** Reads the last digits, an optional point and one more word, and scales each value alone. */
  private void decodeVariableScale(double[] target, int startRow) {
    gatherWords(bounds.getText());
    accumulateDigits(false);
    checkDigitCounts(quoteLength, 0, MAX_INTEGER_DIGITS);
    System.arraycopy(cells, STARTS, cells, FRACTION_STARTS, count);
    skipPoints(dialect.getDecimalPoint() ^ '0');
    consumeDigits(loadDigits());
    combineWords();
    computeMagnitudes(target, startRow);
    if (mayHaveSigns()) {
      Arrays.fill(cells, VALUES, VALUES + count, 1);
      consumePrefixes(true);
      multiplyBySigns(target, startRow);
    } else {
      consumePrefixes(false);
    }
  }

  /**
   * Converts the digits of the gathered words, and of up to two words before them. Returns the
   * count of words, which is 1 for at most 9 digits.
   */
  private int accumulateDigits(boolean checksLeadingZeros) {
    long stopUnion = locateStopBytes();
    if (checksLeadingZeros && stopUnion != WHOLE_WORDS) {
      checkLastWords();
    }
    boolean hasMoreDigits = consumeDigits(stopUnion);
    initializeValues();
    int word = 1;
    for (long radix = WORD_RADIX; word < MAX_WORD_COUNT && hasMoreDigits; word++) {
      boolean followsWholeWords = stopUnion == WHOLE_WORDS;
      gatherWords(bounds.getText());
      if (word == 1 && !haveSeveralDigits()) {
        if (checksLeadingZeros && followsWholeWords) {
          checkWholeWords();
        }
        accumulateSingleDigits();
        consumeSingleDigits();
        return 1;
      }
      stopUnion = locateStopBytes();
      if (checksLeadingZeros && !followsWholeWords) {
        checkEarlierWords();
      } else if (checksLeadingZeros && stopUnion != WHOLE_WORDS) {
        checkWordsBeforeWholeWords(radix / 10);
      }
      hasMoreDigits = consumeDigits(stopUnion);
      combineWords();
      accumulateWords(radix);
      radix *= WORD_RADIX;
    }
    return word;
  }

  /** Returns whether any gathered word ends with two digits. */
  private boolean haveSeveralDigits() {
    long union = 0;
    for (int row = 0; row < count; row++) {
      long digits = toDigits(cells[WORDS + row]);
      union |= ((digits & 0xff) - 10) & ((digits & 0xff00) - (10 << Byte.SIZE));
    }
    return union < 0;
  }

  /** Marks the fields whose 8 digits start with a zero. */
  private void checkWholeWords() {
    for (int row = 0; row < count; row++) {
      cells[ERRORS + row] = cells[VALUES + row] - WORD_RADIX / 10;
    }
  }

  /** Adds a ninth digit where there is one, and then marks the field only if that digit is 0. */
  private void accumulateSingleDigits() {
    for (int row = 0; row < count; row++) {
      long digit = toDigits(cells[WORDS + row]) & 0xff;
      long match = (digit - 10) >> 63;
      long error = cells[ERRORS + row];
      cells[VALUES + row] += (digit * WORD_RADIX) & match;
      cells[ERRORS + row] = error ^ ((error ^ (digit - 1)) & match);
    }
  }

  private void consumeSingleDigits() {
    for (int row = 0; row < count; row++) {
      long digits = toDigits(cells[WORDS + row]);
      long match = ((digits & 0xff) - 10) >> 63;
      cells[STARTS + row] += match;
      cells[STOP_BYTES + row] = (digits ^ ((digits ^ (digits >>> Byte.SIZE)) & match)) & 0xff;
    }
  }

  /** Returns the count of bytes after the first field's point if it is 1 to 7, and otherwise 8. */
  private int findFirstScale(byte[] text) {
    int scale = 1;
    while (scale < Long.BYTES
        && text[bounds.getStart(0) - scale - 1] != dialect.getDecimalPoint()) {
      scale++;
    }
    return scale;
  }

  /** Gathers words without the byte before the last {@code scale}; false if one is no point. */
  private boolean gatherWithoutPoints(byte[] text, int scale) {
    long integerMask = -1L >>> (scale * Byte.SIZE);
    long pointMask = integerMask ^ (integerMask >>> Byte.SIZE);
    long point = (dialect.getDecimalPoint() * DigitWords.ONES) & pointMask;
    for (int row = 0; row < count; row++) {
      int position = (int) cells[STARTS + row] - Long.BYTES;
      long word = DigitWords.loadWord(text, position);
      if ((word & pointMask) != point) {
        return false;
      }
      long earlierWord = DigitWords.loadWord(text, position - 1);
      cells[WORDS + row] = Long.reverseBytes(word ^ ((word ^ earlierWord) & integerMask));
    }
    return true;
  }

  private void moveStarts(long byteCount) {
    for (int row = 0; row < count; row++) {
      cells[STARTS + row] -= byteCount;
    }
  }

  /** Skips closing quotes if the first field has one. */
  private void startColumn(int fieldCount, byte separator) {
    count = fieldCount;
    separatorByte = separator ^ '0';
    quoteLength = dialect.isQuote(bounds.getText()[bounds.getEnd(0) - 1]) ? 1 : 0;
    if (quoteLength > 0) {
      skipOptionalByte('"');
      System.arraycopy(cells, MATCHES, cells, CLOSING_QUOTES, count);
    }
  }

  private boolean mayHaveSigns() {
    return checkForDefects(quoteLength > 0 ? '"' ^ '0' : separatorByte);
  }

  /** Consumes the minus signs, opening quotes and spaces before the digits. */
  private void consumePrefixes(boolean mayHaveSigns) {
    if (mayHaveSigns) {
      skipOptionalByte('-');
      applySigns();
    }
    if (mayHaveSigns || quoteLength > 0) {
      consumeQuotesAndSpaces();
    }
  }

  private void consumeQuotesAndSpaces() {
    if (quoteLength > 0) {
      skipOptionalByte('"');
      checkQuotes();
    }
    if (checkForDefects(separatorByte) && dialect.delimiter() != TextDialect.WHITESPACE) {
      skipOptionalByte(' ');
      checkForDefects(separatorByte);
    }
  }

  private void gatherWords(byte[] text) {
    for (int row = 0; row < count; row++) {
      cells[WORDS + row] =
          Long.reverseBytes(DigitWords.loadWord(text, (int) cells[STARTS + row] - Long.BYTES));
    }
  }

  /** Loads the word before each start, and returns the argument of {@link #consumeDigits}. */
  private long loadDigits() {
    gatherWords(bounds.getText());
    return locateStopBytes();
  }

  /**
   * Leaves 256^n in place of the stop byte of a word with n digits, which is 0 for 8 digits.
   *
   * @return the union of those values, plus the sign bit if any is 0
   */
  private long locateStopBytes() {
    long union = 0;
    for (int row = 0; row < count; row++) {
      long nonDigits = DigitWords.findNonDigits(toDigits(cells[WORDS + row]));
      long position = (nonDigits & -nonDigits) >>> 7;
      cells[STOP_BYTES + row] = position;
      union |= position | ((position - 1) & Long.MIN_VALUE);
    }
    return union;
  }

  /** Reduces each word to its digits and moves the start; returns whether any word had 8 digits. */
  private boolean consumeDigits(long stopUnion) {
    if (stopUnion == WHOLE_WORDS) {
      consumeWholeWords();
    } else {
      consumePartialWords();
    }
    return stopUnion < 0;
  }

  private void consumeWholeWords() {
    for (int row = 0; row < count; row++) {
      long digits = toDigits(cells[WORDS + row]);
      cells[STARTS + row] -= Long.BYTES;
      cells[WORDS + row] = digits;
    }
  }

  private void consumePartialWords() {
    for (int row = 0; row < count; row++) {
      long digits = toDigits(cells[WORDS + row]);
      long position = cells[STOP_BYTES + row];
      cells[STARTS + row] -= countBytes(position - 1);
      cells[STOP_BYTES + row] = (digits * Long.reverseBytes(position)) >>> 56;
      cells[WORDS + row] = digits & (position - 1);
    }
  }

  private void initializeValues() {
    for (int row = 0; row < count; row++) {
      cells[VALUES + row] = combineReversedDigits(cells[WORDS + row]);
    }
  }

  private void combineWords() {
    for (int row = 0; row < count; row++) {
      cells[WORDS + row] = combineReversedDigits(cells[WORDS + row]);
    }
  }

  /** The mask changes no value. It avoids vpmullq with a memory operand, which is slow on Zen 4. */
  private void accumulateWords(long radix) {
    for (int row = 0; row < count; row++) {
      cells[VALUES + row] += (cells[WORDS + row] & Integer.MAX_VALUE) * radix;
    }
  }

  /** 19 digits are below 2^64, so a value that overflows is negative. */
  private void checkDigitCounts(int otherBytes, long minCount, long maxCount) {
    long minLength = minCount + otherBytes;
    long maxLength = maxCount + otherBytes;
    for (int row = 0; row < count; row++) {
      long length = cells[ENDS + row] - cells[STARTS + row];
      cells[ERRORS + row] = (length - minLength) | (maxLength - length) | cells[VALUES + row];
    }
  }

  /**
   * Marks the fields whose last word has no digit or a leading zero; 0 itself has none. This takes
   * the place of {@link #checkDigitCounts}, because two words cannot overflow.
   */
  private void checkLastWords() {
    for (int row = 0; row < count; row++) {
      long position = cells[STOP_BYTES + row];
      long digits = toDigits(cells[WORDS + row]) & (position - 1);
      cells[ERRORS + row] = ((digits | 1) + ~((position - 1) >>> Byte.SIZE)) | (position << 63);
    }
  }

  /** Replaces the mark of each field that has digits in a further word. */
  private void checkEarlierWords() {
    for (int row = 0; row < count; row++) {
      long mask = cells[STOP_BYTES + row] - 1;
      long error = (toDigits(cells[WORDS + row]) & mask) + ~(mask >>> Byte.SIZE);
      cells[ERRORS + row] = error & (cells[ERRORS + row] | (mask << 63));
    }
  }

  /** Sets the marks; a field without further digits is valid from {@code minValue}. */
  private void checkWordsBeforeWholeWords(long minValue) {
    for (int row = 0; row < count; row++) {
      long mask = cells[STOP_BYTES + row] - 1;
      long error = (toDigits(cells[WORDS + row]) & mask) + ~(mask >>> Byte.SIZE);
      cells[ERRORS + row] = error & ((cells[VALUES + row] - minValue) | (mask << 63));
    }
  }

  private void checkOverflow(long maxLength) {
    for (int row = 0; row < count; row++) {
      long length = cells[ENDS + row] - cells[STARTS + row];
      cells[ERRORS + row] |= (maxLength - length) | cells[VALUES + row];
    }
  }

  private void skipPoints(long point) {
    for (int row = 0; row < count; row++) {
      long match = ((cells[STOP_BYTES + row] ^ point) - 1) >> 63;
      cells[STARTS + row] += match;
      cells[MATCHES + row] = match;
    }
  }

  private void computeMagnitudes(double[] target, int startRow) {
    for (int row = 0; row < count; row++) {
      if (cells[ERRORS + row] >= 0) {
        int end = (int) cells[ENDS + row] - quoteLength;
        int pointMask = (int) cells[MATCHES + row];
        int fractionLength = end - (int) cells[FRACTION_STARTS + row];
        int digitCount = end - (int) cells[STARTS + row] + pointMask;
        double magnitude =
            LongDecimalParser.computeMagnitude(
                cells[WORDS + row],
                cells[VALUES + row],
                fractionLength,
                digitCount,
                fractionLength & pointMask);
        target[startRow + row] = magnitude;
        cells[ERRORS + row] = Double.isNaN(magnitude) ? -1 : digitCount - 1L;
      }
    }
  }

  /** The sum turns -0.0 into 0.0. */
  private void multiplyBySigns(double[] target, int startRow) {
    for (int row = 0; row < count; row++) {
      target[startRow + row] = target[startRow + row] * (double) cells[VALUES + row] + 0.0;
    }
  }

  /** Both operands are exact doubles, so the quotient is the nearest double. */
  private void divideMantissas(double divisor, double[] target, int startRow) {
    for (int row = 0; row < count; row++) {
      target[startRow + row] = (double) cells[VALUES + row] / divisor;
    }
  }

  /** AVX2 converts ints to doubles, but not longs. */
  private void divideNarrowMantissas(double divisor, double[] target, int startRow) {
    for (int row = 0; row < count; row++) {
      target[startRow + row] = (int) cells[VALUES + row] / divisor;
    }
  }

  private void skipOptionalByte(char value) {
    gatherWords(bounds.getText());
    matchLastBytes(value ^ '0');
  }

  private void matchLastBytes(long expected) {
    for (int row = 0; row < count; row++) {
      long digits = toDigits(cells[WORDS + row]);
      long match = (((digits & 0xff) ^ expected) - 1) >> 63;
      cells[STARTS + row] += match;
      cells[STOP_BYTES + row] = (digits ^ ((digits ^ (digits >>> Byte.SIZE)) & match)) & 0xff;
      cells[MATCHES + row] = match;
    }
  }

  private void applySigns() {
    for (int row = 0; row < count; row++) {
      cells[VALUES + row] = (cells[VALUES + row] ^ cells[MATCHES + row]) - cells[MATCHES + row];
    }
  }

  private void checkQuotes() {
    for (int row = 0; row < count; row++) {
      cells[ERRORS + row] |= ~(cells[MATCHES + row] & cells[CLOSING_QUOTES + row]);
    }
  }

  private boolean checkForDefects(long expectedStopByte) {
    long union = 0;
    for (int row = 0; row < count; row++) {
      union |=
          (cells[STOP_BYTES + row] ^ expectedStopByte) | (cells[ERRORS + row] & Long.MIN_VALUE);
    }
    hasDefects = union != 0;
    return hasDefects;
  }
}
