package com.bilwater.winnow.reference;

import java.util.List;

/**
 * Checks that a result is the unique minimum spanning forest under the order of {@link Edge},
 * listed in that order with the lower id first.
 *
 * <p>By the cycle property, an acyclic subset of the input is that forest if and only if every
 * other input edge has its endpoints in one tree and is not less than any edge on the path between
 * them. {@link ForestLayout} turns the greatest edge of a path into a range maximum. String ids
 * have no order here, so any forest of minimum weight is valid for them.
 *
 * <p>For m input edges and n vertices: one pass, O(m + n log n) time and about 45 bytes per vertex,
 * or 70 with sparse ids.
 */
public final class ForestChecker implements Checker {
  /** Statistics of a valid forest. Isolated vertices are not counted. */
  public record Report(
      long inputEdgeCount,
      long edgeCount,
      double totalWeight,
      long forestVertexCount,
      long treeCount) {}

  /** A tree has about one vertex per edge, and a forest at most two. */
  private static final double SLOTS_PER_EDGE = 2.25;

  /** Keeps {@link #bucketEdges} and the first of {@link #boundTables} in the CPU cache. */
  private static final int BUCKET_BITS = 13;

  private static final int BLOCK_SHIFT = 5;

  private final GraphResult forest;
  private final WeightRange range;
  private final VertexIndex vertices;
  private final ForestLayout layout;
  private final RangeMaximum links;

  /**
   * The tables for upper bounds: one that fits the CPU cache, unless {@link #links} does, and that.
   */
  private final List<RangeMaximum> boundTables;

  /** The greatest of each 2^{@link #bucketShift} forest edges, and then one of infinite weight. */
  private final EdgeList bucketEdges = new EdgeList();

  private final int bucketShift;

  ForestChecker(GraphResult forest, WeightRange range) {
    this.forest = forest;
    this.range = range;
    EdgeList edges = forest.getEdges();
    int reversedIndex = ParallelScan.findFirstIndex(edges.size, this::findReversedEdge);
    if (forest.hasIntegerIds() && reversedIndex < edges.size) {
      throw new InvalidResultException(
          "Result edge "
              + forest.describeEdge(reversedIndex)
              + " has a source greater than its target");
    }
    forest.requireSortedRows();
    vertices = new VertexIndex(edges, SLOTS_PER_EDGE);
    layout = ForestLayout.create(forest, vertices);
    links = new RangeMaximum(layout.links(), BLOCK_SHIFT);
    int coarseShift =
        Integer.SIZE - Integer.numberOfLeadingZeros(layout.links().length >> BUCKET_BITS);
    boundTables =
        coarseShift > BLOCK_SHIFT + 2
            ? List.of(new RangeMaximum(layout.links(), coarseShift), links)
            : List.of(links);
    bucketShift = Integer.SIZE - Integer.numberOfLeadingZeros(edges.size >> BUCKET_BITS);
    for (long start = 0; start < edges.size; start += 1L << bucketShift) {
      int last = (int) Math.min(edges.size, start + (1L << bucketShift)) - 1;
      bucketEdges.addEdge(edges.sources[last], edges.targets[last], edges.weights[last]);
    }
    bucketEdges.addEdge(0, 0, Double.POSITIVE_INFINITY);
  }

  private int findReversedEdge(int start, int end) {
    EdgeList edges = forest.getEdges();
    int index = start;
    while (index < end && edges.sources[index] <= edges.targets[index]) {
      index++;
    }
    return index;
  }

  @Override
  public Evidence scanInput(BatchInput input) {
    boolean[] foundInInput = new boolean[forest.getEdges().size];
    List<Scan> scans = ParallelScan.scanRecords(input, () -> new Scan(foundInInput));
    return Evidence.combineAll(scans.stream().map(Scan::getEvidence)).withFlags(foundInInput);
  }

  @Override
  public Report finishCheck(Evidence evidence) {
    forest.requireEdgesFound(evidence);
    EdgeList edges = forest.getEdges();
    return new Report(
        evidence.counts()[EdgeScan.EDGE_COUNT_INDEX],
        edges.size,
        forest.sumWeights(),
        (long) edges.size + layout.treeCount(),
        layout.treeCount());
  }

  private final class Scan extends EdgeScan {
    /** Threads only write true, and the end of the scan publishes their writes. */
    private final boolean[] foundInInput;

    private final EdgeList pathMaxima = new EdgeList();

    private int[] linkIndexes = new int[0];
    private int[] undecidedIndexes = new int[0];

    Scan(boolean[] foundInInput) {
      super(forest, range, vertices, layout.positions());
      this.foundInInput = foundInInput;
    }

    Evidence getEvidence() {
      return new Evidence(
          recordCount, new long[] {edgeCount}, new double[0], new double[0], new long[0], null);
    }

    @Override
    void checkEdges() {
      if (linkIndexes.length < edges.size) {
        linkIndexes = new int[sourceStates.length];
        undecidedIndexes = new int[sourceStates.length];
        pathMaxima.setCapacity(sourceStates.length);
      }
      for (int index = 0; index < edges.size; index++) {
        int first = Math.min(sourceStates[index], targetStates[index]);
        targetStates[index] ^= sourceStates[index] ^ first;
        sourceStates[index] = first;
        undecidedIndexes[index] = index;
      }
      int undecidedCount = edges.size;
      for (RangeMaximum table : boundTables) {
        findUpperBounds(table, undecidedCount);
        undecidedCount = keepUndecidedEdges(undecidedCount);
      }
      findPathMaxima(undecidedCount);
      undecidedCount = keepUndecidedEdges(undecidedCount);
      loadPathMaxima(undecidedCount);
      for (int undecided = 0; undecided < undecidedCount; undecided++) {
        checkEdge(undecidedIndexes[undecided], undecided);
      }
    }

    /** Most edges are greater than an upper bound of their path, which takes two table reads. */
    private void findUpperBounds(RangeMaximum table, int count) {
      for (int undecided = 0; undecided < count; undecided++) {
        int index = undecidedIndexes[undecided];
        linkIndexes[undecided] = table.getUpperBound(sourceStates[index], targetStates[index]);
      }
    }

    /** Drops the edges that are greater than the bucket of their {@link #linkIndexes}. */
    private int keepUndecidedEdges(int count) {
      int undecidedCount = 0;
      for (int undecided = 0; undecided < count; undecided++) {
        int index = undecidedIndexes[undecided];
        int bucket = Math.min(linkIndexes[undecided] >> bucketShift, bucketEdges.size - 1);
        long difference = subtractToBits(bucketEdges.weights[bucket], edges.weights[index]);
        if (difference == 0 && forest.hasOrderedIds()) {
          difference = bucketEdges.compareEdges(bucket, edges, index);
        }
        undecidedIndexes[undecidedCount] = index;
        linkIndexes[undecidedCount] = linkIndexes[undecided];
        undecidedCount += (int) (~difference >>> 63);
      }
      return undecidedCount;
    }

    /** Returns a number with the sign of the difference, which needs no branch. */
    private static long subtractToBits(double first, double second) {
      return Double.doubleToRawLongBits(first - second);
    }

    private void findPathMaxima(int undecidedCount) {
      int[] linkValues = layout.links();
      // Reading the end links first overlaps the cache misses of the scans.
      for (int undecided = 0; undecided < undecidedCount; undecided++) {
        int index = undecidedIndexes[undecided];
        linkIndexes[undecided] =
            Math.max(
                linkValues[sourceStates[index]], linkValues[Math.max(0, targetStates[index] - 1)]);
      }
      for (int undecided = 0; undecided < undecidedCount; undecided++) {
        int index = undecidedIndexes[undecided];
        linkIndexes[undecided] =
            Math.max(
                linkIndexes[undecided], links.getMaximum(sourceStates[index], targetStates[index]));
      }
    }

    private void loadPathMaxima(int undecidedCount) {
      EdgeList forestEdges = forest.getEdges();
      for (int undecided = 0; undecided < undecidedCount; undecided++) {
        int linkIndex = linkIndexes[undecided];
        if (linkIndex != ForestLayout.NO_LINK) {
          pathMaxima.sources[undecided] = forestEdges.sources[linkIndex];
          pathMaxima.targets[undecided] = forestEdges.targets[linkIndex];
          pathMaxima.weights[undecided] = forestEdges.weights[linkIndex];
        }
      }
    }

    private void checkEdge(int index, int undecided) {
      if (linkIndexes[undecided] == ForestLayout.NO_LINK) {
        throw new InvalidResultException(
            "The forest is not spanning: it does not connect the endpoints of input edge "
                + forest.describeEdge(edges.getEdge(index)));
      }
      int order = edges.compareEdges(index, pathMaxima, undecided);
      if (order == 0) {
        foundInInput[linkIndexes[undecided]] = true;
      } else if (edges.weights[index] <= pathMaxima.weights[undecided]
          && forest.compareWithResult(edges, index, linkIndexes[undecided]) < 0) {
        throw new InvalidResultException(
            "The forest is not minimum in (weight, lower id, higher id) order: input edge %s should replace %s"
                .formatted(
                    forest.describeEdge(edges.getEdge(index)),
                    forest.describeEdge(linkIndexes[undecided])));
      }
    }
  }
}
