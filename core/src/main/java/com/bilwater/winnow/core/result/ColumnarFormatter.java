package com.bilwater.winnow.core.result;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Formats CSV rows one column at a time, in loops that the compiler vectorizes. The text equals
 * that of {@link NumberFormatter}.
 *
 * <p>A value becomes a few fragments: a sign, groups of 7 digits, a fraction, two octets of an
 * address, or 8 bytes of a string. A fragment is a word of up to 8 adjacent characters, the first
 * in the lowest byte, with zero bytes around them. Only the concatenation of the fragments is
 * sequential.
 */
final class ColumnarFormatter {
  static final int MAX_ROWS = 1024;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Bounds the scratch arrays to about 200 KiB, or 400 KiB with strings. */
  private static final int MAX_COLUMNS = 3;

  private static final int MAX_COLUMN_FRAGMENTS = 4;
  private static final int MAX_STRING_FRAGMENTS = 8;

  private static final long GROUP_RADIX = 10_000_000;
  private static final double FRACTION_RADIX = 1e6;

  /** With 6 decimals a value below this has at most 15 digits, which identify it. */
  private static final long INTEGER_PART_LIMIT = 1_000_000_000;

  private static final long GROUP_ZEROS = 0x0030303030303030L;
  private static final long POINT_AND_ZEROS = 0x003030303030302eL;
  private static final long LOW_BITS = 0x0101010101010101L;

  private final List<ColumnType> types;
  private final long[][] fragments;
  private final long[] rowMajorFragments;
  private final long[] magnitudes = new long[MAX_ROWS];
  private final long[] fractions = new long[MAX_ROWS];
  private final long[] precedingDigits = new long[MAX_ROWS];
  private final double[] doubles = new double[MAX_ROWS];
  private final double[] roundedDoubles = new double[MAX_ROWS];
  private final int[] offsets = new int[MAX_ROWS + 1];
  private int fragmentCount;
  private int rowCount;

  ColumnarFormatter(List<ColumnType> types) {
    this.types = types;
    fragments =
        new long
            [types.stream()
                .mapToInt(
                    type -> type == ColumnType.STRING ? MAX_STRING_FRAGMENTS : MAX_COLUMN_FRAGMENTS)
                .sum()]
            [MAX_ROWS];
    rowMajorFragments = new long[fragments.length * MAX_ROWS];
  }

  static boolean supportsTypes(List<ColumnType> types) {
    return types.size() <= MAX_COLUMNS;
  }

  /**
   * Prepares at most {@link #MAX_ROWS} rows for {@link #writeRows}.
   *
   * @return false if an integer is {@link Long#MIN_VALUE}, a string has 64 bytes or may need
   *     quotes, or a double has more than 6 decimals or more than 9 integer digits
   */
  boolean formatRows(RecordBatch batch, int firstRow, int count) {
    rowCount = count;
    fragmentCount = 0;
    for (int column = 0; column < types.size(); column++) {
      long separator = column == types.size() - 1 ? '\n' : ',';
      boolean formatted;
      if (types.get(column) == ColumnType.STRING) {
        formatted = formatStrings(batch.getStrings(column), firstRow, separator);
      } else if (types.get(column) == ColumnType.INT64) {
        System.arraycopy(batch.getLongs(column), firstRow, magnitudes, 0, count);
        formatted = formatIntegers(separator);
      } else {
        System.arraycopy(batch.getDoubles(column), firstRow, doubles, 0, count);
        formatted = formatDoubles(separator);
      }
      if (!formatted) {
        return false;
      }
    }
    return true;
  }

  private boolean formatStrings(StringColumn strings, int firstRow, long separator) {
    if (strings.hasAddresses(firstRow + rowCount)) {
      System.arraycopy(strings.getAddresses(), firstRow, magnitudes, 0, rowCount);
      formatOctets(Short.SIZE, '.', fragments[fragmentCount++]);
      formatOctets(0, separator, fragments[fragmentCount++]);
      return true;
    }
    byte[] bytes = strings.getPaddedBytes(firstRow + rowCount, MAX_STRING_FRAGMENTS * Long.BYTES);
    strings.copyOffsets(firstRow, rowCount + 1, offsets);
    int wordCount = measurePlainStrings(bytes) / Long.BYTES + 1;
    if (wordCount > MAX_STRING_FRAGMENTS
        || !CsvWriter.hasOnlyBytesAboveComma(bytes, offsets[0], offsets[rowCount])) {
      return false;
    }
    for (int word = 0; word < wordCount; word++) {
      loadFragments(bytes, word * Long.BYTES, separator, fragments[fragmentCount++]);
    }
    return true;
  }

  private void formatOctets(int shift, long suffix, long[] words) {
    for (int row = 0; row < rowCount; row++) {
      words[row] = Ipv4Addresses.formatOctets((int) magnitudes[row] >>> shift, suffix);
    }
  }

  /** Returns the greatest length, or an excessive one if a string is empty or starts specially. */
  private int measurePlainStrings(byte[] bytes) {
    int maxLength = 0;
    for (int row = 0; row < rowCount; row++) {
      int length = offsets[row + 1] - offsets[row];
      if (length == 0 || CsvWriter.isSpecialFirstByte(bytes[offsets[row]])) {
        return Integer.MAX_VALUE;
      }
      maxLength = Math.max(maxLength, length);
    }
    return maxLength;
  }

  /** Loads the word at {@code offset} of each string, as if {@code separator} ended it. */
  private void loadFragments(byte[] bytes, int offset, long separator, long[] words) {
    for (int row = 0; row < rowCount; row++) {
      int start = offsets[row] + offset;
      long length = (long) offsets[row + 1] - start;
      long endBit = (1L << (length * Byte.SIZE)) & ((length - Long.BYTES) >> 63);
      words[row] =
          (((long) WORDS.get(bytes, start) & (endBit - 1)) | (endBit * separator))
              & ~(length >> 63);
    }
  }

  private boolean formatIntegers(long separator) {
    if (combineBits(magnitudes) < 0) {
      extractSigns(magnitudes, fragments[fragmentCount++]);
      if (combineBits(magnitudes) < 0) {
        return false;
      }
    }
    addDigitGroups(separator);
    return true;
  }

  private boolean formatDoubles(long separator) {
    roundDoubles();
    if (!Arrays.equals(doubles, 0, rowCount, roundedDoubles, 0, rowCount)) {
      return false;
    }
    if (combineBits(fractions) < 0) {
      extractSigns(fractions, fragments[fragmentCount++]);
    }
    extractIntegerParts();
    if (findMaximum(magnitudes) >= INTEGER_PART_LIMIT) {
      return false;
    }
    addDigitGroups(0);
    spreadDigits(fractions);
    long[] words = fragments[fragmentCount++];
    computeFractionMasks(words);
    formatFractions(words, separator);
    return true;
  }

  private long combineBits(long[] values) {
    long bits = 0;
    for (int row = 0; row < rowCount; row++) {
      bits |= values[row];
    }
    return bits;
  }

  private long findMaximum(long[] values) {
    long maximum = 0;
    for (int row = 0; row < rowCount; row++) {
      maximum = Math.max(maximum, values[row]);
    }
    return maximum;
  }

  private void extractSigns(long[] values, long[] signs) {
    for (int row = 0; row < rowCount; row++) {
      signs[row] = (values[row] >> 63) & '-';
      values[row] = Math.abs(values[row]);
    }
  }

  /** Stores each double in millionths in {@link #fractions}. */
  private void roundDoubles() {
    for (int row = 0; row < rowCount; row++) {
      fractions[row] = (long) Math.rint(doubles[row] * FRACTION_RADIX);
      roundedDoubles[row] = (double) fractions[row] / FRACTION_RADIX;
    }
  }

  private void extractIntegerParts() {
    for (int row = 0; row < rowCount; row++) {
      long integerPart = (long) Math.abs(doubles[row]);
      magnitudes[row] = integerPart;
      fractions[row] -= integerPart * (long) FRACTION_RADIX;
    }
  }

  /** Adds the fragments of {@link #magnitudes}. The last ends with {@code suffix}, unless 0. */
  private void addDigitGroups(long suffix) {
    long maximum = findMaximum(magnitudes);
    int first = fragmentCount;
    fragmentCount += maximum < GROUP_RADIX ? 1 : maximum < GROUP_RADIX * GROUP_RADIX ? 2 : 3;
    int last = fragmentCount - 1;
    System.arraycopy(magnitudes, 0, fragments[last], 0, rowCount);
    for (int group = last; group > first; group--) {
      splitGroups(fragments[group], fragments[group - 1]);
    }
    Arrays.fill(precedingDigits, 0, rowCount, 0);
    for (int group = first; group <= last; group++) {
      spreadDigits(fragments[group]);
      if (group < last) {
        formatGroups(fragments[group], 0, GROUP_ZEROS);
      } else {
        formatGroups(fragments[group], 1L << 48, GROUP_ZEROS | (suffix << 56));
      }
    }
  }

  private void splitGroups(long[] values, long[] quotients) {
    for (int row = 0; row < rowCount; row++) {
      long value = values[row];
      long quotient = value / GROUP_RADIX;
      values[row] = value - quotient * GROUP_RADIX;
      quotients[row] = quotient;
    }
  }

  /** Takes one loop per step, because the compiler does not vectorize a long loop body. */
  private void spreadDigits(long[] values) {
    splitHalves(values);
    splitPairs(values);
    splitDigits(values);
  }

  private void splitHalves(long[] values) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = NumberFormatter.splitHalves(values[row]);
    }
  }

  private void splitPairs(long[] values) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = NumberFormatter.splitPairs(values[row]);
    }
  }

  private void splitDigits(long[] values) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = NumberFormatter.splitDigits(values[row]);
    }
  }

  /** Returns the lowest bit of each byte of {@code digits} that is not 0; bytes are below 16. */
  private static long flagNonzeroDigits(long digits) {
    return ((digits + 15 * LOW_BITS) >>> 4) & LOW_BITS;
  }

  /** Drops the zeros that lead a number, but not the digit in the byte of {@code keptDigitBit}. */
  private void formatGroups(long[] groups, long keptDigitBit, long characters) {
    for (int row = 0; row < rowCount; row++) {
      long digits = groups[row] >>> Byte.SIZE;
      long keptBits = flagNonzeroDigits(digits) | keptDigitBit | precedingDigits[row];
      long mask = keptBits | -keptBits;
      groups[row] = (digits | characters) & mask;
      precedingDigits[row] = mask >>> 63;
    }
  }

  /** Flags the bytes up to the last nonzero digit; the first byte is for the decimal point. */
  private void computeFractionMasks(long[] masks) {
    for (int row = 0; row < rowCount; row++) {
      long keptBits = flagNonzeroDigits(fractions[row] >>> Byte.SIZE);
      keptBits |= keptBits >>> 8;
      keptBits |= keptBits >>> 16;
      masks[row] = keptBits | (keptBits >>> 32);
    }
  }

  private void formatFractions(long[] masks, long separator) {
    for (int row = 0; row < rowCount; row++) {
      long mask = masks[row] * 0xff;
      masks[row] =
          (((fractions[row] >>> Byte.SIZE) | POINT_AND_ZEROS) & mask) | ((mask + 1) * separator);
    }
  }

  /** Returns the space that {@link #writeRows} needs. */
  int getMaxByteCount() {
    return (rowCount * fragmentCount + 1) * Long.BYTES;
  }

  /** Writes the formatted rows at {@code position} and returns the end position. */
  int writeRows(byte[] target, int position) {
    for (int fragment = 0; fragment < fragmentCount; fragment++) {
      interleaveFragments(fragments[fragment], fragment);
    }
    return concatenateFragments(target, position, rowCount * fragmentCount);
  }

  private void interleaveFragments(long[] words, int offset) {
    for (int row = 0; row < rowCount; row++) {
      rowMajorFragments[row * fragmentCount + offset] = words[row];
    }
  }

  private int concatenateFragments(byte[] target, int start, int count) {
    int position = start;
    for (int index = 0; index < count; index++) {
      long word = rowMajorFragments[index];
      word >>>= Long.numberOfTrailingZeros(word) & -Byte.SIZE;
      WORDS.set(target, position, word);
      position += Long.BYTES - (Long.numberOfLeadingZeros(word) >>> 3);
    }
    return position;
  }
}
