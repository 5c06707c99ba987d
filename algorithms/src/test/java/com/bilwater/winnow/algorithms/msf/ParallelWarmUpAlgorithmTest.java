package com.bilwater.winnow.algorithms.msf;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.msf.GraphShape.Ids;
import com.bilwater.winnow.algorithms.msf.GraphShape.Weights;
import com.bilwater.winnow.algorithms.msf.MsfPlanCoverageTest.RecordingAlgorithm;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobInput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ParallelWarmUpAlgorithmTest {
  @Test
  void runsTheMultithreadedTasksOnWorkersOfOneCore() {
    JobInput input = GraphShape.RANDOM.createGraph(800_000, 100_000, Weights.UNIFORM, Ids.DENSE, 1);
    List<MsfTask> tasks = new ArrayList<>();

    ExpectedForest.computeForest(input)
        .assertMatches(
            InProcessEngine.runJob(
                new RecordingAlgorithm(new ParallelWarmUpAlgorithm(), tasks),
                createSpec("msf", 0, Map.of()),
                input,
                createLimits(2, 48 << 20, 1),
                1));

    assertThat(PlanFeature.findFeatures(tasks))
        .contains(
            PlanFeature.PARALLEL_JOIN_RUNS,
            PlanFeature.DENSE_PARALLEL_RANGES,
            PlanFeature.DENSE_PARALLEL_LABELS,
            PlanFeature.SHARED_RANKED_TABLE);
  }
}
