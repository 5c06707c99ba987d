package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Arrays;

/**
 * The map task of a seeding round. A row's priority is weight x squared distance to the nearest
 * candidate / u, where u in (0, 1] is a hash of its row number. Any threshold t then selects it
 * with probability min(1, weight x squared distance / t), as in k-means||.
 *
 * <p>It writes its {@link DistinctSample} by descending priority and returns a {@link
 * SampleSummary}.
 */
record SampleTask(PointSpace space, PointReader.Buffers buffers, long hashKey, int sampleSize)
    implements KMeansTask {
  private static final int FIRST_PAGE_ROWS = 32;

  /** With fewer rows per sampled point, a {@link SampleFilter} keeps most rows. */
  private static final long MIN_FILTER_RATIO = 20;

  @Override
  public byte[] runTask(TaskContext context) {
    PointSet candidates = CenterRuns.readBroadcast(context, space, 0);
    long rowCount = Runs.countRecords(context.getInputs());
    DistinctSample sample =
        new DistinctSample(
            context.getMemory(), space.dimensionCount(), Math.clamp(rowCount, 1, sampleSize), 0);
    double[] point = new double[space.dimensionCount()];
    try (PointReader reader = PointReader.openInputs(context, space, buffers)) {
      CenterIndex index =
          candidates.getCount() == 0
              ? null
              : new CenterIndex(context, candidates, space.geographic());
      boolean selective =
          index != null
              && point.length <= CenterGrid.MAX_DIMENSION_COUNT
              && rowCount > MIN_FILTER_RATIO * sampleSize;
      SampleFilter filter = selective ? new SampleFilter(candidates) : null;
      PointBatch batch = reader.getBatch();
      Arrays.fill(batch.squaredDistances, 1);
      while (reader.readBatch()) {
        randomizeWeights(batch, reader.getFirstRow());
        if (filter != null) {
          filter.filterRows(batch, sample.getThreshold());
        }
        if (index != null) {
          index.findNearest(batch);
        }
        if (filter != null) {
          filter.recordNearest(batch);
        }
        sample.offerBatch(batch, point);
      }
    }
    return writeSample(context, sample);
  }

  private void randomizeWeights(PointBatch batch, long firstRow) {
    if (!space.weighted()) {
      Arrays.fill(batch.weights, 1);
    }
    for (int row = 0; row < batch.rowCount; row++) {
      batch.weights[row] /=
          (double) ((Hashing.hashLong(hashKey, firstRow + row) >>> 1) | 1) * 0x1p-63;
    }
  }

  private static byte[] writeSample(TaskContext context, DistinctSample sample) {
    KeyedIndexes order = sample.sortPoints();
    PointSet points = sample.getPoints();
    CenterRuns.writePoints(
        context.startRun(OutputKind.SHUFFLE_STATE, 0), points, order::getIndex, FIRST_PAGE_ROWS);
    SampleSummary summary =
        SampleSummary.create(
            sample.getThreshold(),
            points.getCount(),
            position -> points.getWeight(order.getIndex(position)));
    return RecordCodec.encode(SampleSummary.class, summary);
  }
}
