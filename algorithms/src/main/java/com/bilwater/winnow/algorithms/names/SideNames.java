package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.algorithms.changes.ChangeOptions;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.SideTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The vertex columns of one side input that are stored as text.
 *
 * @param storedTypes the types of all its columns in the blocks
 */
record SideNames(int partition, List<ColumnType> storedTypes, List<Integer> vertexColumns) {
  /** Describes those side inputs of {@code statistics} that have such a column. */
  static List<SideNames> listTables(InputStatistics statistics) {
    return statistics.sideTables().values().stream()
        .map(
            table ->
                new SideNames(
                    table.getPartition(), table.getTypes(), listNameColumns(table.schema())))
        .filter(names -> !names.vertexColumns.isEmpty())
        .toList();
  }

  private static List<Integer> listNameColumns(InputSchema schema) {
    return IntStream.range(0, schema.columns().size())
        .filter(
            column ->
                schema.columns().get(column).type() == ColumnType.STRING
                    && schema.isSideColumn(column, SideColumn.Kind.VERTEX))
        .boxed()
        .toList();
  }

  /** Returns the side inputs of {@code statistics} as the wrapped algorithm reads them. */
  static Map<String, SideTable> convertTables(InputStatistics statistics) {
    Map<String, SideTable> tables = new TreeMap<>(statistics.sideTables());
    tables.replaceAll((_, table) -> convertTable(table));
    return tables;
  }

  /** Returns the total length of the vertex ids that the side inputs store as text. */
  static long countNameBytes(InputStatistics statistics) {
    long byteCount = 0;
    for (SideTable table : statistics.sideTables().values()) {
      for (int column : listNameColumns(table.schema())) {
        byteCount += table.columns().get(column).textBytes();
      }
    }
    return byteCount;
  }

  /** Returns an upper bound on the names in the side inputs, with repetitions. */
  static long countNames(InputStatistics statistics) {
    return statistics.sideTables().values().stream()
        .mapToLong(
            table ->
                table.recordCount()
                    * listNameColumns(table.schema()).stream()
                        .filter(column -> hasNames(table.columns().get(column)))
                        .count())
        .sum();
  }

  private static boolean hasNames(SideTable.ColumnSummary column) {
    return column.minInteger() == Ipv4Addresses.NO_ADDRESS;
  }

  /** Returns the previous result if it has names, which its removed edges bring into a result. */
  static @Nullable SideTable findNamedLinks(InputStatistics statistics) {
    SideTable links = statistics.sideTables().get(ChangeOptions.PREVIOUS);
    return links != null
            && listNameColumns(links.schema()).stream()
                .map(links.columns()::get)
                .anyMatch(SideNames::hasNames)
        ? links
        : null;
  }

  private static SideTable convertTable(SideTable table) {
    List<Column> columns = new ArrayList<>(table.schema().columns());
    List<SideTable.ColumnSummary> summaries = new ArrayList<>(table.columns());
    for (int column : listNameColumns(table.schema())) {
      columns.set(column, new Column(columns.get(column).name(), ColumnType.INT64));
      if (!hasNames(summaries.get(column))) {
        continue;
      }
      summaries.set(
          column,
          new SideTable.ColumnSummary(
              -NameIds.MAX_COLLIDING_NAMES,
              Long.MAX_VALUE,
              0,
              0,
              summaries.get(column).textBytes(),
              summaries.get(column).maxTextBytes(),
              0));
    }
    return new SideTable(
        InputSchema.createSideSchema(columns, false, Objects.requireNonNull(table.schema().side())),
        table.recordCount(),
        summaries,
        table.maxDistinctCounts());
  }
}
