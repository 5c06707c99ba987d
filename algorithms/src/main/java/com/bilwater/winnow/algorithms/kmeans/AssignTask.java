package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.points.CenterRuns;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointReader;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.RowSampler;
import com.bilwater.winnow.algorithms.kmeans.reclustering.Reclustering;
import com.bilwater.winnow.algorithms.kmeans.search.CachedSearch;
import com.bilwater.winnow.algorithms.kmeans.search.CenterCache;
import com.bilwater.winnow.algorithms.kmeans.search.CenterIndex;
import com.bilwater.winnow.algorithms.kmeans.totals.CellTotals;
import com.bilwater.winnow.algorithms.kmeans.totals.ExactSum;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The map task that assigns each row to its nearest broadcast center. It shuffles {@link
 * CellTotals} by range of centers. In the last round it returns the cost of its rows as an {@link
 * ExactSum}.
 *
 * @param rowStride one row in this many is used, selected by a {@link RowSampler}
 * @param source where the centers come from
 * @param listsAssignments whether to write an {@link AssignmentTable}; the scan then has one split
 */
record AssignTask(
    CellTotals.Format format,
    InputScan scan,
    int partitionSize,
    int rowStride,
    long hashKey,
    CenterSource source,
    boolean listsAssignments)
    implements KMeansTask {
  /** The partition of the shuffle run that has the centers; no reducer's range has this number. */
  static final int CENTER_PARTITION = Integer.MAX_VALUE;

  /**
   * The origin of a task's centers. If several reducers have weighed the candidates, every map task
   * of the next round reclusters them, with equal results. That saves a round.
   *
   * @param reclusteredCount k if the broadcast has candidates, or 0 if it has centers
   * @param shuffled whether this task passes the centers on to the reducers
   */
  record CenterSource(int reclusteredCount, boolean shuffled) {}

  private record SplitTotals(CellTotals cells, ExactSum cost) {}

  @Override
  public byte[] runTask(TaskContext context) {
    PointSet centers = loadCenters(context);
    CenterIndex index = scan.createIndex(context, format.space(), centers);
    // A cached search reorders the rows.
    CenterCache cache =
        !listsAssignments
                && CenterCache.isSuitable(
                    centers, Runs.countRecords(context.getInputs()) / rowStride)
            ? new CenterCache(context, centers)
            : null;
    AssignmentTable table =
        listsAssignments
            ? new AssignmentTable(context, format.space(), scan.buffers().batchRows())
            : null;
    List<SplitTotals> totals =
        scan.runSplits(
            context, split -> assignRows(split, centers, index.createSearch(split), cache, table));
    if (table != null) {
      table.flushRows();
    }
    CellTotals.combineTotals(context, totals.stream().map(SplitTotals::cells).toList())
        .writeShuffle(context, partitionSize);
    if (source.shuffled()) {
      CenterRuns.writePoints(
          context.startRun(OutputKind.SHUFFLE_STATE, CENTER_PARTITION),
          centers,
          position -> position,
          Integer.MAX_VALUE);
    }
    return ExactSum.encodeTotal(totals.stream().map(SplitTotals::cost).toList());
  }

  private PointSet loadCenters(TaskContext context) {
    Supplier<PointSet> broadcast = () -> CenterRuns.readBroadcast(context, format.space(), 0);
    return source.reclusteredCount() == 0
        ? broadcast.get()
        : Reclustering.findCenters(context, format.space(), source.reclusteredCount(), broadcast);
  }

  private SplitTotals assignRows(
      TaskContext split,
      PointSet centers,
      CenterIndex.Search index,
      @Nullable CenterCache cache,
      @Nullable AssignmentTable table) {
    CellTotals totals = new CellTotals(split.getMemory(), format, 0, centers.getCount());
    ExactSum cost = new ExactSum();
    Consumer<PointBatch> accumulator =
        searched -> {
          if (format.kind() != CellTotals.Kind.CENTROIDS) {
            if (!format.space().geographic()) {
              format.space().underflowCheck().resolveUnderflows(searched, centers);
            }
            cost.addProducts(searched.weights, searched.squaredDistances, searched.rowCount);
          }
          totals.addBatch(searched, centers);
        };
    RowSampler sampler = rowStride == 1 ? null : new RowSampler(rowStride, hashKey);
    try (PointReader reader =
        PointReader.openInputs(split, format.space(), scan.buffers(), sampler)) {
      PointBatch batch = reader.getBatch();
      if (cache != null) {
        CachedSearch search =
            new CachedSearch(cache, index, scan.buffers().batchRows(), accumulator);
        while (reader.readBatch()) {
          search.searchBatch(batch);
        }
        search.flushMisses();
      } else {
        while (reader.readBatch()) {
          index.findNearest(batch);
          accumulator.accept(batch);
          if (table != null) {
            table.writeRows(reader);
          }
        }
      }
    }
    return new SplitTotals(totals, cost);
  }
}
