package com.bilwater.winnow.algorithms.matching;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.TLS_WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MatchingPlanTest {
  private static final JobSpec SPEC =
      JobFixtures.createSpec("matching", 0, Map.of("list_unmatched", "true"));
  private static final Pattern REMEDY =
      Pattern.compile("with --([a-z-]+) ([0-9.]+)([mk]?)(?: \\([^)]*\\))?(?=, or|$)");

  private static InputStatistics createStatistics(
      long edgeCount, long vertexCount, boolean sparse, boolean weighted) {
    return new InputStatistics(
        new InputSchema(EdgeWriter.getColumns(weighted), weighted, false, 0),
        edgeCount,
        20 * edgeCount,
        0,
        sparse ? Long.MAX_VALUE : vertexCount - 1,
        vertexCount + vertexCount / 10,
        List.of(),
        List.of());
  }

  private static int countRounds(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    JobPlan plan = Admission.admitJob(new MatchingAlgorithm(), spec, statistics, limits);
    assertTrue(
        plan.rounds().stream()
            .allMatch(round -> round.taskMemoryBytes() <= limits.taskMemoryBytes()));
    return plan.rounds().size();
  }

  private static void checkAccepted(long edgeCount, long vertexCount, ClusterLimits limits) {
    for (int variant = 0; variant < 4; variant++) {
      assertTrue(
          countRounds(
                  SPEC,
                  createStatistics(edgeCount, vertexCount, variant % 2 == 0, variant < 2),
                  limits)
              <= 6);
    }
  }

  @Test
  void designJobsAreAcceptedWithinSixRounds() {
    for (long taskBytes : List.of(WORKER_TASK_BYTES, TLS_WORKER_TASK_BYTES)) {
      checkAccepted(100_000_000, 4_000_000, createLimits(16, taskBytes, 0.75));
      checkAccepted(100_000_000, 4_000_000, createLimits(64, taskBytes, 0.1));
      checkAccepted(1_000_000_000, 4_000_000, createLimits(16, taskBytes, 0.75));
      checkAccepted(1_000_000_000, 4_000_000, createLimits(1000, taskBytes, 0.02));
    }
    checkAccepted(
        30_000_000_000L,
        4_000_000,
        new ClusterLimits(2000, 2000, 32_000, 48L << 30, 3L << 30, 0.01));
  }

  @Test
  void weightedFleetJobLeavesOneRoundForNames() {
    ClusterLimits limits =
        createLimits(1000, TLS_WORKER_TASK_BYTES - TaskContext.MIN_READ_BUFFER_BYTES, 0.02);
    InputStatistics statistics = createStatistics(1_000_000_000, 4_000_000, true, true);
    assertEquals(5, countRounds(SPEC.withMaxRounds(5), statistics, limits));
  }

  @Test
  void maximizingPairsOfTheDesignJobsFitsSmallWorkers() {
    JobSpec spec =
        JobFixtures.createSpec(
            "matching", 0, Map.of("maximize_pairs", "true", "list_unmatched", "true"));
    for (long edgeCount : List.of(8_000_000L, 32_000_000L, 1_000_000_000L)) {
      InputStatistics statistics = createStatistics(edgeCount, 4_000_000, false, true);
      assertTrue(countRounds(spec, statistics, createLimits(16, TLS_WORKER_TASK_BYTES, 0.75)) <= 6);
    }
  }

  /** A job that release 4.0.0 has accepted is planned again after the upgrade. */
  @ParameterizedTest
  @CsvSource({"4999999, 80625088", "999999999999, 96500160"})
  void augmentingStateIsThatOfRelease4(long maxId, long expectedBytes) {
    var domain = new VertexDomain(0, maxId, 3_200_000);
    var range = new WeightRange(0, 1);

    assertEquals(
        expectedBytes, AugmentTask.getStateBytes(new MatchingGraph(0, domain, true, range, false)));
  }

  @Test
  void tinyAndSparseGraphsAreAcceptedAtSmallFractions() {
    for (long edgeCount = 1; edgeCount < 3_000_000; edgeCount += 1 + edgeCount / 4) {
      checkAccepted(edgeCount, 2 * edgeCount, createLimits(64, WORKER_TASK_BYTES, 0.1));
      checkAccepted(edgeCount, 2 * edgeCount, createLimits(1000, WORKER_TASK_BYTES, 0.02));
      checkAccepted(edgeCount, 2 * edgeCount, createLimits(2000, 48L << 30, 0.01));
    }
  }

  @Test
  void lessMemoryTakesMoreRoundsAndIsFinallyRefused() {
    JobSpec spec = JobFixtures.createSpec("matching", 0, Map.of());
    InputStatistics statistics = createStatistics(1_000_000, 5_000, false, false);
    assertEquals(
        List.of(1, 2, 3),
        Stream.of(64 << 20, 4 << 20, 512 << 10)
            .map(bytes -> countRounds(spec, statistics, createLimits(16, bytes, 1)))
            .toList());
    WinnowException refusal =
        assertThrows(
            WinnowException.class,
            () -> countRounds(spec, statistics, createLimits(16, 128 << 10, 1)));
    assertEquals(ErrorCode.MEMORY_LIMIT_EXCEEDED, refusal.getCode());
  }

  @Test
  void everyNamedRemedyIsAccepted() {
    SplittableRandom random = new SplittableRandom(1);
    Set<String> testedOptions = new TreeSet<>();
    for (int trial = 0; trial < 300; trial++) {
      long edgeCount = 1L << random.nextInt(4, 36);
      InputStatistics statistics =
          createStatistics(
              edgeCount,
              2 + (edgeCount >> random.nextInt(12)),
              random.nextBoolean(),
              random.nextBoolean());
      JobSpec spec = SPEC.withMaxRounds(random.nextInt(1, 7));
      ClusterLimits limits =
          createLimits(
              1 << random.nextInt(12),
              1L << random.nextInt(17, 36),
              Math.pow(2, -random.nextInt(7)));
      try {
        assertTrue(countRounds(spec, statistics, limits) <= spec.maxRounds());
      } catch (WinnowException refusal) {
        Matcher remedy = REMEDY.matcher(refusal.getMessage());
        while (remedy.find()) {
          String option = remedy.group(1);
          double value = Double.parseDouble(remedy.group(2));
          JobSpec newSpec = option.equals("max-rounds") ? spec.withMaxRounds((int) value) : spec;
          ClusterLimits newLimits =
              switch (option) {
                case "task-memory" ->
                    limits.withTaskMemory((long) value << (remedy.group(3).equals("m") ? 20 : 10));
                case "max-input-fraction" -> limits.withInputFraction(value);
                default -> limits;
              };
          assertTrue(
              countRounds(newSpec, statistics, newLimits) <= newSpec.maxRounds(),
              refusal.getMessage());
          testedOptions.add(option);
        }
      }
    }
    assertEquals(Set.of("max-rounds", "task-memory", "max-input-fraction"), testedOptions);
  }
}
