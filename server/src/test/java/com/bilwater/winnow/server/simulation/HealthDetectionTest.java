package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.BrokenPath;
import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.leader.FleetView;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What the leader concludes from the probes of simulated workers. */
class HealthDetectionTest {
  private static final long DETECTION_TIMEOUT_MILLIS = 15_000;
  private static final JobShape LONG_JOB = new JobShape(6, 16, 4, 100, false, 8);

  private final EventLoop loop = new EventLoop(1);
  private SimulatedCluster cluster;

  @ParameterizedTest
  @EnumSource
  void excludesOnlyTheFaultyWorkerAndReadmitsIt(WorkerFault fault) {
    startCluster(8, 0);
    fault.injectInto(getHealth(3));
    expectDegradedWorkers(Set.of("worker-3"));
    assertThat(getNode(3).reason()).contains(fault.reason);

    getHealth(3).removeFaults();
    assertThat(loop.runUntil(() -> getDegradedIds().isEmpty(), 30_000)).isTrue();
    assertThat(getNode(3).reason()).isNull();
  }

  @Test
  void findsALinkOfOneHundredMegabits() {
    startCluster(8, 0);
    loop.advanceTime(10_000);
    getHealth(3).linkBytesPerMilli = 12_500;
    expectDegradedWorkers(Set.of("worker-3"));
  }

  @Test
  void findsACongestedLinkWhileItsPeersAreBusy() {
    startCluster(8, 0);
    cluster
        .getWorkers()
        .forEach(worker -> worker.health.load = new HealthReport.Load(true, 100 << 20, 100 << 20));
    getHealth(3).load = new HealthReport.Load(true, 12 << 20, 12 << 20);
    getHealth(3).linkBytesPerMilli = 2_000;
    expectDegradedWorkers(Set.of("worker-3"));
  }

  @Test
  void keepsASlowLinkExcludedWhileTheFleetIsBusy() {
    startCluster(8, 0);
    loop.advanceTime(10_000);
    getHealth(3).linkBytesPerMilli = 12_500;
    expectDegradedWorkers(Set.of("worker-3"));
    for (SimulatedWorker worker : cluster.getWorkers()) {
      worker.health.linkBytesPerMilli = Math.min(worker.health.linkBytesPerMilli, 25_000);
    }
    loop.advanceTime(30_000);
    assertThat(getDegradedIds()).containsExactly("worker-3");
  }

  @Test
  void excusesBriefButNotLastingSlownessAfterHeavyTraffic() {
    startCluster(8, 0);
    getHealth(3).load = new HealthReport.Load(true, 100 << 20, 100 << 20);
    loop.advanceTime(10_000);
    getHealth(3).removeFaults();
    getHealth(3).linkBytesPerMilli = 12_500;
    loop.scheduleAction(6_000, getHealth(3)::removeFaults);
    expectDegradedWorkers(Set.of());
    getHealth(3).linkBytesPerMilli = 12_500;
    expectDegradedWorkers(Set.of("worker-3"));
  }

  @Test
  void findsASaturatedLinkThatDelaysHeartbeats() {
    startCluster(8, 0);
    WorkerFault.SLOW_LINK.injectInto(getHealth(3));
    cluster.network.delayRule = (source, _, _) -> source.equals("worker-3") ? 800 : 0;
    expectDegradedWorkers(Set.of("worker-3"));
  }

  @Test
  void excusesLossAtABusyReceiverButNotAtABusySender() {
    startCluster(16, 0);
    for (SimulatedWorker worker : cluster.getWorkers()) {
      worker.health.load = new HealthReport.Load(true, 100 << 20, 100 << 20);
    }
    IntStream.range(0, 3).forEach(index -> getHealth(index).inboundLossShare = 0.1);
    getHealth(9).outboundLossShare = 0.1;
    expectDegradedWorkers(Set.of("worker-9"));
  }

  @Test
  void excusesBusyDisksAndLinks() {
    startCluster(8, 0);
    getHealth(1).delayDisk(4_000);
    getHealth(1).diskBytesPerSecond = 200 << 20;
    getHealth(2).linkBytesPerMilli = 100;
    getHealth(2).load = new HealthReport.Load(true, 100 << 20, 100 << 20);
    expectDegradedWorkers(Set.of());
  }

  @Test
  void excludesNoWorkerOfAFleetThatIsEvenlySlow() {
    startCluster(8, 0);
    for (SimulatedWorker worker : cluster.getWorkers()) {
      Stream.of(WorkerFault.SLOW_DISK, WorkerFault.SLOW_LINK, WorkerFault.LOSSY_LINK)
          .forEach(fault -> fault.injectInto(worker.health));
    }
    expectDegradedWorkers(Set.of());
  }

  @Test
  void attributesLossTowardASlowLinkToThatLink() {
    startCluster(7, 0);
    WorkerFault.SLOW_LINK.injectInto(getHealth(3));
    getHealth(3).inboundLossShare = 0.3;
    expectDegradedWorkers(Set.of("worker-3"));
  }

  @Test
  void findsALinkThatLosesOnlyInboundPackets() {
    startCluster(16, 0);
    getHealth(3).inboundLossShare = 0.1;
    expectDegradedWorkers(Set.of("worker-3"));
    assertThat(getNode(3).reason()).contains(WorkerFault.LOSSY_LINK.reason);
  }

  @Test
  void excludesNoWorkerForAPause() {
    startCluster(8, 0);
    cluster.getWorker("worker-3").pauseProcess(8_000);
    expectDegradedWorkers(Set.of());
  }

  @Test
  void excludesAFifthOfTheWorkersAndThoseWithErrorsFirst() {
    startCluster(10, 0);
    IntStream.range(0, 3).forEach(index -> WorkerFault.SLOW_DISK.injectInto(getHealth(index)));
    loop.advanceTime(DETECTION_TIMEOUT_MILLIS);
    WorkerFault.DISK_ERRORS.injectInto(getHealth(9));
    loop.advanceTime(1_000);

    assertThat(getDegradedIds()).hasSize(2).contains("worker-9");
    assertThat(
            IntStream.range(0, 3)
                .mapToObj(this::getNode)
                .filter(node -> node.reason().contains("it stays in use")))
        .hasSize(2);
  }

  @Test
  void excludesNeitherOfTwoMachines() {
    startCluster(2, 0);
    WorkerFault.DISK_ERRORS.injectInto(getHealth(0));
    expectDegradedWorkers(Set.of());
  }

  @Test
  void excludesAWorkerThatReachesOnlyTheLeader() {
    startCluster(16, 4);
    separateWorkers(
        worker -> worker.id().equals("worker-3"), worker -> !worker.id().equals("worker-3"));
    expectDegradedWorkers(Set.of("worker-3"));
  }

  @ParameterizedTest
  @CsvSource({"32, 8", "12, 3", "8, 2"})
  void attributesAPartitionBetweenRacksToThePath(int workerCount, int rackCount) {
    startCluster(workerCount, rackCount);
    separateWorkers(
        worker -> worker.rack().equals("rack-0"), worker -> worker.rack().equals("rack-1"));
    expectHealth(Set.of(), Set.of(new BrokenPath(BrokenPath.Scope.RACKS, "rack-0", "rack-1")));
    assertThat(getNode(0).reason()).isEqualTo("racks rack-0 and rack-1 cannot reach each other");

    cluster.network.partitions.clear();
    assertThat(loop.runUntil(() -> getFleet().getBrokenPaths().isEmpty(), 5_000)).isTrue();
    expectDegradedWorkers(Set.of());
  }

  @Test
  void findsABrokenPathBetweenTwoWorkersAfterAFailedCall() {
    startCluster(64, 0);
    separateWorkers(
        worker -> worker.id().equals("worker-1"), worker -> worker.id().equals("worker-2"));
    getHealth(1).prober.recordFailedCall("worker-2");
    expectHealth(
        Set.of(), Set.of(new BrokenPath(BrokenPath.Scope.WORKERS, "worker-1", "worker-2")));
  }

  @Test
  void movesADriverOffASlowLinkAtOnce() {
    startCluster(8, 0);
    cluster.attemptDelayMillis = _ -> 60_000;
    SimulatedWorker host = startJob();
    WorkerFault.SLOW_LINK.injectInto(host.health);
    assertThat(loop.runUntil(() -> !getDegradedIds().isEmpty(), DETECTION_TIMEOUT_MILLIS)).isTrue();
    loop.advanceTime(500);
    assertThat(cluster.catalog.getJob(1).driver().epoch()).isEqualTo(2);
  }

  @Test
  void movesDriversOffADegradedWorkerAndRecordsWhy() {
    startCluster(8, 0);
    SimulatedWorker host = startJob();
    WorkerFault.DISK_ERRORS.injectInto(host.health);
    loop.advanceTime(1_000);

    assertThat(cluster.catalog.getJob(1).driver().host().workerId()).isNotEqualTo(host.address);
    assertThat(cluster.catalog.getJob(1).events())
        .filteredOn(
            event -> event.message().contains(host.address + " is degraded: its disk fails"))
        .extracting(JobEvent::type)
        .containsExactly("HEALTH_CHANGED", "DRIVER_ASSIGNED");
  }

  @Test
  void movesADriverOffALossyLinkAtItsNextCommit() {
    startCluster(8, 0);
    long loadEndMillis = loop.getTimeMillis() + 7_000;
    cluster.attemptDelayMillis =
        attempt ->
            attempt.work() instanceof TaskWork.LoadInput
                ? Math.max(0, loadEndMillis - loop.getTimeMillis())
                : 0;
    SimulatedWorker host = startJob();
    WorkerFault.LOSSY_LINK.injectInto(host.health);
    assertThat(loop.runUntil(() -> !getDegradedIds().isEmpty(), DETECTION_TIMEOUT_MILLIS)).isTrue();
    assertThat(cluster.catalog.getJob(1).getState()).isEqualTo(JobState.LOADING);

    assertThat(loop.runUntil(() -> cluster.catalog.getJob(1).driver().epoch() == 2, 60_000))
        .isTrue();
    assertThat(cluster.catalog.getJob(1).getState()).isNotEqualTo(JobState.LOADING);
    assertThat(cluster.catalog.getJob(1).execution().rounds()).isEmpty();
  }

  @Test
  void placesNoDriverInARackThatNoRelayReaches() {
    startCluster(16, 4);
    separateWorkers(
        worker -> worker.rack().equals("rack-0"), worker -> !worker.rack().equals("rack-0"));
    loop.advanceTime(DETECTION_TIMEOUT_MILLIS);
    IntStream.range(0, 16).forEach(_ -> assertThat(startJob().info.rack()).isNotEqualTo("rack-0"));
  }

  @Test
  void relaysCallsBetweenCutRacksWithoutMovingTheDriver() {
    startCluster(12, 3);
    SimulatedWorker host = startJob();
    String rack = host.info.rack();
    String otherRack = rack.equals("rack-0") ? "rack-1" : "rack-0";
    separateWorkers(
        worker -> worker.rack().equals(rack), worker -> worker.rack().equals(otherRack));
    expectHealth(
        Set.of(),
        Set.of(
            BrokenPath.create(
                BrokenPath.Scope.RACKS,
                host.info,
                cluster.getWorkers().stream()
                    .map(worker -> worker.info)
                    .filter(info -> info.rack().equals(otherRack))
                    .findFirst()
                    .orElseThrow())));

    assertThat(listAddresses(worker -> worker.rack().equals(otherRack)))
        .allMatch(address -> cluster.network.canTransfer(host.address, address));
    assertThat(loop.runUntil(() -> cluster.catalog.getJob(1).isFinished(), 600_000)).isTrue();
    assertThat(cluster.catalog.getJob(1).events())
        .filteredOn(event -> event.type().equals("DRIVER_ASSIGNED"))
        .hasSize(1);
  }

  private void startCluster(int workerCount, int rackCount) {
    cluster =
        new SimulatedCluster(
            loop, new SimulatedCluster.Topology(workerCount, 1, rackCount, 1, 1L << 40));
    loop.advanceTime(10_000);
  }

  /** Returns the host of the job's driver. */
  private SimulatedWorker startJob() {
    SimulatedJob job =
        cluster.submitJob(
            LONG_JOB,
            new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 100_000_000, 4),
            1,
            0);
    loop.advanceTime(100);
    return cluster.getWorker(
        cluster.catalog.findJobByRequestId(job.spec.name()).driver().host().workerId());
  }

  private void separateWorkers(Predicate<WorkerInfo> side, Predicate<WorkerInfo> otherSide) {
    cluster.network.partitions.add(
        new SimulatedNetwork.Partition(listAddresses(side), listAddresses(otherSide)));
    cluster.network.partitions.add(
        new SimulatedNetwork.Partition(listAddresses(otherSide), listAddresses(side)));
  }

  private Set<String> listAddresses(Predicate<WorkerInfo> filter) {
    return cluster.getWorkers().stream()
        .map(worker -> worker.info)
        .filter(filter)
        .map(WorkerInfo::address)
        .collect(Collectors.toSet());
  }

  private void expectDegradedWorkers(Set<String> expectedIds) {
    expectHealth(expectedIds, Set.of());
  }

  /** Expects exactly these faults at the timeout, and no others at any time before. */
  private void expectHealth(Set<String> expectedIds, Set<BrokenPath> expectedPaths) {
    for (long millis = 0; millis < DETECTION_TIMEOUT_MILLIS; millis += 250) {
      loop.advanceTime(250);
      assertThat(getDegradedIds()).isSubsetOf(expectedIds);
      assertThat(getFleet().getBrokenPaths()).isSubsetOf(expectedPaths);
    }
    assertThat(getDegradedIds()).isEqualTo(expectedIds);
    assertThat(getFleet().getBrokenPaths()).isEqualTo(expectedPaths);
  }

  private Set<String> getDegradedIds() {
    return getFleet().listWorkers().stream()
        .filter(node -> node.state().equals("DEGRADED"))
        .map(ClusterStatus.Node::id)
        .collect(Collectors.toSet());
  }

  private ClusterStatus.Node getNode(int index) {
    return getFleet().listWorkers().get(index);
  }

  private SimulatedHealth getHealth(int index) {
    return cluster.getWorker("worker-" + index).health;
  }

  private FleetView getFleet() {
    return cluster.coordinator.leader.getFleet();
  }
}
