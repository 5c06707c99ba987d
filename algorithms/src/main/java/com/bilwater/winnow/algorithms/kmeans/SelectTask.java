package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.TaskContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The reduce task of a seeding round: it merges the samples, and commits the new candidates
 * together with the previous ones.
 *
 * <p>Each sorted run is cut into tiers by priority, and a tier is read only if the previous ones
 * did not fill the sample. The first has about 1.5 times the sample size for any number of map
 * tasks; the others are needed only when many tasks sampled the same points.
 *
 * @param estimatesConcentration whether to return the {@link CostConcentration} as a double
 * @param threshold the highest priority that a map task dropped
 * @param tierEnds the input index at which each tier ends
 * @param cutoffs for each tier, a bound on the priorities of the later tiers
 */
record SelectTask(
    PointSpace space,
    int sampleSize,
    int bufferBytes,
    boolean estimatesConcentration,
    double threshold,
    int[] tierEnds,
    double[] cutoffs)
    implements KMeansTask {
  private static final int TIER_COUNT = 3;
  private static final int TIER_GROWTH_BITS = 3;

  /** Creates the task for the output of {@link SampleTask}s, and appends its {@code inputs}. */
  static SelectTask create(
      PointSpace space,
      int sampleSize,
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
                summaries, (sampleSize * 3L / 2 + 2) << (tier * TIER_GROWTH_BITS));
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
        space, sampleSize, bufferBytes, estimatesConcentration, threshold, tierEnds, cutoffs);
  }

  @Override
  public byte[] runTask(TaskContext context) {
    PointSet candidates = CenterRuns.readBroadcast(context, space, sampleSize);
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    DistinctSample sample =
        new DistinctSample(context.getMemory(), space.dimensionCount(), sampleSize, threshold);
    double[] point = new double[space.dimensionCount()];
    for (int tier = 0;
        tier < TIER_COUNT && (tier == 0 || sample.getThreshold() < cutoffs[tier - 1]);
        tier++) {
      readTier(context, tier, sample, point);
      sample.trimPoints();
    }
    KeyedIndexes order = sample.sortPoints();
    ByteBuffer summary = ByteBuffer.allocate(estimatesConcentration ? Double.BYTES : 0);
    if (estimatesConcentration) {
      summary.putDouble(CostConcentration.estimateRowCount(candidates, sample.getPoints(), order));
    }
    for (int position = 0; position < sample.getPoints().getCount(); position++) {
      candidates.addPoint(sample.getPoints().getPoint(order.getIndex(position), point), 1);
    }
    context.getMemory().releaseTo(allocatedBytes);
    CenterRuns.writeInSpatialOrder(context, candidates);
    return summary.array();
  }

  private void readTier(TaskContext context, int tier, DistinctSample sample, double[] point) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    RecordReader records =
        context.openInputs(
            tier == 0 ? 0 : tierEnds[tier - 1], tierEnds[tier], bufferBytes, Long.MAX_VALUE);
    try (PointReader reader = PointReader.openState(records, point.length)) {
      PointBatch batch = reader.getBatch();
      Arrays.fill(batch.squaredDistances, 1);
      while (reader.readBatch()) {
        sample.offerBatch(batch, point);
      }
    }
    context.getMemory().releaseTo(allocatedBytes);
  }
}
