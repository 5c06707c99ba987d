package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputSchema;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.formats.source.InputStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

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
  /** A result may have more columns than a reader selects at once. */
  private static final int MAX_SELECTED_COLUMNS = 2048;

  /** Throws {@link InvalidResultException} unless the columns are those of {@code inputSchema}. */
  static CenterTable readTable(
      InputStore store, String location, InputSchema inputSchema, boolean requiresDistances) {
    int dimensionCount = inputSchema.getCoordinateCount();
    List<String> names = new ArrayList<>(List.of("center"));
    inputSchema.columns().subList(0, dimensionCount).forEach(column -> names.add(column.name()));
    names.add("point_count");
    if (requiresDistances || hasColumn(store, location, names.size() + 1)) {
      String unit = inputSchema.geographic() ? "_km" : "";
      names.addAll(List.of("mean_distance" + unit, "max_distance" + unit));
    }
    int weightIndex = names.size();
    if (inputSchema.weighted() && hasColumn(store, location, weightIndex)) {
      names.add("total_weight");
    }
    List<double[]> columns = new ArrayList<>();
    while (columns.size() < names.size()) {
      int end = Math.min(names.size(), columns.size() + MAX_SELECTED_COLUMNS);
      columns.addAll(
          readColumns(store, location, columns.size(), names.subList(columns.size(), end)));
    }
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

  private static boolean hasColumn(InputStore store, String location, int index) {
    try {
      openColumns(store, location, index, 1);
      return true;
    } catch (WinnowException absentColumn) {
      return false;
    }
  }

  private static FileInput openColumns(
      InputStore store, String location, int firstIndex, int count) {
    List<String> numbers =
        IntStream.rangeClosed(firstIndex + 1, firstIndex + count)
            .mapToObj(Integer::toString)
            .toList();
    return FileInput.openResult(store, location, InputShape.POINTS, numbers, null);
  }

  private static List<double[]> readColumns(
      InputStore store, String location, int firstIndex, List<String> expectedNames) {
    FileInput table = openColumns(store, location, firstIndex, expectedNames.size());
    List<DoubleStream.Builder> columns = new ArrayList<>();
    for (String expectedName : expectedNames) {
      String name = table.getSchema().columns().get(columns.size()).name();
      if (!name.equals(expectedName)) {
        throw new InvalidResultException(
            "Result column %d is '%s' but must be '%s'"
                .formatted(firstIndex + columns.size() + 1, name, expectedName));
      }
      columns.add(DoubleStream.builder());
    }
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
