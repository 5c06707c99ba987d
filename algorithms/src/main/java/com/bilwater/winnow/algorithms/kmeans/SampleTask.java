package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.points.CenterRuns;
import com.bilwater.winnow.algorithms.kmeans.points.KeyedIndexes;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointReader;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.search.CenterIndex;
import com.bilwater.winnow.algorithms.kmeans.seeding.DistanceBounds;
import com.bilwater.winnow.algorithms.kmeans.seeding.DistinctSample;
import com.bilwater.winnow.algorithms.kmeans.seeding.SampleFilter;
import com.bilwater.winnow.algorithms.kmeans.seeding.SampleSpec;
import com.bilwater.winnow.algorithms.kmeans.seeding.SampleSummary;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.function.Supplier;

/**
 * The map task of a seeding round. A row's priority is weight x squared distance to the nearest
 * candidate / u, where u in (0, 1] is a pseudorandom function of its row number. Any threshold t
 * then selects it with probability min(1, weight x squared distance / t), as in k-means||.
 *
 * <p>It writes its {@link DistinctSample} by descending priority and returns a {@link
 * SampleSummary}.
 */
record SampleTask(PointSpace space, InputScan scan, long hashKey, SampleSpec spec)
    implements KMeansTask {
  private static final int FIRST_PAGE_ROWS = 32;

  @Override
  public byte[] runTask(TaskContext context) {
    PointSet candidates = CenterRuns.readBroadcast(context, space, 0);
    int limit = Math.clamp(Runs.countRecords(context.getInputs()), 1, spec.size());
    DistinctSample sample =
        new DistinctSample(
            context.getMemory(), space.dimensionCount(), limit, spec.minPriority(), spec.coarse());
    CenterIndex index = scan.createIndex(context, space, candidates);
    Supplier<DistanceBounds> bounds = DistanceBounds.createSupplier(space, candidates, sample);
    scan.runSplits(context, split -> sampleRows(split, candidates, index, bounds.get(), sample));
    return writeSample(context, sample);
  }

  private DistinctSample sampleRows(
      TaskContext split,
      PointSet candidates,
      CenterIndex index,
      DistanceBounds bounds,
      DistinctSample sample) {
    double[] point = new double[space.dimensionCount()];
    SampleFilter filter = new SampleFilter(sample, bounds, space.weighted(), hashKey);
    CenterIndex.Search search = candidates.getCount() == 0 ? null : index.createSearch(split);
    try (PointReader reader = PointReader.openInputs(split, space, scan.buffers(), filter)) {
      PointBatch batch = reader.getBatch();
      while (reader.readBatch()) {
        if (search != null) {
          search.findNearest(batch);
          bounds.recordNearestCandidates(batch);
          sample.computePriorities(batch);
        }
        sample.offerBatch(batch, point);
      }
    }
    return sample;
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
