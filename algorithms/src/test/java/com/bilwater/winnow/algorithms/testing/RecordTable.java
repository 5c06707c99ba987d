package com.bilwater.winnow.algorithms.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A growable in-memory table. Two tables are equal if their values are bit-identical. */
public final class RecordTable {
  private final List<ColumnType> types;
  private final long[][] numbers;
  private final List<List<String>> strings = new ArrayList<>();
  private int rowCount;

  public RecordTable(List<ColumnType> types) {
    this.types = List.copyOf(types);
    numbers = new long[types.size()][0];
    types.forEach(_ -> strings.add(new ArrayList<>()));
  }

  /** Creates a table from equally long {@code long[]}, {@code double[]} or {@code String[]}. */
  public static RecordTable fromColumns(List<Object> columns) {
    RecordTable table = new RecordTable(columns.stream().map(RecordTable::getArrayType).toList());
    for (int column = 0; column < columns.size(); column++) {
      switch (columns.get(column)) {
        case long[] values -> table.numbers[column] = values.clone();
        case double[] values ->
            table.numbers[column] =
                Arrays.stream(values)
                    .mapToLong(value -> Double.doubleToRawLongBits(value + 0.0))
                    .toArray();
        case Object values -> table.strings.get(column).addAll(List.of((String[]) values));
      }
    }
    table.rowCount = Math.max(table.numbers[0].length, table.strings.getFirst().size());
    return table;
  }

  private static ColumnType getArrayType(Object column) {
    return switch (column) {
      case long[] _ -> ColumnType.INT64;
      case double[] _ -> ColumnType.FLOAT64;
      default -> ColumnType.STRING;
    };
  }

  public List<ColumnType> getTypes() {
    return types;
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getLong(int row, int column) {
    return numbers[column][Objects.checkIndex(row, rowCount)];
  }

  public double getDouble(int row, int column) {
    return Double.longBitsToDouble(getLong(row, column));
  }

  public String getString(int row, int column) {
    return strings.get(column).get(row);
  }

  /** Returns a copy of an INT64 column. */
  public long[] getLongs(int column) {
    return Arrays.copyOf(numbers[column], rowCount);
  }

  /** Returns a copy of a FLOAT64 column. */
  public double[] getDoubles(int column) {
    return Arrays.stream(numbers[column], 0, rowCount)
        .mapToDouble(Double::longBitsToDouble)
        .toArray();
  }

  /** Returns a copy of a STRING column. */
  public List<String> getStrings(int column) {
    return List.copyOf(strings.get(column));
  }

  /** Appends the rows of {@code batch}. */
  public void appendBatch(RecordBatch batch) {
    assertEquals(types, batch.getTypes(), "column types within one run");
    int count = batch.getRowCount();
    for (int column = 0; column < types.size(); column++) {
      if (numbers[column].length < rowCount + count) {
        numbers[column] = Arrays.copyOf(numbers[column], Math.max(rowCount + count, 2 * rowCount));
      }
      for (int row = 0; row < count; row++) {
        switch (types.get(column)) {
          case INT64 -> numbers[column][rowCount + row] = batch.getLongs(column)[row];
          case FLOAT64 ->
              numbers[column][rowCount + row] =
                  Double.doubleToRawLongBits(batch.getDoubles(column)[row]);
          case STRING -> {
            StringColumn values = batch.getStrings(column);
            strings
                .get(column)
                .add(
                    new String(
                        values.getBytes(), values.getOffset(row), values.getLength(row), UTF_8));
          }
        }
      }
    }
    rowCount += count;
  }

  /** Replaces the contents of {@code batch} with {@code count} rows from {@code start}. */
  public void copyRows(int start, int count, RecordBatch batch) {
    assertEquals(types.size(), batch.getTypes().size(), "column count of the reader's batch");
    for (int column = 0; column < types.size(); column++) {
      ColumnType batchType = batch.getTypes().get(column);
      if (types.get(column) == ColumnType.INT64 && batchType == ColumnType.STRING) {
        batch.getStrings(column).setAddresses(0, count, numbers[column], start);
        continue;
      }
      assertEquals(types.get(column), batchType, "column type of the reader's batch");
      switch (types.get(column)) {
        case INT64 -> System.arraycopy(numbers[column], start, batch.getLongs(column), 0, count);
        case FLOAT64 -> {
          double[] values = batch.getDoubles(column);
          for (int row = 0; row < count; row++) {
            values[row] = Double.longBitsToDouble(numbers[column][start + row]);
          }
        }
        case STRING -> {
          for (int row = 0; row < count; row++) {
            byte[] value = getString(start + row, column).getBytes(UTF_8);
            batch.getStrings(column).setValue(row, value, 0, value.length);
          }
        }
      }
    }
    batch.setRowCount(count);
  }

  /** Returns the UTF-8 size of the string values of {@code count} rows from {@code start}. */
  int countStringBytes(int start, int count) {
    return strings.stream()
        .filter(values -> !values.isEmpty())
        .flatMap(values -> values.subList(start, start + count).stream())
        .mapToInt(value -> value.getBytes(UTF_8).length)
        .sum();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RecordTable table
        && types.equals(table.types)
        && rowCount == table.rowCount
        && strings.equals(table.strings)
        && IntStream.range(0, types.size())
            .allMatch(column -> Arrays.equals(getLongs(column), table.getLongs(column)));
  }

  @Override
  public int hashCode() {
    int hash = strings.hashCode();
    for (int column = 0; column < types.size(); column++) {
      hash = 31 * hash + Arrays.hashCode(getLongs(column));
    }
    return hash;
  }

  @Override
  public String toString() {
    return "RecordTable[types=%s, rowCount=%d, hash=%08x]".formatted(types, rowCount, hashCode());
  }
}
