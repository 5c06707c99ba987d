package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.leader.FleetView;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DownloadRoutingTest {
  @Test
  void servesAResultFromOneWorkerPerMachine() {
    SimulatedCluster cluster =
        new SimulatedCluster(new EventLoop(1), new SimulatedCluster.Topology(3, 2, 0, 1, 1L << 40));
    StoredResult result = publishResult(cluster);
    FleetView fleet = cluster.coordinator.leader.getFleet();

    assertThat(result.holderIds()).hasSizeGreaterThan(3);
    assertThat(
            Stream.generate(() -> fleet.listDownloadWorkers(result).getFirst())
                .limit(12)
                .distinct())
        .extracting(WorkerInfo::machineId)
        .containsExactlyInAnyOrder("machine-0", "machine-1", "machine-2");
  }

  @Test
  void servesAResultFromWorkersThatReachAllHoldersWhileTwoRacksAreCut() {
    EventLoop loop = new EventLoop(1);
    SimulatedCluster cluster =
        new SimulatedCluster(loop, new SimulatedCluster.Topology(15, 1, 3, 1, 1L << 40));
    StoredResult result = publishResult(cluster);

    new FaultInjector(cluster).separateRacks("rack-0", "rack-1", Integer.MAX_VALUE);
    loop.advanceTime(20_000);

    List<WorkerInfo> servers = cluster.coordinator.leader.getFleet().listDownloadWorkers(result);
    assertThat(servers).isNotEmpty();
    for (WorkerInfo server : servers) {
      assertThat(result.holderIds())
          .as("the holders that %s must reach", server.id())
          .allMatch(
              id -> cluster.network.canTransfer(server.address(), cluster.getWorker(id).address));
    }
  }

  /** A worker of an isolated rack cannot read a block whose replicas are all in other racks. */
  @Test
  void servesAResultFromTheRacksThatReachEachOther() {
    EventLoop loop = new EventLoop(1);
    SimulatedCluster cluster =
        new SimulatedCluster(loop, new SimulatedCluster.Topology(16, 1, 4, 1, 1L << 40));
    StoredResult result = publishResult(cluster);
    FleetView fleet = cluster.coordinator.leader.getFleet();
    assertThat(fleet.listDownloadWorkers(result))
        .extracting(WorkerInfo::rack)
        .contains("rack-0", "rack-1");

    for (String rack : List.of("rack-1", "rack-2", "rack-3")) {
      new FaultInjector(cluster).separateRacks("rack-0", rack, Integer.MAX_VALUE);
    }
    loop.advanceTime(20_000);
    assertThat(fleet.listDownloadWorkers(result))
        .extracting(WorkerInfo::rack)
        .isNotEmpty()
        .doesNotContain("rack-0");
  }

  private static StoredResult publishResult(SimulatedCluster cluster) {
    cluster.submitJob(
        new JobShape(1, 12, 12, 100, false, 8),
        new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 1_000_000, 4),
        1,
        0);
    cluster.checker.checkTermination();
    return cluster.catalog.getResult(1);
  }
}
