package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a job first contracts the forest of a weight prefix, and plans its passes.
 *
 * <p>A prefix has no worst-case guarantee, so a job has one only if a pass over the whole graph can
 * still follow it within the round limit and the cluster's storage.
 */
final class MsfPlanner {
  /** The sizes of a prefix, in edges per vertex; journal/msf-parallel-merges.md compares others. */
  private static final List<Integer> PREFIX_DEGREES = List.of(2, 3);

  /** Each edge per vertex of a prefix is expected to divide the component count by this. */
  private static final double EXPECTED_CONTRACTION = 5;

  private static final long MIN_VERTICES_OF_SMALLER_PREFIX = 4_000_000;

  private static final double SKETCH_MARGIN = 1.06;

  /** Loading is expected to sort an input with this many weighted edges per core. */
  private static final long MIN_SORTED_RECORDS_PER_SLOT = 2_000_000;

  /** The rounds after a prefix that two extensions and a last pass of two rounds take. */
  private static final int PREFERRED_LATER_ROUND_COUNT = 4;

  private final JobSpec spec;
  private final ClusterLimits limits;
  private final long recordCount;
  private final VertexDomain domain;
  private final boolean expectsExtensions;
  private final PassPlanner wholeGraphPlanner;

  /**
   * Most plans differ only in the stages of their prefix, on which its contraction does not depend.
   */
  private final Map<List<?>, Double> laterCosts = new HashMap<>();

  MsfPlanner(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    domain = VertexDomain.create(statistics);
    if (domain.maxVertexCount() > VertexTable.MAX_SPARSE_VERTEX_COUNT) {
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "Input has up to %d vertices, but the limit is %d"
              .formatted(domain.maxVertexCount(), VertexTable.MAX_SPARSE_VERTEX_COUNT));
    }
    this.spec = spec;
    this.limits = limits;
    recordCount = statistics.recordCount();
    expectsExtensions =
        statistics.schema().weighted()
            && ExtensionPlanner.supportsDomain(domain)
            && domain.maxVertexCount() >= MIN_VERTICES_OF_SMALLER_PREFIX
            && recordCount / limits.slotCount() >= MIN_SORTED_RECORDS_PER_SLOT;
    wholeGraphPlanner = createPassPlanner(new Scope.WholeGraph());
  }

  long getRecordCount() {
    return recordCount;
  }

  ClusterLimits getLimits() {
    return limits;
  }

  /**
   * Returns the plan with the lowest expected cost.
   *
   * @throws WinnowException if no plan fits the memory or the round limit
   */
  MsfPlan choosePlan() {
    Pass wholeGraph = wholeGraphPlanner.choosePass(spec.maxRounds());
    Stream<MsfPlan> prefixPlans =
        listPrefixes()
            .filter(this::isWorthPlanning)
            .flatMap(prefix -> listPrefixPlans(prefix).stream());
    return Stream.concat(Stream.of(createPlan(null, wholeGraph)), prefixPlans)
        .map(plan -> Map.entry(plan, estimateCost(plan)))
        .min(Map.Entry.comparingByValue())
        .orElseThrow()
        .getKey();
  }

  /** Returns the plans of one pass, whatever their round count and storage. */
  List<MsfPlan> listSinglePassPlans() {
    return wholeGraphPlanner.listPasses().stream().map(pass -> createPlan(null, pass)).toList();
  }

  /** Fewer vertices contract less, and their largest prefix is merged quickly. */
  private boolean isWorthPlanning(Scope.Prefix prefix) {
    return recordCount >= 2 * prefix.edgeCount()
        && (domain.maxVertexCount() >= MIN_VERTICES_OF_SMALLER_PREFIX
            || prefix.edgeCount() == PREFIX_DEGREES.getLast() * domain.maxVertexCount());
  }

  private Stream<Scope.Prefix> listPrefixes() {
    return PREFIX_DEGREES.stream()
        .map(degree -> new Scope.Prefix(degree * domain.maxVertexCount()));
  }

  /** Returns the plans with a prefix of any size, whatever the edge count. */
  List<MsfPlan> listPrefixPlans() {
    return listPrefixes().flatMap(prefix -> listPrefixPlans(prefix).stream()).toList();
  }

  /** Returns the cheapest prefix of each kind, with the cheapest admissible fallback. */
  private List<MsfPlan> listPrefixPlans(Scope.Prefix scope) {
    Map<List<?>, Pass> prefixes = new LinkedHashMap<>();
    for (Pass prefix : createPassPlanner(scope).listPasses()) {
      // A prefix with join runs stores more, so it may not fit where one without them does.
      Operation.Select select = (Operation.Select) prefix.stages().getFirst().operation();
      prefixes.putIfAbsent(
          List.of(prefix.getRoundCount(), select.writesJoinRun(), select.threadCount()), prefix);
    }
    List<Pass> fallbacks = wholeGraphPlanner.listPasses();
    long maxStoredRecords = limits.getRecordCap(recordCount).clusterStoredRecords();
    List<MsfPlan> plans = new ArrayList<>();
    for (Pass prefix : prefixes.values()) {
      fallbacks.stream()
          .filter(pass -> prefix.getRoundCount() + pass.getRoundCount() <= spec.maxRounds())
          .map(pass -> createPlan(prefix, pass))
          .filter(plan -> plan.toJobPlan().storedRecords() <= maxStoredRecords)
          .findFirst()
          .ifPresent(plans::add);
    }
    return plans;
  }

  /**
   * Returns the passes that can follow the prefix of {@code plan}, the cheapest first: those over
   * {@code contraction} that cost less than the pass over the whole graph, and then that one.
   */
  List<Pass> listSecondPasses(MsfPlan plan, Scope.Contraction contraction) {
    if (!fitsTask(contraction)) {
      return List.of(plan.wholeGraph());
    }
    Stream<Pass> passes =
        listContractedPasses(contraction).stream()
            .takeWhile(pass -> pass.cost() < plan.wholeGraph().cost())
            .filter(pass -> pass.isWithinBounds(plan.wholeGraph()));
    return Stream.concat(passes, Stream.of(plan.wholeGraph())).toList();
  }

  /** Returns all passes over {@code contraction}, which fits a task, the cheapest first. */
  List<Pass> listContractedPasses(Scope.Contraction contraction) {
    return createPassPlanner(chooseTable(contraction)).listPasses();
  }

  /** See {@link CostModel#evaluatePass}. */
  Pass evaluatePass(Pass pass) {
    return new CostModel(limits, limits.getRecordCap(recordCount), domain).evaluatePass(pass);
  }

  private boolean fitsTask(Scope scope) {
    return (!(scope instanceof Scope.Contraction contraction)
            || contraction.getMaxLabel() < LabelWriter.MAX_LABEL)
        && scope.getExtraBytes() + OperationSizer.getMinMemoryBytes(getDomain(scope))
            <= limits.taskMemoryBytes();
  }

  private Scope chooseTable(Scope.Contraction contraction) {
    Scope.Contraction packed = contraction.withPackedTable();
    return 2 * packed.getExtraBytes() <= limits.slotMemoryBytes() ? packed : contraction;
  }

  /** Returns the cheapest plan of one pass and at most {@code roundCount} rounds. */
  Optional<MsfPlan> findSinglePassPlan(int roundCount, long retainedRecords) {
    return findPass(wholeGraphPlanner, roundCount, retainedRecords)
        .map(pass -> createPlan(null, pass));
  }

  /** Returns the cheapest pass of at most {@code roundCount} rounds over {@code contraction}. */
  Optional<Pass> findContractedPass(
      Scope.Contraction contraction, int roundCount, long retainedRecords) {
    return fitsTask(contraction)
        ? findPass(createPassPlanner(chooseTable(contraction)), roundCount, retainedRecords)
        : Optional.empty();
  }

  private static Optional<Pass> findPass(
      PassPlanner planner, int roundCount, long retainedRecords) {
    return planner.listPasses().stream()
        .filter(
            pass ->
                pass.getRoundCount() <= roundCount && planner.fitsStorage(pass, retainedRecords))
        .findFirst();
  }

  /** See {@link PassPlanner#continuePass}. */
  Optional<Pass> continuePass(Pass pass, int stageIndex, List<Run> runs, long retainedRecords) {
    return fitsTask(pass.scope())
        ? createPassPlanner(pass.scope()).continuePass(pass, stageIndex, runs, retainedRecords)
        : Optional.empty();
  }

  private double estimateCost(MsfPlan plan) {
    if (plan.prefix() == null || !(plan.prefix().scope() instanceof Scope.Prefix prefix)) {
      return plan.wholeGraph().cost();
    }
    return plan.prefix().cost()
        + laterCosts.computeIfAbsent(
            List.of(prefix, plan.wholeGraph(), plan.extensionRoundCount()),
            _ -> estimateLaterPasses(plan, prefix));
  }

  private double estimateLaterPasses(MsfPlan plan, Scope.Prefix prefix) {
    // The margin of a sketched vertex bound takes labels too, which may not fit the task memory.
    long vertexCount =
        domain.maxVertexCount() == domain.getIdCount()
            ? domain.maxVertexCount()
            : (long) Math.ceil(domain.maxVertexCount() / SKETCH_MARGIN);
    int componentCount =
        (int)
            Math.ceil(
                vertexCount
                    / StrictMath.pow(
                        EXPECTED_CONTRACTION,
                        (double) prefix.edgeCount() / domain.maxVertexCount()));
    Scope.Contraction expected =
        new Scope.Contraction(
            domain, vertexCount, componentCount, vertexCount - 2L * componentCount, false);
    PassSelector selector = new PassSelector(this, plan, List::getFirst, true);
    if (expectsExtensions) {
      double fraction = (double) prefix.edgeCount() / (double) recordCount;
      selector.offerExtensions(PrefixExtension.listExpectedExtensions(fraction), fraction);
    }
    int prefixRoundCount = Objects.requireNonNull(plan.prefix()).getRoundCount();
    return selector.selectPass(expected, Edge.MIN, prefixRoundCount).cost();
  }

  private MsfPlan createPlan(@Nullable Pass prefix, Pass wholeGraph) {
    int laterRoundCount =
        prefix != null && expectsExtensions
            ? Math.min(PREFERRED_LATER_ROUND_COUNT, spec.maxRounds() - prefix.getRoundCount())
            : 0;
    return new MsfPlan(
        prefix,
        wholeGraph,
        limits,
        getLoadLimit(),
        Math.max(0, laterRoundCount - wholeGraph.getRoundCount()));
  }

  private long getLoadLimit() {
    return Math.max(
        PassPlanner.LOAD_PER_VERTEX * domain.maxVertexCount(),
        limits.taskMemoryBytes() / EdgeBuffer.getEdgeBytes(domain));
  }

  private VertexDomain getDomain(Scope scope) {
    return scope instanceof Scope.Contraction contraction
        ? domain.limitVertexCount(contraction.getMaxLabel())
        : domain;
  }

  private PassPlanner createPassPlanner(Scope scope) {
    long hashKey = Hashing.deriveKey(spec.seed(), Math.max(1, recordCount));
    return new PassPlanner(
        scope, new VertexGroups(getDomain(scope), hashKey, 1), recordCount, limits, getLoadLimit());
  }
}
