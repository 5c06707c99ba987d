package com.bilwater.winnow.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits to a Delta table while a job on it loses its driver. */
class TableSimulationTest {
  private static final String TABLE = "/input/links";
  private static final String METADATA =
      """
      {"protocol": {"minReaderVersion": 1}}
      {"metaData": {"schemaString": "{\\"fields\\": []}"}}
      """;

  /** A table's data files are read by their content, so text can stand for Parquet. */
  private static final String PART = "source,target,weight\n1,2,5\n";

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void successorReadsTheSnapshotOfTheFirstListing(long seed) {
    Simulation.runSeed(
        seed,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, 4, Map.of());
          cluster.installSharedFiles(TABLE, createCommit(0));
          AtomicBoolean killed = new AtomicBoolean();
          killDriverOnceListed(simulation, cluster, killed);

          JobStatus status = cluster.runJob("job", JobSpec.builder("msf", TABLE).build());

          assertThat(killed).isTrue();
          assertThat(List.of(status.input().snapshotId(), status.input().recordCount()))
              .containsExactly("0", 1L);
          assertThat(
                  cluster
                      .runJob("later", JobSpec.builder("msf", TABLE).build())
                      .input()
                      .snapshotId())
              .isEqualTo("1");
        });
  }

  private static Map<String, String> createCommit(int version) {
    return Map.of(
        version + ".csv",
        PART,
        "_delta_log/%020d.json".formatted(version),
        METADATA
            + "{\"add\": {\"path\": \"%d.csv\", \"size\": %d}}".formatted(version, PART.length()));
  }

  private static void killDriverOnceListed(
      Simulation simulation, SimulatedCluster cluster, AtomicBoolean killed) {
    simulation.runAfterEvents(
        1,
        () -> {
          JobEntry job = cluster.findJob("job");
          if (job == null || job.execution().listingsByLocation().isEmpty()) {
            killDriverOnceListed(simulation, cluster, killed);
            return;
          }
          try {
            cluster.installSharedFiles(TABLE, createCommit(1));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          Objects.requireNonNull(cluster.findDriverHost("job")).getProcess().kill();
          killed.set(true);
        });
  }
}
