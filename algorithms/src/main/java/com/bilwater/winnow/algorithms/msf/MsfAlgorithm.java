package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.changes.ChangeOptions;
import com.bilwater.winnow.algorithms.changes.LinkSearch;
import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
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
 * The minimum spanning forest, by filtering (Lattanzi, Moseley, Suri, Vassilvitskii 2011).
 *
 * <p>Edges are ordered by (weight, lower id, higher id), which makes the forest unique, and the
 * result lists it in that order. It is therefore the same for every plan and seed. Each round
 * replaces subsets of the edges by their forests, until one task can merge the rest. A job with
 * many edges per vertex first contracts the forest of its lightest edges; see {@link MsfPlanner}.
 *
 * <p>No task reads more than max(L, 4n) edges of an earlier stage, where L edges fit its memory and
 * n bounds the vertex count. The last task needs at most 16 bytes per vertex. The bounds of a plan
 * hold for every degree distribution; see {@link Stage} and {@link VertexGroups}.
 */
public final class MsfAlgorithm implements Algorithm {
  public static final String COMPONENTS_TABLE = "components";

  private static final Parameter LIST_COMPONENTS =
      Parameter.createTableFlag(
          COMPONENTS_TABLE,
          "Forests: also list the component of each vertex, in NAME.components.csv.");

  private final Function<MsfPlanner, MsfPlan> planSelector;
  private final Function<List<Pass>, Pass> secondPassSelector;

  public MsfAlgorithm() {
    this(MsfPlanner::choosePlan);
  }

  /** Lets a test run a plan that the cost model would not choose. */
  MsfAlgorithm(Function<MsfPlanner, MsfPlan> planSelector) {
    this(planSelector, List::getFirst);
  }

  MsfAlgorithm(
      Function<MsfPlanner, MsfPlan> planSelector, Function<List<Pass>, Pass> secondPassSelector) {
    this.planSelector = planSelector;
    this.secondPassSelector = secondPassSelector;
  }

  @Override
  public String getType() {
    return "msf";
  }

  @Override
  public int getVersion() {
    return 6;
  }

  @Override
  public boolean acceptsSortedInput() {
    return true;
  }

  @Override
  public InputShape getInputShape() {
    return InputShape.EDGES;
  }

  @Override
  public @Nullable WeightLimits getWeightLimits(JobSpec spec, InputSchema schema) {
    return WeightRange.findLimits(spec, schema);
  }

  @Override
  public List<Parameter> getParameters() {
    return ChangeOptions.appendParameters(WeightRange.declareParameters(LIST_COMPONENTS));
  }

  @Override
  public List<SideColumn> listSideColumns(JobSpec spec, String name) {
    return LinkSearch.SIDE_COLUMNS;
  }

  @Override
  public void validateSpec(JobSpec spec) {
    Parameter.checkDeclarations(this, spec);
    ChangeOptions.parseThreshold(spec);
    WeightRange.parseParameters(spec.parameters());
  }

  @Override
  public JobPlan planJob(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    if (!ChangeOptions.hasPrevious(spec)) {
      return planForest(spec, statistics, limits);
    }
    JobPlan plan =
        DelegatingAlgorithm.planRemainingRounds(
            getType(),
            spec.maxRounds() - 1,
            "--previous takes 1 of the %d rounds".formatted(spec.maxRounds()),
            roundCount -> planForest(spec.withMaxRounds(roundCount), statistics, limits));
    return KeepLinksProgram.appendRound(plan, spec, statistics, limits);
  }

  private JobPlan planForest(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    if (statistics.schema().getTypes().contains(ColumnType.STRING)) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER, "id_type is string, but msf requires integer vertex ids");
    }
    for (String name : WeightRange.PARAMETER_NAMES) {
      if (spec.parameters().containsKey(name) && !statistics.schema().weighted()) {
        throw WeightRange.createMissingWeightsError(name, spec.parameters().get(name));
      }
    }
    JobPlan plan = planSelector.apply(new MsfPlanner(spec, statistics, limits)).toJobPlan();
    return LIST_COMPONENTS.parseFlag(spec.parameters())
        ? new ComponentPlanner(spec, statistics, limits).extendPlan(plan)
        : plan;
  }

  @Override
  public JobProgram createProgram(
      JobSpec spec,
      InputStatistics statistics,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput) {
    if (!ChangeOptions.hasPrevious(spec)) {
      return createForestProgram(spec, statistics, limits, input);
    }
    JobProgram forest =
        createForestProgram(spec.withMaxRounds(spec.maxRounds() - 1), statistics, limits, input);
    return new KeepLinksProgram(forest, spec, statistics, limits, input, sideInput);
  }

  private JobProgram createForestProgram(
      JobSpec spec, InputStatistics statistics, ClusterLimits limits, List<Run> input) {
    MsfPlanner planner = new MsfPlanner(spec, statistics, limits);
    boolean listsComponents = LIST_COMPONENTS.parseFlag(spec.parameters());
    // The tasks that list the components run beside the last pass.
    MsfProgram forest =
        new MsfProgram(
            planner,
            planSelector.apply(planner),
            secondPassSelector,
            !listsComponents,
            spec,
            statistics,
            input);
    return listsComponents
        ? new ComponentProgram(forest, new ComponentPlanner(spec, statistics, limits))
        : forest;
  }

  @Override
  public Optional<String> findResultDefect(
      JobSpec spec, InputStatistics statistics, Step.Finish result) {
    ResultCheck check = new ResultCheck(result);
    check.checkVertexCount(statistics);
    check.checkRowCount(
        ResultTable.PRIMARY_NAME,
        check.getCount(ResultCheck.VERTEX_COUNT) - check.getCount(MsfProgram.COMPONENT_COUNT));
    check.checkRowCount(COMPONENTS_TABLE, check.countListedVertices());
    return check.findDefect();
  }

  @Override
  public byte[] runTask(byte[] arguments, TaskContext context) {
    return switch (RecordCodec.decode(ForestJobTask.class, arguments)) {
      case MsfTask task -> runForestTask(task, context);
      case ComponentTask task -> task.listComponents(context);
      case LinkScanTask task -> task.search().scanInput(context, task.splits());
      case KeepLinksTask task -> task.writeForest(context);
    };
  }

  private static byte[] runForestTask(MsfTask task, TaskContext context) {
    return switch (task.operation()) {
      case Operation.Select select -> new SelectTask(task, select, context).selectEdges();
      case Operation.Scan scan -> new ForestTask(task, context).scanInputs(scan);
      case Operation.Merge merge -> new ForestTask(task, context).mergeInputs(merge);
      case Operation.SplitScan scan -> new ForestTask(task, context).scanSplits(scan);
    };
  }
}
