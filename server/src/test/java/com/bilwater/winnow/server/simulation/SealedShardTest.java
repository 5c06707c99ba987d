package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sealed {@code worker://} input runs only if its listing has every shard. */
class SealedShardTest {
  private final EventLoop loop = new EventLoop(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new SimulatedCluster.Topology(8, 1, 0, 1, 1L << 40));
  private final SimulatedInput input =
      new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 100_001, 2);

  /** Part i is shard i, on worker i. */
  @BeforeEach
  void sealShards() {
    input.inputVersion = "9";
    input.setHolders(0, cluster.addresses.subList(0, 1));
    input.setHolders(1, cluster.addresses.subList(1, 2));
    setShards(0, 2, 1, 2);
  }

  private void setShards(int firstIndex, int firstCount, int secondIndex, int secondCount) {
    Map<String, MarkerIdentity> markers =
        Map.of(
            cluster.addresses.get(0),
                new MarkerIdentity("1", new SealHeader("9", firstIndex, firstCount, 1, 1), false),
            cluster.addresses.get(1),
                new MarkerIdentity(
                    "2", new SealHeader("9", secondIndex, secondCount, 1, 2), false));
    input.markerByAddress = markers::get;
  }

  private JobEntry runJob() {
    cluster
        .submitJob(new JobShape(2, 8, 4, 30, false, 8), input, 1, 0)
        .allowedRefusals
        .addAll(List.of(ErrorCode.INPUT_INCOMPLETE, ErrorCode.INPUT_AMBIGUOUS));
    assertThat(
            loop.runUntil(
                () -> cluster.catalog.getJobs().stream().anyMatch(JobEntry::isFinished), 600_000))
        .isTrue();
    return cluster.catalog.getJobs().iterator().next();
  }

  @Test
  void runsWithoutADownWorkerThatHasNoShard() {
    cluster.getWorker(cluster.addresses.getLast()).killProcess();
    assertThat(runJob().getState()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void refusesAnExportWithAShardThatNoWorkerHas() {
    setShards(0, 3, 2, 3);
    assertThat(runJob().getReason().message()).contains("1 of the 3 sealed shards", "[1]");
  }

  @Test
  void refusesAnExportWhoseHolderHasLostItsDirectory() {
    input.minRecords = input.rows.recordCount() / 2;
    input.setHolders(1, List.of());
    Function<String, MarkerIdentity> markers = input.markerByAddress;
    input.markerByAddress =
        address -> address.equals(cluster.addresses.get(1)) ? null : markers.apply(address);
    assertThat(runJob().getReason().message()).contains("1 of the 2 sealed shards");
  }

  @Test
  void waitsForADownHolderDespiteMinRecords() {
    input.minRecords = input.rows.recordCount() / 2;
    cluster.getWorker(cluster.addresses.get(1)).killProcess();
    assertThat(runJob().getReason().message()).contains(cluster.addresses.get(1), "sealed shard");
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, 0, 0, --shard INDEX/COUNT",
    "0, 2, 1, 3, one count",
    "0, 1, 0, 1, its own index"
  })
  void refusesSealsThatCannotShowAMissingMachine(
      int firstIndex, int firstCount, int secondIndex, int secondCount, String expectedText) {
    setShards(firstIndex, firstCount, secondIndex, secondCount);
    assertThat(runJob().getReason().message()).contains(expectedText);
  }
}
