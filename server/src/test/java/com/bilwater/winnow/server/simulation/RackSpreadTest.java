package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A result that was published in one rack gets a replica in another once that is usable. */
class RackSpreadTest extends ScriptedScenario {
  private static final int PARTITION_MILLIS = 60_000;

  @Test
  void healthyClusterPublishesEachBlockInSeveralRacks() {
    startCluster(new SimulatedCluster.Topology(12, 1, 2, 1, LARGE_DISK_BYTES));
    submitJob(new JobShape(1, 12, 12, 100, false, 8), 10_000_000, 1);
    assertJobSucceeds();

    assertThat(job.publishedInOneRack).isFalse();
    assertThat(getEntry().driver().epoch()).isEqualTo(1);
  }

  @Test
  void movesAReplicaToASecondRackAfterAPartition() {
    publishDuringPartition();
    loop.advanceTime(PARTITION_MILLIS);

    assertThat(job.essentialBlocks).allMatch(block -> listRacks(block).size() == 2);
    assertJobSucceeds();
  }

  @Test
  void movesAReplicaToASecondRackWhileTheThirdIsCutOff() {
    publishDuringPartition();
    String rack = listRacks(job.essentialBlocks.iterator().next()).getFirst();
    List<String> otherRacks =
        Stream.of("rack-0", "rack-1", "rack-2").filter(other -> !other.equals(rack)).toList();
    faults.separateRacks(otherRacks.getLast(), rack, 10 * PARTITION_MILLIS);
    faults.separateRacks(otherRacks.getLast(), otherRacks.getFirst(), 10 * PARTITION_MILLIS);
    loop.advanceTime(PARTITION_MILLIS);

    assertThat(job.essentialBlocks)
        .allSatisfy(
            block ->
                assertThat(listRacks(block))
                    .containsExactlyInAnyOrder(rack, otherRacks.getFirst()));
  }

  @Test
  void keepsThreeReplicasInOneRackWhileTheOthersAreFull() {
    publishDuringPartition();
    List<String> racks = listRacks(job.essentialBlocks.iterator().next());
    cluster.getWorkers().stream()
        .filter(worker -> !racks.contains(worker.info.rack()))
        .forEach(worker -> worker.disk.fullFaultCount++);
    int epoch = getEntry().driver().epoch();
    loop.advanceTime(PARTITION_MILLIS);

    assertThat(getEntry().driver().epoch()).as("epoch after the repairs").isGreaterThan(epoch);
    assertThat(getEntry().getResult().minReplicaCount()).isEqualTo(3);
    assertThat(haveReplicaCount(job.essentialBlocks, 3)).isTrue();
  }

  private void publishDuringPartition() {
    startCluster(new SimulatedCluster.Topology(9, 1, 3, 1, LARGE_DISK_BYTES));
    loop.advanceTime(5_000);
    faults.separateRacks("rack-0", "rack-1", PARTITION_MILLIS);
    faults.separateRacks("rack-0", "rack-2", PARTITION_MILLIS);
    faults.separateRacks("rack-1", "rack-2", PARTITION_MILLIS);
    loop.advanceTime(20_000);
    submitJob(new JobShape(1, 3, 3, 100, false, 8), 1_000_000, 1);
    waitForAcceptance();
    waitUntil("the job has finished", () -> getEntry().isFinished());
    loop.advanceTime(5_000);
    assertThat(job.essentialBlocks).isNotEmpty().allMatch(block -> listRacks(block).size() == 1);
  }

  private List<String> listRacks(SimulatedBlock block) {
    return getHolders(block).stream().map(holder -> holder.info.rack()).distinct().toList();
  }
}
