package com.bilwater.winnow.algorithms.kmeans.search;

import com.bilwater.winnow.algorithms.kmeans.points.DoubleArray;
import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches a changing subset of fixed points. Each member has a reach: the squared distance within
 * which a query affects it. By default, ties go to the lowest index.
 */
public final class SubsetTree {
  private static final double ABSENT = -1;

  private final PointSet points;
  private final PointTree tree;
  private final DoubleArray pointReaches;

  /** The largest reach below each node, or {@link #ABSENT} if it has no member. */
  private final DoubleArray nodeReaches;

  /** The lowest index below each node if all its points have one position, or else NOT_FOUND. */
  private final IntArray firstRepeats;

  private final boolean hasRepeats;

  /** Creates an empty subset of {@code points}. */
  public SubsetTree(TaskContext context, PointSet points) {
    this.points = points;
    tree = new PointTree(context, points);
    pointReaches = allocateReaches(context, points.getCount());
    nodeReaches = allocateReaches(context, 2L * tree.getLeafCount());
    firstRepeats = IntArray.allocate(context.getMemory(), "repeats", 2L * tree.getLeafCount());
    double[] point = new double[points.getDimensionCount()];
    for (int node = 2 * tree.getLeafCount() - 1; node > 0; node--) {
      firstRepeats.set(node, findFirstRepeat(node, point));
    }
    hasRepeats =
        IntStream.range(1, 2 * tree.getLeafCount())
            .anyMatch(node -> firstRepeats.get(node) != PointTree.NOT_FOUND);
  }

  private int findFirstRepeat(int node, double[] point) {
    if (node < tree.getLeafCount()) {
      return mergeRepeats(firstRepeats.get(2L * node), firstRepeats.get(2L * node + 1), point);
    }
    int from = tree.getBoundary(node, 0);
    int first = points.getCount() == 0 ? PointTree.NOT_FOUND : tree.getIndex(from);
    for (int position = from + 1; position < tree.getBoundary(node, 1); position++) {
      first = mergeRepeats(first, tree.getIndex(position), point);
    }
    return first;
  }

  private int mergeRepeats(int index, int otherIndex, double[] point) {
    int first = Math.min(index, otherIndex);
    return first != PointTree.NOT_FOUND
            && points.comparePoint(index, points.getPoint(otherIndex, point)) == 0
        ? first
        : PointTree.NOT_FOUND;
  }

  private static DoubleArray allocateReaches(TaskContext context, long count) {
    DoubleArray reaches = DoubleArray.allocate(context.getMemory(), "reaches", count);
    for (long index = 0; index < count; index++) {
      reaches.set(index, ABSENT);
    }
    return reaches;
  }

  public static long getRequiredBytes(int pointCount) {
    return PointTree.getRequiredBytes(pointCount)
        + 2 * TaskMemory.alignSize((pointCount + 2L) * Double.BYTES)
        + TaskMemory.alignSize((pointCount / 2 + 2L) * Integer.BYTES);
  }

  /**
   * Returns the point at a {@code position} of an order of all points that keeps near ones close.
   */
  public int getIndex(int position) {
    return tree.getIndex(position);
  }

  public boolean containsPoint(int index) {
    return pointReaches.get(index) != ABSENT;
  }

  public void removePoint(int index) {
    setReach(index, ABSENT);
  }

  /** Makes point {@code index} a member with the squared distance {@code reach}. */
  public void setReach(int index, double reach) {
    pointReaches.set(index, reach);
    int node = tree.getLeaf(index);
    double largest = ABSENT;
    for (int position = tree.getBoundary(node, 0);
        position < tree.getBoundary(node, 1);
        position++) {
      largest = Math.max(largest, pointReaches.get(tree.getIndex(position)));
    }
    for (; node > 0 && nodeReaches.get(node) != largest; node >>= 1) {
      nodeReaches.set(node, largest);
      largest = Math.max(largest, nodeReaches.get(node ^ 1));
    }
  }

  /** Returns a search for one thread. Several may run at once while the subset does not change. */
  public Search createSearch(int resultCount) {
    return new Search(resultCount, IntUnaryOperator.identity(), true);
  }

  /** Returns a search whose ties go to the member with the lowest {@code tieKey}. */
  public Search createSearch(int resultCount, IntUnaryOperator tieKey) {
    return new Search(resultCount, tieKey, false);
  }

  /** The state of one query at a time. */
  public final class Search {
    private final double[] squaredGaps = new double[points.getDimensionCount()];
    private final int[] indexes;
    private final double[] distances;
    private final IntUnaryOperator tieKey;
    private final boolean prunesRepeats;
    private int excludedIndex;
    private @Nullable IntConsumer visitor;

    private Search(int resultCount, IntUnaryOperator tieKey, boolean ordersByIndex) {
      this.tieKey = tieKey;
      prunesRepeats = ordersByIndex && hasRepeats;
      indexes = new int[resultCount];
      distances = new double[resultCount];
    }

    /** Finds the members nearest to {@code query}, other than {@code excluded}. */
    public void findNearest(double[] query, int excluded) {
      Arrays.fill(indexes, PointTree.NOT_FOUND);
      Arrays.fill(distances, Double.POSITIVE_INFINITY);
      excludedIndex = excluded;
      visitor = null;
      searchNode(query, 1, 0);
    }

    /** Returns a found member, or {@link PointTree#NOT_FOUND} if there are too few. */
    public int getIndex(int rank) {
      return indexes[rank];
    }

    public double getSquaredDistance(int rank) {
      return distances[rank];
    }

    /** Passes each member whose reach includes {@code query} to {@code memberVisitor}. */
    public void visitReachingPoints(double[] query, IntConsumer memberVisitor) {
      excludedIndex = PointTree.NOT_FOUND;
      visitor = memberVisitor;
      searchNode(query, 1, 0);
    }

    private double getLimit(double reach) {
      return visitor != null || reach == ABSENT ? reach : distances[distances.length - 1];
    }

    private void searchNode(double[] query, int node, double minDistance) {
      if (prunesRepeats && visitor == null && firstRepeats.get(node) != PointTree.NOT_FOUND) {
        searchRepeats(query, node, points.computeSquaredDistance(firstRepeats.get(node), query));
        return;
      }
      if (node >= tree.getLeafCount()) {
        searchLeaf(query, tree.getBoundary(node, 0), tree.getBoundary(node, 1));
        return;
      }
      int dimension = tree.getDimension(node);
      double previousGap = squaredGaps[dimension];
      int nearChild = 2 * node + (tree.computeGap(2 * node, query[dimension]) > 0 ? 1 : 0);
      for (int side = 0; side < 2; side++) {
        int child = nearChild ^ side;
        double gap = tree.computeGap(child, query[dimension]);
        double squaredGap = Math.max(previousGap, gap * Math.abs(gap));
        double distance = minDistance + (squaredGap - previousGap);
        if (distance * PointTree.BOUND_FACTOR <= getLimit(nodeReaches.get(child))) {
          squaredGaps[dimension] = squaredGap;
          searchNode(query, child, distance);
        }
      }
      squaredGaps[dimension] = previousGap;
    }

    /** Searches points at one position. No bound on distances prunes them, but their order does. */
    private void searchRepeats(double[] query, int node, double distance) {
      if (nodeReaches.get(node) == ABSENT
          || !precedesResult(firstRepeats.get(node), distance, indexes.length - 1)) {
        return;
      }
      if (node >= tree.getLeafCount()) {
        searchLeaf(query, tree.getBoundary(node, 0), tree.getBoundary(node, 1));
        return;
      }
      int child = 2 * node + (firstRepeats.get(2L * node) == firstRepeats.get(node) ? 0 : 1);
      searchRepeats(query, child, distance);
      searchRepeats(query, child ^ 1, distance);
    }

    private void searchLeaf(double[] query, int from, int to) {
      for (int position = from; position < to; position++) {
        int index = tree.getIndex(position);
        double limit = getLimit(pointReaches.get(index));
        if (limit == ABSENT || index == excludedIndex) {
          continue;
        }
        double distance = points.computeSquaredDistance(index, query, limit);
        if (distance > limit) {
          continue;
        }
        if (visitor != null) {
          visitor.accept(index);
        } else {
          insertResult(index, distance);
        }
      }
    }

    private boolean precedesResult(int index, double distance, int rank) {
      return distance < distances[rank]
          || (distance == distances[rank]
              && indexes[rank] != PointTree.NOT_FOUND
              && tieKey.applyAsInt(index) < tieKey.applyAsInt(indexes[rank]));
    }

    private void insertResult(int index, double distance) {
      for (int rank = indexes.length - 1;
          rank >= 0 && precedesResult(index, distance, rank);
          rank--) {
        if (rank + 1 < indexes.length) {
          indexes[rank + 1] = indexes[rank];
          distances[rank + 1] = distances[rank];
        }
        indexes[rank] = index;
        distances[rank] = distance;
      }
    }
  }

  /** Returns whether a default search prefers point {@code index} to point {@code otherIndex}. */
  public static boolean isNearer(int index, double distance, int otherIndex, double otherDistance) {
    return distance < otherDistance || (distance == otherDistance && index < otherIndex);
  }
}
