package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.round.TaskMemory;
import java.util.Arrays;

/**
 * An adaptive grid for exact nearest-center search in up to three dimensions.
 *
 * <p>Each cell lists the centers that can be nearest to a point in it. A cell that receives enough
 * queries is halved in every dimension, and each part drops the centers that another center
 * dominates throughout the part (Kanungo et al. 2002). Construction is thus paid for by the queries
 * that it speeds up, and a query in a dense region compares about four centers. Lists are
 * conservative and in index order, so no result depends on which cells exist.
 */
final class CenterGrid {
  static final int MAX_DIMENSION_COUNT = 3;

  /** Lists are padded to a multiple of this length. */
  private static final int GROUP_LENGTH = 4;

  /** A list starts with the number of queries until its cell is split, and its length. */
  private static final int HEADER_LENGTH = 2;

  private static final int MAX_SCAN_LENGTH = 64;
  private static final int SPREAD_BITS = 10;
  private static final int QUERIES_PER_CHILD = 4;
  private static final int MAX_TABLE_BITS = 18;
  private static final int DEPTH_BITS = 5;
  private static final int MAX_POOL_LENGTH = 1 << (31 - DEPTH_BITS);
  private static final int MAX_SAMPLE_COUNT = 256;

  /** Covers the rounding of grid coordinates, which is below 1e-6 of the smallest cell. */
  private static final double TOLERANCE = 1e-5;

  /** Adding this to a small value leaves the nearest integer in the low bits of the sum. */
  private static final double ROUNDING_OFFSET = 0x1.8p52;

  private final PointSet centers;
  private final int dimensionCount;
  private final int maxDepth;
  private final double[] origin;
  private final double cellsPerUnit;
  private final long[] spreadTable = new long[1 << SPREAD_BITS];

  /** Cell references and lists. A reference is a list's offset, or ~(offset of the children). */
  private final IntArray pool;

  private final int poolCapacity;
  private int poolLength;

  /** For each code prefix of {@link #tableDepth} levels, its cell's offset and depth. */
  private final IntArray table;

  private final int tableDepth;
  private final long[] codes;
  private final int[] cursors;
  private final int[] ends;
  private final int[] rows;
  private final double[] middle;
  private final double[] corner;

  /**
   * Creates a grid that allocates at most {@code maxBytes}, which is at least {@link #getMinBytes}.
   */
  CenterGrid(TaskMemory memory, PointSet centers, long maxBytes) {
    this.centers = centers;
    dimensionCount = centers.getDimensionCount();
    maxDepth = Math.min(30, 60 / dimensionCount);
    origin = new double[dimensionCount];
    middle = new double[dimensionCount];
    corner = new double[dimensionCount];
    cellsPerUnit = (1 << maxDepth) / chooseRootCell();
    for (int value = 1; value < spreadTable.length; value++) {
      spreadTable[value] = (spreadTable[value >> 1] << dimensionCount) | (value & 1);
    }
    int batchRows = PointBatch.getMaxRowCount(dimensionCount);
    codes = new long[batchRows];
    cursors = new int[batchRows];
    ends = new int[batchRows];
    rows = new int[batchRows];

    int count = centers.getCount();
    tableDepth =
        Math.min(MAX_TABLE_BITS, 34 - Integer.numberOfLeadingZeros(count)) / dimensionCount;
    table = IntArray.allocate(memory, "grid table", 1L << (tableDepth * dimensionCount));
    table.segment().fill((byte) 0);
    poolCapacity =
        (int)
            Math.min(
                MAX_POOL_LENGTH,
                (maxBytes - table.segment().byteSize() - 2 * TaskMemory.ALIGNMENT_BYTES)
                    / Integer.BYTES);
    pool = IntArray.allocate(memory, "grid cells", poolCapacity);
    poolLength = 1;
    for (int index = 0; index < count; index++) {
      pool.set(poolLength + HEADER_LENGTH + index, index);
    }
    pool.set(0, endList(count));
  }

  /** Returns the size of a grid that has only its root cell. */
  static long getMinBytes(long centerCount) {
    return 1024 + 36 * centerCount;
  }

  /** Returns a size at which a grid rarely runs out of cells. */
  static long getPreferredBytes(long centerCount) {
    return Math.min(48L << 20, 65536 + 768 * centerCount);
  }

  /** Sets the origin of a cube around most centers, ignoring outliers, and returns its side. */
  private double chooseRootCell() {
    double[] sample = new double[Math.min(MAX_SAMPLE_COUNT, centers.getCount())];
    int outlierCount = sample.length / 32;
    // In a smaller cube, squared distances could underflow, or overflow in units of a cell.
    double side = 0x1p-400;
    for (int index = 0; index < centers.getCount(); index++) {
      for (int dimension = 0; dimension < dimensionCount; dimension++) {
        side = Math.max(side, 0x1p-400 * Math.abs(centers.getCoordinate(index, dimension)));
      }
    }
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      for (int index = 0; index < sample.length; index++) {
        sample[index] =
            centers.getCoordinate(
                (int) ((long) index * centers.getCount() / sample.length), dimension);
      }
      Arrays.sort(sample);
      double range = sample[sample.length - 1 - outlierCount] - sample[outlierCount];
      origin[dimension] = sample[outlierCount] + range / 2;
      side = Math.max(side, 2 * range);
    }
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      origin[dimension] -= side / 2;
    }
    return side;
  }

  /**
   * Searches for each row of {@code batch}. A row outside the grid, or in a cell with a long list
   * that cannot be split, gets the center {@link PointTree#NOT_FOUND}.
   *
   * @return the number of such rows
   */
  int findNearest(PointBatch batch) {
    Arrays.fill(codes, 0);
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      addCodeBits(batch.coordinates[dimension], batch.rowCount, dimension);
    }
    int foundCount = findLists(batch.rowCount);
    Arrays.fill(batch.nearestCenters, PointTree.NOT_FOUND);
    Arrays.fill(batch.squaredDistances, Double.MAX_VALUE);
    for (int activeCount = foundCount; activeCount > 0; ) {
      activeCount = scanGroups(batch, activeCount);
    }
    return batch.rowCount - foundCount;
  }

  /** Adds one dimension to the Morton codes; the code of a point outside the grid is negative. */
  private void addCodeBits(double[] coordinates, int rowCount, int dimension) {
    int mask = spreadTable.length - 1;
    int shift = SPREAD_BITS * dimensionCount;
    for (int row = 0; row < rowCount; row++) {
      double position = (coordinates[row] - origin[dimension]) * cellsPerUnit;
      long cell =
          Double.doubleToRawLongBits(position + ROUNDING_OFFSET)
              - Double.doubleToRawLongBits(ROUNDING_OFFSET);
      long bits =
          spreadTable[(int) cell & mask]
              | (spreadTable[(int) (cell >> SPREAD_BITS) & mask] << shift)
              | (spreadTable[(int) (cell >> (2 * SPREAD_BITS)) & mask] << (2 * shift));
      codes[row] |= (cell >>> maxDepth) == 0 ? bits << dimension : -1;
    }
  }

  /** Finds the list of each row's cell, and returns the number of rows in {@link #rows}. */
  private int findLists(int rowCount) {
    int activeCount = 0;
    int childMask = (1 << dimensionCount) - 1;
    for (int row = 0; row < rowCount; row++) {
      long code = codes[row];
      if (code < 0) {
        continue;
      }
      int entry = table.get(code >>> ((maxDepth - tableDepth) * dimensionCount));
      int cell = entry >>> DEPTH_BITS;
      int depth = entry & ((1 << DEPTH_BITS) - 1);
      int reference = pool.get(cell);
      while (reference < 0 || (countQuery(reference) && splitCell(cell, depth, code))) {
        depth++;
        cell =
            ~pool.get(cell) + ((int) (code >>> ((maxDepth - depth) * dimensionCount)) & childMask);
        reference = pool.get(cell);
      }
      int length = pool.get(reference + 1L);
      if (length <= MAX_SCAN_LENGTH) {
        cursors[row] = reference + HEADER_LENGTH;
        ends[row] = cursors[row] + length;
        rows[activeCount++] = row;
      }
    }
    return activeCount;
  }

  /** Counts a query of a list, and returns whether its cell should now be split. */
  private boolean countQuery(int list) {
    int remainingCount = pool.get(list) - 1;
    pool.set(list, remainingCount);
    return remainingCount == 0;
  }

  /**
   * Compares each active row with the next group of its list, and returns how many rows have more.
   * No branch depends on the data, so the cache misses of many rows overlap.
   */
  private int scanGroups(PointBatch batch, int activeCount) {
    double[] x = batch.coordinates[0];
    double[] y = batch.coordinates[dimensionCount / 2];
    double[] z = batch.coordinates[dimensionCount - 1];
    int remainingCount = 0;
    for (int position = 0; position < activeCount; position++) {
      int row = rows[position];
      int cursor = cursors[row];
      long bestBits = Double.doubleToRawLongBits(batch.squaredDistances[row]);
      int best = batch.nearestCenters[row];
      for (int member = 0; member < GROUP_LENGTH; member++) {
        int center = pool.get((long) cursor + member);
        long excess =
            Double.doubleToRawLongBits(computeSquaredDistance(center, x[row], y[row], z[row]))
                - bestBits;
        bestBits += excess & (excess >> 63);
        best ^= (best ^ center) & (int) (excess >> 63);
      }
      batch.squaredDistances[row] = Double.longBitsToDouble(bestBits);
      batch.nearestCenters[row] = best;
      cursors[row] = cursor + GROUP_LENGTH;
      rows[remainingCount] = row;
      remainingCount += (cursor + GROUP_LENGTH - ends[row]) >>> 31;
    }
    return remainingCount;
  }

  private double computeSquaredDistance(int center, double x, double y, double z) {
    double difference = x - centers.getCoordinate(center, 0);
    double sum = difference * difference;
    if (dimensionCount > 1) {
      difference = y - centers.getCoordinate(center, 1);
      sum = Math.fma(difference, difference, sum);
    }
    if (dimensionCount > 2) {
      difference = z - centers.getCoordinate(center, 2);
      sum = Math.fma(difference, difference, sum);
    }
    return sum;
  }

  /** Splits the cell at {@code depth} that contains {@code code}, or returns false if it cannot. */
  private boolean splitCell(int cell, int depth, long code) {
    int list = pool.get(cell);
    int childCount = 1 << dimensionCount;
    long maxLength = childCount * (pool.get(list + 1L) + 1L + HEADER_LENGTH + GROUP_LENGTH);
    if (depth == maxDepth || poolLength + maxLength > poolCapacity) {
      return false;
    }
    int firstChild = poolLength;
    poolLength += childCount;
    pool.set(cell, ~firstChild);
    long prefix = code >>> ((maxDepth - depth) * dimensionCount);
    double side = 1 << (maxDepth - depth - 1);
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      long position = 0;
      for (int bit = 0; bit < depth; bit++) {
        position |= ((prefix >>> (bit * dimensionCount + dimension)) & 1) << bit;
      }
      corner[dimension] = 2 * side * (double) position;
    }
    for (int child = 0; child < childCount; child++) {
      for (int dimension = 0; dimension < dimensionCount; dimension++) {
        middle[dimension] = corner[dimension] + side * (((child >> dimension) & 1) + 0.5);
      }
      pool.set((long) firstChild + child, filterList(list, side / 2 + 1));
      if (depth < tableDepth) {
        int shift = (tableDepth - depth - 1) * dimensionCount;
        long first = ((prefix << dimensionCount) | child) << shift;
        for (int index = 0; index < 1 << shift; index++) {
          table.set(first + index, ((firstChild + child) << DEPTH_BITS) | (depth + 1));
        }
      }
    }
    return true;
  }

  /** Appends the members of {@code list} that can be nearest in the cube around {@link #middle}. */
  private int filterList(int list, double halfSide) {
    int start = list + HEADER_LENGTH;
    int end = start + pool.get(list + 1L);
    long smallest = Long.MAX_VALUE;
    for (int position = start; position < end; position++) {
      int center = pool.get(position);
      double x = getOffset(center, 0);
      double y = getOffset(center, 1);
      double z = getOffset(center, 2);
      long excess =
          ((Double.doubleToRawLongBits(x * x + y * y + z * z) & -MAX_POOL_LENGTH) | center)
              - smallest;
      smallest += excess & (excess >> 63);
    }
    int nearest = (int) smallest & (MAX_POOL_LENGTH - 1);
    double nearestX = getOffset(nearest, 0);
    double nearestY = getOffset(nearest, 1);
    double nearestZ = getOffset(nearest, 2);
    double bound =
        nearestX * nearestX
            + nearestY * nearestY
            + nearestZ * nearestZ
            + TOLERANCE * halfSide * halfSide;
    int length = 0;
    for (int position = start; position < end; position++) {
      int center = pool.get(position);
      double x = getOffset(center, 0);
      double y = getOffset(center, 1);
      double z = getOffset(center, 2);
      // The difference of the two squared distances is linear, so a corner minimizes it.
      double separation = Math.abs(x - nearestX) + Math.abs(y - nearestY) + Math.abs(z - nearestZ);
      double margin = (1 - TOLERANCE) * (x * x + y * y + z * z) - 2 * halfSide * separation - bound;
      pool.set((long) poolLength + HEADER_LENGTH + length, center);
      length += (int) (Double.doubleToRawLongBits(margin) >>> 63);
    }
    return endList(length);
  }

  /** Returns a center's offset from {@link #middle}, in units of the smallest cell. */
  private double getOffset(int center, int dimension) {
    return dimension < dimensionCount
        ? (centers.getCoordinate(center, dimension) - origin[dimension]) * cellsPerUnit
            - middle[dimension]
        : 0;
  }

  /** Completes the list whose members were written at the end of the pool; returns its offset. */
  private int endList(int length) {
    int list = poolLength;
    int splitQueries = length > MAX_SCAN_LENGTH ? 1 : QUERIES_PER_CHILD << dimensionCount;
    pool.set(list, length <= GROUP_LENGTH ? Integer.MAX_VALUE : splitQueries);
    pool.set(list + 1L, length);
    poolLength += HEADER_LENGTH + length;
    for (int padding = length; padding % GROUP_LENGTH != 0; padding++) {
      pool.set(poolLength++, pool.get((long) list + HEADER_LENGTH));
    }
    return list;
  }
}
