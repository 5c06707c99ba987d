package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobState;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/**
 * A worker with input stops before a planned change of driver. {@link InvariantChecker} fails a
 * test as soon as a machine exceeds the cap.
 */
class PlannedDriverCapTest extends ScriptedScenario {
  private SimulatedWorker stoppedWorker;

  /**
   * Release 3.0.0 admitted this job from fraction 0.77, and then planned it again above the cap.
   */
  @Test
  void roundsStayWithinTheCapAtTheSmallestFraction() {
    stopWorkerAfterAcceptance(0.871);
    waitUntil("the job succeeds", () -> getEntry().getState() == JobState.SUCCEEDED);
    loop.advanceTime(60_000);
  }

  @Test
  void newPlanStaysWithinTheCap() {
    stopWorkerAfterAcceptance(0.871);
    // Four further machines have no record count, which exhausts the reserve.
    List<SimulatedWorker> emptiestWorkers =
        cluster.getWorkers().stream()
            .filter(worker -> worker.isAlive() && !worker.equals(getDriverHost()))
            .sorted(Comparator.comparingLong(this::countInputRecords))
            .limit(4)
            .toList();
    emptiestWorkers.forEach(SimulatedWorker::killProcess);
    getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
    waitUntil(
        "the job is planned again",
        () -> getEntry().events().stream().anyMatch(event -> event.type().equals("REPLANNED")));
    loop.advanceTime(60_000);
    emptiestWorkers.forEach(cluster::restartWorker);

    waitUntil("the job succeeds", () -> getEntry().getState() == JobState.SUCCEEDED);
  }

  @Nested
  class Export {
    @BeforeEach
    void waitForExport() {
      stopWorkerAfterAcceptance(0.9);
      waitUntil("the export starts", () -> getEntry().getState() == JobState.EXPORTING);
      cluster.attemptDelayMillis = _ -> 600_000;
      loop.advanceTime(40_000);
      assertThat(getEntry().getState()).isEqualTo(JobState.EXPORTING);
    }

    @Test
    void secondReplicasStayWithinTheCap() {
      List<String> survivingMachineIds =
          List.of(stoppedWorker.disk.machineId, getDriverHost().disk.machineId);
      for (SimulatedWorker worker : cluster.getWorkers()) {
        if (!survivingMachineIds.contains(worker.disk.machineId)) {
          worker.killProcess();
          loop.advanceTime(10_000);
        }
      }
    }
  }

  private void stopWorkerAfterAcceptance(double fraction) {
    startCluster(8, 2, LARGE_DISK_BYTES);
    submitJob(new JobShape(1, 16, 16, 100, false, 8), 300_000, fraction);
    job.spec = job.spec.toBuilder().output("s3://bucket/result.csv").build();
    waitForAcceptance();
    stoppedWorker =
        cluster.getWorkers().stream()
            .filter(worker -> !worker.disk.machineId.equals(getDriverHost().disk.machineId))
            .max(Comparator.comparingLong(this::countInputRecords))
            .orElseThrow();
    stoppedWorker.killProcess();
  }

  private long countInputRecords(SimulatedWorker worker) {
    return job.essentialBlocks.stream()
        .filter(block -> block.replicas.containsKey(worker.disk))
        .mapToLong(block -> block.info.recordCount())
        .sum();
  }
}
