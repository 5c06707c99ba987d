package com.bilwater.winnow.server.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHistory;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.fleet.CatalogWitnesses;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogWitnessTest {
  private static final int WORKER_COUNT = 20;

  private final LeaderHarness cluster =
      new LeaderHarness(
          IntStream.range(0, WORKER_COUNT)
              .mapToObj(index -> "worker-" + index)
              .toArray(String[]::new));

  @BeforeEach
  void startLeader() throws IOException {
    cluster.commitRecord(
        new CatalogRecord.ResumeCatalog(
            List.of(1L),
            CatalogRecord.ResumeCatalog.Cause.MAJORITY_RESTART,
            0,
            new CatalogHistory.Update(0, 0, List.of(), 0)));
    logGroups();
    cluster.failOver();
    cluster.advanceTime(200);
  }

  @Test
  void requiresAChangeOnlyOfTheWitnesses() {
    assertThat(changeCatalog()).hasSize(5).hasSameElementsAs(selectWitnesses());
  }

  @Test
  void requiresEveryChangeOfEveryWorkerWhileMostWitnessesAreDown() {
    var _ = changeCatalog();
    List<String> witnessIds = List.copyOf(selectWitnesses());
    witnessIds.subList(0, 2).forEach(this::killWorker);
    assertThat(changeCatalog()).hasSameElementsAs(witnessIds.subList(2, 5));

    killWorker(witnessIds.get(2));

    assertThat(changeCatalog()).hasSize(WORKER_COUNT - 3);
    assertThat(changeCatalog()).hasSize(WORKER_COUNT - 3);
  }

  @Test
  void requiresAChangeOfTheLoggedWitnessesUntilOthersAreLogged() {
    Set<String> witnessIds = selectWitnesses();
    while (selectWitnesses().equals(witnessIds)) {
      cluster.startWorker("worker-" + cluster.workers.size());
    }
    cluster.advanceTime(200);

    assertThat(changeCatalog()).hasSameElementsAs(witnessIds);

    logGroups();

    assertThat(changeCatalog()).hasSameElementsAs(selectWitnesses());
  }

  private void logGroups() {
    cluster.commitRecord(
        new CatalogRecord.AdvanceWitnessGroups(
            cluster.catalog.getWitnessTransition().version(),
            CatalogWitnesses.selectGroups(cluster.catalog)));
  }

  private void killWorker(String workerId) {
    cluster.workers.get(workerId).state = LeaderHarness.ProcessState.KILLED;
    cluster.advanceTime(1_000);
  }

  private Set<String> selectWitnesses() {
    return CatalogWitnesses.selectWitnesses(cluster.catalog.getWorkers());
  }

  /** Returns the workers that must store the change at once. */
  private List<String> changeCatalog() {
    cluster.submitJob("");
    return cluster.workers.values().stream()
        .filter(
            worker ->
                cluster.sendRequest(
                            CoordinatorFixtures.createHeartbeat(worker.info, null, worker.leases))
                        instanceof MembershipMessage.HeartbeatReply reply
                    && reply.requiredVersion() == reply.catalogVersion())
        .map(worker -> worker.info.id())
        .toList();
  }
}
