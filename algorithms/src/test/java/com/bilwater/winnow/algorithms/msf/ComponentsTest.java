package com.bilwater.winnow.algorithms.msf;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createMulticoreLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.msf.GraphShape.Ids;
import com.bilwater.winnow.algorithms.msf.GraphShape.Weights;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * {@link MsfPlanCoverageTest} and {@link MsfPropertyTest} check the table for every kind of plan.
 */
class ComponentsTest {
  private static final JobSpec SPEC = createSpec("msf", 1, Map.of("list_components", "true"));
  private static final ClusterLimits LIMITS = createLimits(4, 16 << 20, 1);

  @Test
  void listsVerticesOfSelfLoopsAndOfExcludedAndSkippedRows() {
    JobInput input =
        JobInput.createEdges(
            new long[] {9, 5, 7, 2, 8}, new long[] {5, 3, 7, 9, 1}, new double[] {1, 2, 1, 50, 1});
    InputStatistics statistics = input.computeStatistics();
    JobInput withSkippedRow =
        JobInput.createEdges(
            input.records().getLongs(0),
            input.records().getLongs(1),
            new double[] {1, 2, 1, 50, InputSchema.SKIPPED_WEIGHT});
    JobSpec spec = createSpec("msf", 1, Map.of("list_components", "true", "max_weight", "10"));

    RecordTable table =
        InProcessEngine.runJob(
                new MsfAlgorithm(), spec, withSkippedRow, null, statistics, LIMITS, 1)
            .getTable("components");

    assertThat(table.getLongs(0)).containsExactly(1, 2, 3, 5, 7, 8, 9);
    assertThat(table.getLongs(1)).containsExactly(1, 2, 3, 3, 7, 8, 3);
  }

  @ParameterizedTest
  @EnumSource(Ids.class)
  void severalTasksAndThreadsWriteTheTableWithoutAFurtherRound(Ids ids) {
    JobInput input = GraphShape.RANDOM.createGraph(150_000, 110_000, Weights.UNIFORM, ids, 3);
    ClusterLimits limits = createMulticoreLimits(16, 3, 32 << 20, 0.75);
    JobOutcome plain =
        InProcessEngine.runJob(
            new MsfAlgorithm(),
            createSpec("msf", 1, Map.of("max_weight", "0.4")),
            input,
            limits,
            1);
    JobSpec spec = createSpec("msf", 1, Map.of("list_components", "true", "max_weight", "0.4"));

    JobOutcome listed = InProcessEngine.runJob(new MsfAlgorithm(), spec, input, limits, 1);

    assertThat(plain.tables()).containsOnlyKeys("result");
    assertThat(listed.tables()).containsOnlyKeys("result", "components");
    ExpectedForest.computeForest(input, 0, 0.4).assertMatches(listed);
    assertThat(listed.plan().rounds()).hasSameSizeAs(plain.plan().rounds());
    assertThat(listed.rounds()).hasSameSizeAs(plain.rounds());
    assertThat(listed.taskCount() - plain.taskCount()).isEqualTo(3);
  }

  @Test
  void countsDeclaredVerticesThatNoRowNames() {
    JobInput edges = JobInput.createEdges(new long[] {1}, new long[] {2}, null);
    JobInput input =
        new JobInput(new InputSchema(edges.schema().columns(), false, false, 5), edges.records());

    JobOutcome outcome = InProcessEngine.runJob(new MsfAlgorithm(), SPEC, input, LIMITS, 1);

    assertThat(outcome.getTable("components").getLongs(0)).containsExactly(1, 2);
    assertThat(outcome.getCount("unlisted_vertex_count")).isEqualTo(3);
  }

  @Test
  void emptyInputHasAnEmptyTable() {
    JobInput input = JobInput.createEdges(new long[0], new long[0], null);

    JobOutcome outcome = InProcessEngine.runJob(new MsfAlgorithm(), SPEC, input, LIMITS, 1);

    assertThat(outcome.getTable("components").getRowCount()).isZero();
  }
}
