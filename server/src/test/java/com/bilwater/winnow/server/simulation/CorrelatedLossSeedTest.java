package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random clusters and jobs whose source is deleted upon acceptance, and that then lose machines.
 */
class CorrelatedLossSeedTest {
  private static final int SEED_COUNT = Integer.getInteger("winnow.lossSeeds", 12);

  private static IntStream streamSeeds() {
    return IntStream.rangeClosed(1, SEED_COUNT);
  }

  private static SimulatedCluster createCluster(EventLoop loop) {
    return new SimulatedCluster(
        loop,
        new SimulatedCluster.Topology(
            loop.drawLogUniform(6, 32),
            1,
            0,
            loop.drawLogUniform(1, 3),
            ScriptedScenario.LARGE_DISK_BYTES));
  }

  private static SimulatedJob submitJob(SimulatedCluster cluster) {
    EventLoop loop = cluster.loop;
    SimulatedInput input =
        new SimulatedInput(
            cluster,
            SimulatedInput.Location.SHARED,
            loop.drawLogUniform(10_000, 30_000_000),
            loop.drawLogUniform(1, 20),
            8);
    input.afterAcceptance = SimulatedInput.AfterAcceptance.DELETE;
    JobShape shape =
        new JobShape(
            loop.drawLogUniform(1, 4),
            loop.drawLogUniform(8, 40),
            loop.drawLogUniform(4, 16),
            20,
            false,
            loop.drawBoolean(0.5) ? 8 : 20_000);
    return cluster.submitJob(
        shape, input, cluster.addresses.size() >= 20 && loop.drawBoolean(0.5) ? 0.8 : 1, 0);
  }

  /** Half of the losses occur at the moment of acceptance. */
  private static void waitForLossTime(SimulatedCluster cluster, SimulatedJob job) {
    for (int step = 0; step < 100_000 && !job.input.accepted; step++) {
      cluster.loop.advanceTime(1);
    }
    assertThat(job.input.accepted).isTrue();
    if (cluster.loop.drawBoolean(0.5)) {
      cluster.loop.advanceTime(cluster.loop.drawLogUniform(1, 3000));
    }
  }

  private static void assertJobSurvives(
      SimulatedCluster cluster, List<SimulatedWorker> lostWorkers) {
    lostWorkers.forEach(new FaultInjector(cluster)::destroyWorker);
    cluster.checker.checkTermination();
    assertThat(cluster.catalog.getJob(1).getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(cluster.catalog.getJob(1).getLoss()).isNull();
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void lostZoneFailsNoJob(int seed) {
    assertJobSurvivesZone(seed, 0);
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void zoneWithOneSurvivorFailsNoJob(int seed) {
    assertJobSurvivesZone(seed, 1);
  }

  private static void assertJobSurvivesZone(int seed, int survivorCount) {
    SimulatedCluster cluster = createCluster(new EventLoop(seed));
    int zoneCount = 2 + cluster.loop.random.nextInt(3);
    for (int index = 0; index < cluster.addresses.size(); index++) {
      cluster.restartInZone(
          cluster.getWorker(cluster.addresses.get(index)), "zone-" + index % zoneCount);
    }
    cluster.loop.advanceTime(5000);
    waitForLossTime(cluster, submitJob(cluster));

    String lostZone = "zone-" + cluster.loop.random.nextInt(zoneCount);
    assertJobSurvives(
        cluster,
        cluster.getWorkers().stream()
            .filter(worker -> worker.info.zone().equals(lostZone))
            .skip(survivorCount)
            .toList());
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void twoLostHoldersFailNoJobWithThreeInputReplicas(int seed) {
    SimulatedCluster cluster = createCluster(new EventLoop(seed));
    SimulatedJob job = submitJob(cluster);
    job.spec = job.spec.toBuilder().inputReplicas(3).build();
    waitForLossTime(cluster, job);

    List<SimulatedBlock> blocks = List.copyOf(job.essentialBlocks);
    SimulatedBlock block = blocks.get(cluster.loop.random.nextInt(blocks.size()));
    List<SimulatedWorker> holders =
        new ArrayList<>(
            cluster.getWorkers().stream()
                .filter(worker -> block.replicas.containsKey(worker.disk))
                .toList());
    Collections.shuffle(holders, cluster.loop.random);
    assertJobSurvives(cluster, holders.subList(0, 2));
  }
}
