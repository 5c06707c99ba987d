package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.round.TaskMemory;
import java.util.Arrays;

/**
 * An adaptive grid for exact nearest-center search in up to three dimensions.
 *
 * <p>Each cell lists the centers that can be nearest to a point in it. A cell that receives enough
 * queries is halved in every dimension, so construction is paid for by the queries that it speeds
 * up, and a query in a dense region compares about four centers. Lists are conservative and in
 * index order, so no result depends on which cells exist. Each step is a loop over a batch without
 * data-dependent branches, which lets the cache misses of many rows overlap.
 */
final class CenterGrid implements BatchSearch {
  static final int MAX_DIMENSION_COUNT = 3;

  /** Lists are padded to a multiple of this length. */
  private static final int GROUP_LENGTH = 4;

  /** A list starts with the number of queries until its cell is split, and its length. */
  private static final int HEADER_LENGTH = 2;

  private static final int MAX_SCAN_LENGTH = 64;
  private static final int MAX_HEAP_CENTER_COUNT = 40_000;
  private static final int SPREAD_BITS = 10;
  private static final int QUERIES_PER_CHILD = 32;
  private static final int MAX_TABLE_BITS = 18;

  private final PointSet centers;
  private final int dimensionCount;
  private final int maxDepth;
  private final double[] origin;
  private final double cellsPerUnit;
  private final long[] spreadTable = new long[1 << SPREAD_BITS];
  private final CellFilter filter;

  /** Cell references and lists. A reference is a list's offset, or ~(offset of the children). */
  private final IntArray pool;

  private final int poolCapacity;
  private int poolLength = 1;

  /** The reference of the cell that contains each code prefix of {@link #tableDepth} levels. */
  private final IntArray table;

  private final int tableDepth;

  /** A copy of the centers, padded with zeros to three dimensions; empty if there are too many. */
  private final double[] coordinates;

  private final double[] zeros;
  private final long[] codes;
  private final int[] cursors;
  private final int[] ends;
  private final int[] rows;
  private final double[] corner = new double[MAX_DIMENSION_COUNT];
  private final double[] middle = new double[MAX_DIMENSION_COUNT];

  /**
   * Creates a grid that allocates at most {@code maxBytes}, which is at least {@link #getMinBytes}.
   */
  CenterGrid(TaskMemory memory, PointSet centers, long maxBytes) {
    this.centers = centers;
    dimensionCount = centers.getDimensionCount();
    maxDepth = Math.min(30, 60 / dimensionCount);
    CentralCube cube = CentralCube.create(centers);
    origin = new double[dimensionCount];
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      origin[dimension] = cube.middle()[dimension] - cube.side() / 2;
    }
    cellsPerUnit = (1 << maxDepth) / cube.side();
    for (int value = 1; value < spreadTable.length; value++) {
      spreadTable[value] = (spreadTable[value >> 1] << dimensionCount) | (value & 1);
    }
    int batchRows = PointBatch.getMaxRowCount(dimensionCount);
    codes = new long[batchRows];
    cursors = new int[batchRows];
    ends = new int[batchRows];
    rows = new int[batchRows];
    zeros = new double[batchRows];

    int count = centers.getCount();
    coordinates = new double[count <= MAX_HEAP_CENTER_COUNT ? count * MAX_DIMENSION_COUNT : 0];
    Arrays.setAll(
        coordinates,
        index -> readCoordinate(index / MAX_DIMENSION_COUNT, index % MAX_DIMENSION_COUNT));
    tableDepth =
        Math.min(MAX_TABLE_BITS, 37 - Integer.numberOfLeadingZeros(count)) / dimensionCount;
    table = IntArray.allocate(memory, "grid table", 1L << (tableDepth * dimensionCount));
    poolCapacity = (int) ((maxBytes - table.segment().byteSize()) / Integer.BYTES);
    pool = IntArray.allocate(memory, "grid cells", poolCapacity);
    filter = new CellFilter(centers, pool, origin, cellsPerUnit);
    createRoot();
  }

  /** Returns the size of a grid that has only its root cell. */
  static long getMinBytes(long centerCount) {
    return 1024
        + Math.min(256 * centerCount, Integer.BYTES << MAX_TABLE_BITS)
        + Integer.BYTES * centerCount;
  }

  /** Returns a size at which a grid rarely runs out of cells. */
  static long getPreferredBytes(long centerCount) {
    return Math.min(48L << 20, getMinBytes(centerCount) + 65536 + 768 * centerCount);
  }

  private void createRoot() {
    for (int index = 0; index < centers.getCount(); index++) {
      pool.set((long) poolLength + HEADER_LENGTH + index, index);
    }
    setReference(0, 0, 0, endList(centers.getCount()));
  }

  @Override
  public int findNearest(PointBatch batch) {
    Arrays.fill(codes, 0);
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      addCodeBits(batch.coordinates[dimension], batch.rowCount, dimension);
    }
    int activeCount = readTable(batch.rowCount);
    for (int depth = tableDepth + 1; activeCount > 0; depth++) {
      activeCount = descendLevel(activeCount, getShift(depth));
    }
    int foundCount = openLists(batch.rowCount);
    Arrays.fill(batch.nearestCenters, PointTree.NOT_FOUND);
    Arrays.fill(batch.squaredDistances, Double.MAX_VALUE);
    for (activeCount = foundCount; activeCount > 0; ) {
      activeCount = scanGroups(batch, activeCount);
    }
    return batch.rowCount - foundCount;
  }

  /** Returns the number of code bits below the prefix that identifies a cell at {@code depth}. */
  private int getShift(int depth) {
    return (maxDepth - depth) * dimensionCount;
  }

  /** Adds one dimension to the Morton codes; the code of a point outside the grid is negative. */
  private void addCodeBits(double[] coordinates, int rowCount, int dimension) {
    int mask = spreadTable.length - 1;
    int shift = SPREAD_BITS * dimensionCount;
    for (int row = 0; row < rowCount; row++) {
      long cell = Rounding.roundToLong((coordinates[row] - origin[dimension]) * cellsPerUnit);
      long bits =
          spreadTable[(int) cell & mask]
              | (spreadTable[(int) (cell >> SPREAD_BITS) & mask] << shift)
              | (spreadTable[(int) (cell >> (2 * SPREAD_BITS)) & mask] << (2 * shift));
      codes[row] |= (bits << dimension) | (-(cell >>> maxDepth) >> 63);
    }
  }

  /** Sets each cursor to a reference, and collects the rows whose cell has children. */
  private int readTable(int rowCount) {
    int shift = getShift(tableDepth);
    long mask = (1L << (tableDepth * dimensionCount)) - 1;
    int activeCount = 0;
    for (int row = 0; row < rowCount; row++) {
      cursors[row] = table.get((codes[row] >>> shift) & mask);
    }
    for (int row = 0; row < rowCount; row++) {
      int reference = cursors[row];
      rows[activeCount] = row;
      activeCount += reference >>> 31;
    }
    return activeCount;
  }

  private int descendLevel(int activeCount, int shift) {
    long mask = (1L << dimensionCount) - 1;
    int remainingCount = 0;
    for (int position = 0; position < activeCount; position++) {
      int row = rows[position];
      int reference = pool.get(~cursors[row] + ((codes[row] >>> shift) & mask));
      cursors[row] = reference;
      rows[remainingCount] = row;
      remainingCount += reference >>> 31;
    }
    return remainingCount;
  }

  /** Counts a query of each row's list, and collects the rows that the grid can resolve. */
  private int openLists(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      ends[row] = pool.get(cursors[row] + 1L);
    }
    int activeCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (codes[row] >= 0) {
        int list = cursors[row];
        int length = ends[row];
        int remainingCount = pool.get(list);
        pool.set(list, remainingCount - 1);
        if (remainingCount <= 0) {
          list = refineCell(codes[row]);
          length = pool.get(list + 1L);
        }
        cursors[row] = list + HEADER_LENGTH;
        ends[row] = list + HEADER_LENGTH + length;
        rows[activeCount] = row;
        activeCount += length <= MAX_SCAN_LENGTH ? 1 : 0;
      }
    }
    return activeCount;
  }

  /** Compares each active row with the next group of its list; returns how many rows have more. */
  private int scanGroups(PointBatch batch, int activeCount) {
    double[] x = batch.coordinates[0];
    double[] y = dimensionCount > 1 ? batch.coordinates[1] : zeros;
    double[] z = dimensionCount > 2 ? batch.coordinates[2] : zeros;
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
    double differenceX = x - getCoordinate(center, 0);
    double differenceY = y - getCoordinate(center, 1);
    double differenceZ = z - getCoordinate(center, 2);
    return Math.fma(
        differenceZ, differenceZ, Math.fma(differenceY, differenceY, differenceX * differenceX));
  }

  private double getCoordinate(int center, int dimension) {
    return coordinates.length > 0
        ? coordinates[center * MAX_DIMENSION_COUNT + dimension]
        : readCoordinate(center, dimension);
  }

  private double readCoordinate(int center, int dimension) {
    return dimension < dimensionCount ? centers.getCoordinate(center, dimension) : 0;
  }

  /** Splits the cells that contain {@code code} while they are due, and returns the last list. */
  private int refineCell(long code) {
    int cell = 0;
    for (int depth = 0; ; depth++) {
      int reference = pool.get(cell);
      if (reference >= 0
          && (pool.get(reference) > 0 || !splitCell(cell, depth, code >>> getShift(depth)))) {
        return reference;
      }
      cell = ~pool.get(cell) + ((int) (code >>> getShift(depth + 1)) & ((1 << dimensionCount) - 1));
    }
  }

  /** Splits the cell with a code {@code prefix}, or returns false if depth or memory prevent it. */
  private boolean splitCell(int cell, int depth, long prefix) {
    int list = pool.get(cell);
    int length = pool.get(list + 1L);
    int childCount = 1 << dimensionCount;
    if (depth == maxDepth
        || poolLength + childCount * (length + 1L + HEADER_LENGTH + GROUP_LENGTH) > poolCapacity) {
      pool.set(list, Integer.MAX_VALUE);
      return false;
    }
    int firstChild = poolLength;
    poolLength += childCount;
    setReference(cell, depth, prefix, ~firstChild);
    double side = 1 << (maxDepth - depth - 1);
    Arrays.fill(corner, 0);
    for (long bits = prefix; bits != 0; bits &= bits - 1) {
      int bit = Long.numberOfTrailingZeros(bits);
      corner[bit % dimensionCount] += side * (2 << (bit / dimensionCount));
    }
    int start = list + HEADER_LENGTH;
    for (int child = 0; child < childCount; child++) {
      for (int dimension = 0; dimension < dimensionCount; dimension++) {
        middle[dimension] = corner[dimension] + side * (((child >> dimension) & 1) + 0.5);
      }
      int childLength =
          filter.filterCenters(
              start, start + length, middle, side / 2 + 1, poolLength + HEADER_LENGTH);
      setReference(
          firstChild + child, depth + 1, (prefix << dimensionCount) | child, endList(childLength));
    }
    return true;
  }

  private void setReference(int cell, int depth, long prefix, int reference) {
    pool.set(cell, reference);
    int shift = (tableDepth - depth) * dimensionCount;
    for (int index = shift < 0 ? 0 : 1 << shift; index > 0; index--) {
      table.set((prefix << shift) + index - 1, reference);
    }
  }

  /** Completes the list whose members were written at the end of the pool; returns its offset. */
  private int endList(int length) {
    int list = poolLength;
    int extraGroupCount = (length - 1) / GROUP_LENGTH;
    int queryCount =
        extraGroupCount == 0
            ? Integer.MAX_VALUE
            : (QUERIES_PER_CHILD << dimensionCount) / extraGroupCount;
    pool.set(list, length > MAX_SCAN_LENGTH ? 0 : queryCount);
    pool.set(list + 1L, length);
    // Any center may pad a list: it comes last, so it cannot win a tie.
    for (int padding = 0; padding < GROUP_LENGTH - 1; padding++) {
      pool.set((long) list + HEADER_LENGTH + length + padding, 0);
    }
    poolLength += HEADER_LENGTH + (extraGroupCount + 1) * GROUP_LENGTH;
    return list;
  }
}
