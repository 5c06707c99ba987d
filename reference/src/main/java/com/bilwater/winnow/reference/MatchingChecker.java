package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a result is a maximal matching: its pairs are disjoint, each is an input edge with
 * the lightest weight of its duplicates, and every input edge has a matched endpoint.
 *
 * <p>A matching is greedy by weight up to its least skipped edge, which is an input edge with no
 * endpoint in a pair that precedes or equals it. For K = max(4n, 65,536), weight order promises no
 * skipped edge in an input of at most K rows, and otherwise none among the 0.4 K to 0.7 K lightest
 * edges. This check uses the matched vertices for n, and requires K/5 edges, which a valid job
 * misses with a probability below 1e-12.
 *
 * <p>For m input edges and n matched vertices: one pass or rarely two, O(m + n) expected time and
 * O(n) memory.
 */
public final class MatchingChecker implements Checker {
  /**
   * Statistics of a valid matching.
   *
   * @param exactWeightOrder whether no edge is skipped; absent unless weight order is checked
   */
  public record Report(
      long inputEdgeCount,
      long pairCount,
      double totalWeight,
      @Nullable Boolean exactWeightOrder) {}

  static final double SLOTS_PER_PAIR = 5;

  private static final int UNMATCHED = -1;
  private static final int MAX_BUCKET_COUNT = 4096;
  private static final int SKIPPED_BUCKET_BITS = 18;

  /** The index in {@link Evidence#counts} of the first bucket's number of light edges. */
  private static final int FIRST_BUCKET_INDEX = EdgeScan.EDGE_COUNT_INDEX + 1;

  private final GraphResult matching;
  private final WeightRange range;
  private final boolean weightOrder;
  private final VertexIndex vertices;

  /** By vertex slot. */
  private final int[] pairIndexes;

  /** A sorted sample of the pairs' weights, which divides input edges into buckets. */
  private final double[] bucketWeights;

  MatchingChecker(GraphResult matching, WeightRange range, boolean weightOrder) {
    this.matching = matching;
    this.range = range;
    this.weightOrder = weightOrder;
    EdgeList pairs = matching.getEdges();
    vertices = new VertexIndex(pairs, SLOTS_PER_PAIR);
    pairIndexes = new int[vertices.getSlotCount()];
    Arrays.fill(pairIndexes, UNMATCHED);
    assignPairs(vertices.listSlots(pairs.sources, new int[pairs.size]));
    assignPairs(vertices.listSlots(pairs.targets, new int[pairs.size]));
    int step = pairs.size / MAX_BUCKET_COUNT + 1;
    bucketWeights =
        IntStream.range(0, pairs.size / step)
            .mapToDouble(index -> pairs.weights[index * step])
            .sorted()
            .distinct()
            .toArray();
  }

  private void assignPairs(int[] slots) {
    for (int index = 0; index < slots.length; index++) {
      if (pairIndexes[slots[index]] != UNMATCHED) {
        throw new InvalidResultException(
            "Result edge "
                + matching.describeEdge(index)
                + " has a vertex that is already matched");
      }
      pairIndexes[slots[index]] = index;
    }
  }

  @Override
  public Evidence scanInput(BatchInput input) {
    boolean[] foundInInput = new boolean[matching.getEdges().size];
    List<Scan> scans = ParallelScan.scanRecords(input, () -> new Scan(foundInInput));
    return Evidence.combineAll(scans.stream().map(Scan::getEvidence)).withFlags(foundInInput);
  }

  @Override
  public Report finishCheck(Evidence evidence) {
    matching.requireEdgesFound(evidence);
    if (weightOrder && evidence.recordCount() <= getGreedyRowLimit()) {
      Edge skippedEdge = evidence.leastEdge();
      if (skippedEdge != null) {
        throw createOrderFailure(skippedEdge);
      }
      matching.requireSortedRows();
    }
    EdgeList pairs = matching.getEdges();
    return new Report(
        evidence.counts()[EdgeScan.EDGE_COUNT_INDEX],
        pairs.size,
        matching.sumWeights(),
        weightOrder ? evidence.leastEdge() == null : null);
  }

  /** Requires K/5 edges before the least skipped edge of a large input. */
  @Override
  public void recheckInput(BatchInput input, Evidence evidence) {
    Edge skippedEdge = evidence.leastEdge();
    if (skippedEdge == null) {
      return;
    }
    long requiredCount = getGreedyRowLimit() / 5;
    long lighterBucketsCount =
        Arrays.stream(evidence.counts(), FIRST_BUCKET_INDEX, getCountIndex(skippedEdge.weight()))
            .sum();
    if (lighterBucketsCount < requiredCount && countEdgesUpTo(input, skippedEdge) < requiredCount) {
      throw createOrderFailure(skippedEdge);
    }
  }

  private long getGreedyRowLimit() {
    return Math.max(65_536, 8L * matching.getEdges().size);
  }

  /**
   * Returns an upper bound if the ids have no known order. No skipped edge precedes the least one,
   * so only its duplicates count, and those share a bucket.
   */
  private long countEdgesUpTo(BatchInput input, Edge limit) {
    LongAdder count = new LongAdder();
    AtomicLongArray skippedCounts = new AtomicLongArray(1 << SKIPPED_BUCKET_BITS);
    ParallelScan.scanRecords(
        input,
        () ->
            new EdgeScan(matching, range, vertices, pairIndexes) {
              @Override
              void checkEdges() {
                for (int index = 0; index < edges.size; index++) {
                  if (edges.weights[index] <= limit.weight()
                      && (!matching.hasOrderedIds()
                          || edges.getEdge(index).compareTo(limit) <= 0)) {
                    if (isSkipped(edges, index, sourceStates[index], targetStates[index])) {
                      Edge edge = edges.getEdge(index);
                      long hash =
                          VertexIndex.hashId(VertexIndex.hashId(edge.lowerId()) ^ edge.higherId());
                      skippedCounts.incrementAndGet(
                          (int) (hash >>> (Long.SIZE - SKIPPED_BUCKET_BITS)));
                    } else {
                      count.increment();
                    }
                  }
                }
              }
            });
    return count.sum()
        + IntStream.range(0, skippedCounts.length())
            .mapToLong(skippedCounts::get)
            .max()
            .orElseThrow();
  }

  private boolean isSkipped(EdgeList edges, int index, int sourcePair, int targetPair) {
    return precedesPair(edges, index, sourcePair) && precedesPair(edges, index, targetPair);
  }

  private boolean precedesPair(EdgeList edges, int index, int pairIndex) {
    return pairIndex == UNMATCHED || matching.compareWithResult(edges, index, pairIndex) < 0;
  }

  private InvalidResultException createOrderFailure(Edge skippedEdge) {
    return new InvalidResultException(
        ("The matching is not in weight order: it skips input edge %s for later ones. If the"
                + " job used --edge-order random or --maximize-pairs, give that option here too")
            .formatted(matching.describeEdge(skippedEdge)));
  }

  private int getCountIndex(double weight) {
    int position = Arrays.binarySearch(bucketWeights, weight);
    return FIRST_BUCKET_INDEX + (position >= 0 ? position : -position - 1);
  }

  private final class Scan extends EdgeScan {
    /** Threads only write true, and the end of the scan publishes their writes. */
    private final boolean[] foundInInput;

    /** The buckets count at least the edges that are no heavier than {@link #skippedEdge}. */
    private final long[] counts = new long[FIRST_BUCKET_INDEX + bucketWeights.length + 1];

    private @Nullable Edge skippedEdge;
    private double skippedWeight = Double.POSITIVE_INFINITY;

    Scan(boolean[] foundInInput) {
      super(matching, range, vertices, pairIndexes);
      this.foundInInput = foundInInput;
    }

    Evidence getEvidence() {
      counts[EDGE_COUNT_INDEX] = edgeCount;
      return new Evidence(
          recordCount, counts, new double[0], new double[0], new long[0], skippedEdge);
    }

    @Override
    void checkEdges() {
      for (int index = 0; index < edges.size; index++) {
        if (sourceStates[index] == targetStates[index]) {
          checkPair(index, sourceStates[index]);
        }
      }
      for (int index = 0; weightOrder && index < edges.size; index++) {
        if (edges.weights[index] <= skippedWeight) {
          checkLightEdge(index);
        }
      }
    }

    private void checkPair(int index, int pairIndex) {
      if (pairIndex == UNMATCHED) {
        throw new InvalidResultException(
            "The matching is not maximal: both endpoints of input edge %s are unmatched"
                .formatted(matching.describeEdge(edges.getEdge(index))));
      }
      double pairWeight = matching.getEdges().weights[pairIndex];
      if (edges.weights[index] < pairWeight) {
        throw new InvalidResultException(
            "Result edge %s has a lighter duplicate in the input, of weight %s"
                .formatted(matching.describeEdge(pairIndex), edges.weights[index]));
      }
      if (edges.weights[index] == pairWeight) {
        foundInInput[pairIndex] = true;
      }
    }

    private void checkLightEdge(int index) {
      counts[getCountIndex(edges.weights[index])]++;
      if (isSkipped(edges, index, sourceStates[index], targetStates[index])) {
        Edge edge = edges.getEdge(index);
        if (skippedEdge == null || edge.compareTo(skippedEdge) < 0) {
          skippedEdge = edge;
          skippedWeight = edge.weight();
        }
      }
    }
  }
}
