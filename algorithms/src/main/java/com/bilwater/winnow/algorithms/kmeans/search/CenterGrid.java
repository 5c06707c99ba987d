package com.bilwater.winnow.algorithms.kmeans.search;

import static com.bilwater.winnow.algorithms.kmeans.search.GridCells.HEADER_LENGTH;
import static com.bilwater.winnow.algorithms.kmeans.search.GridCells.INTS_PER_SLOT;
import static com.bilwater.winnow.algorithms.kmeans.search.GridCells.MAX_SCAN_LENGTH;
import static com.bilwater.winnow.algorithms.kmeans.search.GridCells.NEVER_SPLIT;

import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.LongArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.Rounding;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * An adaptive grid for exact nearest-center search in up to three dimensions, or over latitudes and
 * longitudes.
 *
 * <p>Each cell lists the centers that can be nearest to a point in it. A cell that receives enough
 * queries is halved in every dimension, so construction is paid for by the queries that it speeds
 * up, and a query in a dense region compares about four centers. Lists are conservative and in
 * index order, so no result depends on which cells exist. Each step of a lookup is a loop over a
 * batch without data-dependent branches, which lets the cache misses of many rows overlap.
 *
 * <p>Threads refine the same {@link GridCells} without locks. A list or node is complete before a
 * slot refers to it, and a slot only ever gets the reference of a cell that contains it. So a race
 * can repeat or undo a split, or lose a query count, but every reference remains correct.
 */
public final class CenterGrid implements BatchSearch {
  public static final int MAX_DIMENSION_COUNT = 3;

  private static final int MAX_NODE_BITS = 4;

  /** The least that a thread takes from the shared pool at once. */
  private static final int CHUNK_LENGTH = 2048;

  private final GridCells cells;
  private final GridFrame frame;
  private final int dimensionCount;
  private final int maxDepth;

  /** The bits of a Morton code that belong to dimension 0. */
  private final long codeMask;

  private final CellFilter filter;
  private final ListScanner scanner;
  private final IntArray pool;
  private final LongArray slots;
  private final int tableDepth;
  private final int nodeDepth;

  /** The range [poolPosition, poolEnd) of the pool is free for this thread. */
  private int poolPosition;

  private int poolEnd;

  private final long[] codes;
  private final long[] references;
  private final int[] rows;
  private final double[] middle;

  /** Creates one thread's search of {@code cells}. */
  CenterGrid(GridCells cells, PointSet centers) {
    this.cells = cells;
    frame = cells.frame;
    pool = cells.pool;
    slots = cells.slots;
    tableDepth = cells.tableDepth;
    dimensionCount = frame.origin().length;
    maxDepth = frame.maxDepth();
    codeMask = ((1L << (maxDepth * dimensionCount)) - 1) / ((1 << dimensionCount) - 1);
    int batchRows = PointBatch.getMaxRowCount(dimensionCount);
    codes = new long[batchRows];
    references = new long[batchRows];
    rows = new int[batchRows];
    middle = new double[dimensionCount];
    nodeDepth = MAX_NODE_BITS / dimensionCount;
    filter = new CellFilter(centers, pool, frame);
    scanner = new ListScanner(centers, pool);
  }

  @Override
  public int findNearest(PointBatch batch) {
    Arrays.fill(codes, 0);
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      addCodeBits(batch.positions[dimension], batch.rowCount, dimension);
    }
    int activeCount = readTable(batch.rowCount);
    VarHandle.acquireFence();
    for (int depth = tableDepth + nodeDepth; activeCount > 0; depth += nodeDepth) {
      activeCount = descendLevel(activeCount, getShift(depth));
      VarHandle.acquireFence();
    }
    int listCount = selectListRows(batch.rowCount);
    countQueries(listCount);
    cells.packedCenters.findNearest(batch, references);
    return scanLists(batch, listCount);
  }

  /** Returns the number of code bits below the prefix that identifies a cell at {@code depth}. */
  private int getShift(int depth) {
    return (maxDepth - depth) * dimensionCount;
  }

  /** Adds one dimension to the Morton codes; the code of a point outside the grid is negative. */
  private void addCodeBits(double[] coordinates, int rowCount, int dimension) {
    long mask = codeMask << dimension;
    double start = frame.origin()[dimension];
    double scale = frame.cellsPerUnit();
    long periodMask = frame.getPeriodMask();
    for (int row = 0; row < rowCount; row++) {
      long cell = Rounding.roundToLong((coordinates[row] - start) * scale) & periodMask;
      codes[row] |= Long.expand(cell, mask) | (-(cell >>> maxDepth) >> 63);
    }
  }

  /** Reads each row's reference, and collects the rows whose cell has children. */
  private int readTable(int rowCount) {
    int shift = getShift(tableDepth);
    long mask = (1L << (tableDepth * dimensionCount)) - 1;
    int activeCount = 0;
    for (int row = 0; row < rowCount; row++) {
      references[row] = slots.get((codes[row] >>> shift) & mask);
    }
    for (int row = 0; row < rowCount; row++) {
      rows[activeCount] = row;
      activeCount += (int) (references[row] >>> 63);
    }
    return activeCount;
  }

  private int descendLevel(int activeCount, int shift) {
    long mask = (1L << (nodeDepth * dimensionCount)) - 1;
    for (int position = 0; position < activeCount; position++) {
      int row = rows[position];
      references[row] = slots.get(~references[row] + ((codes[row] >>> shift) & mask));
    }
    int remainingCount = 0;
    for (int position = 0; position < activeCount; position++) {
      int row = rows[position];
      rows[remainingCount] = row;
      remainingCount += (int) (references[row] >>> 63);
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

  /** Counts a query of each selected row's list, and splits the cells that are due. */
  private void countQueries(int listCount) {
    for (int position = 0; position < listCount; position++) {
      int row = rows[position];
      if (codes[row] >= 0) {
        int remainingCount = pool.get(references[row]);
        if (remainingCount <= 0) {
          references[row] = refineCell(codes[row]);
        } else if (remainingCount != NEVER_SPLIT) {
          pool.set(references[row], remainingCount - 1);
        }
      }
    }
  }

  /**
   * Searches the selected rows that have a short list; returns the number left without a center.
   */
  private int scanLists(PointBatch batch, int listCount) {
    int missingCount = 0;
    for (int position = 0; position < listCount; position++) {
      int row = rows[position];
      if (codes[row] < 0 || PackedCenters.countPacked(references[row]) == 0) {
        int start = (int) references[row] + HEADER_LENGTH;
        int length = codes[row] < 0 ? Integer.MAX_VALUE : pool.get(references[row] + 1);
        if (length <= MAX_SCAN_LENGTH) {
          scanner.scanList(batch, row, start, start + length);
        } else {
          batch.nearestCenters[row] = PointTree.NOT_FOUND;
          missingCount++;
        }
      }
    }
    return missingCount;
  }

  /** Splits the cells that contain {@code code} while they are due; returns the last reference. */
  private long refineCell(long code) {
    int node = 0;
    int levelCount = tableDepth;
    int slotDepth = tableDepth;
    while (true) {
      int index = (int) (code >>> getShift(slotDepth)) & ((1 << (levelCount * dimensionCount)) - 1);
      long reference = slots.get((long) node + index);
      VarHandle.acquireFence();
      if (reference < 0) {
        node = (int) ~reference;
        levelCount = nodeDepth;
        slotDepth += nodeDepth;
      } else if (PackedCenters.countPacked(reference) == 1 || pool.get(reference) > 0) {
        return reference;
      } else {
        splitCell((int) reference, code, node, index, slotDepth);
      }
    }
  }

  /**
   * Splits the cell whose {@code list} is in slot {@code index} of {@code node}. If depth or memory
   * prevent that, it postpones the split indefinitely.
   */
  private void splitCell(int list, long code, int node, int index, int slotDepth) {
    int depth = pool.get(list + 2L);
    int nodeSlotCount = 1 << (nodeDepth * dimensionCount);
    long listInts = (pool.get(list + 1L) + HEADER_LENGTH + 1L) << dimensionCount;
    if (depth + nodeDepth > maxDepth
        || !reserveInts(listInts + (long) nodeSlotCount * INTS_PER_SLOT)) {
      pool.set(list, NEVER_SPLIT);
    } else if (depth < slotDepth) {
      int slotCount = 1 << ((slotDepth - depth) * dimensionCount);
      createChildren(list, code, node + (index & -slotCount), slotCount);
    } else {
      int childNode = poolPosition / INTS_PER_SLOT;
      poolPosition += nodeSlotCount * INTS_PER_SLOT;
      createChildren(list, code, childNode, nodeSlotCount);
      cells.publishSlots(node + index, 1, ~childNode);
    }
  }

  /** Returns whether {@code length} ints are free at {@link #poolPosition}. */
  private boolean reserveInts(long length) {
    if (length <= poolEnd - poolPosition) {
      return true;
    }
    long chunkLength = Math.max(CHUNK_LENGTH, length);
    int start = cells.allocateInts(chunkLength);
    if (start >= 0) {
      poolPosition = start == poolEnd ? poolPosition : start;
      poolEnd = start + (int) chunkLength;
    }
    return start >= 0;
  }

  /** Divides {@code slotCount} slots among the children of the cell that has {@code list}. */
  private void createChildren(int list, long code, int firstSlot, int slotCount) {
    int start = list + HEADER_LENGTH;
    int end = start + pool.get(list + 1L);
    int depth = pool.get(list + 2L) + 1;
    long parentCorner = code & -(1L << getShift(depth - 1));
    double halfSide = (1 << (maxDepth - depth)) / 2.0;
    int childSlotCount = slotCount >> dimensionCount;
    for (int child = 0; child < 1 << dimensionCount; child++) {
      long corner = parentCorner | ((long) child << getShift(depth));
      for (int dimension = 0; dimension < dimensionCount; dimension++) {
        middle[dimension] = (double) Long.compress(corner, codeMask << dimension) + halfSide;
      }
      int length =
          filter.filterCenters(start, end, middle, halfSide + 1, poolPosition + HEADER_LENGTH);
      long reference = cells.completeList(poolPosition, length, depth);
      poolPosition += reference == poolPosition ? GridCells.getListLength(length) : 0;
      cells.publishSlots(firstSlot + child * childSlotCount, childSlotCount, reference);
    }
  }
}
