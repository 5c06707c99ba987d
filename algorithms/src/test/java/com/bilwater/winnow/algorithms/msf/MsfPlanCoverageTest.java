package com.bilwater.winnow.algorithms.msf;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createMulticoreLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.bilwater.winnow.algorithms.msf.GraphShape.Ids;
import com.bilwater.winnow.algorithms.msf.GraphShape.Weights;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs plans that the planner lists, whatever their cost, on seeded graphs and clusters. The engine
 * checks every bound of each plan, and that reruns on other thread counts write the same output.
 */
class MsfPlanCoverageTest {
  private static final int JOB_COUNT = Integer.getInteger("winnow.msf.jobs", 48);

  /** Records the tasks that a job runs. */
  static final class RecordingAlgorithm extends DelegatingAlgorithm {
    private final List<MsfTask> tasks;

    RecordingAlgorithm(Algorithm algorithm, List<MsfTask> tasks) {
      super(algorithm);
      this.tasks = tasks;
    }

    @Override
    public byte[] runTask(byte[] arguments, TaskContext context) {
      if (RecordCodec.decode(ForestJobTask.class, arguments) instanceof MsfTask task) {
        tasks.add(task);
      }
      return super.runTask(arguments, context);
    }
  }

  @Test
  void everyPlanAndFallbackGivesTheForestWithinItsBounds() {
    Set<PlanFeature> reached = EnumSet.noneOf(PlanFeature.class);
    for (int seed = 0; seed < JOB_COUNT; seed++) {
      int jobSeed = seed;
      reached.addAll(assertDoesNotThrow(() -> runJob(jobSeed), "seed " + seed));
    }

    // Few random plans have a level of fewer groups, or merges large enough for several threads.
    ClusterLimits limits = createMulticoreLimits(8, 4, 64 << 20, 1);
    for (Ids ids : List.of(Ids.DENSE, Ids.RANDOM)) {
      reached.addAll(
          runPlan(
              GraphShape.RANDOM.createGraph(400_000, 60_000, Weights.UNIFORM, ids, 1),
              limits,
              1,
              MsfPlanCoverageTest::findPlanOfFourGroups,
              List::getFirst));
      reached.addAll(
          runPlan(
              GraphShape.RANDOM.createGraph(200_000, 15_000, Weights.ASCENDING, ids, 1),
              createLimits(16, 900 << 10, 1),
              1,
              MsfPlanCoverageTest::findPlanOfFewerGroups,
              List::getFirst));
      reached.addAll(
          runPlan(
              GraphShape.SELF_LOOPS.createGraph(400_000, 40_000, Weights.UNIFORM, ids, 1),
              limits,
              1,
              planner -> drawPlan(new SplittableRandom(1), planner, true),
              passes ->
                  Collections.max(
                      passes.subList(0, passes.size() - 1),
                      Comparator.comparingLong(pass -> pass.stages().getFirst().taskCount()))));
      reached.addAll(
          runPlan(
              GraphShape.SELF_LOOPS.createGraph(600_000, 20_000, Weights.FEW_VALUES, ids, 2),
              createMulticoreLimits(2, 3, 64 << 20, 1),
              1,
              planner -> findParallelSelection(planner, ids == Ids.DENSE),
              List::getFirst));
    }

    assertThat(reached).contains(PlanFeature.values());
  }

  private static Set<PlanFeature> runJob(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    boolean prefixed = seed % 3 != 1;
    int vertexCount = drawElement(random, List.of(2000, 24_000, 24_000));
    JobInput input =
        drawElement(
                random,
                List.of(
                    GraphShape.RANDOM,
                    GraphShape.RANDOM,
                    GraphShape.HUB,
                    GraphShape.CLIQUES,
                    GraphShape.ONE_PARTITION,
                    GraphShape.SELF_LOOPS))
            .createGraph(
                seed == 1 ? 100 : 170_000,
                vertexCount,
                drawElement(random, List.of(Weights.values())),
                drawElement(
                    random,
                    List.of(Ids.DENSE, Ids.DENSE, Ids.NEGATIVE_EVEN, Ids.RANDOM, Ids.HIGH_BITS)),
                seed);
    ClusterLimits limits =
        drawElement(
            random,
            List.of(
                createLimits(16, 900 << 10, 1),
                createLimits(200, 16 << 20, 0.2),
                createMulticoreLimits(2, 4, 64 << 20, 1),
                createMulticoreLimits(3, 3, 64 << 20, 1),
                createMulticoreLimits(prefixed ? 5 : 12, prefixed ? 2 : 6, 24 << 20, 1)));
    return runPlan(
        input,
        limits,
        seed,
        planner -> drawPlan(random, planner, prefixed),
        passes -> drawSecondPass(new SplittableRandom(seed), passes));
  }

  /** Lets even small merges have several threads. */
  static MsfPlan allowThreads(MsfPlan plan) {
    return new MsfPlan(
        plan.prefix() == null ? null : plan.prefix().withMinParallelRecords(0),
        plan.wholeGraph().withMinParallelRecords(0),
        plan.limits(),
        plan.loadLimit());
  }

  private static MsfPlan findParallelSelection(MsfPlanner planner, boolean writesJoinRuns) {
    return planner.listPrefixPlans().stream()
        .filter(
            plan ->
                requireNonNull(plan.prefix()).stages().getFirst().operation()
                        instanceof Operation.Select select
                    && select.threadCount() > 1
                    && select.writesJoinRun() == writesJoinRuns)
        .map(
            plan ->
                new MsfPlan(
                    requireNonNull(plan.prefix()).withRangeCount(3),
                    plan.wholeGraph().withCost(Double.MAX_VALUE),
                    plan.limits(),
                    plan.loadLimit()))
        .findFirst()
        .orElseThrow();
  }

  private static MsfPlan findPlanOfFewerGroups(MsfPlanner planner) {
    return planner.listSinglePassPlans().stream()
        .filter(
            plan ->
                plan.wholeGraph().stages().stream()
                    .skip(1)
                    .limit(2)
                    .map(stage -> stage.groups().groupCount())
                    .toList()
                    .equals(List.of(8, 4)))
        .findFirst()
        .orElseThrow();
  }

  private static MsfPlan findPlanOfFourGroups(MsfPlanner planner) {
    return planner.listSinglePassPlans().stream()
        .filter(
            plan ->
                plan.wholeGraph().stages().size() > 2
                    && plan.wholeGraph().stages().get(1).groups().groupCount() == 4
                    && plan.wholeGraph().stages().get(1).operation().threadCount() > 1)
        .findFirst()
        .orElseThrow();
  }

  private static Set<PlanFeature> runPlan(
      JobInput input,
      ClusterLimits limits,
      int seed,
      Function<MsfPlanner, MsfPlan> planSelector,
      Function<List<Pass>, Pass> secondPassSelector) {
    JobSpec spec = createSpec("msf", seed, Map.of("list_components", "true")).withMaxRounds(64);
    MsfPlan plan =
        allowThreads(planSelector.apply(new MsfPlanner(spec, input.computeStatistics(), limits)));
    List<MsfTask> tasks = new ArrayList<>();

    ExpectedForest.computeForest(input)
        .assertMatches(
            InProcessEngine.runJob(
                new RecordingAlgorithm(
                    new MsfAlgorithm(
                        _ -> plan,
                        secondPassSelector.andThen(pass -> pass.withMinParallelRecords(0))),
                    tasks),
                spec,
                input,
                limits,
                seed));
    return PlanFeature.findFeatures(tasks);
  }

  private static MsfPlan drawPlan(SplittableRandom random, MsfPlanner planner, boolean prefixed) {
    List<MsfPlan> prefixPlans = prefixed ? planner.listPrefixPlans() : List.of();
    Map<List<?>, MsfPlan> plansByKind = new LinkedHashMap<>();
    for (MsfPlan plan : planner.listSinglePassPlans()) {
      plansByKind.putIfAbsent(
          plan.wholeGraph().stages().stream()
              .limit(3)
              .map(stage -> List.of(stage.operation().getClass(), stage.groups().groupCount()))
              .toList(),
          plan);
    }
    MsfPlan plan =
        drawElement(
            random, prefixPlans.isEmpty() ? List.copyOf(plansByKind.values()) : prefixPlans);
    // Only second passes that cost less than the one over the whole graph are listed.
    return new MsfPlan(
        plan.prefix() == null ? null : plan.prefix().withRangeCount(random.nextInt(1, 4)),
        plan.wholeGraph().withRangeCount(random.nextInt(1, 4)).withCost(Double.MAX_VALUE),
        plan.limits(),
        plan.loadLimit());
  }

  /** Mostly prefers a multithreaded scan, because few of the passes have one. */
  private static Pass drawSecondPass(SplittableRandom random, List<Pass> passes) {
    List<Pass> multithreaded =
        passes.stream()
            .filter(pass -> pass.stages().getFirst().operation().threadCount() > 1)
            .toList();
    return drawElement(
            random, multithreaded.isEmpty() || random.nextInt(8) == 0 ? passes : multithreaded)
        .withRangeCount(random.nextInt(1, 4));
  }

  /** Runs no task: each writes as many edges as its partition's vertex bound allows. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void largePassesStayWithinTheirBoundsIfEveryForestIsAsLargeAsPossible(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double vertexCount = Math.pow(10, random.nextDouble(5, 8.1));
    InputStatistics statistics =
        MsfPlannerTest.createStatistics(
            vertexCount * random.nextInt(4, 240), vertexCount, random.nextBoolean());
    int workerCount = drawElement(random, List.of(16, 64, 160));
    long taskBytes = Math.max(WORKER_TASK_BYTES, (long) (vertexCount * random.nextInt(24, 60)));
    ClusterLimits limits = createMulticoreLimits(workerCount, random.nextInt(1, 4), taskBytes, 1);
    JobSpec spec = createSpec("msf", seed, Map.of());
    Pass pass =
        new MsfPlanner(spec, statistics, limits).choosePlan().wholeGraph().withRangeCount(1);
    PassProgram program = new PassProgram(pass, spec, statistics, limits.slotCount());

    List<TaskPlan> tasks =
        program.planMapTasks(
            List.of(new Run(0, 0, OutputKind.ROUND_RECORDS, 0, statistics.recordCount(), 0, 0)));
    for (Stage stage : pass.stages()) {
      List<Run> runs = writeLargestOutput(tasks);
      assertThat(tasks)
          .hasSizeLessThanOrEqualTo((int) stage.taskCount())
          .allMatch(task -> Runs.countRecords(task.inputs()) <= stage.taskRecords())
          .allMatch(task -> task.memoryBytes() <= stage.getMaxMemoryBytes());
      if (program.isFinished()) {
        break;
      }
      tasks = program.planNextStage(new StageOutput(runs, List.of()));
    }
    assertThat(program.isFinished()).isTrue();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, JOB_COUNT);
  }

  private static List<Run> writeLargestOutput(List<TaskPlan> tasks) {
    List<Run> runs = new ArrayList<>();
    for (TaskPlan plan : tasks) {
      MsfTask task = (MsfTask) RecordCodec.decode(ForestJobTask.class, plan.arguments());
      long recordCount = Runs.countRecords(plan.inputs());
      int groupCount = task.outputGroupCount();
      if (!(task.operation() instanceof Operation.Scan scan) || scan.pruned()) {
        // A partition within one group has that group's vertices alone.
        boolean oneGroup =
            task.groups().groupCount() > 1
                && task.partition() % (VertexGroups.MAX_GROUP_COUNT + 1) == 0;
        long groupSize = task.groups().domain().maxVertexCount() / task.groups().groupCount();
        recordCount =
            Math.min(
                recordCount,
                oneGroup || task.groups().groupCount() == 1 ? groupSize : 2 * groupSize);
      }
      for (int higher = 0; higher < groupCount; higher++) {
        for (int lower = 0; lower <= higher; lower++) {
          int partition =
              groupCount == 1 ? task.partition() : higher * VertexGroups.MAX_GROUP_COUNT + lower;
          long share = recordCount * (lower == higher ? 1 : 2) / ((long) groupCount * groupCount);
          runs.add(new Run(1, runs.size(), task.outputKind(), 0, Math.max(1, share), partition, 0));
        }
      }
    }
    return runs;
  }

  private static <T> T drawElement(SplittableRandom random, List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
