package com.bilwater.winnow.algorithms.matching;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the window of each round of a matching: by weight while {@link WeightWindows} allows it,
 * and then by rank.
 *
 * <p>A rank schedule's bound holds for any graph, and far fewer edges are usually live. When the
 * rest is estimated to fit, the window is speculative: the round is the last if the map tasks'
 * counts confirm that, and otherwise matches only the scheduled window.
 */
final class WindowSequence {
  /** A split may write this multiple of its share of a speculative window. */
  private static final int MAX_TASK_SKEW = 4;

  /** The estimate of the live edges is high if the bound on the vertex count is. */
  private static final double ESTIMATE_TOLERANCE = 1.5;

  /**
   * One round's window.
   *
   * @param end the fraction of all ranks that is covered afterwards; 1 once every edge is
   */
  record Window(EdgeWindow edges, double end) {
    boolean isSpeculative() {
      return edges instanceof EdgeWindow.RankRange range && range.speculativeRows() > 0;
    }
  }

  private MatchingPlan plan;

  /** Present once the weights are sampled, unless one window holds all edges. */
  private @Nullable WeightWindows weights;

  /** Present once the windows are ranks. */
  private MatchingPlan.@Nullable RankPlan ranks;

  /** The ranks of the last matched window, as fractions of all. */
  private double start;

  private double end;
  private long windowEdgeCount;
  private double estimatedLiveEdges;
  private long unmatchedCount;

  WindowSequence(MatchingPlan plan) {
    this.plan = plan;
    unmatchedCount = plan.getSizes().graph().domain().maxVertexCount();
    ranks = plan.getOptions().prefersLightEdges() ? null : plan.getRankPlan();
    estimatedLiveEdges = Double.POSITIVE_INFINITY;
  }

  /** Sets the counts that define the weight windows, before the first one. */
  void setCounts(GraphCounts counts) {
    weights = counts.findWeightWindows();
    unmatchedCount = counts.vertexCount();
  }

  @Nullable WeightWindows getWeightWindows() {
    return weights;
  }

  /** Returns whether every window so far was one of the weight order. */
  boolean isInWeightOrder() {
    return ranks == null;
  }

  boolean coversAllEdges() {
    return end == 1;
  }

  /** Returns the most distinct edges of a rank window. */
  long getMaxRankEdges() {
    return Objects.requireNonNull(ranks).schedule().windowEdges();
  }

  /** Returns whether the window after {@code window} is sure to cover all remaining edges. */
  boolean precedesLastWindow(Window window) {
    return ranks != null && ranks.schedule().getWindowEnd(window.end()) == 1;
  }

  /** Returns the next window. One in weight order is the last unless it {@code hasLimit}. */
  Window chooseWindow(boolean hasLimit) {
    if (ranks == null) {
      return new Window(new EdgeWindow.LightEdges(), hasLimit ? 0 : 1);
    }
    WindowCostModel costModel = ranks.costModel();
    double nextEnd = ranks.schedule().getWindowEnd(end);
    if (nextEnd == 1
        || (end > 0
            && RankSchedule.getMaxRemainingEdges(start, end, windowEdgeCount)
                <= costModel.getMaxFinalEdges())) {
      return createRankWindow(1, 0);
    }
    if (plan.getOptions().listsUnmatched()
        || estimatedLiveEdges > ESTIMATE_TOLERANCE * costModel.getMaxSpeculativeEdges()) {
      return createRankWindow(nextEnd, 0);
    }
    TaskSizes sizes = plan.getSizes();
    long taskRows =
        MAX_TASK_SKEW * Math.ceilDiv(costModel.getMaxFinalEdges(), sizes.getSplitCount());
    return createRankWindow(nextEnd, Math.min(sizes.runCapacity(), taskRows));
  }

  private Window createRankWindow(double nextEnd, long speculativeRows) {
    long minRank = end == 0 ? Long.MIN_VALUE : RankOrder.getMaxRank(end) + 1;
    return new Window(
        new EdgeWindow.RankRange(minRank, RankOrder.getMaxRank(nextEnd), speculativeRows), nextEnd);
  }

  /**
   * Records that {@code window} had {@code edgeCount} edges, of which {@code pairCount} matched.
   *
   * @param liveSampleCount the sampled edges that are still live, after a window with a limit
   * @param roundCount the rounds that remain for further windows
   */
  void finishWindow(
      Window window, long edgeCount, long pairCount, long liveSampleCount, int roundCount) {
    double unmatchedFraction = 1 - 2.0 * pairCount / Math.max(1, unmatchedCount);
    unmatchedCount = Math.max(0, unmatchedCount - 2 * pairCount);
    start = end;
    end = window.end();
    windowEdgeCount = edgeCount;
    if (ranks != null) {
      // Assumes that the round matched the endpoints of a live edge independently.
      estimatedLiveEdges =
          edgeCount * (1 - end) / (end - start) * unmatchedFraction * unmatchedFraction;
      return;
    }
    if (end < 1
        && !Objects.requireNonNull(weights)
            .continuesByWeight(
                liveSampleCount, unmatchedCount, roundCount - plan.getUncountedRoundCount())) {
      estimatedLiveEdges = liveSampleCount / weights.getSampleRate();
      ranks = plan.planRanks(unmatchedCount, weights.boundLiveEdges(liveSampleCount), roundCount);
    }
  }

  /**
   * Continues with {@code newPlan}, and returns whether {@code roundCount} rounds still suffice.
   * Weight windows, and the rounds that they leave to ranks, suit every plan.
   */
  boolean replacePlan(MatchingPlan newPlan, int roundCount) {
    plan = newPlan;
    if (ranks == null) {
      return true;
    }
    RankSchedule schedule = ranks.schedule();
    ranks = plan.planRanks(schedule.vertexCount(), schedule.edgeCount(), 0);
    return ranks.schedule().countWindows(end, roundCount) <= roundCount;
  }
}
