package com.bilwater.winnow.algorithms.kmeans;

import static com.bilwater.winnow.algorithms.kmeans.ListScanner.GROUP_LENGTH;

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
  static final long MAX_BYTES = 48L << 20;

  /** A list starts with the number of queries until its cell is split, and its length. */
  private static final int HEADER_LENGTH = 2;

  private static final int MAX_SCAN_LENGTH = 64;
  private static final int INTS_PER_CELL = 2;
  private static final int QUERIES_PER_CHILD = 8;
  private static final int MAX_TABLE_BITS = 18;

  /** Exceeds the rounding error of the squared norm of a unit vector. */
  private static final double NORM_TOLERANCE = 1e-9;

  private final PointSet centers;
  private final int dimensionCount;

  /** Whether every query is a unit vector. */
  private final boolean spherical;

  private final int maxDepth;
  private final double[] origin;
  private final double cellsPerUnit;

  /** The bits of a Morton code that belong to dimension 0. */
  private final long codeMask;

  private final CellFilter filter;
  private final ListScanner scanner;
  private final PackedCenters packedCenters;

  /** The lists. They share their memory with {@link #cells}. */
  private final IntArray pool;

  /** One reference per cell: {@link PackedCenters}, a list's offset, or ~(its first child). */
  private final LongArray cells;

  private final int poolCapacity;
  private int poolLength = INTS_PER_CELL;

  /** The reference of the cell that contains each code prefix of {@link #tableDepth} levels. */
  private final LongArray table;

  private final int tableDepth;
  private final long[] codes;
  private final long[] references;
  private final int[] rows;
  private final double[] corner = new double[MAX_DIMENSION_COUNT];
  private final double[] middle = new double[MAX_DIMENSION_COUNT];

  /**
   * Creates a grid that allocates at most {@code maxBytes}, which is at least {@link #getMinBytes}.
   */
  CenterGrid(TaskMemory memory, PointSet centers, boolean spherical, long maxBytes) {
    this.spherical = spherical;
    this.centers = centers;
    dimensionCount = centers.getDimensionCount();
    maxDepth = Math.min(30, 60 / dimensionCount);
    CentralCube cube = CentralCube.create(centers);
    origin = new double[dimensionCount];
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      origin[dimension] = cube.middle()[dimension] - cube.side() / 2;
    }
    cellsPerUnit = (1 << maxDepth) / cube.side();
    codeMask = ((1L << (maxDepth * dimensionCount)) - 1) / ((1 << dimensionCount) - 1);
    int batchRows = PointBatch.getMaxRowCount(dimensionCount);
    codes = new long[batchRows];
    references = new long[batchRows];
    rows = new int[batchRows];

    int count = centers.getCount();
    tableDepth =
        Math.min(MAX_TABLE_BITS, 37 - Integer.numberOfLeadingZeros(count)) / dimensionCount;
    table = LongArray.allocate(memory, "grid table", 1L << (tableDepth * dimensionCount));
    poolCapacity = (int) ((maxBytes - table.segment().byteSize()) / Integer.BYTES);
    pool = IntArray.allocate(memory, "grid cells", poolCapacity);
    cells = new LongArray(pool.segment());
    packedCenters = new PackedCenters(centers);
    filter = new CellFilter(centers, pool, origin, cellsPerUnit);
    scanner = new ListScanner(centers, pool, batchRows);
    createRoot();
  }

  /** Returns the size of a grid that has only its root cell. */
  static long getMinBytes(long centerCount) {
    return 1024
        + Math.min(512 * centerCount, Long.BYTES << MAX_TABLE_BITS)
        + Integer.BYTES * centerCount;
  }

  /** Returns a size at which a grid rarely runs out of cells. */
  static long getPreferredBytes(long centerCount, long queryCount) {
    long refinedBytes = Math.min(2048 * centerCount, 4 * queryCount);
    return Math.min(MAX_BYTES, getMinBytes(centerCount) + 65536 + 512 * centerCount + refinedBytes);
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
    packedCenters.findNearest(batch, references);
    int listCount = selectListRows(batch.rowCount);
    openLists(batch, listCount);
    return listCount - scanner.scanLists(batch);
  }

  /** Returns the number of code bits below the prefix that identifies a cell at {@code depth}. */
  private int getShift(int depth) {
    return (maxDepth - depth) * dimensionCount;
  }

  /** Adds one dimension to the Morton codes; the code of a point outside the grid is negative. */
  private void addCodeBits(double[] coordinates, int rowCount, int dimension) {
    long mask = codeMask << dimension;
    double start = origin[dimension];
    for (int row = 0; row < rowCount; row++) {
      long cell = Rounding.roundToLong((coordinates[row] - start) * cellsPerUnit);
      codes[row] |= Long.expand(cell, mask) | (-(cell >>> maxDepth) >> 63);
    }
  }

  /** Reads each row's reference, and collects the rows whose cell has children. */
  private int readTable(int rowCount) {
    int shift = getShift(tableDepth);
    long mask = (1L << (tableDepth * dimensionCount)) - 1;
    int activeCount = 0;
    for (int row = 0; row < rowCount; row++) {
      references[row] = table.get((codes[row] >>> shift) & mask);
    }
    for (int row = 0; row < rowCount; row++) {
      rows[activeCount] = row;
      activeCount += (int) (references[row] >>> 63);
    }
    return activeCount;
  }

  private int descendLevel(int activeCount, int shift) {
    long mask = (1L << dimensionCount) - 1;
    int remainingCount = 0;
    for (int position = 0; position < activeCount; position++) {
      int row = rows[position];
      long reference = cells.get(~references[row] + ((codes[row] >>> shift) & mask));
      references[row] = reference;
      rows[remainingCount] = row;
      remainingCount += (int) (reference >>> 63);
    }
    return remainingCount;
  }

  /** Collects the rows that are outside the grid, or whose cell has a list. */
  private int selectListRows(int rowCount) {
    int listCount = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[listCount] = row;
      listCount += (1 - PackedCenters.countPacked(references[row])) | (int) (codes[row] >>> 63);
    }
    return listCount;
  }

  /** Counts a query of each selected row's list, and queues the rows with a short one. */
  private void openLists(PointBatch batch, int listCount) {
    for (int position = 0; position < listCount; position++) {
      int row = rows[position];
      batch.nearestCenters[row] = PointTree.NOT_FOUND;
      batch.squaredDistances[row] = Double.MAX_VALUE;
      if (codes[row] >= 0) {
        int list = (int) references[row];
        int remainingCount = pool.get(list);
        pool.set(list, remainingCount - 1);
        if (remainingCount <= 0) {
          list = refineCell(codes[row]);
        }
        int length = pool.get(list + 1L);
        if (length <= MAX_SCAN_LENGTH) {
          scanner.addRow(row, list + HEADER_LENGTH, list + HEADER_LENGTH + length);
        }
      }
    }
  }

  /** Splits the cells that contain {@code code} while they are due, and returns the last list. */
  private int refineCell(long code) {
    int cell = 0;
    for (int depth = 0; ; depth++) {
      long reference = cells.get(cell);
      if (reference >= 0
          && (pool.get(reference) > 0 || !splitCell(cell, depth, code >>> getShift(depth)))) {
        return (int) reference;
      }
      int firstChild = (int) ~cells.get(cell);
      cell = firstChild + ((int) (code >>> getShift(depth + 1)) & ((1 << dimensionCount) - 1));
      if (cells.get(cell) > Integer.MAX_VALUE) {
        return (int) cells.get(firstChild - 1L);
      }
    }
  }

  /** Splits the cell with a code {@code prefix}, or returns false if depth or memory prevent it. */
  private boolean splitCell(int cell, int depth, long prefix) {
    int list = (int) cells.get(cell);
    int length = pool.get(list + 1L);
    int childCount = 1 << dimensionCount;
    if (depth == maxDepth
        || poolLength + childCount * (length + 2L * INTS_PER_CELL + HEADER_LENGTH + GROUP_LENGTH)
            > poolCapacity) {
      pool.set(list, Integer.MAX_VALUE);
      return false;
    }
    // The reference before the children is their parent's list.
    int firstChild = poolLength / INTS_PER_CELL + 1;
    cells.set(firstChild - 1L, list);
    poolLength += (childCount + 1) * INTS_PER_CELL;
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
      // No query reaches a cell off the sphere, so its list needs only one arbitrary center.
      boolean reachable = !spherical || intersectsUnitSphere(side / 2 + 1);
      pool.set((long) poolLength + HEADER_LENGTH, 0);
      int childLength =
          reachable
              ? filter.filterCenters(
                  start, start + length, middle, side / 2 + 1, poolLength + HEADER_LENGTH)
              : 1;
      setReference(
          firstChild + child, depth + 1, (prefix << dimensionCount) | child, endList(childLength));
    }
    return true;
  }

  /** Tests the cube around {@link #middle}; {@code halfSide} is in units of the smallest cell. */
  private boolean intersectsUnitSphere(double halfSide) {
    double radius = halfSide / cellsPerUnit;
    double minSquaredNorm = 0;
    double maxSquaredNorm = 0;
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      double magnitude = Math.abs(origin[dimension] + middle[dimension] / cellsPerUnit);
      double gap = Math.max(0, magnitude - radius);
      minSquaredNorm += gap * gap;
      maxSquaredNorm += (magnitude + radius) * (magnitude + radius);
    }
    return minSquaredNorm < 1 + NORM_TOLERANCE && maxSquaredNorm > 1 - NORM_TOLERANCE;
  }

  private void setReference(int cell, int depth, long prefix, long reference) {
    cells.set(cell, reference);
    int shift = (tableDepth - depth) * dimensionCount;
    for (int index = shift < 0 ? 0 : 1 << shift; index > 0; index--) {
      table.set((prefix << shift) + index - 1, reference);
    }
  }

  /**
   * Completes the list whose members were written at the end of the pool; returns its reference.
   */
  private long endList(int length) {
    int list = poolLength;
    if (length <= PackedCenters.LENGTH && PackedCenters.canPack(centers)) {
      return PackedCenters.packIndexes(pool, list + HEADER_LENGTH, length);
    }
    int extraGroupCount = (length - 1) / GROUP_LENGTH;
    // The last third of the pool is kept for the busiest cells.
    int delayBits = poolLength > poolCapacity / 3 * 2 ? 3 : 0;
    int queryCount =
        extraGroupCount == 0
            ? Integer.MAX_VALUE
            : (QUERIES_PER_CHILD << (dimensionCount + delayBits)) / extraGroupCount;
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
