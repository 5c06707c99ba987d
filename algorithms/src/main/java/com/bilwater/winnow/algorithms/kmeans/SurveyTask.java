package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointReader;
import com.bilwater.winnow.algorithms.kmeans.search.CenterIndex;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteCells;
import com.bilwater.winnow.algorithms.kmeans.sites.SitePool;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteSpec;
import com.bilwater.winnow.algorithms.kmeans.totals.CellTotals;
import com.bilwater.winnow.core.round.TaskContext;

/** The map task that shuffles the {@link CellTotals} of the {@link SiteCells} of its rows. */
record SurveyTask(
    SiteSpec spec, SitePool.Broadcast broadcast, CellTotals.Format format, InputScan scan)
    implements KMeansTask {
  @Override
  public byte[] runTask(TaskContext context) {
    SitePool pool = new SitePool(context, spec, broadcast);
    SiteCells cells = new SiteCells(context, pool);
    CenterIndex index = scan.createIndex(context, spec.space(), pool.getPoints());
    CellTotals.combineTotals(
            context,
            scan.runSplits(
                context, split -> sumRows(split, pool, cells, index.createSearch(split))))
        .writeShuffle(context, spec.getCellCount());
    return new byte[0];
  }

  private CellTotals sumRows(
      TaskContext split, SitePool pool, SiteCells cells, CenterIndex.Search search) {
    CellTotals totals = new CellTotals(split.getMemory(), format, 0, spec.getCellCount());
    SiteCells.Search cellSearch = cells.createSearch(scan.buffers().batchRows());
    try (PointReader reader = PointReader.openInputs(split, spec.space(), scan.buffers(), null)) {
      PointBatch batch = reader.getBatch();
      while (reader.readBatch()) {
        search.findNearest(batch);
        totals.addBatch(batch, pool.getPoints(), cellSearch.findCells(batch));
      }
    }
    return totals;
  }
}
