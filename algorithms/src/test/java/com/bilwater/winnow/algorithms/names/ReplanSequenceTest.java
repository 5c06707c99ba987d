package com.bilwater.winnow.algorithms.names;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.bilwater.winnow.algorithms.attributes.DifferentAttributeAlgorithm;
import com.bilwater.winnow.algorithms.kmeans.KMeansAlgorithm;
import com.bilwater.winnow.algorithms.matching.MatchingAlgorithm;
import com.bilwater.winnow.algorithms.msf.MsfAlgorithm;
import com.bilwater.winnow.algorithms.pairs.PairWeightAlgorithm;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.InProcessEngine.Replan;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.LoadedInput;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.JobSpecBuilder;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs every sequence of up to three replans between the rounds of each program. The engine also
 * replays each stage in a successor's program, and reruns tasks as after a loss of their output.
 */
class ReplanSequenceTest {
  private static final long SEED = 1;
  private static final int COLLIDING_HASH_BITS = 12;
  private static final int MAX_REPLAN_COUNT = 3;
  private static final List<ClusterLimits> LIMITS =
      List.of(createLimits(64, 8 << 20, 0.35), createLimits(24, 2 << 20, 0.35).withMaxSlotCount(5));

  /** On a large graph, these give the algorithms several rounds of their own. */
  private static final List<ClusterLimits> TIGHT_LIMITS =
      List.of(
          createLimits(128, 2500 << 10, 0.15),
          createLimits(64, 2000 << 10, 0.15).withMaxSlotCount(5));

  private static final int LARGE_ROW_COUNT = 100_000;

  enum IdKind {
    INTEGER,
    NAME,
    COLLIDING_NAME;

    Object convertIds(int[] vertices) {
      return this == INTEGER
          ? Arrays.stream(vertices).asLongStream().toArray()
          : formatValues("site-", vertices);
    }

    int getHashBits() {
      return this == COLLIDING_NAME ? COLLIDING_HASH_BITS : NameHash.BIT_COUNT;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "msf, INTEGER, list_components=true",
    "msf, INTEGER, pair_weight=median max_weight=400 previous",
    "msf, NAME, list_components=true min_weight=100 previous",
    "msf, COLLIDING_NAME, list_components=true",
    "msf, COLLIDING_NAME, pair_weight=mean",
    "matching, INTEGER, list_unmatched=true maximize_pairs=true",
    "matching, INTEGER, edge_order=random pair_weight=max",
    "matching, INTEGER, different=city vertex_table previous max_weight=5",
    "matching, NAME, different=city vertex_table pair_weight=mean list_unmatched=true",
    "matching, NAME, previous",
    "matching, COLLIDING_NAME, maximize_pairs=true",
    "matching, COLLIDING_NAME, pair_weight=mean"
  })
  void graphResultIsIndependentOfReplans(String type, IdKind idKind, String options) {
    Algorithm algorithm = createGraphAlgorithm(type, idKind);
    JobSpec spec = createSpec(type, options);
    LoadedInput input = loadGraph(algorithm, spec, idKind, 12_000, 120);
    if (idKind == IdKind.COLLIDING_NAME) {
      JobSpec restartSpec = findRestartSpec(algorithm, spec, input, LIMITS.getFirst());
      assertThat(CollidingName.decodeParameters(restartSpec)).isNotEmpty();
      assertEqualResults(algorithm, restartSpec, input, LIMITS);
    }

    assertEqualResults(algorithm, spec, input, LIMITS);
  }

  @ParameterizedTest
  @CsvSource({
    "msf, list_components=true",
    "matching, maximize_pairs=true",
    "matching, edge_order=random"
  })
  void largeGraphResultIsIndependentOfReplans(String type, String options) {
    Algorithm algorithm = createGraphAlgorithm(type, IdKind.INTEGER);
    JobSpec spec = createSpec(type, options);
    LoadedInput input = loadGraph(algorithm, spec, IdKind.INTEGER, LARGE_ROW_COUNT, 2500);

    assertEqualResults(algorithm, spec, input, TIGHT_LIMITS);
  }

  @Test
  void collisionIsIndependentOfLimitsThatLeaveNoRoundForIt() {
    Algorithm algorithm = createGraphAlgorithm("matching", IdKind.COLLIDING_NAME);
    JobSpec spec = createSpec("matching", "edge_order=random").withMaxRounds(3);
    LoadedInput input = loadGraph(algorithm, spec, IdKind.COLLIDING_NAME, LARGE_ROW_COUNT, 450);
    ClusterLimits limits = createLimits(64, 64 << 20, 1);
    ClusterLimits smallLimits = limits.withTaskMemory(2 << 20);

    assertThat(CollidingName.decodeParameters(findRestartSpec(algorithm, spec, input, limits)))
        .isNotEmpty();
    assertThat(Admission.admitJob(algorithm, spec, input.statistics(), smallLimits).rounds())
        .hasSize(spec.maxRounds());
    assertThat(
            Admission.findPlan(
                algorithm,
                spec.withMaxRounds(spec.maxRounds() - 1),
                input.statistics(),
                smallLimits))
        .isEmpty();
    assertEqualResults(algorithm, spec, input, List.of(limits, smallLimits));
  }

  private static JobSpec findRestartSpec(
      Algorithm algorithm, JobSpec spec, LoadedInput input, ClusterLimits limits) {
    List<JobSpec> specs = new ArrayList<>();
    Algorithm recorder =
        new DelegatingAlgorithm(algorithm) {
          @Override
          public JobProgram createProgram(
              JobSpec jobSpec,
              InputStatistics statistics,
              ClusterLimits programLimits,
              List<Run> rows,
              List<Run> sideInput) {
            specs.add(jobSpec);
            return super.createProgram(jobSpec, statistics, programLimits, rows, sideInput);
          }
        };
    var _ = InProcessEngine.runWithReplans(recorder, spec, input, limits, List.of());
    return specs.getLast();
  }

  private static Algorithm createGraphAlgorithm(String type, IdKind idKind) {
    return new NamedVertexAlgorithm(
        new PairWeightAlgorithm(
            type.equals("msf")
                ? new MsfAlgorithm()
                : new DifferentAttributeAlgorithm(new MatchingAlgorithm())),
        idKind.getHashBits());
  }

  private static LoadedInput loadGraph(
      Algorithm algorithm, JobSpec spec, IdKind idKind, int rowCount, int vertexCount) {
    SplittableRandom random = new SplittableRandom(SEED);
    int[] sources = random.ints(rowCount, 0, vertexCount).toArray();
    int[] targets = random.ints(rowCount, 0, vertexCount).toArray();
    double[] weights = random.ints(rowCount, 0, 500).asDoubleStream().toArray();
    LoadedInput input =
        idKind.convertIds(sources) instanceof String[] names
            ? LoadedInput.encodeStringIds(
                JobInput.createEdges(names, (String[]) idKind.convertIds(targets), weights),
                SEED,
                idKind.getHashBits(),
                3)
            : LoadedInput.storeWithSketches(
                JobInput.createEdges(
                    (long[]) idKind.convertIds(sources),
                    (long[]) idKind.convertIds(targets),
                    weights),
                SEED);
    int[] vertices = IntStream.range(0, vertexCount).toArray();
    List<Object> attributes =
        List.of(
            idKind.convertIds(vertices),
            formatValues("city-", Arrays.stream(vertices).map(vertex -> vertex % 3).toArray()));
    List<Object> links =
        List.of(
            idKind.convertIds(IntStream.range(0, 40).toArray()),
            idKind.convertIds(IntStream.range(40, 80).toArray()));
    for (var side : algorithm.listSideDeclarations(spec)) {
      input =
          input.withSideTable(
              side, RecordTable.fromColumns(side.name().equals("previous") ? links : attributes));
    }
    return input;
  }

  @ParameterizedTest
  @CsvSource({"k=8 list_assignments=true", "k=8 candidates", "k=8 previous"})
  void centersAreIndependentOfReplans(String options) {
    Algorithm algorithm = new KMeansAlgorithm();
    JobSpec spec = createSpec("kmeans", options);
    SplittableRandom random = new SplittableRandom(SEED);
    double[][] points = {random.doubles(2000).toArray(), random.doubles(2000).toArray()};
    LoadedInput input = LoadedInput.storeUnchanged(JobInput.createPoints(points, null, false));
    for (var side : algorithm.listSideDeclarations(spec)) {
      int siteCount = side.name().equals("previous") ? 8 : 30;
      input =
          input.withSideTable(
              side,
              RecordTable.fromColumns(
                  List.of(
                      random.doubles(siteCount).toArray(),
                      random.doubles(siteCount).toArray(),
                      formatValues("site-", IntStream.range(0, siteCount).toArray()),
                      IntStream.range(0, siteCount).mapToDouble(_ -> Double.NaN).toArray(),
                      Collections.nCopies(siteCount, "").toArray(String[]::new))));
    }

    assertEqualResults(algorithm, spec, input, LIMITS);
  }

  private static String[] formatValues(String prefix, int[] numbers) {
    return Arrays.stream(numbers).mapToObj(number -> prefix + number).toArray(String[]::new);
  }

  /** Each of the {@code options} is NAME=VALUE, or the name of a side input. */
  private static JobSpec createSpec(String type, String options) {
    JobSpecBuilder builder = JobFixtures.createSpec(type, SEED, Map.of()).toBuilder();
    for (String option : options.split(" ", -1)) {
      String[] parts = option.split("=", -1);
      builder =
          parts.length == 1
              ? builder.sideInput(option, "/" + option)
              : builder.parameter(parts[0], parts[1]);
    }
    return builder.build();
  }

  private static void assertEqualResults(
      Algorithm algorithm, JobSpec spec, LoadedInput input, List<ClusterLimits> limitsPair) {
    for (List<ClusterLimits> order : List.of(limitsPair, limitsPair.reversed())) {
      ClusterLimits limits = order.getFirst();
      assertThat(Admission.findPlan(algorithm, spec, input.statistics(), limits)).isPresent();
      JobOutcome expected =
          InProcessEngine.runWithReplans(algorithm, spec, input, limits, List.of());
      assertThat(expected.getResult().getRowCount()).isPositive();
      for (List<Replan> replans :
          listSequences(1, expected.rounds().size(), order.reversed(), MAX_REPLAN_COUNT)) {
        JobOutcome outcome =
            assertDoesNotThrow(
                () -> InProcessEngine.runWithReplans(algorithm, spec, input, limits, replans),
                replans::toString);
        assertEquals(expected.tables(), outcome.tables(), replans::toString);
        assertEquals(expected.metrics(), outcome.metrics(), replans::toString);
      }
    }
  }

  /**
   * Returns the nonempty sequences, whose replans alternate between the two limits of {@code
   * order}.
   */
  private static List<List<Replan>> listSequences(
      int minRoundCount, int jobRoundCount, List<ClusterLimits> order, int maxLength) {
    List<List<Replan>> sequences = new ArrayList<>();
    for (int count = minRoundCount; count < jobRoundCount && maxLength > 0; count++) {
      Replan first = new Replan(count, order.getFirst());
      sequences.add(List.of(first));
      for (List<Replan> rest :
          listSequences(count, jobRoundCount, order.reversed(), maxLength - 1)) {
        sequences.add(Stream.concat(Stream.of(first), rest.stream()).toList());
      }
    }
    return sequences;
  }
}
