package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.bilwater.winnow.cli.cluster.LocalCluster;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bench/faults}, whose exit status is 0 only if every check passes. */
@EnabledOnOs(OS.LINUX)
class FaultCampaignIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void seededSchedulesKeepEveryPromiseOnSkewedInputs() throws Exception {
    String kinds =
        "KILL,PAUSE,SLOW,PARTITION,ONE_WAY_PARTITION,REQUEST_PARTITION,PARTIAL_PARTITION,EMPTY_DISK,OLD_DISK,CORRUPT_BLOCKS,TRUNCATE_BLOCKS,FULL_DISK,CLOCK_JUMP";
    assertThat(
            runFaults(
                "run --output run --workload shapes --scale 0.005 --schedules 4 --faults " + kinds))
        .contains("4 schedules without a violation");
  }

  /**
   * The properties give a small cluster the relays, block sizes and split updates of a large one.
   */
  @Test
  void seededSchedulesKeepEveryPromiseOnThePathsOfALargeCluster() throws Exception {
    String properties =
        "-Dwinnow.test.connectedPeerCount=2 -Dwinnow.test.minimalRelays=true"
            + " -Dwinnow.test.maxUpdateBytes=1";
    assertThat(
            runFaults(
                "run --output run --workload shapes --scale 0.005 --seed 51 --schedules 2"
                    + " --faults KILL,PAUSE,PARTITION,RACK_PARTITION,EMPTY_DISK",
                Map.of("WINNOW_NODE_JAVA_OPTIONS", properties)))
        .contains("2 schedules without a violation");
  }

  /** The schedules of these two seeds include all six kinds. */
  @Test
  void seededSchedulesKeepEveryPromiseBesideDegradedWorkers() throws Exception {
    String kinds = "RACK_PARTITION,SLOW_LINK,LOSSY_LINK,UNREADABLE_DISK,HUNG_DISK,SLOW_DISK";
    assertThat(
            runFaults(
                "run --output run --workload shapes --scale 0.002 --seed 6038 --schedules 2"
                    + " --faults "
                    + kinds))
        .contains("2 schedules without a violation");
  }

  @Test
  void seededSchedulesKeepEveryPromiseDuringMaintenance() throws Exception {
    assertThat(
            runFaults(
                "run --output run --workload shapes --scale 0.002 --seed 3 --schedules 2"
                    + " --faults ROLLING_REINSTALL,DRAIN,ROTATED_ADDRESSES"))
        .contains("2 schedules without a violation", "ROLLING_REINSTALL=1", "DRAIN=1");
  }

  /** A disk dies and replies are lost during loading, and all disks fail calls during exports. */
  @Test
  void seededScheduleKeepsEveryPromiseOfExportsUnderIoErrorsAndLostReplies() throws Exception {
    assertThat(
            runFaults(
                "run --output run --workload shapes --scale 0.002 --seed 1202943 --schedules 1"
                    + " --s3-output --faults DEAD_DISK,TRANSIENT_IO_ERRORS,LOST_REPLIES"))
        .contains("1 schedules without a violation", "in EXPORT=1")
        .containsPattern("Failed S3 requests: [1-9]")
        .containsPattern("LOST_REPLIES=[1-9]|Skipping LOST_REPLIES")
        .satisfiesAnyOf(
            output -> assertThat(output).contains("Skipping DEAD_DISK"),
            output ->
                assertThat(output)
                    .contains("DEAD_DISK=1", "TRANSIENT_IO_ERRORS=1")
                    .containsPattern("Failed calls on block files: [1-9]"));
  }

  /** The seed selects the loss of a zone's disks. Distinct parts require user namespaces. */
  @Test
  void seededScheduleKeepsEveryPromiseOfJobOptionsOnDistinctParts() throws Exception {
    assumeUserNamespaces();
    assertThat(
            runFaults(
                "run --output run --workload options --scale 0.0002 --seed 2 --schedules 1 --zones"
                    + " 3 --select msf-probes|different-previous|msf-median|capacities"
                    + " --distinct-parts --batch --s3-output --faults EMPTY_DISK"))
        .contains("1 schedules without a violation", "EMPTY_DISK of ZONE");
  }

  /** Copies are compared only between hosts, which a kind of partition gives the workers. */
  @Test
  void seededSchedulesKeepEveryPromiseWhileCopiesAreCompared() throws Exception {
    assumeUserNamespaces();
    assertThat(
            runFaults(
                "run --output run --workload shapes --scale 0.002 --schedules 2 --worker-parts"
                    + " --sealed --phases LOADING --faults KILL,PAUSE,PARTITION,RACK_PARTITION"))
        .contains("2 schedules without a violation");
  }

  @Test
  void resultsAreIdenticalOnAnotherClusterSize() throws Exception {
    CommandRunner runner = CommandRunner.create(directory);
    runner.runWinnow(0, "batch examples/night.json --output expected --workers 2");
    try {
      runner.runWinnow(0, "cluster up cluster --workers 5 --tls");
      String urls =
          LocalCluster.open(directory.resolve("cluster")).getCoordinatorUrls().stream()
              .map(URI::toString)
              .collect(Collectors.joining(","));
      assertThat(
              runFaults(
                  "observe examples/night.json --expected expected --output observed"
                      + " --credentials cluster/credentials --cluster "
                      + urls))
          .contains(" 0 violations");
    } finally {
      runner.runWinnow(0, "cluster down cluster");
    }
  }

  private static void assumeUserNamespaces() throws Exception {
    assumeTrue(
        new ProcessBuilder(
                    "sh",
                    "-c",
                    "PATH=$PATH:/usr/sbin:/sbin unshare --map-root-user --net ip link add type"
                        + " veth")
                .start()
                .waitFor()
            == 0);
  }

  private String runFaults(String arguments) throws Exception {
    return runFaults(arguments, Map.of());
  }

  private String runFaults(String arguments, Map<String, String> environment) throws Exception {
    return new CommandRunner(directory)
        .startProgram(CommandRunner.REPOSITORY.resolve("bench/faults"), arguments, environment)
        .expectExit(0)
        .readStdout();
  }
}
