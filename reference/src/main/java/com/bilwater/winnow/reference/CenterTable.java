package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.stores.source.InputStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows of a k-means result.
 *
 * @param coordinates by axis, then by center; latitude and longitude are in degrees
 * @param distances the mean and then the maximum distance of each center, or empty
 * @param totalWeights the weight of each center, or empty
 */
@SuppressWarnings("ArrayRecordComponent")
record CenterTable(
    double[][] coordinates, long[] pointCounts, double[][] distances, double[] totalWeights) {
  /** Throws {@link InvalidResultException} unless the columns are those of {@code inputSchema}. */
  static CenterTable readTable(
      InputStore store, String location, InputSchema inputSchema, boolean requiresDistances) {
    return ResultFile.readTable(
        store,
        location,
        ColumnType.FLOAT64,
        file -> readTable(file, inputSchema, requiresDistances));
  }

  private static CenterTable readTable(
      ResultFile file, InputSchema inputSchema, boolean requiresDistances) {
    // SiteChecker reads the ids of candidates.
    int columnCount = file.getNames().size() - (file.getNames().getLast().equals("id") ? 1 : 0);
    int dimensionCount = inputSchema.getCoordinateCount();
    List<String> names = new ArrayList<>(List.of("center"));
    inputSchema.columns().subList(0, dimensionCount).forEach(column -> names.add(column.name()));
    names.add("point_count");
    if (requiresDistances || columnCount > names.size() + 1) {
      String unit = inputSchema.geographic() ? "_km" : "";
      names.addAll(List.of("mean_distance" + unit, "max_distance" + unit));
    }
    int weightIndex = names.size();
    if (inputSchema.weighted() && columnCount > weightIndex) {
      names.add("total_weight");
    }
    int numberCount = names.size();
    if (file.getNames().size() > columnCount) {
      names.add("id");
    }
    // Releases before 3.0.0 did not rename duplicates.
    if (!file.getNames().equals(names)) {
      file.requireNames(Column.renameDuplicates(names, 1, dimensionCount + 1));
    }
    List<double[]> columns = readColumns(file, numberCount);
    double[] numbers = columns.getFirst();
    double[] pointCounts = columns.get(dimensionCount + 1);
    for (int row = 0; row < numbers.length; row++) {
      if (numbers[row] != row || pointCounts[row] != Math.rint(pointCounts[row])) {
        throw new InvalidResultException(
            "Expected center %d with an integer point_count, but found center %s with %s"
                .formatted(row, numbers[row], pointCounts[row]));
      }
    }
    return new CenterTable(
        columns.subList(1, dimensionCount + 1).toArray(double[][]::new),
        Arrays.stream(pointCounts).mapToLong(count -> (long) count).toArray(),
        columns.subList(dimensionCount + 2, weightIndex).toArray(double[][]::new),
        weightIndex < columns.size() ? columns.getLast() : new double[0]);
  }

  private static List<double[]> readColumns(ResultFile file, int columnCount) {
    FileInput table =
        file.selectColumns(
            Collections.nCopies(columnCount, ColumnType.FLOAT64),
            IntStream.range(0, columnCount).boxed().toList());
    List<DoubleStream.Builder> columns =
        Stream.generate(DoubleStream::builder).limit(columnCount).toList();
    for (int splitIndex = 0; splitIndex < table.getSplitCount(); splitIndex++) {
      table.readSplit(
          splitIndex,
          batch -> {
            for (int column = 0; column < columns.size(); column++) {
              Arrays.stream(batch.getDoubles(column), 0, batch.getRowCount())
                  .forEach(columns.get(column));
            }
          });
    }
    return columns.stream().map(column -> column.build().toArray()).toList();
  }
}
