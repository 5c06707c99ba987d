package com.bilwater.winnow.core.page;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Decodes a range of the rows of a verified page, in as many batches as their capacity requires.
 *
 * <p>The state is one word per column, so a merge can keep thousands of decoders. Not thread-safe.
 */
public final class PageDecoder {
  private static final ThreadLocal<long[]> SCRATCH =
      ThreadLocal.withInitial(() -> new long[PageEncoder.MAX_ROW_COUNT]);
  private static final ThreadLocal<BitPacker> PACKER = ThreadLocal.withInitial(BitPacker::new);

  private MemorySegment page = MemorySegment.NULL;
  private int firstRow;
  private int nextRow;
  private int endRow;

  /** Per delta or string column, the sum of the unpacked integers before {@link #nextRow}. */
  private long[] prefixSums = new long[0];

  /**
   * Selects {@code rowCount} rows from {@code firstRow} on, of the page that starts the segment.
   */
  public void openPage(MemorySegment page, int firstRow, int rowCount) {
    Objects.checkFromIndexSize(firstRow, rowCount, PageFormat.getRowCount(page, 0));
    this.page = page;
    this.firstRow = firstRow;
    nextRow = firstRow;
    endRow = firstRow + rowCount;
    int columnCount = PageFormat.getColumnCount(page, 0);
    if (prefixSums.length != columnCount) {
      prefixSums = new long[columnCount];
    }
  }

  /** Returns the column types of the page that starts the segment. */
  public static List<ColumnType> readColumnTypes(MemorySegment page) {
    List<ColumnType> types = new ArrayList<>();
    long offset = PageFormat.HEADER_BYTES;
    while (types.size() < PageFormat.getColumnCount(page, 0)) {
      ColumnHeader header = ColumnHeader.readFrom(page, offset);
      types.add(ColumnType.values()[header.typeIndex()]);
      offset += header.getColumnBytes(PageFormat.getRowCount(page, 0));
    }
    return types;
  }

  public boolean hasRemainingRows() {
    return nextRow < endRow;
  }

  /**
   * Replaces the contents of {@code batch} with as many of the remaining rows as it holds. An INT64
   * column of the page that is a STRING column of the batch holds IPv4 addresses.
   *
   * @throws IllegalArgumentException if the column types of the batch and the page differ
   */
  public void decodeRows(RecordBatch batch) {
    List<ColumnType> types = batch.getTypes();
    if (types.size() != prefixSums.length) {
      throw new IllegalArgumentException(
          "The batch has types %s but the page has %d columns".formatted(types, prefixSums.length));
    }
    int pageRowCount = PageFormat.getRowCount(page, 0);
    int count = Math.min(batch.getCapacity(), endRow - nextRow);
    long[] scratch = SCRATCH.get();
    BitPacker packer = PACKER.get();
    long offset = PageFormat.HEADER_BYTES;
    for (int column = 0; column < prefixSums.length; column++) {
      ColumnHeader header = ColumnHeader.readFrom(page, offset);
      ColumnType type = types.get(column);
      boolean addresses =
          type == ColumnType.STRING && header.typeIndex() == ColumnType.INT64.ordinal();
      if (header.typeIndex() != type.ordinal() && !addresses) {
        throw new IllegalArgumentException(
            "Column %d has type %s in the batch but %s in the page"
                .formatted(column, type, ColumnType.values()[header.typeIndex()]));
      }
      MemorySegment packed = page.asSlice(offset + ColumnHeader.BYTES);
      if (nextRow == firstRow && (header.delta() || type == ColumnType.STRING)) {
        packer.unpackValues(header, packed, pageRowCount, 0, firstRow, scratch);
        prefixSums[column] = computePrefixSums(scratch, firstRow, header.initialValue());
      }
      long[] integers = type == ColumnType.INT64 ? batch.getLongs(column) : scratch;
      packer.unpackValues(header, packed, pageRowCount, nextRow, count, integers);
      if (header.delta()) {
        prefixSums[column] = computePrefixSums(integers, count, prefixSums[column]);
      }
      offset += header.getExtraOffset(pageRowCount);
      if (type == ColumnType.FLOAT64) {
        decodeDoubles(header, integers, count, offset, batch.getDoubles(column));
      } else if (addresses) {
        batch.getStrings(column).setAddresses(0, count, integers, 0);
      } else if (type == ColumnType.STRING) {
        StringColumn strings = batch.getStrings(column);
        strings.setValues(integers, count, page, offset + prefixSums[column]);
        prefixSums[column] += strings.getOffset(count);
      }
      offset += header.extraBytes();
    }
    nextRow += count;
    batch.setRowCount(count);
  }

  private void decodeDoubles(
      ColumnHeader header, long[] integers, int count, long extraOffset, double[] values) {
    if (header.exponent() == DecimalEncoding.NO_EXPONENT) {
      MemorySegment.copy(
          MemorySegment.ofArray(integers), ValueLayout.JAVA_DOUBLE, 0, values, 0, count);
      return;
    }
    boolean narrow = hasNarrowFrame(header) || DecimalEncoding.areNarrow(integers, count);
    DecimalEncoding.decodeValues(integers, count, narrow, header.exponent(), values);
    if (header.extraBytes() > 0) {
      MemorySegment exceptions = page.asSlice(extraOffset, header.extraBytes());
      DecimalEncoding.applyExceptions(exceptions, nextRow, count, values);
    }
  }

  private static boolean hasNarrowFrame(ColumnHeader header) {
    int rangeBitCount = header.bitWidth() + header.shift();
    return !header.delta()
        && rangeBitCount < Integer.SIZE
        && header.base() >= -DecimalEncoding.NARROW_LIMIT
        && header.base() <= DecimalEncoding.NARROW_LIMIT - (1L << rangeBitCount);
  }

  /** Replaces each value with the sum up to it, and returns the total. */
  private static long computePrefixSums(long[] values, int count, long initialValue) {
    long sum = initialValue;
    for (int row = 0; row < count; row++) {
      sum += values[row];
      values[row] = sum;
    }
    return sum;
  }
}
