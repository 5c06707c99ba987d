package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job whose first round writes the start of its result, and whose second round is long. */
class ResultPrefixTest extends ScriptedScenario {
  private static final long DELAY_MILLIS = 10_000;

  @BeforeEach
  void startJob() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(task -> task.roundIndex() == 1, DELAY_MILLIS);
    submitJob(new JobShape(2, 2, 1, 50, true, 8), 2_000_000, 1);
    waitUntil("the prefix is being hashed", () -> !listDigestWorkers().isEmpty());
  }

  @Test
  void hashesAndReplicatesThePrefixDuringTheLastRound() {
    loop.advanceTime(DELAY_MILLIS / 2);
    TaskWork.DigestTable prefix = (TaskWork.DigestTable) getStartedAttempts().getLast().work();
    List<SimulatedBlock> blocks =
        prefix.runs().stream()
            .flatMap(run -> run.slices().stream())
            .map(slice -> job.blocks.get(slice.blockId()))
            .toList();
    assertThat(haveReplicaCount(blocks, 3)).isTrue();
    assertThat(getEntry().isFinished()).isFalse();

    assertJobSucceeds();
    TaskWork.DigestTable table = (TaskWork.DigestTable) getStartedAttempts().getLast().work();
    assertThat(table.checkpointId()).isNotZero().isEqualTo(prefix.checkpointId());
    assertThat(listDigestWorkers()).hasSize(2).containsOnly(listDigestWorkers().getFirst());
  }

  @Test
  void hashesTheTableElsewhereIfTheWorkerWithTheStateIsLost() {
    loop.advanceTime(DELAY_MILLIS / 2);
    faults.destroyWorker(cluster.getWorker(listDigestWorkers().getFirst()));
    assertJobSucceeds();
    assertThat(listDigestWorkers().getLast()).isNotEqualTo(listDigestWorkers().getFirst());
  }

  private List<String> listDigestWorkers() {
    return findWorkers(TaskWork.DigestTable.class).toList();
  }
}
