package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Jobs that finish computing while the leader, which is paused, has their first entry. */
class CommitBatchingTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(new EventLoop(1), new SimulatedCluster.Topology(8, 1, 0, 1, 1L << 40));
  private final Set<Integer> batchSizes = new LinkedHashSet<>();
  private int maxBatchBytes;

  @Test
  void publishesWithTheAcceptanceAndAllRoundsInOneEntry() {
    runJob(6);
    assertThat(batchSizes).hasSize(2).last().isEqualTo(8);
  }

  @Test
  void limitsTheCommitsInOneEntry() {
    runJob(20);
    assertThat(batchSizes).contains(8).allMatch(size -> size <= 9);
  }

  @Test
  void doesNotRepeatAnAcceptanceThatFillsAnEntry() {
    int columnBytes = ReplicatedLog.MAX_COMMAND_BYTES - 1000;
    cluster.sourceColumns = List.of("x".repeat(columnBytes));
    runJob(6);
    assertThat(maxBatchBytes).isBetween(columnBytes, ReplicatedLog.MAX_COMMAND_BYTES);
    assertThat(batchSizes).as("the acceptance, and the rounds that waited").containsExactly(1, 6);
  }

  private void runJob(int roundCount) {
    cluster.network.interceptor =
        (_, _, message) -> {
          if (message instanceof CatalogMessage.CommitBatch batch) {
            if (batchSizes.isEmpty()) {
              cluster.coordinator.pauseProcess(5000);
            }
            batchSizes.add(batch.requests().size());
            maxBatchBytes =
                Math.max(
                    maxBatchBytes,
                    RecordCodec.encode(CatalogMessage.CommitBatch.class, batch).length);
          }
          return message;
        };
    cluster.submitJob(
        new JobShape(roundCount, 1, 1, 100, false, 8),
        new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 10_000, 1),
        1,
        0);
    cluster.checker.checkTermination();

    JobEntry job = cluster.catalog.getJob(1);
    assertThat(job.getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(job.execution().rounds()).hasSize(roundCount);
  }
}
