package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.statistics.InputSchema;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Checks that a result has exactly k centers with the right point counts, distances and weights,
 * and recomputes its cost.
 *
 * <p>The cost is the weighted sum of squared distances to the nearest center; for geographic input,
 * of squared chord lengths in km. A point that is equally near to several distinct centers, up to
 * rounding, may count for any of them. One pass; O(k) memory per thread.
 */
public final class ClusteringChecker implements Checker {
  /** Statistics of a valid result. */
  public record Report(long inputPointCount, long centerCount, double cost) {}

  /**
   * What the rows give each center. A tied row adds to none of the {@code costs}. It adds to the
   * load of its lowest center if the distances are exact integers. Otherwise rounding may decide
   * the tie, so it adds to the loads of all its centers.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Totals(double cost, double totalWeight, double[] loads, double[] costs) {}

  /** Below this squared distance, different integers are never within the tolerance of a tie. */
  private static final double MAX_EXACT_SQUARED_DISTANCE = 0.1 / NearestCenters.RELATIVE_TOLERANCE;

  /** Covers the rounding of a center to degrees and back. */
  private static final double GEOGRAPHIC_TOLERANCE_KM = 1e-9;

  /** The largest binary exponent of a scaled center, which leaves room for sums of squares. */
  private static final int MAX_EXPONENT = 440;

  /** A smaller scaled distance may have a square that underflows. */
  private static final double UNDERFLOW_TOLERANCE = 0x1p-500;

  /** The error of a distance column, relative to the center's maximum distance. */
  private static final double DISTANCE_TOLERANCE = 1e-6;

  /** The relative error of a total weight. */
  private static final double WEIGHT_TOLERANCE = 1e-6;

  private final CenterTable table;
  private final InputSchema schema;
  private final int centerCount;

  /**
   * A power of two for all Euclidean coordinates, so that squares neither overflow nor underflow.
   */
  private final double scale;

  private final double tolerance;
  private final double[][] centers;
  private final Set<double[]> positions = new TreeSet<>(Arrays::compare);

  /** The first of each set of identical centers, because ties go to the lowest index. */
  private final int[] distinctCenters;

  private final CenterTree tree;

  ClusteringChecker(CenterTable table, long k, InputSchema schema) {
    this.table = table;
    this.schema = schema;
    centerCount = table.pointCounts().length;
    if (centerCount != k || centerCount == 0) {
      throw new InvalidResultException(
          "The result has %d centers but k is %d".formatted(centerCount, k));
    }
    double maxCoordinate =
        Arrays.stream(table.coordinates())
            .flatMapToDouble(Arrays::stream)
            .map(Math::abs)
            .max()
            .orElseThrow();
    int exponent = Math.getExponent(maxCoordinate);
    scale =
        schema.geographic() || maxCoordinate == 0
            ? 1
            : Math.scalb(1.0, Math.min(Math.clamp(exponent, 0, MAX_EXPONENT) - exponent, 1022));
    tolerance = schema.geographic() ? GEOGRAPHIC_TOLERANCE_KM : UNDERFLOW_TOLERANCE;
    centers =
        IntStream.range(0, centerCount).mapToObj(this::convertCenter).toArray(double[][]::new);
    distinctCenters =
        IntStream.range(0, centerCount).filter(index -> positions.add(centers[index])).toArray();
    tree = new CenterTree(centers, distinctCenters);
  }

  private double[] convertCenter(int center) {
    double[][] columns = table.coordinates();
    if (schema.geographic()
        && (Math.abs(columns[0][center]) > 90 || Math.abs(columns[1][center]) > 180)) {
      throw new InvalidResultException(
          "Center %d has latitude %s and longitude %s, but their limits are 90 and 180 degrees"
              .formatted(center, columns[0][center], columns[1][center]));
    }
    double[] point = new double[schema.geographic() ? 3 : columns.length];
    convertPoint(columns, center, point);
    return point;
  }

  private void convertPoint(double[][] columns, int row, double[] point) {
    if (schema.geographic()) {
      EarthCoordinates.convertToCartesian(columns[0][row], columns[1][row], point);
    } else {
      for (int axis = 0; axis < point.length; axis++) {
        // Adding 0.0 turns -0.0 into 0.0.
        point[axis] = columns[axis][row] * scale + 0.0;
      }
    }
  }

  @Override
  public Evidence scanInput(BatchInput input) {
    return Evidence.combineAll(
        ParallelScan.scanRecords(input, Scan::new).stream().map(Scan::getEvidence));
  }

  /** Scans the input without a check. The table must have total weights, which are ignored. */
  Totals measureCenters(BatchInput input) {
    List<Scan> scans = ParallelScan.scanRecords(input, Scan::new);
    double[] sums = Evidence.combineAll(scans.stream().map(Scan::getEvidence)).sums();
    double[] loads = new double[centerCount];
    double[] costs = new double[centerCount];
    double totalWeight = scans.stream().mapToDouble(scan -> scan.tiedWeight).sum();
    for (int center = 0; center < centerCount; center++) {
      loads[center] = sums[2 * getGroup(center, false)];
      totalWeight += loads[center];
      for (Scan scan : scans) {
        loads[center] += scan.tiedLoads[center];
        costs[center] += scan.costs[getGroup(center, false)] / scale / scale;
      }
    }
    return new Totals(sums[sums.length - 1] / scale / scale, totalWeight, loads, costs);
  }

  @Override
  public Report finishCheck(Evidence evidence) {
    long resultPointCount = Arrays.stream(table.pointCounts()).sum();
    if (resultPointCount != evidence.recordCount()) {
      throw new InvalidResultException(
          "point_count sums to %d but the input has %d rows"
              .formatted(resultPointCount, evidence.recordCount()));
    }
    for (int center = 0; center < centerCount; center++) {
      long pointCount = table.pointCounts()[center];
      long uniqueCount = evidence.counts()[getGroup(center, false)];
      long tiedCount = evidence.counts()[getGroup(center, true)];
      if (pointCount < uniqueCount || pointCount > uniqueCount + tiedCount) {
        throw new InvalidResultException(
            "Center %d has point_count %d, but it is nearest to %d points and tied for %d more"
                .formatted(center, pointCount, uniqueCount, tiedCount));
      }
      if (table.distances().length > 0) {
        checkDistances(center, evidence);
      }
      if (table.totalWeights().length > 0) {
        checkWeight(center, evidence.sums());
      }
    }
    double[] sums = evidence.sums();
    return new Report(evidence.recordCount(), centerCount, sums[sums.length - 1] / scale / scale);
  }

  /**
   * Returns the index of the points that are nearest to {@code center}, alone or in a tie. A group
   * has a count and, with distance or weight columns, a maximum and two sums: weight, and weight x
   * distance. The last sum is the cost.
   */
  private int getGroup(int center, boolean tied) {
    return tied ? centerCount + center : center;
  }

  private void checkWeight(int center, double[] sums) {
    double min = Math.min(sums[2 * getGroup(center, false)], Double.MAX_VALUE);
    double max = min + sums[2 * getGroup(center, true)];
    double weight = table.totalWeights()[center];
    if (weight < min * (1 - WEIGHT_TOLERANCE) || weight > max * (1 + WEIGHT_TOLERANCE)) {
      throw new InvalidResultException(
          "Center %d has total_weight %s, but its points give %s to %s"
              .formatted(center, weight, min, max));
    }
  }

  private void checkDistances(int center, Evidence evidence) {
    int unique = getGroup(center, false);
    int tied = getGroup(center, true);
    double[] sums = evidence.sums();
    double maximum = Math.max(evidence.maxima()[unique], evidence.maxima()[tied]);
    double margin = DISTANCE_TOLERANCE * maximum + tolerance;
    checkDistance(center, 1, evidence.maxima()[unique] - margin, maximum + margin);
    double weight = sums[2 * unique];
    double minMean = weight > 0 ? sums[2 * unique + 1] / (weight + sums[2 * tied]) : 0;
    double maxMean = weight > 0 ? (sums[2 * unique + 1] + sums[2 * tied + 1]) / weight : maximum;
    checkDistance(center, 0, minMean - margin, Math.min(maximum, maxMean) + margin);
  }

  /** A bound that has overflowed to NaN rejects nothing. */
  private void checkDistance(int center, int column, double min, double max) {
    double distance = table.distances()[column][center];
    if (distance < 0 || distance * scale < min || distance * scale > max) {
      throw new InvalidResultException(
          "Center %d has %s distance %s, but its points give %s to %s"
              .formatted(
                  center,
                  column == 0 ? "mean" : "maximum",
                  distance,
                  Math.max(0, min) / scale,
                  max / scale));
    }
  }

  /**
   * Checks that {@code assignments} has the nearest center and the distance of each row of {@code
   * input}, in order, and agrees with the point counts. One pass, on one thread.
   */
  void checkAssignments(BatchInput input, AssignmentReader assignments) {
    NearestCenters nearest = new NearestCenters(centers, tolerance);
    double[] point = new double[centers[0].length];
    double[][] columns = new double[schema.getValueColumnCount()][];
    long[] counts = new long[centerCount];
    for (int splitIndex = 0; splitIndex < input.getSplitCount(); splitIndex++) {
      input.readSplit(
          splitIndex,
          batch -> {
            Arrays.setAll(columns, batch::getDoubles);
            for (int row = 0; row < batch.getRowCount(); row++) {
              convertPoint(columns, row, point);
              nearest.clearCenters();
              tree.offerCenters(point, nearest);
              counts[checkAssignment(assignments.readAssignment(batch, row), nearest)]++;
            }
          });
    }
    assignments.checkEnd();
    int center = Arrays.mismatch(counts, table.pointCounts());
    if (center >= 0) {
      throw new InvalidResultException(
          "Center %d has point_count %d, but %d rows are assigned to it"
              .formatted(center, table.pointCounts()[center], counts[center]));
    }
  }

  /** Returns the assigned center. */
  private int checkAssignment(AssignmentReader.Assignment assignment, NearestCenters nearest) {
    double distance = convertToDistance(nearest.getSquaredDistance());
    boolean isNearest = false;
    for (int index = 0; index < nearest.getTiedCount(); index++) {
      isNearest |= nearest.getTiedCenter(index) == assignment.center();
    }
    double error = Math.abs(assignment.distance() * scale - distance);
    if (!isNearest || error > DISTANCE_TOLERANCE * distance + tolerance) {
      throw new InvalidResultException(
          "Row %d is assigned to center %d at distance %s, but is nearest to center %d at distance %s"
              .formatted(
                  assignment.row(),
                  assignment.center(),
                  assignment.distance(),
                  nearest.getTiedCenter(0),
                  distance / scale));
    }
    return (int) assignment.center();
  }

  private double convertToDistance(double squaredDistance) {
    double distance = Math.sqrt(squaredDistance);
    return schema.geographic() ? EarthCoordinates.convertChordToArc(distance) : distance;
  }

  /** The totals of one thread. */
  private final class Scan implements RecordWriter {
    private final CenterFilter filter = CenterFilter.create(centers, distinctCenters, tolerance);
    private final PointBatch points = new PointBatch(centers[0].length);
    private final NearestCenters nearest = new NearestCenters(centers, tolerance);
    private final double[] point = new double[centers[0].length];
    private final double[][] columns = new double[schema.getValueColumnCount()][];
    private final long[] counts = new long[2 * centerCount];
    private final double[] maxima =
        new double[table.distances().length + table.totalWeights().length > 0 ? counts.length : 0];
    private final double[] sums = new double[2 * maxima.length + 1];
    private final double[] costs = new double[maxima.length];
    private final double[] tiedLoads = new double[maxima.length / 2];
    private double tiedWeight;
    private long recordCount;

    Evidence getEvidence() {
      return new Evidence(recordCount, counts, sums, maxima, new long[0], null);
    }

    @Override
    public void writeBatch(RecordBatch batch) {
      Arrays.setAll(columns, batch::getDoubles);
      for (int firstRow = 0; firstRow < batch.getRowCount(); firstRow += PointBatch.CAPACITY) {
        points.size = Math.min(PointBatch.CAPACITY, batch.getRowCount() - firstRow);
        if (schema.geographic()) {
          convertLocations(firstRow);
        } else {
          for (int axis = 0; axis < point.length; axis++) {
            System.arraycopy(columns[axis], firstRow, points.columns[axis], 0, points.size);
            scaleValues(points.columns[axis], points.size);
          }
        }
        filter.findNearestCenters(points);
        assignPoints(firstRow);
      }
      recordCount += batch.getRowCount();
    }

    private void convertLocations(int firstRow) {
      double[] latitudes = columns[0];
      double[] longitudes = columns[1];
      for (int row = 0; row < points.size; row++) {
        EarthCoordinates.convertToCartesian(
            latitudes[firstRow + row], longitudes[firstRow + row], point);
        points.columns[0][row] = point[0];
        points.columns[1][row] = point[1];
        points.columns[2][row] = point[2];
      }
    }

    private void scaleValues(double[] values, int count) {
      for (int row = 0; row < count; row++) {
        values[row] *= scale;
      }
    }

    private void assignPoints(int firstRow) {
      double cost = 0;
      for (int row = 0; row < points.size; row++) {
        double weight = schema.weighted() ? columns[columns.length - 1][firstRow + row] : 1;
        double squaredDistance = points.squaredDistances[row];
        if (nearest.mayBeTied(squaredDistance, points.secondSquaredDistances[row])) {
          squaredDistance = assignWithTree(firstRow + row, weight);
        } else {
          addPoint(getGroup(points.nearestCenters[row], false), weight, squaredDistance);
        }
        if (squaredDistance < Double.MIN_NORMAL && scale < 1) {
          requireCenterAtPoint(firstRow + row);
        }
        cost += weight == 0 ? 0 : weight * squaredDistance;
      }
      sums[sums.length - 1] += cost;
    }

    /** The cluster publishes no result with a distance whose square underflows by its scaling. */
    private void requireCenterAtPoint(int row) {
      convertPoint(columns, row, point);
      if (!positions.contains(point)) {
        throw new InvalidResultException(
            "The squared distance of a row from its center underflows in 64-bit arithmetic, so the"
                + " point counts and the cost are unreliable; remove the rows with no-data values");
      }
    }

    /** Returns the squared distance. */
    private double assignWithTree(int row, double weight) {
      convertPoint(columns, row, point);
      nearest.clearCenters();
      tree.offerCenters(point, nearest);
      for (int index = 0; index < nearest.getTiedCount(); index++) {
        int group = getGroup(nearest.getTiedCenter(index), nearest.getTiedCount() > 1);
        addPoint(group, weight, nearest.getSquaredDistance());
      }
      if (nearest.getTiedCount() > 1 && tiedLoads.length > 0) {
        addTiedLoads(weight);
      }
      return nearest.getSquaredDistance();
    }

    private void addTiedLoads(double weight) {
      boolean exact =
          !schema.geographic()
              && nearest.getSquaredDistance() < MAX_EXACT_SQUARED_DISTANCE
              && hasIntegerCoordinates(point);
      int lowestCenter = centerCount;
      for (int index = 0; index < nearest.getTiedCount(); index++) {
        exact = exact && hasIntegerCoordinates(centers[nearest.getTiedCenter(index)]);
        lowestCenter = Math.min(lowestCenter, nearest.getTiedCenter(index));
      }
      for (int index = 0; index < nearest.getTiedCount(); index++) {
        int center = nearest.getTiedCenter(index);
        tiedLoads[center] += exact && center != lowestCenter ? 0 : weight;
      }
      tiedWeight += weight;
    }

    private static boolean hasIntegerCoordinates(double[] position) {
      for (double coordinate : position) {
        if (coordinate != Math.rint(coordinate)) {
          return false;
        }
      }
      return true;
    }

    private void addPoint(int group, double weight, double squaredDistance) {
      counts[group]++;
      if (maxima.length > 0) {
        double distance = convertToDistance(squaredDistance);
        maxima[group] = Math.max(maxima[group], distance);
        sums[2 * group] += weight;
        sums[2 * group + 1] += weight * distance;
        costs[group] += weight * squaredDistance;
      }
    }
  }
}
