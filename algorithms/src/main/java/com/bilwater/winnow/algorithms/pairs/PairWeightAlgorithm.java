package com.bilwater.winnow.algorithms.pairs;

import com.bilwater.winnow.algorithms.graph.DerivedInput;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.JobSpecBuilder;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.Parameter;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a graph algorithm use a statistic of each pair's rows instead of their minimum. That takes
 * one round before the algorithm's own, which sorts all rows by pair.
 */
public final class PairWeightAlgorithm extends DelegatingAlgorithm {
  private final Algorithm graphAlgorithm;

  public PairWeightAlgorithm(Algorithm graphAlgorithm) {
    super(graphAlgorithm);
    this.graphAlgorithm = graphAlgorithm;
  }

  @Override
  public int getVersion() {
    return 100 + graphAlgorithm.getVersion();
  }

  @Override
  public List<Parameter> getParameters() {
    return Stream.concat(graphAlgorithm.getParameters().stream(), PairOptions.PARAMETERS.stream())
        .toList();
  }

  @Override
  public int countValidatingRounds(JobSpec spec) {
    int roundCount = graphAlgorithm.countValidatingRounds(spec);
    return roundCount > 0 && PairOptions.parseParameters(spec.parameters(), true).needsRound()
        ? roundCount + 1
        : roundCount;
  }

  @Override
  public void validateSpec(JobSpec spec) {
    Parameter.checkDeclarations(this, spec);
    PairOptions.parseParameters(spec.parameters(), true);
    JobSpecBuilder graphSpec = spec.toBuilder();
    PairOptions.PARAMETERS.forEach(parameter -> graphSpec.removeParameter(parameter.name()));
    graphAlgorithm.validateSpec(graphSpec.build());
  }

  @Override
  public JobPlan planJob(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    PairPlan plan = findPlan(spec, statistics, limits);
    if (plan == null) {
      return graphAlgorithm.planJob(spec, statistics, limits);
    }
    String explanation =
        "--pair-weight and --direction-weight take 1 of the %d rounds".formatted(spec.maxRounds());
    return plan.prependRound(
        planRemainingRounds(
            getType(),
            spec.maxRounds() - 1,
            explanation,
            roundCount ->
                graphAlgorithm.planJob(
                    DerivedInput.markSpec(spec.withMaxRounds(roundCount)),
                    statistics,
                    plan.reserveStorage(limits))));
  }

  private static @Nullable PairPlan findPlan(
      JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    // An empty input has no row that shows whether it is weighted.
    boolean empty = statistics.recordCount() == 0;
    PairOptions options =
        PairOptions.parseParameters(spec.parameters(), empty || statistics.schema().weighted());
    return empty || !options.needsRound()
        ? null
        : PairPlan.createPlan(spec, options, statistics, limits);
  }

  @Override
  public JobProgram createProgram(
      JobSpec spec,
      InputStatistics statistics,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput) {
    PairPlan plan = findPlan(spec, statistics, limits);
    JobSpec graphSpec =
        plan == null ? spec : DerivedInput.markSpec(spec.withMaxRounds(spec.maxRounds() - 1));
    return new PairProgram(
        plan,
        limits,
        input,
        (graphLimits, edges) ->
            graphAlgorithm.createProgram(graphSpec, statistics, graphLimits, edges, sideInput));
  }

  @Override
  public byte[] runTask(byte[] arguments, TaskContext context) {
    switch (RecordCodec.decode(PairTask.class, arguments)) {
      case PairTask.Wrapped task -> {
        return graphAlgorithm.runTask(task.arguments(), context);
      }
      case SortTask task -> task.sortRows(context);
      case CombineTask task -> task.combinePairs(context);
    }
    return new byte[0];
  }
}
