package com.bilwater.winnow.algorithms.msf;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.msf.GraphShape.Ids;
import com.bilwater.winnow.algorithms.msf.GraphShape.Weights;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.LoadedInput;
import com.bilwater.winnow.algorithms.testing.ReplanningAlgorithm;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Admission;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The engine fails any job that exceeds a bound of its plan, or whose attempts differ. */
class MsfPropertyTest {
  private static final Pattern OPTION = Pattern.compile("--([a-z-]+) ([0-9.]+)([km]?)");

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("winnow.msf.seeds", 50));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void runsWithinItsBoundsOrNamesRemediesThatWork(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int edgeCount = drawLogUniform(random, seed % 4 == 0 ? 1 : 10_000, 150_000);
    JobInput input = drawGraph(random, edgeCount, seed);
    int workerCount = drawLogUniform(random, 2, 200);
    ClusterLimits limits =
        createLimits(
            workerCount,
            drawLogUniform(random, 250_000, 3_000_000),
            Math.min(1, random.nextDouble(4, 20) / workerCount));
    JobSpec spec =
        createSpec("msf", seed, Map.of("list_components", Boolean.toString(seed % 3 != 0)))
            .withMaxRounds(random.nextInt(1, 5));
    ExpectedForest expected = ExpectedForest.computeForest(input);
    try {
      Admission.admitJob(new MsfAlgorithm(), spec, input.computeStatistics(), limits);
    } catch (WinnowException refusal) {
      assertThat(refusal).hasMessageContaining("It would fit with");
      for (String remedy : refusal.getMessage().split("or with", -1)) {
        runWithOptions(remedy, spec, input, limits, expected);
      }
      return;
    }
    runWithOptions("", spec, input, limits, expected);
  }

  private static void runWithOptions(
      String options, JobSpec spec, JobInput input, ClusterLimits limits, ExpectedForest expected) {
    for (Matcher option = OPTION.matcher(options); option.find(); ) {
      String value = option.group(2);
      switch (option.group(1)) {
        case "max-rounds" -> spec = spec.withMaxRounds(Integer.parseInt(value));
        case "task-memory" ->
            limits =
                limits.withTaskMemory(
                    Long.parseLong(value) << (option.group(3).equals("m") ? 20 : 10));
        default -> limits = limits.withInputFraction(Double.parseDouble(value));
      }
    }
    expected.assertMatches(
        InProcessEngine.runJob(new MsfAlgorithm(), spec, input, limits, spec.seed()));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void prefixesAndRangesGiveTheSameForest(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int edgeCount = drawLogUniform(random, 5000, 80_000);
    JobInput input = drawGraph(random, edgeCount, seed);
    int workerCount = drawLogUniform(random, 25, 500);
    ClusterLimits limits = createLimits(workerCount, 16 << 20, 24.0 / workerCount);
    JobSpec spec =
        createSpec("msf", seed, Map.of("list_components", Boolean.toString(seed % 3 != 0)))
            .withMaxRounds(64);
    MsfPlanner planner = new MsfPlanner(spec, input.computeStatistics(), limits);
    List<MsfPlan> plans = new ArrayList<>(planner.listPrefixPlans());
    plans.add(planner.choosePlan());
    MsfPlan plan = plans.get(random.nextInt(plans.size()));
    MsfPlan forced =
        new MsfPlan(
            plan.prefix() == null ? null : plan.prefix().withRangeCount(random.nextInt(1, 9)),
            plan.wholeGraph()
                .withRangeCount(random.nextInt(2, 9))
                .withCost(seed % 4 == 0 ? 0 : Double.MAX_VALUE),
            limits,
            plan.loadLimit());

    ExpectedForest.computeForest(input)
        .assertMatches(
            InProcessEngine.runJob(new MsfAlgorithm(_ -> forced), spec, input, limits, seed));
  }

  @Test
  void mostJobsKeepTheirRoundsUnderLessMemory() {
    Set<String> continuedRounds = new HashSet<>();
    int replanCount = 0;
    int keptCount = 0;
    for (int seed = 0; seed < Integer.getInteger("winnow.msf.seeds", 40); seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      JobInput input = drawGraph(random, drawLogUniform(random, 20_000, 80_000), seed);
      int workerCount = drawLogUniform(random, 25, 500);
      ClusterLimits limits = createLimits(workerCount, 16 << 20, 24.0 / workerCount);
      ClusterLimits newLimits = createLimits(workerCount, 3 << 20, 24.0 / workerCount);
      JobSpec spec =
          createSpec("msf", seed, Map.of("list_components", Boolean.toString(seed % 3 == 0)))
              .withMaxRounds(12);
      MsfPlanner planner = new MsfPlanner(spec, input.computeStatistics(), limits);
      List<MsfPlan> plans =
          new ArrayList<>(
              seed % 2 == 0 ? planner.listPrefixPlans() : planner.listSinglePassPlans());
      plans.add(planner.choosePlan());
      MsfPlan plan = plans.get(random.nextInt(plans.size()));
      int keptRoundCount = random.nextInt(1, 3);

      Optional<JobOutcome> outcome =
          ReplanningAlgorithm.runJob(
              new MsfAlgorithm(_ -> plan),
              spec,
              LoadedInput.storeUnchanged(input),
              limits,
              newLimits,
              keptRoundCount);

      outcome.ifPresent(ExpectedForest.computeForest(input)::assertMatches);
      List<String> names =
          outcome.stream()
              .flatMap(job -> job.rounds().stream())
              .skip(keptRoundCount)
              .map(round -> round.name())
              .toList();
      continuedRounds.addAll(names);
      keptCount += names.isEmpty() ? 0 : 1;
      replanCount += outcome.isEmpty() || !names.isEmpty() ? 1 : 0;
    }
    assertThat(continuedRounds).contains("merge prefix", "filter", "merge");
    assertThat(keptCount).isGreaterThan(replanCount * 3 / 4);
  }

  private static JobInput drawGraph(SplittableRandom random, int edgeCount, int seed) {
    return drawElement(random, GraphShape.values())
        .createGraph(
            edgeCount,
            drawLogUniform(random, 1 + edgeCount / 200, 2 * edgeCount),
            drawElement(random, Weights.values()),
            drawElement(random, Ids.values()),
            seed);
  }

  private static int drawLogUniform(SplittableRandom random, int min, int max) {
    return (int) (min * Math.pow((double) max / min, random.nextDouble()));
  }

  private static <T> T drawElement(SplittableRandom random, T[] values) {
    return values[random.nextInt(values.length)];
  }
}
