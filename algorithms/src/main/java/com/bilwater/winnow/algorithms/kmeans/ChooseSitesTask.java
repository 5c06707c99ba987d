package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.sites.Demand;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteOutput;
import com.bilwater.winnow.algorithms.kmeans.sites.SitePool;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteSearch;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteSpec;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;

/**
 * The only reducer of a survey. It commits the {@link SiteOutput} of a {@link SiteSearch}.
 *
 * @param range all cells
 * @param maxPointCount the most cells that have a row
 */
record ChooseSitesTask(
    SiteSpec spec, SitePool.Broadcast broadcast, CenterRange range, int maxPointCount)
    implements KMeansTask {
  /**
   * The task's summary.
   *
   * @param needsSurvey see {@link SiteSearch#chooseSites}
   * @param addedCount the sites that the previous result lacks
   */
  record Summary(boolean needsSurvey, int addedCount) {}

  @Override
  public byte[] runTask(TaskContext context) {
    TaskMemory memory = context.getMemory();
    SitePool pool = new SitePool(context, spec, broadcast);
    long poolBytes = memory.getAllocatedBytes();
    Demand demand = new Demand(memory, spec.space().dimensionCount(), maxPointCount);
    long demandBytes = memory.getAllocatedBytes();
    demand.addCells(pool, range.mergeTotals(context));
    memory.releaseTo(demandBytes);
    boolean needsSurvey = new SiteSearch(context, pool, demand).chooseSites();
    memory.releaseTo(poolBytes);
    return RecordCodec.encode(
        Summary.class, new Summary(needsSurvey, SiteOutput.writeSites(context, pool)));
  }
}
