package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.algorithms.graph.WeightSum;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.ResultCheck;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes the passes of an {@link MsfPlan}. The result is the concatenation of their forests. */
final class MsfProgram implements JobProgram {
  static final String COMPONENT_COUNT = "component_count";

  private final InputStatistics statistics;
  private final List<Run> input;
  private final JobSpec spec;
  private final boolean endsIfSpanning;
  private PassSelector passSelector;
  private Pass wholeGraph;
  private int slotCount;
  private PassProgram program;
  private int finishedRoundCount;
  private PrefixResult prefix = PrefixResult.NONE;

  /**
   * The part of the result that the finished passes contribute, and the labels of its components.
   */
  private record PrefixResult(
      List<Run> forest,
      BigInteger weight,
      long vertexCount,
      List<Run> labels,
      Scope.@Nullable Contraction contraction) {
    static final PrefixResult NONE =
        new PrefixResult(List.of(), BigInteger.ZERO, 0, List.of(), null);
  }

  /** See {@link PassSelector} for {@code selector} and {@code endsIfSpanning}. */
  MsfProgram(
      MsfPlanner planner,
      MsfPlan plan,
      Function<List<Pass>, Pass> selector,
      boolean endsIfSpanning,
      JobSpec spec,
      InputStatistics statistics,
      List<Run> input) {
    this.statistics = statistics;
    this.input = input;
    this.spec = spec;
    this.endsIfSpanning = endsIfSpanning;
    passSelector = new PassSelector(planner, plan, selector, endsIfSpanning);
    wholeGraph = plan.wholeGraph();
    slotCount = plan.limits().slotCount();
    program = createPassProgram(Objects.requireNonNullElse(plan.prefix(), plan.wholeGraph()));
  }

  @Override
  public Step planFirstStep() {
    return input.isEmpty()
        ? createResult(List.of(), 0, BigInteger.ZERO)
        : createRound(program.planMapTasks(input));
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    return program.planReduceTasks(mapOutput);
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    finishedRoundCount++;
    StageOutput output = program.isReducing() ? reduceOutput : mapOutput;
    if (!program.isFinished()) {
      return createRound(program.planNextStage(output));
    }
    if (output.summaries().isEmpty() && prefix.contraction() != null && program.isPartial()) {
      // No edge of the extension lies between two components.
      return startPass(
          passSelector.selectPass(prefix.contraction(), program.getEnd(), finishedRoundCount));
    }
    if (output.summaries().isEmpty()) {
      // Either no row is an edge, or the lightest edge has very many duplicates, and the prefix is
      // empty; or its forest spans the graph.
      return prefix.forest().isEmpty()
          ? startPass(wholeGraph)
          : createResult(List.of(), prefix.vertexCount(), BigInteger.ZERO);
    }
    List<MsfTask.Summary> summaries =
        output.summaries().stream()
            .map(bytes -> RecordCodec.decode(MsfTask.Summary.class, bytes))
            .toList();
    MsfTask.Summary summary = summaries.getLast();
    List<Run> forest = output.getRuns(OutputKind.ROUND_RECORDS);
    BigInteger weight =
        summaries.stream()
            .map(range -> new BigInteger(range.exactWeight()))
            .reduce(BigInteger.ZERO, BigInteger::add);
    if (!program.isPartial() || (endsIfSpanning && spansAllIds(forest))) {
      return createResult(forest, summary.vertexCount(), weight);
    }
    if (program.isPrefix()) {
      passSelector.offerExtensions(program.getExtensions(), program.getPrefixFraction());
    }
    Pass nextPass =
        passSelector.selectPass(
            Objects.requireNonNull(summary.contraction()), program.getEnd(), finishedRoundCount);
    if (nextPass.scope() instanceof Scope.Contraction) {
      prefix =
          new PrefixResult(
              concatenateRuns(prefix.forest(), forest),
              prefix.weight().add(weight),
              summary.vertexCount(),
              output.getRuns(OutputKind.ROUND_STATE),
              summary.contraction());
    }
    return startPass(nextPass);
  }

  /** Returns whether the forest with {@code lastForest} is a tree on the whole id range. */
  private boolean spansAllIds(List<Run> lastForest) {
    return Runs.countRecords(prefix.forest()) + Runs.countRecords(lastForest) + 1
        == VertexDomain.create(statistics).getIdCount();
  }

  @Override
  public Optional<Step> replanRounds(ClusterLimits limits) {
    MsfPlanner planner = new MsfPlanner(spec, statistics, limits);
    slotCount = limits.slotCount();
    int roundCount = spec.maxRounds() - finishedRoundCount;
    long retainedRecords = 2 * Runs.countRecords(prefix.forest());
    if (program.isScanning() || (program.isPartial() && !program.isPrefix())) {
      return replanSecondPass(planner, roundCount, retainedRecords);
    }
    if (!program.replanMerges(planner, retainedRecords)
        || program.countRemainingRounds() > roundCount) {
      return Optional.empty();
    }
    if (program.isPrefix()) {
      Optional<MsfPlan> fallback =
          planner.findSinglePassPlan(
              roundCount - program.countRemainingRounds(),
              2 * Runs.countRecords(program.getStageInput()));
      if (fallback.isEmpty()) {
        return Optional.empty();
      }
      wholeGraph = fallback.get().wholeGraph();
      passSelector = new PassSelector(planner, fallback.get(), List::getFirst, endsIfSpanning);
    }
    return Optional.of(createRound(program.repeatStage()));
  }

  private Optional<Step> replanSecondPass(
      MsfPlanner planner, int roundCount, long retainedRecords) {
    Optional<Pass> contracted =
        Optional.ofNullable(prefix.contraction())
            .flatMap(
                contraction ->
                    planner.findContractedPass(contraction, roundCount, retainedRecords));
    if (contracted.isPresent()) {
      return contracted.map(this::startPass);
    }
    prefix = PrefixResult.NONE;
    return planner.findSinglePassPlan(roundCount, 0).map(MsfPlan::wholeGraph).map(this::startPass);
  }

  private PassProgram createPassProgram(Pass pass) {
    return new PassProgram(pass, spec, statistics, slotCount);
  }

  @Override
  public Optional<ResultTable> findContinuedTable() {
    return program.isPartial() && program.isFinished()
        ? Optional.of(createPrefixTable())
        : Optional.empty();
  }

  PassProgram getPass() {
    return program;
  }

  /**
   * If the latest stage is the job's last, returns edges with the same columns that have all
   * vertices and components of the input. Otherwise returns no runs.
   */
  List<Run> getSpanningRuns() {
    if (!program.isFinished() || program.isPartial()) {
      return List.of();
    }
    List<Run> runs = program.getStageInput();
    return runs.equals(input) ? input : concatenateRuns(prefix.forest(), runs);
  }

  private Step startPass(Pass pass) {
    program = createPassProgram(pass);
    return createRound(program.planMapTasks(input));
  }

  private Step createRound(List<TaskPlan> tasks) {
    return new Step.Round(
        program.getRoundName(),
        tasks,
        prefix.labels(),
        concatenateRuns(prefix.forest(), prefix.labels()),
        List.of(createPrefixTable()));
  }

  /** A graph whose prefix has joined most ids of its range is expected to be connected. */
  private ResultTable createPrefixTable() {
    Scope.Contraction contraction = prefix.contraction();
    ResultTable table = createTable(prefix.forest());
    return contraction != null && ExtensionPlanner.supportsContraction(contraction)
        ? table.withExpectedRowCount(contraction.domain().getIdCount() - 1)
        : table;
  }

  private static ResultTable createTable(List<Run> forest) {
    return new ResultTable(ResultTable.PRIMARY_NAME, EdgeWriter.getColumns(true), forest);
  }

  private static List<Run> concatenateRuns(List<Run> first, List<Run> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private Step createResult(List<Run> lastForest, long seenVertexCount, BigInteger lastWeight) {
    List<Run> forest = concatenateRuns(prefix.forest(), lastForest);
    long vertexCount = Math.max(seenVertexCount, statistics.schema().declaredVertexCount());
    Map<String, Long> counts = new TreeMap<>();
    counts.put(ResultCheck.VERTEX_COUNT, vertexCount);
    counts.put(COMPONENT_COUNT, vertexCount - Runs.countRecords(forest));
    // A header may declare vertices whose ids are in no row.
    if (vertexCount > seenVertexCount) {
      counts.put(ResultCheck.UNLISTED_COUNT, vertexCount - seenVertexCount);
    }
    return new Step.Finish(
        List.of(createTable(forest)),
        new ResultMetrics(
            counts,
            Map.of("total_weight", WeightSum.roundSum(prefix.weight().add(lastWeight))),
            Map.of()));
  }
}
