package com.bilwater.winnow.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.simulation.SimulatedNode;
import com.bilwater.winnow.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job whose names collide keeps its round limit and its result, whenever its driver dies. */
class CollisionSimulationTest {
  private static final int MAX_ROUNDS = 2;
  private static final int KILL_COUNT = 16;

  /** The two long names have the same hash for seed 1. Merged, they would give fewer rows. */
  private static final Map<String, String> PARTS =
      Map.of(
          "a.csv", "source,target,weight\nn000000000000000,oslo,1\n",
          "b.csv", "source,target,weight\nn0070998jkQqhj3C,rome,2\nrome,oslo,3\n");

  private record Trial(JobStatus status, long eventCount) {}

  @ParameterizedTest
  @ValueSource(strings = {"msf", "matching"})
  void restartSurvivesTheLossOfItsDriver(String type) {
    JobSpec spec =
        JobSpec.builder(type, SimulatedCluster.INPUT_DIRECTORY)
            .seed(1)
            .maxRounds(MAX_ROUNDS)
            .build();
    Trial healthy = runTrial(spec, Long.MAX_VALUE);
    assertThat(healthy.status().state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(healthy.status().result().tables().getFirst().recordCount())
        .isEqualTo(type.equals("msf") ? 3 : 2);

    for (int index = 0; index < KILL_COUNT; index++) {
      JobStatus status = runTrial(spec, healthy.eventCount() * index / KILL_COUNT).status();

      assertThat(status.state()).as("kill %d", index).isEqualTo(JobState.SUCCEEDED);
      assertThat(status.rounds()).as("kill %d", index).hasSize(MAX_ROUNDS);
      assertThat(status.result().digest()).isEqualTo(healthy.status().result().digest());
    }
  }

  private static Trial runTrial(JobSpec spec, long killEventIndex) {
    List<Trial> trials = new ArrayList<>();
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, 5, PARTS);
          long firstEventIndex = simulation.getEventCount();
          simulation.runAfterEvents(
              killEventIndex,
              () -> {
                SimulatedNode<?> host = cluster.findDriverHost("job");
                if (host != null) {
                  host.getProcess().kill();
                }
              });
          JobStatus status = cluster.runJob("job", spec);
          trials.add(new Trial(status, simulation.getEventCount() - firstEventIndex));
          simulation.runAfterEvents(Long.MAX_VALUE, () -> {});
        });
    return trials.getFirst();
  }
}
