package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.sites.Demand;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteOutput;
import com.bilwater.winnow.algorithms.kmeans.sites.SitePool;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteSearch;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteSpec;
import com.bilwater.winnow.algorithms.kmeans.sites.SwapTrial;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import org.jspecify.annotations.Nullable;

/**
 * The only reducer of a survey. It commits the {@link SiteOutput} of a {@link SiteSearch}.
 *
 * @param range all cells
 * @param maxPointCount the most cells that have a row
 * @param trial that of the preceding survey
 * @param last whether no further survey can follow
 */
record ChooseSitesTask(
    SiteSpec spec,
    SitePool.Broadcast broadcast,
    CenterRange range,
    int maxPointCount,
    @Nullable SwapTrial trial,
    boolean last)
    implements KMeansTask {
  /**
   * The task's summary.
   *
   * @param needsSurvey see {@link SiteSearch#chooseSites}
   * @param addedCount the sites that the previous result lacks
   */
  record Summary(boolean needsSurvey, int addedCount, @Nullable SwapTrial trial) {}

  @Override
  public byte[] runTask(TaskContext context) {
    TaskMemory memory = context.getMemory();
    SitePool pool = new SitePool(context, spec, broadcast);
    long poolBytes = memory.getAllocatedBytes();
    Demand demand = new Demand(memory, spec.space().dimensionCount(), maxPointCount);
    long demandBytes = memory.getAllocatedBytes();
    demand.addCells(pool, range.mergeTotals(context));
    memory.releaseTo(demandBytes);
    SiteSearch search = new SiteSearch(context, pool, demand);
    boolean needsSurvey = search.chooseSites(trial, last);
    memory.releaseTo(poolBytes);
    return RecordCodec.encode(
        Summary.class,
        new Summary(needsSurvey, SiteOutput.writeSites(context, pool), search.getTrial()));
  }
}
