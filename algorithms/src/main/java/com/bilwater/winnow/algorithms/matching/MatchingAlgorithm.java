package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.changes.ChangeOptions;
import com.bilwater.winnow.algorithms.changes.LinkSearch;
import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.error.ParameterChecks;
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
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.WeightLimits;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Maximal matching by filtering (Lattanzi, Moseley, Suri, Vassilvitskii 2011) on rank prefixes.
 *
 * <p>The result equals the sequential greedy matching in one edge order, which the input and the
 * seed define: optionally by (weight, lower id, higher id) for as many {@link WeightWindows} as the
 * round limit allows, then any remaining edges in {@link RankOrder}. Each round sends the live
 * edges of the next part of that order to one task. It has at least half as many pairs as a maximum
 * matching. On request, an {@link AugmentingProgram} enlarges it.
 *
 * <p>For m edges on n vertices: O(log(m / n)) rounds of O(m) work. Task memory is a worst-case
 * bound. A task reads at most max(L, 4n) distinct edges, except with probability below 1e-9.
 */
public final class MatchingAlgorithm implements Algorithm {
  @Override
  public String getType() {
    return "matching";
  }

  @Override
  public int getVersion() {
    return 5;
  }

  @Override
  public InputShape getInputShape() {
    return InputShape.EDGES;
  }

  @Override
  public boolean hasDisjointResultEdges() {
    return true;
  }

  @Override
  public boolean needsUnseededVertexCount() {
    return true;
  }

  @Override
  public @Nullable WeightLimits getWeightLimits(JobSpec spec, InputSchema schema) {
    return WeightRange.findLimits(spec, schema);
  }

  @Override
  public List<Parameter> getParameters() {
    return ChangeOptions.appendParameters(MatchingOptions.PARAMETERS);
  }

  @Override
  public List<SideColumn> listSideColumns(JobSpec spec, String name) {
    return LinkSearch.SIDE_COLUMNS;
  }

  @Override
  public void validateSpec(JobSpec spec) {
    Parameter.checkDeclarations(this, spec);
    ChangeOptions.parseThreshold(spec);
    ParameterChecks.requireValid(
        !MatchingOptions.parseParameters(spec.parameters(), true).maximizesPairs()
            || !ChangeOptions.hasPrevious(spec),
        "maximize_pairs",
        true,
        "omitted with --previous, whose pairs it would replace");
  }

  @Override
  public JobPlan planJob(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    return new MatchingPlan(spec, statistics, limits).computeBounds();
  }

  @Override
  public JobProgram createProgram(
      JobSpec spec,
      InputStatistics statistics,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput) {
    Function<ClusterLimits, MatchingPlan> planner =
        planLimits -> new MatchingPlan(spec, statistics, planLimits);
    MatchingPlan plan = planner.apply(limits);
    MatchingProgram program =
        new MatchingProgram(plan, planner, statistics.schema().declaredVertexCount(), input);
    if (plan.getSearch() != null) {
      return new PairSearchProgram(
          program, plan, input, LinkSearch.selectLinks(statistics, sideInput));
    }
    JobProgram greedy =
        plan.mergesInTwoLevels() ? new TwoLevelMergeProgram(program, plan.getSizes()) : program;
    return plan.getOptions().maximizesPairs()
        ? new AugmentingProgram(greedy, plan, planner, input)
        : greedy;
  }

  @Override
  public Optional<String> findResultDefect(
      JobSpec spec, InputStatistics statistics, Step.Finish result) {
    ResultCheck check = new ResultCheck(result);
    check.checkVertexCount(statistics);
    long matchedCount =
        check.getCount(ResultCheck.VERTEX_COUNT) - check.getCount(MatchingProgram.UNMATCHED_COUNT);
    check.checkRowCount(ResultTable.PRIMARY_NAME, matchedCount / 2);
    check.checkRowCount(
        MatchingOptions.UNMATCHED_TABLE, check.countListedVertices() - matchedCount);
    return check.findDefect();
  }

  @Override
  public byte[] runTask(byte[] arguments, TaskContext context) {
    return RecordCodec.decode(MatchingTask.class, arguments).runTask(context);
  }
}
