package com.bilwater.winnow.algorithms.testing;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.OmittedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A loaded input. */
public record JobInput(InputSchema schema, RecordTable records) {
  /** Creates an edge list with integer ids; it is unweighted if {@code weights} is null. */
  public static JobInput createEdges(long[] sources, long[] targets, double @Nullable [] weights) {
    return createEdgeColumns(sources, targets, weights);
  }

  /** Creates an edge list with string ids; it is unweighted if {@code weights} is null. */
  public static JobInput createEdges(
      String[] sources, String[] targets, double @Nullable [] weights) {
    return createEdgeColumns(sources, targets, weights);
  }

  private static JobInput createEdgeColumns(
      Object sources, Object targets, double @Nullable [] weights) {
    return createInput(List.of("source", "target"), List.of(sources, targets), weights, false);
  }

  /** Creates points from {@code coordinates[dimension][row]} and optional {@code weights}. */
  public static JobInput createPoints(
      double[][] coordinates, double @Nullable [] weights, boolean geographic) {
    List<String> names =
        geographic
            ? List.of("latitude", "longitude")
            : IntStream.range(0, coordinates.length).mapToObj(index -> "x" + index).toList();
    return createInput(names, List.of((Object[]) coordinates), weights, geographic);
  }

  private static JobInput createInput(
      List<String> names, List<Object> values, double @Nullable [] weights, boolean geographic) {
    List<Object> arrays = new ArrayList<>(values);
    if (weights != null) {
      arrays.add(weights);
    }
    RecordTable table = RecordTable.fromColumns(arrays);
    List<Column> columns =
        IntStream.range(0, arrays.size())
            .mapToObj(
                index ->
                    new Column(
                        index < names.size() ? names.get(index) : "weight",
                        table.getTypes().get(index)))
            .toList();
    return new JobInput(new InputSchema(columns, weights != null, geographic, 0), table);
  }

  /** Returns the statistics of loading; the vertex bound has a margin of 5%, as a sketch has. */
  public InputStatistics computeStatistics() {
    LongStream ids = LongStream.empty();
    Set<String> names = new HashSet<>();
    List<Double> minValues = new ArrayList<>();
    List<Double> maxValues = new ArrayList<>();
    for (int column = 0; column < records.getTypes().size(); column++) {
      switch (records.getTypes().get(column)) {
        case INT64 -> ids = LongStream.concat(ids, Arrays.stream(records.getLongs(column)));
        case STRING -> names.addAll(records.getStrings(column));
        case FLOAT64 -> {
          minValues.add(Arrays.stream(records.getDoubles(column)).min().orElse(0));
          maxValues.add(Arrays.stream(records.getDoubles(column)).max().orElse(0));
        }
      }
    }
    long[] sorted = ids.sorted().toArray();
    long vertexCount =
        names.size()
            + IntStream.range(0, sorted.length)
                .filter(index -> index == 0 || sorted[index] != sorted[index - 1])
                .count();
    long rowCount = records.getRowCount();
    return new InputStatistics(
        schema,
        rowCount,
        8 * rowCount * records.getTypes().size() + records.countStringBytes(0, (int) rowCount),
        sorted.length == 0 ? 0 : sorted[0],
        sorted.length == 0 ? 0 : sorted[sorted.length - 1],
        Math.min(2 * rowCount, vertexCount + vertexCount / 20),
        minValues,
        maxValues,
        0,
        null,
        OmittedRows.NONE,
        0,
        findMinMagnitude(),
        0,
        Map.of());
  }

  private double findMinMagnitude() {
    return IntStream.range(0, schema.getCoordinateCount())
        .takeWhile(column -> records.getTypes().get(column) == ColumnType.FLOAT64)
        .mapToObj(records::getDoubles)
        .flatMapToDouble(Arrays::stream)
        .map(Math::abs)
        .filter(magnitude -> magnitude > 0)
        .min()
        .orElse(0);
  }
}
