package com.bilwater.winnow.algorithms.pairs;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.matching.MatchingAlgorithm;
import com.bilwater.winnow.algorithms.msf.MsfAlgorithm;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.LoadedInput;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.algorithms.testing.ReplanningAlgorithm;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PairWeightAlgorithmTest {
  private static final ClusterLimits LARGE = createLimits(4, WORKER_TASK_BYTES, 1);
  private static final long[] EXTREME_IDS = {Long.MIN_VALUE, Long.MAX_VALUE, -1, 0, 1, 2};

  /**
   * Probes of a few pairs per vertex, a third of them on one pair. Whole weights make means exact.
   */
  private static JobInput createProbes(int rowCount, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] sources = new long[rowCount];
    long[] targets = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      int vertex = row % 3 == 0 ? 7 : random.nextInt(rowCount / 40);
      int neighbor = row % 3 == 0 ? 8 : vertex + random.nextInt(4);
      boolean reversed = vertex % 5 != 0 && random.nextBoolean();
      sources[row] = getId(reversed ? neighbor : vertex);
      targets[row] = getId(reversed ? vertex : neighbor);
    }
    return JobInput.createEdges(
        sources, targets, random.ints(rowCount, -5, 400).asDoubleStream().toArray());
  }

  private static long getId(int vertex) {
    return vertex < EXTREME_IDS.length
        ? EXTREME_IDS[vertex]
        : vertex % 2 == 0 ? vertex : Hashing.mixBits(vertex);
  }

  /**
   * Returns one row per directed pair, with the weight of its pair, or -1 without a row from 0 on.
   */
  private static JobInput combineRows(
      JobInput input, String pairStatistic, String directionStatistic) {
    RecordTable rows = input.records();
    Map<List<Long>, List<Double>> weights = new LinkedHashMap<>();
    for (int row = 0; row < rows.getRowCount(); row++) {
      List<Double> pairWeights =
          weights.computeIfAbsent(
              List.of(rows.getLong(row, 0), rows.getLong(row, 1)), _ -> new ArrayList<>());
      if (rows.getDouble(row, 2) >= 0) {
        pairWeights.add(rows.getDouble(row, 2));
      }
    }
    return JobInput.createEdges(
        weights.keySet().stream().mapToLong(List::getFirst).toArray(),
        weights.keySet().stream().mapToLong(List::getLast).toArray(),
        weights.keySet().stream()
            .map(
                pair ->
                    Stream.of(pair, pair.reversed())
                        .map(direction -> weights.getOrDefault(direction, List.of()))
                        .filter(values -> !values.isEmpty())
                        .map(values -> computeStatistic(pairStatistic, values))
                        .toList())
            .mapToDouble(
                values -> values.isEmpty() ? -1 : computeStatistic(directionStatistic, values))
            .toArray());
  }

  private static double computeStatistic(String name, List<Double> values) {
    List<Double> sorted = values.stream().sorted().toList();
    return switch (name) {
      case "min" -> sorted.getFirst();
      case "max" -> sorted.getLast();
      case "mean" -> sorted.stream().reduce(0.0, Double::sum) / sorted.size();
      default -> (sorted.get(sorted.size() / 2) + sorted.get((sorted.size() - 1) / 2)) / 2;
    };
  }

  @ParameterizedTest
  @CsvSource({
    "msf, median, max, 1, 90000, 1",
    "msf, median, mean, 300, 1000, 0.05",
    "msf, min, max, 16, 600, 0.75",
    "msf, max, min, 60, 90000, 0.2",
    "matching, mean, mean, 300, 2000, 0.05",
    "matching, median, min, 4, 2000, 1"
  })
  void resultEqualsThatOfTheCombinedRows(
      String type,
      String pairStatistic,
      String directionStatistic,
      int workerCount,
      long taskKibibytes,
      double fraction) {
    Algorithm graphAlgorithm = type.equals("msf") ? new MsfAlgorithm() : new MatchingAlgorithm();
    JobInput input = createProbes(60_000, workerCount);
    JobSpec spec =
        createSpec(
            type,
            3,
            Map.of(
                "pair_weight",
                pairStatistic,
                "direction_weight",
                directionStatistic,
                "min_weight",
                "0"));

    JobOutcome outcome =
        InProcessEngine.runJob(
            new PairWeightAlgorithm(graphAlgorithm),
            spec,
            input,
            createLimits(workerCount, taskKibibytes << 10, fraction),
            1);

    JobOutcome expected =
        InProcessEngine.runJob(
            graphAlgorithm,
            createSpec(type, 3, Map.of("min_weight", "0")),
            combineRows(input, pairStatistic, directionStatistic),
            LARGE,
            1);
    assertThat(outcome.rounds().getFirst().name()).isEqualTo("combine pairs");
    assertThat(outcome.tables()).isEqualTo(expected.tables());
    assertThat(outcome.metrics()).isEqualTo(expected.metrics());
  }

  @ParameterizedTest
  @CsvSource({"msf, list_components", "matching, list_unmatched", "matching, maximize_pairs"})
  void combinesManyRowsIntoFewerPairsThanTasks(String type, String flag) {
    Algorithm graphAlgorithm = type.equals("msf") ? new MsfAlgorithm() : new MatchingAlgorithm();
    for (int pairCount : new int[] {1, 2, 5}) {
      SplittableRandom random = new SplittableRandom(pairCount);
      long[] sources = random.longs(60_000, 0, pairCount).toArray();
      JobInput input =
          JobInput.createEdges(
              sources,
              Arrays.stream(sources).map(source -> source + 1).toArray(),
              random.ints(sources.length, 0, 400).asDoubleStream().toArray());
      for (String value : List.of("false", "true")) {
        JobOutcome expected =
            InProcessEngine.runJob(
                graphAlgorithm,
                createSpec(type, 3, Map.of(flag, value)),
                combineRows(input, "median", "min"),
                LARGE,
                1);

        JobOutcome outcome =
            InProcessEngine.runJob(
                new PairWeightAlgorithm(graphAlgorithm),
                createSpec(type, 3, Map.of(flag, value, "pair_weight", "median")),
                input,
                createLimits(60, WORKER_TASK_BYTES, 0.2),
                1);

        assertThat(outcome.tables()).isEqualTo(expected.tables());
      }
    }
  }

  @Test
  void keepsItsRoundUnderNewLimits() {
    Algorithm algorithm = new PairWeightAlgorithm(new MsfAlgorithm());
    JobInput input = createProbes(20_000, 1);
    JobSpec spec = createSpec("msf", 3, Map.of("pair_weight", "median"));

    assertThat(
            ReplanningAlgorithm.runJob(
                    algorithm,
                    spec,
                    LoadedInput.storeUnchanged(input),
                    LARGE,
                    createLimits(4, 500 << 10, 1),
                    1)
                .map(JobOutcome::tables))
        .hasValue(InProcessEngine.runJob(algorithm, spec, input, LARGE, 1).tables());
  }

  @Test
  void meanOfHugeOrEqualWeightsStaysWithinThem() {
    JobInput input =
        JobInput.createEdges(
            new long[] {1, 1, 2, 2, 2},
            new long[] {2, 2, 3, 3, 3},
            new double[] {1.5e308, 1.7e308, 0.1, 0.1, 0.1});

    RecordTable forest =
        InProcessEngine.runJob(
                new PairWeightAlgorithm(new MsfAlgorithm()),
                createSpec("msf", 0, Map.of("pair_weight", "MEAN")),
                input,
                LARGE,
                1)
            .getResult();

    assertThat(List.of(forest.getDouble(0, 2), forest.getDouble(1, 2)))
        .containsExactly(0.1, 1.5e308 / 2 + 1.7e308 / 2);
  }

  @ParameterizedTest
  @CsvSource({
    "pair_weight, p99, true, 6, INVALID_PARAMETER",
    "direction_weight, median, true, 6, INVALID_PARAMETER",
    "pair_weight, mean, false, 6, INVALID_PARAMETER",
    "pair_weight, mean, true, 1, ROUND_LIMIT_EXCEEDED"
  })
  void refusalNamesTheOption(
      String name, String value, boolean weighted, int maxRounds, ErrorCode expectedCode) {
    JobInput input =
        JobInput.createEdges(new long[] {1}, new long[] {2}, weighted ? new double[] {1} : null);
    JobSpec spec = createSpec("msf", 0, Map.of(name, value)).withMaxRounds(maxRounds);

    assertThatThrownBy(
            () ->
                InProcessEngine.runJob(
                    new PairWeightAlgorithm(new MsfAlgorithm()), spec, input, LARGE, 1))
        .hasFieldOrPropertyWithValue("code", expectedCode)
        .hasMessageFindingMatch(name.replace("_", "."));
  }

  @ParameterizedTest
  @CsvSource({
    "1e9, 4e6, 1000, 1, 82, 0.02",
    "3e10, 1.25e8, 160, 3, 5200, 0.125",
    "3e10, 1.25e8, 2000, 16, 57344, 0.01"
  })
  void admitsTheLargestForests(
      double edgeCount,
      double vertexCount,
      int workerCount,
      int coreCount,
      long taskMebibytes,
      double fraction) {
    InputStatistics statistics =
        new InputStatistics(
            new InputSchema(EdgeWriter.getColumns(true), true, false, 0),
            (long) edgeCount,
            (long) (20 * edgeCount),
            0,
            (long) vertexCount - 1,
            (long) vertexCount,
            List.of(0.0),
            List.of(1.0));

    JobPlan plan =
        Admission.admitJob(
            new PairWeightAlgorithm(new MsfAlgorithm()),
            createSpec("msf", 0, Map.of("pair_weight", "median")),
            statistics,
            JobFixtures.createMulticoreLimits(
                workerCount, coreCount, taskMebibytes << 20, fraction));

    assertThat(plan.rounds()).hasSizeBetween(2, 6);
  }

  @ParameterizedTest
  @CsvSource({
    "MEAN, 1e-305, 9e-305, 5e-305",
    "MEDIAN, 1e-300, 3e-300, 2e-300",
    "MEAN, 4.9e-324, 1.5e-323, 1e-323",
    "MEAN, 0x1p1023, 0x1.8p1023, 0x1.4p1023",
    "MEDIAN, 0x1p1023, 0x1.8p1023, 0x1.4p1023"
  })
  void averagesWeightsOfAnyMagnitude(
      Statistic statistic, double lower, double higher, double expected) {
    WeightAccumulator accumulator = new WeightAccumulator(statistic, 2);
    accumulator.addWeight(lower);
    accumulator.addWeight(higher);
    assertThat(accumulator.computeValue())
        .isBetween(Math.nextDown(expected), Math.nextUp(expected))
        .isGreaterThan(lower);
  }
}
