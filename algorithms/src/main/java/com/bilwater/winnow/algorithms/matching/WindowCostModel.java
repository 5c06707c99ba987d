package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.core.job.NetworkModel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses the rank windows with the smallest estimated time. Smaller windows leave less work for
 * the one greedy task, but take more rounds. journal/matching-rounds.md has the measurements.
 *
 * <p>In a random graph of mean degree d, one in x = 1 + dp vertices is unmatched after the prefix p
 * of the ranks, and one in x^2 edges is live. The windows' live edges have the smallest sum if
 * consecutive ends satisfy x'' = x' (1 + (x' / x)^2) / 2, so only the first end is searched for.
 */
final class WindowCostModel {
  private static final double SCAN_EDGE_NANOSECONDS = 6;
  private static final double MERGE_EDGE_NANOSECONDS = 15;
  private static final double EDGE_BYTES = 8;
  private static final double SPARSE_EDGE_FACTOR = 3;
  private static final double SPARSE_VERTEX_NANOSECONDS = 25;

  /** Some graphs need every planned window, so each costs this fraction of a round. */
  private static final double PLANNED_WINDOW_COST = 0.25;

  private static final double FIRST_END_RATIO = 0.9;
  private static final int FIRST_END_COUNT = 80;
  private static final int MAX_EXPECTED_WINDOW_COUNT = 6;

  private final TaskSizes sizes;
  private final RankSchedule widest;
  private final double fetchNanoseconds;
  private final double roundNanoseconds;
  private final double edgeNanoseconds;

  WindowCostModel(TaskSizes sizes, RankSchedule widest, long recordCount, NetworkModel network) {
    this.sizes = sizes;
    this.widest = widest;
    // Requests for large pages from nearby workers overlap the merge.
    fetchNanoseconds =
        NetworkModel.REQUEST_NANOS * (sizes.hasSmallPages() ? 1 : network.getDistantShare());
    boolean dense = sizes.graph().hasDenseIds();
    roundNanoseconds =
        network.estimateRoundNanos()
            + network.estimateDispatchNanos(sizes.mapTaskCount())
            + network.estimateHandshakeNanos(sizes.mapTaskCount())
            + SCAN_EDGE_NANOSECONDS * recordCount / sizes.getSplitCount()
            + (dense ? 0 : SPARSE_VERTEX_NANOSECONDS * widest.vertexCount());
    edgeNanoseconds =
        (MERGE_EDGE_NANOSECONDS
                + network.getDistantShare() * network.estimateTransferNanos(EDGE_BYTES))
            * (dense ? 1 : SPARSE_EDGE_FACTOR);
  }

  /** Returns the most remaining live edges that are matched sooner in one window than in two. */
  long getMaxFinalEdges() {
    return BinarySearch.findLargest(
        widest.windowEdges(),
        edges -> estimateWindowNanoseconds((double) edges) <= 3 * roundNanoseconds);
  }

  /** Returns the most live edges with which a speculative window is expected to succeed. */
  double getMaxSpeculativeEdges() {
    return Math.min(
        (double) getMaxFinalEdges(), 0.75 * sizes.getSplitCount() * sizes.runCapacity());
  }

  /** Returns the fastest schedule that {@code fitsRoundLimit}, or else the widest. */
  RankSchedule chooseSchedule(Predicate<RankSchedule> fitsRoundLimit) {
    double maxSpeculativeEdges = getMaxSpeculativeEdges();
    RankSchedule best = widest;
    double bestNanoseconds = Double.POSITIVE_INFINITY;
    for (int step = 0; step < FIRST_END_COUNT; step++) {
      List<Double> ends = new ArrayList<>();
      double start = 0;
      double end = widest.getWindowEnd(0) * StrictMath.pow(FIRST_END_RATIO, step);
      double elapsedNanoseconds = 0;
      while (start < 1 && ends.size() < MAX_EXPECTED_WINDOW_COUNT) {
        double remainingEdges = estimateLiveEdges(start, 1);
        double nanoseconds =
            elapsedNanoseconds
                + estimateWindowNanoseconds(remainingEdges)
                + PLANNED_WINDOW_COST
                    * roundNanoseconds
                    * widest.withPreferredEnds(ends).countWindows(0, MatchingPlan.MAX_WINDOW_COUNT);
        if (nanoseconds < bestNanoseconds
            && (widest.getWindowEnd(start) == 1 || remainingEdges <= maxSpeculativeEdges)
            && fitsRoundLimit.test(widest.withPreferredEnds(ends))) {
          best = widest.withPreferredEnds(ends);
          bestNanoseconds = nanoseconds;
        }
        elapsedNanoseconds += estimateWindowNanoseconds(estimateLiveEdges(start, end));
        ends.add(end);
        double nextEnd = Math.min(widest.getWindowEnd(end), computeBalancedEnd(start, end));
        start = end;
        end = nextEnd;
      }
    }
    return best;
  }

  private double getMeanDegree() {
    return 2.0 * widest.edgeCount() / Math.max(1, widest.vertexCount());
  }

  private double estimateVerticesPerUnmatched(double prefix) {
    return 1 + getMeanDegree() * prefix;
  }

  private double estimateLiveEdges(double start, double end) {
    double ratio = estimateVerticesPerUnmatched(start);
    return (end - start) * widest.edgeCount() / (ratio * ratio);
  }

  /** Returns the best end of the window after the one from {@code start} to {@code end}. */
  private double computeBalancedEnd(double start, double end) {
    double ratio = estimateVerticesPerUnmatched(end) / estimateVerticesPerUnmatched(start);
    return end + (end - start) * ratio * (ratio + 1) / 2;
  }

  private double estimateWindowNanoseconds(double liveEdges) {
    return roundNanoseconds
        + liveEdges * edgeNanoseconds
        + sizes.estimateFetchCount(liveEdges) * fetchNanoseconds;
  }
}
