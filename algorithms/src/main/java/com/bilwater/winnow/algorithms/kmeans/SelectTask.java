package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.points.CenterRuns;
import com.bilwater.winnow.algorithms.kmeans.points.KeyedIndexes;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointReader;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.search.PointTree;
import com.bilwater.winnow.algorithms.kmeans.seeding.CostConcentration;
import com.bilwater.winnow.algorithms.kmeans.seeding.CostEstimate;
import com.bilwater.winnow.algorithms.kmeans.seeding.DistinctSample;
import com.bilwater.winnow.algorithms.kmeans.seeding.SampleSpec;
import com.bilwater.winnow.algorithms.kmeans.seeding.SampleSufficiency;
import com.bilwater.winnow.algorithms.kmeans.seeding.SampleSummary;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.ArrayList;
import java.util.List;

/**
 * The reduce task of a seeding round: it merges the samples, and commits the new candidates
 * together with the previous ones.
 *
 * <p>Each sorted run is cut into tiers by priority, and a tier is read only if the previous ones
 * did not fill the sample. The first has about 1.5 times the sample size for any number of map
 * tasks; the others are needed only when many tasks sampled the same points.
 *
 * @param estimatesConcentration whether to compute {@link Estimates#effectiveRowCount}
 * @param threshold the highest priority that a map task dropped
 * @param tierEnds the input index at which each tier ends
 * @param cutoffs for each tier, a bound on the priorities of the later tiers
 */
record SelectTask(
    PointSpace space,
    SampleSpec spec,
    int bufferBytes,
    boolean estimatesConcentration,
    double threshold,
    int[] tierEnds,
    double[] cutoffs)
    implements KMeansTask {
  private static final int TIER_COUNT = 3;
  private static final int TIER_GROWTH_BITS = 3;

  /** In a denser sample, the number of rows above a priority is not proportional to the cost. */
  private static final double MIN_ROWS_PER_POINT = 32;

  /**
   * The task's summary. The estimates apply only to unweighted input.
   *
   * @param cost unknown unless this is a first round that dropped points
   * @param threshold about the lowest priority that the round kept or would have kept
   * @param effectiveRowCount the estimate of {@link CostConcentration}, or infinity without one
   * @param endsSeeding whether the round kept a sample that makes the next one unnecessary
   */
  record Estimates(
      CostEstimate cost, double threshold, double effectiveRowCount, boolean endsSeeding) {}

  /** Creates the task for the output of {@link SampleTask}s, and appends its {@code inputs}. */
  static SelectTask create(
      PointSpace space,
      SampleSpec spec,
      int bufferBytes,
      boolean estimatesConcentration,
      StageOutput samples,
      List<Run> inputs) {
    List<SampleSummary> summaries = new ArrayList<>();
    double threshold = 0;
    for (byte[] summary : samples.summaries()) {
      summaries.add(RecordCodec.decode(SampleSummary.class, summary));
      threshold = Math.max(threshold, summaries.getLast().threshold());
    }
    int[] tierEnds = new int[TIER_COUNT];
    double[] cutoffs = new double[TIER_COUNT];
    long[] starts = new long[summaries.size()];
    for (int tier = 0; tier < TIER_COUNT; tier++) {
      if (tier < TIER_COUNT - 1) {
        cutoffs[tier] =
            SampleSummary.findCutoff(
                summaries, (spec.size() * 3L / 2 + 2) << (tier * TIER_GROWTH_BITS));
      }
      for (Run run : samples.runs()) {
        long end =
            Math.min(run.recordCount(), summaries.get(run.task()).getPrefixLength(cutoffs[tier]));
        if (end > starts[run.task()]) {
          inputs.add(run.slice(starts[run.task()], end - starts[run.task()]));
          starts[run.task()] = end;
        }
      }
      tierEnds[tier] = inputs.size();
    }
    return new SelectTask(
        space, spec, bufferBytes, estimatesConcentration, threshold, tierEnds, cutoffs);
  }

  @Override
  public byte[] runTask(TaskContext context) {
    PointSet candidates = CenterRuns.readBroadcast(context, space, spec.size());
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    DistinctSample sample =
        new DistinctSample(
            context.getMemory(), space.dimensionCount(), spec.size(), threshold, spec.coarse());
    double[] point = new double[space.dimensionCount()];
    for (int tier = 0;
        tier < TIER_COUNT && (tier == 0 || sample.getThreshold() < cutoffs[tier - 1]);
        tier++) {
      readTier(context, tier, sample, point);
      sample.trimPoints();
    }
    KeyedIndexes order = sample.sortPoints();
    boolean overflowed = sample.getThreshold() > spec.minPriority();
    double effectiveRowCount =
        estimatesConcentration
            ? CostConcentration.estimateRowCount(candidates, sample.getPoints(), order)
            : Double.POSITIVE_INFINITY;
    // Each point of a full uniform sample represents as many rows as the threshold.
    double rowsPerPoint =
        candidates.getCount() == 0 && !space.weighted() && overflowed ? sample.getThreshold() : 0;
    boolean endsSeeding =
        spec.keptCount() < spec.size()
            && overflowed
            && SampleSufficiency.isSufficient(candidates, sample.getPoints(), order);
    int keptCount =
        Math.min(sample.getPoints().getCount(), endsSeeding ? spec.size() : spec.keptCount());
    double keptThreshold =
        keptCount < spec.keptCount()
            ? spec.minPriority()
            : sample.getPoints().getWeight(order.getIndex(keptCount - 1));
    for (int position = 0; position < keptCount; position++) {
      candidates.addPoint(sample.getPoints().getPoint(order.getIndex(position), point), 1);
    }
    context.getMemory().releaseTo(allocatedBytes);
    PointTree tree = new PointTree(context, candidates);
    CenterRuns.writePoints(context, candidates, tree::getIndex);
    CostEstimate cost =
        rowsPerPoint < MIN_ROWS_PER_POINT
            ? CostEstimate.UNKNOWN
            : CostEstimate.create(candidates, tree, rowsPerPoint);
    return RecordCodec.encode(
        Estimates.class, new Estimates(cost, keptThreshold, effectiveRowCount, endsSeeding));
  }

  private void readTier(TaskContext context, int tier, DistinctSample sample, double[] point) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    RecordReader records =
        context.openInputs(
            tier == 0 ? 0 : tierEnds[tier - 1], tierEnds[tier], bufferBytes, Long.MAX_VALUE);
    try (PointReader reader = PointReader.openState(records, point.length)) {
      PointBatch batch = reader.getBatch();

      while (reader.readBatch()) {
        sample.offerBatch(batch, point);
      }
    }
    context.getMemory().releaseTo(allocatedBytes);
  }
}
