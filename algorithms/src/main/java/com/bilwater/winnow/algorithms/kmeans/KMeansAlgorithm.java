package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.planning.KMeansParameters;
import com.bilwater.winnow.algorithms.kmeans.planning.KMeansPlanner;
import com.bilwater.winnow.algorithms.kmeans.planning.Schedule;
import com.bilwater.winnow.algorithms.kmeans.planning.SiteParameters;
import com.bilwater.winnow.algorithms.kmeans.points.CenterRuns;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.Parameter;
import com.bilwater.winnow.core.round.ResultCheck;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.List;
import java.util.Optional;

/**
 * k-means by capped k-means|| seeding (Bahmani, Moseley, Vattani, Kumar, Vassilvitskii 2012).
 *
 * <p>Seeding rounds sample a fixed maximum of candidates, one round finds each candidate's weight
 * and centroid, one task reduces those to k centers, spare rounds are Lloyd passes, and the last
 * round measures the centers. Searches are exact and sums are order-independent, so the output
 * depends only on the input, the parameters and the seed. Task memory is O(k x dimensions), and all
 * bounds hold in the worst case.
 */
public final class KMeansAlgorithm implements Algorithm {
  public KMeansAlgorithm() {}

  @Override
  public String getType() {
    return "kmeans";
  }

  @Override
  public int getVersion() {
    return 7;
  }

  @Override
  public InputShape getInputShape() {
    return InputShape.POINTS;
  }

  @Override
  public List<Parameter> getParameters() {
    return KMeansParameters.PARAMETERS;
  }

  @Override
  public List<SideColumn> listSideColumns(JobSpec spec, String name) {
    return SiteParameters.listSideColumns(name);
  }

  @Override
  public void validateSpec(JobSpec spec) {
    Parameter.checkDeclarations(this, spec);
    KMeansParameters.parseSpec(spec);
  }

  @Override
  public JobPlan planJob(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    Schedule schedule = Schedule.create(spec, statistics);
    CenterRuns.checkInitialCoordinate(
        Math.scalb(statistics.maxSideMagnitude(), schedule.space().coordinateExponent()),
        schedule.space());
    return new KMeansPlanner(schedule, limits).planJob(statistics.rowIdBytes());
  }

  @Override
  public JobProgram createProgram(
      JobSpec spec,
      InputStatistics statistics,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput) {
    Schedule schedule = Schedule.create(spec, statistics);
    if (spec.sideInput() != null) {
      schedule.parameters().checkInitialCenterCount(Runs.countRecords(sideInput));
    }
    return new KMeansProgram(
        new KMeansPlanner(schedule, limits), spec.seed(), statistics, input, sideInput);
  }

  @Override
  public Optional<String> findResultDefect(
      JobSpec spec, InputStatistics statistics, Step.Finish result) {
    ResultCheck check = new ResultCheck(result);
    check.checkRowCount(ResultTable.PRIMARY_NAME, KMeansParameters.parseSpec(spec).centerCount());
    check.checkCount(
        "the sum of point_count",
        result.internalCounts().getOrDefault(ReportTask.POINT_COUNT, 0L),
        statistics.recordCount());
    check.checkRowCount(KMeansParameters.ASSIGNMENT_TABLE, statistics.recordCount());
    return check.findDefect();
  }

  @Override
  public byte[] runTask(byte[] arguments, TaskContext context) {
    return RecordCodec.decode(KMeansTask.class, arguments).runTask(context);
  }
}
