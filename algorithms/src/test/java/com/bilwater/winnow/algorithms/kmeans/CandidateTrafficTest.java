package com.bilwater.winnow.algorithms.kmeans;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.JobOutcome.StateTraffic;
import org.junit.jupiter.api.Test;

class CandidateTrafficTest {
  private static JobOutcome runJob(int rowCount, int workerCount) {
    return InProcessEngine.runJob(
        KMeansJobs.ALGORITHM,
        KMeansJobs.createSpec(300, 0),
        JobInput.createPoints(PointShape.CITIES.createPoints(rowCount, 2, 1), null, false),
        JobFixtures.createLimits(workerCount, JobFixtures.WORKER_TASK_BYTES, 1),
        0);
  }

  @Test
  void seedingBytesDoNotGrowWithFourTimesTheRowsAndWorkers() {
    JobOutcome small = runJob(2_200_000, 12);
    JobOutcome large = runJob(8_800_000, 48);
    assertTrue(large.taskCount() > 3 * small.taskCount(), "task count " + large.taskCount());
    assertEquals(small.getCount("candidate_count"), large.getCount("candidate_count"));
    for (int round = 0; round < 3; round++) {
      StateTraffic expected = small.stateTraffic().get(round);
      StateTraffic actual = large.stateTraffic().get(round);
      String label = "seed %d: %s against %s".formatted(round + 1, actual, expected);
      assertTrue(actual.writtenBytes() < 3 * expected.writtenBytes() / 2, label);
      // The last round writes so few points per task that whole pages are most of its shuffle.
      long maxReadBytes = round < 2 ? 3 * expected.readBytes() / 2 : expected.writtenBytes();
      assertTrue(actual.readBytes() < maxReadBytes, label);
    }
  }
}
