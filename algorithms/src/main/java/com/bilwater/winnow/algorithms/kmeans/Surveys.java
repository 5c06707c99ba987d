package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.changes.ChangeOptions;
import com.bilwater.winnow.algorithms.kmeans.planning.SiteParameters;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteOutput;
import com.bilwater.winnow.algorithms.kmeans.sites.SitePool;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteSpec;
import com.bilwater.winnow.algorithms.kmeans.sites.SwapTrial;
import com.bilwater.winnow.algorithms.kmeans.totals.CellTotals;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.SideTable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The driver's state of the rounds that choose centers from a pool of sites. */
final class Surveys {
  private final SiteSpec spec;
  private final List<Run> sideRuns;
  private final SitePool.Broadcast broadcast;

  /** The {@link SiteOutput} of the latest survey, by partition. */
  private Map<Integer, List<Run>> output = Map.of();

  private int addedCount;
  private @Nullable SwapTrial trial;

  Surveys(SiteSpec spec, InputStatistics statistics, List<Run> sideInput) {
    this.spec = spec;
    List<Run> candidates = selectTable(statistics, sideInput, SiteParameters.CANDIDATES);
    List<Run> previous = selectTable(statistics, sideInput, ChangeOptions.PREVIOUS);
    sideRuns = Stream.concat(candidates.stream(), previous.stream()).toList();
    broadcast = new SitePool.Broadcast(candidates.size(), previous.size());
  }

  private static List<Run> selectTable(
      InputStatistics statistics, List<Run> sideInput, String name) {
    SideTable table = statistics.sideTables().get(name);
    return table == null ? List.of() : Runs.selectTable(sideInput, table);
  }

  SiteSpec getSpec() {
    return spec;
  }

  /** Returns the broadcast of the next survey; the first has the {@code newCenters}, if any. */
  List<Run> listBroadcast(List<Run> newCenters) {
    return Stream.concat(
            sideRuns.stream(), output.getOrDefault(SiteOutput.SITES, newCenters).stream())
        .toList();
  }

  KMeansTask createMapTask(CellTotals.Format format, InputScan scan) {
    return new SurveyTask(spec, broadcast, format, scan);
  }

  KMeansTask createReduceTask(CenterRange range, long rowCount, boolean last) {
    return new ChooseSitesTask(
        spec, broadcast, range, (int) Math.min(rowCount, range.end()), trial, last);
  }

  /** Keeps the output of a survey, and returns whether another one is useful. */
  boolean recordOutput(StageOutput reduceOutput) {
    output = Runs.groupByPartition(reduceOutput.runs());
    ChooseSitesTask.Summary summary =
        RecordCodec.decode(ChooseSitesTask.Summary.class, reduceOutput.summaries().getFirst());
    addedCount = summary.addedCount();
    trial = summary.trial();
    return summary.needsSurvey();
  }

  List<Run> getCenters() {
    return Objects.requireNonNull(output.get(SiteOutput.CENTERS));
  }

  Run getSites() {
    return Objects.requireNonNull(output.get(SiteOutput.SITES)).getFirst();
  }

  List<Run> getChanges() {
    return output.getOrDefault(SiteOutput.CHANGES, List.of());
  }

  ResultTable createChangeTable(List<Column> coordinates) {
    return new ResultTable(
        ChangeOptions.TABLE_NAME, SiteOutput.listChangeColumns(spec, coordinates), getChanges());
  }

  Map<String, Long> countChanges() {
    return ChangeOptions.createCounts(addedCount, Runs.countRecords(getChanges()) - addedCount);
  }
}
