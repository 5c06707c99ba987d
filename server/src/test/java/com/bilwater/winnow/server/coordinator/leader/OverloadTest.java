package com.bilwater.winnow.server.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.server.coordinator.leader.LeaderHarness.FakeWorker;
import com.bilwater.winnow.server.coordinator.leader.LeaderHarness.ProcessState;
import com.bilwater.winnow.server.policy.Timeouts;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How the leader tells a delayed or idle worker from a failed one. */
class OverloadTest {
  private final LeaderHarness cluster = new LeaderHarness("a", "b", "c", "d", "e", "f");
  private long jobId;
  private FakeWorker host;

  @BeforeEach
  void startDriver() {
    cluster.callsWait = true;
    jobId = cluster.submitJob("");
    cluster.advanceTime(2_000);
    host = cluster.getDriverHost(jobId);
  }

  @Test
  void keepsADriverWhoseHostIsDelayedLikeMostWorkers() {
    pauseWorkers(cluster.workers.values(), 700);

    pauseWorkers(List.of(host), 3_000);

    assertThat(cluster.getLease(jobId).epoch()).isEqualTo(1);
  }

  @Test
  void replacesADriverOnAPausedHostWhileTheFleetIsOverloaded() {
    pauseWorkers(cluster.workers.values(), 700);

    pauseWorkers(List.of(host), 9_500);

    assertThat(cluster.getLease(jobId).epoch()).isEqualTo(2);
  }

  @Test
  void replacesADriverOnAKilledHostAtOnceWhileTheFleetIsOverloaded() {
    pauseWorkers(cluster.workers.values(), 700);
    host.state = ProcessState.KILLED;
    cluster.advanceTime(700);

    assertThat(cluster.getLease(jobId).epoch()).isEqualTo(2);
  }

  @Test
  void replacesADriverOnAKilledHostBeforeItsHeartbeatIsLateInALargeFleet() {
    IntStream.range(0, 1_000).forEach(index -> cluster.startWorker("worker-" + index));
    cluster.advanceTime(100);
    host.state = ProcessState.KILLED;
    cluster.advanceTime(1_400);
    assertThat(cluster.getLease(jobId).epoch()).isEqualTo(2);
  }

  @Test
  void returnsToTheShortTimeoutAfterAnOverload() {
    pauseWorkers(cluster.workers.values(), 700);
    cluster.advanceTime(10_000);

    pauseWorkers(List.of(host), 1_700);

    assertThat(cluster.getLease(jobId).epoch()).isEqualTo(2);
  }

  @Test
  void extendsNoTimeoutAfterTheDelaysOfAMinority() {
    pauseWorkers(
        cluster.workers.values().stream().filter(worker -> !worker.equals(host)).limit(3).toList(),
        3_000);

    pauseWorkers(List.of(host), 1_700);

    assertThat(cluster.getLease(jobId).epoch()).isEqualTo(2);
  }

  @Test
  void keepsADriverWhoseHostIsDelayedLikeTheOtherHosts() {
    List.of("g", "h", "i").forEach(cluster::startWorker);
    List<FakeWorker> otherHosts =
        Stream.generate(() -> cluster.getDriverHost(cluster.submitJob(""))).limit(2).toList();
    cluster.advanceTime(2_000);
    pauseWorkers(otherHosts, 700);
    pauseWorkers(List.of(host), 3_000);
    assertThat(cluster.getLease(jobId).epoch()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void extendsTheTimeoutsOnlyAfterRepeatedStallsOfTheLeader(int stallCount, int expectedEpoch) {
    for (int count = 0; count < stallCount; count++) {
      cluster.timeMillis += 700;
      cluster.advanceTime(200);
    }
    pauseWorkers(List.of(host), 3_000);
    assertThat(cluster.getLease(jobId).epoch()).isEqualTo(expectedEpoch);
  }

  @Test
  void measuresTheDelayOfABusyWorkerFromOneIntervalInALargeFleet() {
    Timeouts timeouts = new Timeouts(10_000, 1_000, 8, 0);
    assertThat(timeouts.getPunctualGapMillis(false, true)).isEqualTo(1_100);
    assertThat(timeouts.getPunctualGapMillis(false, false)).isEqualTo(2_000);
  }

  @Test
  void keepsAWorkerUpThatSendsOnlyKeepalives() {
    FakeWorker idle =
        cluster.workers.values().stream()
            .filter(worker -> !worker.equals(host))
            .findFirst()
            .orElseThrow();
    idle.state = ProcessState.PAUSED;
    for (int count = 0; count < 500; count++) {
      cluster.sendRequest(new MembershipMessage.Keepalive(idle.info.id(), idle.info.incarnation()));
      cluster.advanceTime(200);
    }
    assertThat(cluster.getWorkerStates()).containsOnly("UP");

    for (int count = 0; count < 60; count++) {
      cluster.sendRequest(
          new MembershipMessage.Keepalive(idle.info.id(), idle.info.incarnation() + 1));
      cluster.advanceTime(200);
    }
    assertThat(cluster.getWorkerStates()).containsOnlyOnce("DOWN");
  }

  private void pauseWorkers(Collection<FakeWorker> workers, long millis) {
    workers.forEach(worker -> worker.state = ProcessState.PAUSED);
    cluster.advanceTime(millis);
    workers.forEach(worker -> worker.state = ProcessState.RUNNING);
    cluster.advanceTime(200);
  }
}
