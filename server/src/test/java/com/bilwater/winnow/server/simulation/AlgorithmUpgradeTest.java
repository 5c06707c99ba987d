package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.MigrationMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All nodes restart with a later version of a job's algorithm. */
class AlgorithmUpgradeTest extends ScriptedScenario {
  private static final long LARGE_TASK_BYTES = 4L << 30;

  @BeforeEach
  void startJob() {
    startCluster(6, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 300);
    submitJob(new JobShape(3, 6, 2, 50, false, 20_000), 1_000_000, 1);
  }

  @Test
  void repeatsAllRoundsFromTheStoredInput() {
    waitForAcceptance();
    waitUntil("two rounds are committed", () -> getEntry().execution().rounds().size() == 2);
    upgradeCluster();

    assertJobSucceeds();
    assertThat(getEntry().events())
        .extracting(JobEvent::type)
        .containsOnlyOnce("ACCEPTED", "REPLANNED");
    assertThat(getEntry().execution().rounds()).hasSize(3);
    assertThat(getStartedAttempts(task -> task.roundIndex() == 0)).isNotEmpty();
    assertThat(getStartedAttempts(_ -> true))
        .allMatch(attempt -> ((TaskWork.Compute) attempt.work()).algorithmVersion() == 2);
  }

  @Test
  void repeatsTheRoundsWithoutChecksumsAndReloadsAnInputThatNoFileReproduces() {
    cluster.checksumsComputed = false;
    job.input.afterAcceptance = SimulatedInput.AfterAcceptance.KEEP;
    waitForAcceptance();
    waitUntil("two rounds are committed", () -> getEntry().execution().rounds().size() == 2);
    faults.injectFault(FaultInjector.Fault.CLUSTER_POWER_LOSS, getDriverHost(), 1000);
    cluster.checksumsComputed = true;
    sentMessages.clear();
    SimulatedNetwork.Interceptor recorder = cluster.network.interceptor;
    // The reply to a listing has no checksums.
    cluster.network.interceptor =
        (source, target, message) ->
            recorder.interceptMessage(
                source,
                target,
                message instanceof MigrationMessage.FindChecksums search
                    ? new BlockMessage.ListBlocks(search.lease())
                    : message);

    assertJobSucceeds();
    assertThat(getEntry().events())
        .anyMatch(event -> event.message().startsWith("The rounds of an earlier release"));
    assertThat(getStartedAttempts(task -> task.roundIndex() == 0)).isNotEmpty();
  }

  @Test
  void loadsAJobThatWasNotAcceptedWithTheNewVersion() {
    waitUntil("the job is logged", () -> cluster.catalog.getLastJobId() == 1);
    upgradeCluster();

    assertJobSucceeds();
    assertThat(getEntry().submission().algorithmVersion()).isEqualTo(2);
  }

  @Test
  void plansForALargerWorkerIfTheNewVersionRefusesTheStoredLimits() {
    upgradeToVersionWithLargeTasks();
    // The workers restart with this task memory.
    cluster.taskMemoryBytes = LARGE_TASK_BYTES;

    assertJobSucceeds();
    assertThat(getEntry().execution().acceptance().taskMemoryBytes()).isEqualTo(LARGE_TASK_BYTES);
  }

  @Test
  void failsWithTheRefusalIfNoWorkerFitsTheNewVersion() {
    upgradeToVersionWithLargeTasks();

    assertThatThrownBy(this::assertJobSucceeds)
        .hasMessageContaining(ErrorCode.MEMORY_LIMIT_EXCEEDED.name());
  }

  private void upgradeToVersionWithLargeTasks() {
    waitForAcceptance();
    assertThat(getEntry().execution().acceptance().taskMemoryBytes()).isLessThan(LARGE_TASK_BYTES);
    upgradeCluster();
    cluster.algorithms =
        new AlgorithmRegistry(List.of(new SyntheticAlgorithm(2, true, LARGE_TASK_BYTES)));
  }

  private void upgradeCluster() {
    faults.injectFault(FaultInjector.Fault.CLUSTER_POWER_LOSS, getDriverHost(), 1000);
    cluster.algorithms = new AlgorithmRegistry(List.of(new SyntheticAlgorithm(2)));
    sentMessages.clear();
  }
}
