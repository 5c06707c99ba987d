package com.bilwater.winnow.algorithms.kmeans.search;

import com.bilwater.winnow.algorithms.kmeans.points.DoubleArray;
import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.KeyedIndexes;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.function.IntPredicate;

/**
 * A k-d tree over a {@link PointSet}, for exact searches in any dimension. Ties go to the lowest
 * index.
 *
 * <p>Each child has its own bounding plane, which moves outward when a point does, so points can
 * move between searches. Construction takes O(n log n) expected time. A search takes O(log n) steps
 * on data of low intrinsic dimension and O(n) in the worst case.
 */
public final class PointTree {
  public static final int NOT_FOUND = -1;

  private static final int LEAF_SIZE = 8;
  private static final int MAX_SAMPLE_COUNT = 16;

  /** The fewest points that a thread arranges on its own. */
  private static final int MIN_SUBTREE_SIZE = 1024;

  /** Keeps incrementally computed bounds below the rounded distances. */
  static final double BOUND_FACTOR = 1 - 1e-9;

  private final PointSet points;

  /** The point indexes in leaf order. */
  private final KeyedIndexes order;

  private final IntArray leaves;

  /** The split dimension of each inner node. The children of node i are 2i and 2i + 1. */
  private final IntArray dimensions;

  /** The upper bound of a left child, or the negated lower bound of a right child. */
  private final DoubleArray planes;

  /** For each node, an upper bound on 1 / weight of its points. */
  private final DoubleArray inverseWeights;

  private int pointCount;
  private int leafCount;

  public PointTree(TaskContext context, PointSet points) {
    this(context, points, _ -> true);
  }

  /** Creates a tree of the points whose indexes {@code filter} accepts. */
  PointTree(TaskContext context, PointSet points, IntPredicate filter) {
    this.points = points;
    int count = points.getCount();
    leafCount = getLeafCount(count);
    TaskMemory memory = context.getMemory();
    order = new KeyedIndexes(memory, count);
    leaves = IntArray.allocate(memory, "tree leaves", count);
    dimensions = IntArray.allocate(memory, "tree dimensions", leafCount);
    planes = DoubleArray.allocate(memory, "tree planes", 2L * leafCount);
    inverseWeights = DoubleArray.allocate(memory, "tree weights", 2L * leafCount);

    for (int index = 0; index < count; index++) {
      if (filter.test(index)) {
        order.setEntry(pointCount++, 0, index);
      }
    }
    leafCount = getLeafCount(pointCount);
    buildNodes(context);
  }

  /** Rebuilds the tree without the points of weight 0, and with tight bounds. */
  public void removeEmptyPoints(TaskContext context) {
    int previousCount = pointCount;
    pointCount = 0;
    for (int position = 0; position < previousCount; position++) {
      int index = order.getIndex(position);
      if (points.getWeight(index) > 0) {
        order.setEntry(pointCount++, 0, index);
      }
    }
    leafCount = getLeafCount(pointCount);
    buildNodes(context);
  }

  private void buildNodes(TaskContext context) {
    int subtreeCount = Integer.highestOneBit(Math.max(1, pointCount / MIN_SUBTREE_SIZE));
    for (int level = 1; level < subtreeCount; level *= 2) {
      int firstNode = level;
      context.runInParallel(level, offset -> splitNode(context, firstNode + offset));
    }
    context.runInParallel(subtreeCount, offset -> buildSubtree(context, subtreeCount + offset));
    for (int node = subtreeCount - 1; node > 0; node--) {
      combineWeights(node);
    }
  }

  private static int getLeafCount(int count) {
    return Integer.highestOneBit(Math.max(1, 2 * (count - 1) / LEAF_SIZE));
  }

  public static long getRequiredBytes(int count) {
    return (long) count * (KeyedIndexes.ENTRY_BYTES + Integer.BYTES)
        + getLeafCount(count) * (Integer.BYTES + 4L * Double.BYTES)
        + 6 * TaskMemory.ALIGNMENT_BYTES;
  }

  /**
   * Returns the first position of the node that is {@code offset} after {@code node} in its level.
   */
  int getBoundary(int node, int offset) {
    int depth = 31 - Integer.numberOfLeadingZeros(node);
    return (int) ((((long) node + offset - (1L << depth)) * pointCount) >> depth);
  }

  private void buildSubtree(TaskContext context, int node) {
    if (node >= leafCount) {
      buildLeaf(node);
      return;
    }
    splitNode(context, node);
    buildSubtree(context, 2 * node);
    buildSubtree(context, 2 * node + 1);
    combineWeights(node);
  }

  private void buildLeaf(int node) {
    double minWeight = Double.POSITIVE_INFINITY;
    for (int position = getBoundary(node, 0); position < getBoundary(node, 1); position++) {
      leaves.set(order.getIndex(position), node);
      minWeight = Math.min(minWeight, points.getWeight(order.getIndex(position)));
    }
    inverseWeights.set(node, 1 / minWeight);
  }

  private void combineWeights(int node) {
    inverseWeights.set(
        node, Math.max(inverseWeights.get(2L * node), inverseWeights.get(2L * node + 1)));
  }

  private void splitNode(TaskContext context, int node) {
    context.checkCancellation();
    int from = getBoundary(node, 0);
    int middle = getBoundary(2 * node, 1);
    int to = getBoundary(node, 1);
    int dimension = findWidestDimension(from, to);
    for (int position = from; position < to; position++) {
      int index = order.getIndex(position);
      order.setEntry(position, points.getCoordinate(index, dimension), index);
    }
    order.partitionAt(from, to, middle);
    dimensions.set(node, dimension);
    planes.set(2L * node, findMaxKey(from, middle, 1));
    planes.set(2L * node + 1, findMaxKey(middle, to, -1));
  }

  private double findMaxKey(int from, int to, double sign) {
    double maxKey = Double.NEGATIVE_INFINITY;
    for (int position = from; position < to; position++) {
      maxKey = Math.max(maxKey, sign * order.getKey(position));
    }
    return maxKey;
  }

  private int findWidestDimension(int from, int to) {
    int step = Math.ceilDiv(to - from, MAX_SAMPLE_COUNT);
    int widest = 0;
    double maxSpread = 0;
    for (int dimension = 0; dimension < points.getDimensionCount(); dimension++) {
      double spread = 0;
      double previous = 0;
      for (int position = from; position < to; position += step) {
        double coordinate = points.getCoordinate(order.getIndex(position), dimension);
        spread += position == from ? 0 : Math.abs(coordinate - previous);
        previous = coordinate;
      }
      if (spread > maxSpread) {
        maxSpread = spread;
        widest = dimension;
      }
    }
    return widest;
  }

  /**
   * Returns the index at a {@code position} of the leaf order, in which near points are adjacent.
   */
  public int getIndex(int position) {
    return order.getIndex(position);
  }

  /** Returns the number of leaves, which is also the first leaf node. */
  int getLeafCount() {
    return leafCount;
  }

  int getLeaf(int index) {
    return leaves.get(index);
  }

  int getDimension(int node) {
    return dimensions.get(node);
  }

  /** Returns how far {@code coordinate} is outside the plane of {@code child}; negative within. */
  double computeGap(int child, double coordinate) {
    return coordinate * (1 - 2 * (child & 1)) - planes.get(child);
  }

  /** Rereads the coordinates and the weight of point {@code index}. */
  public void updatePoint(int index) {
    double inverseWeight = 1 / points.getWeight(index);
    for (int node = leaves.get(index); node > 1; node >>= 1) {
      double plane = points.getCoordinate(index, dimensions.get(node >> 1)) * (1 - 2 * (node & 1));
      if (plane > planes.get(node)) {
        planes.set(node, plane);
      }
      if (inverseWeight > inverseWeights.get(node)) {
        inverseWeights.set(node, inverseWeight);
      }
    }
  }

  /** Returns a search for one thread. Several may run at once while no point changes. */
  public Search createSearch() {
    return new Search();
  }

  /** The state of one query at a time. */
  public final class Search {
    private final double[] squaredGaps = new double[points.getDimensionCount()];
    private double queryInverseWeight;
    private int excludedIndex;
    private double bestCost;
    private int bestIndex;

    /**
     * Returns the index of the point nearest to {@code query}; its cost is the squared distance.
     */
    int findNearest(double[] query) {
      return findCheapest(query, 0, NOT_FOUND, Double.MAX_VALUE);
    }

    /**
     * Returns the point whose merge with {@code query} adds least to the k-means cost: squared
     * distance / (1 / weight + 1 / its weight). Points of weight 0 are skipped.
     *
     * @return an index other than {@code excluded} whose cost is below {@code maxCost}, or {@link
     *     #NOT_FOUND}
     */
    public int findMergePartner(double[] query, double weight, int excluded, double maxCost) {
      return findCheapest(query, 1 / weight, excluded, maxCost);
    }

    /** Returns the cost of the point that the last search found. */
    public double getFoundCost() {
      return bestCost;
    }

    private int findCheapest(double[] query, double inverseWeight, int excluded, double maxCost) {
      queryInverseWeight = inverseWeight;
      excludedIndex = excluded;
      bestCost = maxCost;
      bestIndex = NOT_FOUND;
      searchNode(query, 1, 0);
      return bestIndex;
    }

    private void searchNode(double[] query, int node, double minDistance) {
      if (node >= leafCount) {
        searchLeaf(query, getBoundary(node, 0), getBoundary(node, 1));
        return;
      }
      int dimension = dimensions.get(node);
      double previousGap = squaredGaps[dimension];
      int nearChild =
          2 * node
              + (int) (Double.doubleToRawLongBits(planes.get(2L * node) - query[dimension]) >>> 63);
      int child = nearChild;
      do {
        double gap = computeGap(child, query[dimension]);
        double squaredGap = Math.max(previousGap, gap * Math.abs(gap));
        double distance = minDistance + (squaredGap - previousGap);
        double divisor =
            queryInverseWeight == 0 ? 1 : queryInverseWeight + inverseWeights.get(child);
        if (distance * BOUND_FACTOR <= bestCost * divisor) {
          squaredGaps[dimension] = squaredGap;
          searchNode(query, child, distance);
        }
        child ^= 1;
      } while (child != nearChild);
      squaredGaps[dimension] = previousGap;
    }

    private void searchLeaf(double[] query, int from, int to) {
      for (int position = from; position < to; position++) {
        int index = order.getIndex(position);
        double divisor =
            queryInverseWeight == 0 ? 1 : queryInverseWeight + 1 / points.getWeight(index);
        if (index != excludedIndex && divisor <= Double.MAX_VALUE) {
          double cost =
              points.computeSquaredDistance(index, query, bestCost * divisor * (2 - BOUND_FACTOR))
                  / divisor;
          if (cost < bestCost || (cost == bestCost && index < bestIndex)) {
            bestCost = cost;
            bestIndex = index;
          }
        }
      }
    }
  }
}
