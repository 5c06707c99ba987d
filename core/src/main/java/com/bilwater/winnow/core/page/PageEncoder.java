package com.bilwater.winnow.core.page;

import static com.bilwater.winnow.core.page.DecimalEncoding.NARROW_LIMIT;
import static com.bilwater.winnow.core.page.DecimalEncoding.NO_EXPONENT;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;

/**
 * Encodes rows of a batch as a page, losslessly and in linear time.
 *
 * <p>Each column becomes a sequence of integers, which is bit-packed relative to its minimum, or to
 * its minimum difference where that is narrower. A numeric column never takes more than 8 bytes per
 * value and a {@link ColumnHeader}. An encoder has about 150 KiB of scratch arrays and is not
 * thread-safe.
 */
public final class PageEncoder {
  static final int MAX_ROW_COUNT = RecordBatch.getMaxCapacity(1);

  private static final int DELTA_SAMPLE_SIZE = 8;

  private final BitPacker packer = new BitPacker();
  private final long[] integers = new long[MAX_ROW_COUNT];
  private final long[] differences = new long[MAX_ROW_COUNT];
  private final double[] doubles = new double[MAX_ROW_COUNT];
  private final double[] decoded = new double[MAX_ROW_COUNT];
  private final char[] exceptionRows = new char[MAX_ROW_COUNT];

  /** The frame of reference of a sequence of integers. */
  private record Frame(long base, int shift, int bitWidth) {}

  /** Returns how many rows from {@code firstRow} on, at most {@code maxRowCount}, fit one page. */
  public static int getPageRowCount(RecordBatch batch, int firstRow, long maxRowCount) {
    int capacity = RecordBatch.getMaxCapacity(batch.getTypes().size());
    int rowCount = (int) Math.min(maxRowCount, Math.min(capacity, batch.getRowCount() - firstRow));
    while (getMaxByteCount(batch, firstRow, rowCount) > PageFormat.MAX_PAGE_BYTES) {
      if (rowCount <= 1) {
        throw new WinnowException(
            ErrorCode.INPUT_LIMIT_EXCEEDED,
            "A record needs %d bytes but the page limit is %d; use shorter values or fewer columns"
                .formatted(getMaxByteCount(batch, firstRow, rowCount), PageFormat.MAX_PAGE_BYTES));
      }
      rowCount /= 2;
    }
    return rowCount;
  }

  /** Returns an upper bound on the size of the page of the given rows. */
  public static long getMaxByteCount(RecordBatch batch, int firstRow, int rowCount) {
    List<ColumnType> types = batch.getTypes();
    long byteCount = PageFormat.HEADER_BYTES;
    for (int column = 0; column < types.size(); column++) {
      byteCount += ColumnHeader.BYTES + (long) rowCount * Long.BYTES;
      if (types.get(column) == ColumnType.STRING) {
        StringColumn strings = batch.getStrings(column);
        byteCount += strings.getOffset(firstRow + rowCount) - strings.getOffset(firstRow);
      }
    }
    return byteCount;
  }

  /**
   * Encodes a page at the start of {@code target} and returns its size.
   *
   * @param rowCount between 1 and {@link #getPageRowCount}
   * @param target holds at least {@link #getMaxByteCount} bytes
   * @param salt see {@link PageFormat}
   */
  public int encodePage(
      RecordBatch batch, int firstRow, int rowCount, MemorySegment target, int salt) {
    List<ColumnType> types = batch.getTypes();
    int offset = PageFormat.HEADER_BYTES;
    for (int column = 0; column < types.size(); column++) {
      MemorySegment output = target.asSlice(offset);
      ColumnHeader header =
          switch (types.get(column)) {
            case INT64 -> encodeLongs(batch.getLongs(column), firstRow, rowCount, output);
            case FLOAT64 -> encodeDoubles(batch.getDoubles(column), firstRow, rowCount, output);
            case STRING -> encodeStrings(batch.getStrings(column), firstRow, rowCount, output);
          };
      offset += header.getColumnBytes(rowCount);
    }
    PageFormat.writeHeader(target.asSlice(0, offset), rowCount, types.size(), salt);
    return offset;
  }

  private ColumnHeader encodeLongs(long[] column, int firstRow, int count, MemorySegment target) {
    long[] values = column;
    if (firstRow > 0) {
      values = integers;
      System.arraycopy(column, firstRow, values, 0, count);
    }
    return encodeIntegers(ColumnType.INT64, values, count, NO_EXPONENT, 0, target);
  }

  private ColumnHeader encodeDoubles(
      double[] column, int firstRow, int count, MemorySegment target) {
    double[] values = column;
    if (firstRow > 0) {
      values = doubles;
      System.arraycopy(column, firstRow, values, 0, count);
    }
    int exponent = DecimalEncoding.chooseExponent(values, count);
    if (exponent != NO_EXPONENT) {
      boolean narrow = DecimalEncoding.encodeValues(values, count, exponent, integers);
      DecimalEncoding.decodeValues(integers, count, narrow, exponent, decoded);
      int exceptionCount =
          DecimalEncoding.extractExceptions(values, decoded, count, integers, exceptionRows);
      int extraBytes = exceptionCount * DecimalEncoding.EXCEPTION_BYTES;
      ColumnHeader header =
          encodeIntegers(ColumnType.FLOAT64, integers, count, exponent, extraBytes, target);
      if (header.getColumnBytes(count) < ColumnHeader.BYTES + count * Long.BYTES) {
        DecimalEncoding.writeExceptions(
            values, exceptionRows, exceptionCount, target, header.getExtraOffset(count));
        return header;
      }
    }
    MemorySegment.copy(MemorySegment.ofArray(values), ValueLayout.JAVA_LONG, 0, integers, 0, count);
    return encodeIntegers(ColumnType.FLOAT64, integers, count, NO_EXPONENT, 0, target);
  }

  private ColumnHeader encodeStrings(
      StringColumn strings, int firstRow, int count, MemorySegment target) {
    for (int row = 0; row < count; row++) {
      integers[row] = strings.getLength(firstRow + row);
    }
    int start = strings.getOffset(firstRow);
    int length = strings.getOffset(firstRow + count) - start;
    ColumnHeader header =
        encodeIntegers(ColumnType.STRING, integers, count, NO_EXPONENT, length, target);
    MemorySegment.copy(
        strings.getBytes(),
        start,
        target,
        ValueLayout.JAVA_BYTE,
        header.getExtraOffset(count),
        length);
    return header;
  }

  /** Writes the column header and the packed values. */
  private ColumnHeader encodeIntegers(
      ColumnType type,
      long[] values,
      int count,
      int exponent,
      int extraBytes,
      MemorySegment target) {
    Frame frame = computeFrame(values, count);
    boolean delta = false;
    if (type != ColumnType.STRING && hasSmallDifferences(values, count, frame)) {
      computeDifferences(values, count);
      Frame deltaFrame = computeFrame(differences, count);
      delta = deltaFrame.bitWidth() < frame.bitWidth();
      frame = delta ? deltaFrame : frame;
    }
    ColumnHeader header =
        new ColumnHeader(
            type.ordinal(),
            delta,
            frame.bitWidth(),
            frame.shift(),
            exponent,
            extraBytes,
            frame.base(),
            delta ? values[0] - differences[0] : 0);
    header.writeTo(target, 0);
    packer.packValues(
        header, delta ? differences : values, count, target.asSlice(ColumnHeader.BYTES));
    return header;
  }

  /** The first difference is arbitrary; repeating the second leaves the frame unchanged. */
  private void computeDifferences(long[] values, int count) {
    // Equal indexes in both arrays let the compiler vectorize the loop without an aliasing check.
    long[] result = differences;
    System.arraycopy(values, 0, result, 1, count - 1);
    for (int row = 0; row < count; row++) {
      result[row] = values[row] - result[row];
    }
    result[0] = result[1];
  }

  /** Returns whether sampled differences are all below a quarter of the range of the values. */
  private static boolean hasSmallDifferences(long[] values, int count, Frame frame) {
    if (count < DELTA_SAMPLE_SIZE) {
      return false;
    }
    long magnitudes = 0;
    for (int row = 1; row < count; row += count / DELTA_SAMPLE_SIZE) {
      long difference = values[row] - values[row - 1];
      magnitudes |= difference ^ (difference >> 63);
    }
    return BitPacker.getBitWidth(magnitudes >>> frame.shift()) + 2 <= frame.bitWidth();
  }

  private static Frame computeFrame(long[] values, int count) {
    long first = values[0];
    // The low bits of each term are those of the difference, and its high bits are 0 if that is
    // narrow.
    long union = 0;
    for (int row = 0; row < count; row++) {
      union |= values[row] - first + NARROW_LIMIT;
    }
    // A constant column gets shift 0 from the wide path.
    return Long.compareUnsigned(union, 2L * NARROW_LIMIT) < 0 && union != NARROW_LIMIT
        ? computeNarrowFrame(values, count, Long.numberOfTrailingZeros(union))
        : computeWideFrame(values, count);
  }

  /** Compares differences as ints, because AVX2 has no minimum or maximum of longs. */
  private static Frame computeNarrowFrame(long[] values, int count, int shift) {
    long first = values[0];
    int min = 0;
    int max = 0;
    for (int row = 0; row < count; row++) {
      int difference = (int) (values[row] - first);
      min = Math.min(min, difference);
      max = Math.max(max, difference);
    }
    return new Frame(first + min, shift, BitPacker.getBitWidth((max - min) >>> shift));
  }

  private static Frame computeWideFrame(long[] values, int count) {
    long first = values[0];
    long min = first;
    long max = first;
    long varyingBits = 0;
    for (int row = 0; row < count; row++) {
      min = Math.min(min, values[row]);
      max = Math.max(max, values[row]);
      varyingBits |= values[row] ^ first;
    }
    int shift = Long.numberOfTrailingZeros(varyingBits) % Long.SIZE;
    return new Frame(min, shift, BitPacker.getBitWidth((max - min) >>> shift));
  }
}
