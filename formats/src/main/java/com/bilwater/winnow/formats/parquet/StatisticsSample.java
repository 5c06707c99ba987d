package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.formats.schema.RoleChecks;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.Type;

/**
 * The bounds of each column in one row group, and its first values where the bounds do not decide.
 */
final class StatisticsSample implements RoleChecks.ValueSample {
  private final List<ParquetColumn> columns;
  private final long rowCount;
  private final ColumnSampler sampler;

  /** By field, the two bounds without their fractions, or no value. */
  private final List<List<Long>> bounds;

  StatisticsSample(
      List<ParquetColumn> columns, ParquetFooter.RowGroupMetadata group, ColumnSampler sampler) {
    this.sampler = sampler;
    this.columns = columns;
    rowCount = group.rowCount();
    bounds =
        IntStream.range(0, columns.size())
            .mapToObj(field -> readBounds(columns.get(field), group.chunks().get(field)))
            .toList();
  }

  private static List<Long> readBounds(ParquetColumn column, ChunkMetadata chunk) {
    if (column.isBinary() && column.isDecimal() && column.getScale() == 0 && !column.isList()) {
      return readDecimalBounds(chunk);
    }
    if (!List.of(Type.INT32, Type.INT64, Type.DOUBLE).contains(column.getType())
        || column.getScale() != 0
        || column.isList()) {
      return List.of();
    }
    List<Long> values =
        Stream.of(chunk.minValue(), chunk.maxValue())
            .filter(bytes -> bytes.length == column.getValueBytes())
            .map(bytes -> ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN))
            .map(
                buffer ->
                    switch (column.getType()) {
                      case INT32 -> (long) buffer.getInt();
                      case INT64 -> buffer.getLong();
                      default -> (long) buffer.getDouble();
                    })
            .toList();
    return values.size() == 2 ? values : List.of();
  }

  private static List<Long> readDecimalBounds(ChunkMetadata chunk) {
    List<Long> values =
        Stream.of(chunk.minValue(), chunk.maxValue())
            .filter(bytes -> bytes.length > 0)
            .map(BigInteger::new)
            .filter(value -> value.bitLength() < Long.SIZE)
            .map(BigInteger::longValueExact)
            .toList();
    return values.size() == 2 ? values : List.of();
  }

  @Override
  public List<String> listValues(int field) {
    return bounds.get(field).stream().map(String::valueOf).toList();
  }

  @Override
  public boolean hasOnlyIntegers(int field) {
    return !columns.get(field).isFloatingPoint() && columns.get(field).getScale() == 0;
  }

  @Override
  public boolean hasFractions(int field) {
    return !hasOnlyIntegers(field);
  }

  @Override
  public boolean mayHaveDistinctIntegers(int field) {
    return hasOnlyIntegers(field)
        && !columns.get(field).isList()
        && !hasFewValues(field)
        && sampler.hasDistinctValues(field);
  }

  /** Returns a negative number if the bounds are unknown or their difference overflows. */
  private long computeSpan(int field) {
    List<Long> range = bounds.get(field);
    return range.isEmpty() ? -1 : range.getLast() - range.getFirst();
  }

  private boolean hasFewValues(int field) {
    long span = computeSpan(field);
    return rowCount >= RoleChecks.MAX_SAMPLED_ROWS
        && span >= 0
        && span < RoleChecks.MIN_NUMBERED_ROWS - 1;
  }

  /** Distinct values whose range has one integer for each row are row numbers in any order. */
  @Override
  public Optional<Integer> findRowNumbers(List<Integer> fields) {
    List<Integer> candidates = new ArrayList<>();
    for (int field : fields) {
      if (rowCount >= RoleChecks.MIN_NUMBERED_ROWS
          && computeSpan(field) == rowCount - 1
          && sampler.hasDistinctValues(field)) {
        return Optional.of(field);
      }
      if (!hasFewValues(field) && !columns.get(field).isList()) {
        candidates.add(field);
      }
    }
    return sampler.findAscendingField(candidates);
  }

  @Override
  public List<String> listShortPartValues(int field) {
    return columns.get(field).isList() ? List.of() : sampler.listShortPartValues(field);
  }
}
