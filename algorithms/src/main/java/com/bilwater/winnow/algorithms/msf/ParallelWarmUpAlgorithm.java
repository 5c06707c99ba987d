package com.bilwater.winnow.algorithms.msf;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Runs a small forest with the plan of a large one on workers of several cores, so that a worker's
 * warm-up compiles the multithreaded tasks. Threads that share uncompiled code contend for its
 * profile counters; see journal/msf-range-tasks.md. It is no job type of a cluster.
 */
public final class ParallelWarmUpAlgorithm extends DelegatingAlgorithm {
  public static final String TYPE = "parallel-msf";

  private static final int THREAD_COUNT = 2;
  private static final int RANGE_COUNT = 2;

  /** The share of the prefix before the second range, whose {@link BitmapJoiner} needs a giant. */
  private static final double JOINED_SHARE = 0.8;

  public ParallelWarmUpAlgorithm() {
    super(
        new MsfAlgorithm(ParallelWarmUpAlgorithm::choosePlan, ParallelWarmUpAlgorithm::choosePass));
  }

  private static MsfPlan choosePlan(MsfPlanner planner) {
    MsfPlan plan =
        Collections.max(
            planner.listPrefixPlans(),
            Comparator.comparing(
                candidate ->
                    (Operation.Select)
                        requireNonNull(candidate.prefix()).stages().getFirst().operation(),
                Comparator.comparingInt(Operation.Select::threadCount)
                    .thenComparing(Operation.Select::writesJoinRun)
                    .thenComparingLong(Operation.Select::prefixEdgeCount)));
    return new MsfPlan(
        enlargePass(lengthenJoinRuns(requireNonNull(plan.prefix()))),
        plan.wholeGraph().withCost(Double.MAX_VALUE),
        plan.limits(),
        plan.loadLimit());
  }

  private static Pass lengthenJoinRuns(Pass prefix) {
    Stage map = prefix.stages().getFirst();
    Operation.Select select = (Operation.Select) map.operation();
    long size = (long) (JOINED_SHARE * (double) select.prefixEdgeCount()) / map.taskCount();
    return prefix.withFirstStage(
        Stage.createSelect(
            select.withJoinRuns(
                select.writesJoinRun() ? List.of(size) : List.of(),
                map.groups().domain().isDense() ? 0 : Long.MAX_VALUE),
            map.groups(),
            prefix.recordCount(),
            map.taskCount()));
  }

  private static Pass choosePass(List<Pass> passes) {
    return enlargePass(
        Collections.max(
            passes,
            Comparator.comparingInt(pass -> pass.stages().getFirst().operation().threadCount())));
  }

  private static Pass enlargePass(Pass pass) {
    return pass.withRangeCount(RANGE_COUNT).withMinParallelRecords(0);
  }

  private static ClusterLimits addCores(ClusterLimits limits) {
    return new ClusterLimits(
        limits.workerCount(),
        limits.machineCount(),
        THREAD_COUNT * limits.workerCount(),
        limits.taskMemoryBytes(),
        limits.taskMemoryBytes() / THREAD_COUNT,
        limits.maxInputFraction());
  }

  @Override
  public String getType() {
    return TYPE;
  }

  @Override
  public JobPlan planJob(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    return super.planJob(spec, statistics, addCores(limits));
  }

  @Override
  public JobProgram createProgram(
      JobSpec spec,
      InputStatistics statistics,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput) {
    return super.createProgram(spec, statistics, addCores(limits), input, sideInput);
  }
}
