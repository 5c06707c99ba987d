package com.bilwater.winnow.algorithms.kmeans;

import static com.bilwater.winnow.algorithms.kmeans.DistanceKernel.WIDTH;
import static com.bilwater.winnow.algorithms.kmeans.DistanceKernel.WIDTH_BITS;

import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;

/**
 * A bounding-box tree over a {@link PointSet}, with 16 entries per node, for exact searches in any
 * dimension. Ties go to the lowest index.
 *
 * <p>A search takes O(log n) steps on data of low intrinsic dimension and O(n) in the worst case.
 * Points can move or be removed; boxes then only grow, so searches stay exact.
 */
final class PointTree {
  static final int NOT_FOUND = -1;

  /** The coordinate of an unused entry; its squared distance to any point is infinite. */
  private static final double VACANT = 0x1p1000;

  private static final int MAX_LEVEL_COUNT = 8;

  private final PointSet points;
  private final DistanceKernel kernel;
  private final int dimensionCount;
  private final int rootLevel;

  /** Level 0 holds points, and each higher level the boxes of the nodes below it. */
  private final DoubleArray[] levels = new DoubleArray[MAX_LEVEL_COUNT];

  /** For each entry, an upper bound on 1 / weight of the points under it. */
  private final DoubleArray[] inverseWeights = new DoubleArray[MAX_LEVEL_COUNT];

  private final IntArray indexes;
  private final IntArray positions;
  private final double[][] nodeDistances = new double[MAX_LEVEL_COUNT][WIDTH];
  private double maxInverseWeight;
  private double queryInverseWeight;
  private int excludedIndex;
  private double bestCost;
  private int bestIndex;
  private long visitCount;

  PointTree(TaskContext context, PointSet points, DistanceKernel kernel) {
    this.points = points;
    this.kernel = kernel;
    dimensionCount = points.getDimensionCount();
    TaskMemory memory = context.getMemory();
    indexes = IntArray.allocate(memory, "tree indexes", points.getCount());
    positions = IntArray.allocate(memory, "tree positions", points.getCount());
    long allocatedBytes = memory.getAllocatedBytes();
    KeyedIndexes order = SpatialOrder.orderPoints(context, points);
    for (int position = 0; position < points.getCount(); position++) {
      indexes.set(position, order.getIndex(position));
      positions.set(order.getIndex(position), position);
    }
    memory.releaseTo(allocatedBytes);
    int level = 0;
    int nodeCount = points.getCount();
    do {
      nodeCount = Math.ceilDiv(nodeCount, WIDTH);
      allocateLevel(memory, level++, nodeCount);
    } while (nodeCount > 1);
    rootLevel = level - 1;
    for (int position = 0; position < points.getCount(); position++) {
      updatePoint(indexes.get(position));
    }
  }

  /** Returns an upper bound on the task memory that a tree of {@code count} points allocates. */
  static long getRequiredBytes(int dimensionCount, long count) {
    long boxCount =
        count / (WIDTH - 1)
            + (WIDTH + 1L) * (Long.SIZE - Long.numberOfLeadingZeros(count)) / WIDTH_BITS;
    return (count + WIDTH) * (dimensionCount + 2) * Double.BYTES
        + boxCount * (2L * dimensionCount + 1) * Double.BYTES;
  }

  private void allocateLevel(TaskMemory memory, int level, long nodeCount) {
    long length = nodeCount * WIDTH * dimensionCount * (level == 0 ? 1 : 2);
    DoubleArray nodes = DoubleArray.allocate(memory, "tree nodes", length);
    for (long index = 0; index < length; index++) {
      nodes.set(index, VACANT);
    }
    levels[level] = nodes;
    inverseWeights[level] = DoubleArray.allocate(memory, "tree weights", nodeCount * WIDTH);
    inverseWeights[level].segment().fill((byte) 0);
  }

  private long getOffset(int level, int entry) {
    return (long) (entry & -WIDTH) * dimensionCount * (level == 0 ? 1 : 2) + (entry & (WIDTH - 1));
  }

  /** Rereads the coordinates and the weight of point {@code index}. */
  void updatePoint(int index) {
    int position = positions.get(index);
    long offset = getOffset(0, position);
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      levels[0].set(offset + (long) dimension * WIDTH, points.getCoordinate(index, dimension));
    }
    double inverseWeight = 1 / points.getWeight(index);
    inverseWeights[0].set(position, inverseWeight);
    maxInverseWeight = Math.max(maxInverseWeight, inverseWeight);
    int level = 1;
    while (level <= rootLevel
        && expandBox(level, position >> (level * WIDTH_BITS), index, inverseWeight)) {
      level++;
    }
  }

  /** Makes a box cover point {@code index}, and returns whether it changed. */
  private boolean expandBox(int level, int entry, int index, double inverseWeight) {
    boolean changed = inverseWeight > inverseWeights[level].get(entry);
    if (changed) {
      inverseWeights[level].set(entry, inverseWeight);
    }
    DoubleArray nodes = levels[level];
    long offset = getOffset(level, entry);
    for (int dimension = 0; dimension < dimensionCount; dimension++, offset += 2 * WIDTH) {
      double coordinate = points.getCoordinate(index, dimension);
      if (coordinate < nodes.get(offset)) {
        nodes.set(offset, coordinate);
        changed = true;
      }
      double upperBound = nodes.get(offset + WIDTH);
      if (coordinate > upperBound || upperBound == VACANT) {
        nodes.set(offset + WIDTH, coordinate);
        changed = true;
      }
    }
    return changed;
  }

  void removePoint(int index) {
    levels[0].set(getOffset(0, positions.get(index)), VACANT);
  }

  /** Returns the index of the point nearest to {@code query}; its cost is the squared distance. */
  int findNearest(double[] query) {
    return findCheapest(query, 0, NOT_FOUND, Double.MAX_VALUE);
  }

  /**
   * Returns the point whose merge with {@code query} adds least to the k-means cost: squared
   * distance / (1 / weight + 1 / its weight).
   *
   * @return an index other than {@code excluded} whose cost is below {@code maxCost}, or {@link
   *     #NOT_FOUND}
   */
  int findMergePartner(double[] query, double weight, int excluded, double maxCost) {
    return findCheapest(query, 1 / weight, excluded, maxCost);
  }

  /** Returns the cost of the point that the last search found. */
  double getFoundCost() {
    return bestCost;
  }

  /** Returns the number of nodes that all searches have visited. */
  long getVisitCount() {
    return visitCount;
  }

  private int findCheapest(double[] query, double inverseWeight, int excluded, double maxCost) {
    queryInverseWeight = inverseWeight;
    excludedIndex = excluded;
    bestCost = maxCost;
    bestIndex = NOT_FOUND;
    searchNode(query, rootLevel, 0, inverseWeight == 0 ? 1 : inverseWeight + maxInverseWeight);
    return bestIndex;
  }

  /** Returns the divisor that turns a squared distance to an entry into a cost. */
  private double getDivisor(int level, int entry) {
    return queryInverseWeight == 0 ? 1 : queryInverseWeight + inverseWeights[level].get(entry);
  }

  private void searchNode(double[] query, int level, int node, double maxDivisor) {
    visitCount++;
    int firstEntry = node * WIDTH;
    if (level == 0) {
      searchLeaf(query, firstEntry, maxDivisor);
      return;
    }
    double[] distances = nodeDistances[level];
    kernel.measureBoxes(levels[level], getOffset(level, firstEntry), query, distances);
    int lane = kernel.findSmallestEntry(distances);
    for (int mask = -1; mask != 0; lane = Integer.numberOfTrailingZeros(mask)) {
      double divisor = getDivisor(level, firstEntry + lane);
      if (distances[lane] <= getMaxDistance(divisor)) {
        searchNode(query, level - 1, firstEntry + lane, divisor);
      }
      mask &= ~(1 << lane) & kernel.selectEntries(distances, getMaxDistance(maxDivisor));
    }
  }

  private void searchLeaf(double[] query, int firstEntry, double maxDivisor) {
    double[] distances = nodeDistances[0];
    kernel.measurePoints(levels[0], getOffset(0, firstEntry), query, distances);
    int mask = kernel.selectEntries(distances, getMaxDistance(maxDivisor));
    for (int lane = mask == 0 ? 0 : kernel.findSmallestEntry(distances);
        mask != 0;
        lane = Integer.numberOfTrailingZeros(mask)) {
      double cost = distances[lane] / getDivisor(0, firstEntry + lane);
      mask &= ~(1 << lane);
      if (cost <= bestCost) {
        offerPoint(indexes.get(firstEntry + lane), cost);
        mask &= kernel.selectEntries(distances, getMaxDistance(maxDivisor));
      }
    }
  }

  /** Returns a finite bound, which excludes vacant entries. */
  private double getMaxDistance(double divisor) {
    double distance = bestCost * divisor;
    return distance < Double.MAX_VALUE ? distance : Double.MAX_VALUE;
  }

  private void offerPoint(int index, double cost) {
    if (index != excludedIndex && (cost < bestCost || index < bestIndex)) {
      bestCost = cost;
      bestIndex = index;
    }
  }
}
