package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import com.bilwater.winnow.server.simulation.SimulatedInput.Location;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Bounds the requests of the same seeded batch at three cluster sizes, and the sequential round
 * trips of one small job. A change that lowers a count lowers its entry too. The simulation moves
 * block data without messages; see journal/engine-counters.md.
 */
class RequestBudgetTest {
  private static final List<Integer> WORKER_COUNTS = List.of(16, 64, 200);

  /** The mean requests of the batch by type, for each of {@link #WORKER_COUNTS}. */
  private static final Map<String, List<Integer>> EXPECTED_COUNTS =
      Map.ofEntries(
          Map.entry("Ack", List.of(13, 9, 6)),
          Map.entry("CommitBatch", List.of(21, 19, 19)),
          Map.entry("ConsumeMarkers", List.of(6, 6, 6)),
          Map.entry("CopyReport", List.of(215, 326, 390)),
          Map.entry("DeleteBlocks", List.of(1, 3, 0)),
          Map.entry("EndWrite", List.of(0, 24, 46)),
          Map.entry("Gather", List.of(5, 7, 8)),
          Map.entry("Heartbeat", List.of(388, 905, 1088)),
          Map.entry("ListLocations", List.of(16, 64, 200)),
          Map.entry("Distribute", List.of(16, 64, 200)),
          Map.entry("OpenWrite", List.of(0, 25, 46)),
          Map.entry("RecordListing", List.of(3, 3, 3)),
          Map.entry("RequestGrant", List.of(0, 28, 5)),
          Map.entry("RequestListing", List.of(3, 3, 3)),
          Map.entry("ReserveDisk", List.of(6, 6, 6)),
          Map.entry("RunStage", List.of(810, 1141, 1237)),
          Map.entry("StageReport", List.of(1135, 1332, 1431)),
          Map.entry("StartDriver", List.of(6, 6, 6)),
          Map.entry("StoreBlock", List.of(132, 143, 133)),
          Map.entry("StoreOutput", List.of(390, 651, 788)),
          Map.entry("WorkerListing", List.of(0, 0, 0)));

  private static final int MAX_ROUND_TRIPS = 32;
  private static final int SEED_COUNT = 4;
  private static final List<Long> ROW_COUNTS = List.of(10_000L, 1_000_000L, 20_000_000L);
  private static final List<Location> LOCATIONS = List.of(Location.SHARED, Location.WORKERS);
  private static final int JOB_COUNT = ROW_COUNTS.size() * LOCATIONS.size();
  private static final long ROWS_PER_PART = 100_000;
  private static final long ROUND_TRIP_MILLIS = 100;

  @ParameterizedTest(name = "{0} workers")
  @FieldSource("WORKER_COUNTS")
  void batchStaysWithinTightBounds(int workerCount) {
    Map<String, Integer> counts = new TreeMap<>();
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      countBatchRequests(startCluster(workerCount, seed))
          .forEach((type, count) -> counts.merge(type, count, Integer::sum));
    }
    counts.replaceAll((_, count) -> count / SEED_COUNT);
    System.out.printf("Requests on %d workers: %s%n", workerCount, counts);
    assertThat(listExceededTypes(counts, workerCount))
        .as("Request types above their bounds, among %s", counts)
        .isEmpty();
    for (String type : EXPECTED_COUNTS.keySet()) {
      assertThat(computeMaxCount(type, workerCount))
          .as(
              "The bound of %s allows a further call per job and worker; lower it to %s",
              type, counts.get(type))
          .isLessThan(counts.getOrDefault(type, 0) + JOB_COUNT * workerCount);
    }
  }

  @Test
  void detectsDriversThatCallEveryWorker() {
    int workerCount = WORKER_COUNTS.getFirst();
    SimulatedCluster cluster = startCluster(workerCount, 1);
    Set<Long> jobIds = new HashSet<>();
    cluster.launchListener =
        (lease, _) -> {
          if (jobIds.add(lease.jobId())) {
            SimulatedWorker host =
                cluster.getWorker(cluster.catalog.getJob(lease.jobId()).driver().host().workerId());
            for (String address : cluster.addresses) {
              host.callNode(
                  address, new BlockMessage.VerifyReplicas(lease.jobId(), 0), 1000, _ -> {});
            }
          }
        };
    assertThat(listExceededTypes(countBatchRequests(cluster), workerCount))
        .contains("VerifyReplicas");
  }

  @Test
  void smallJobStaysWithinItsRoundTrips() {
    long roundTripCount =
        (measureJobMillis(ROUND_TRIP_MILLIS) - measureJobMillis(0)) / ROUND_TRIP_MILLIS;
    System.out.printf("Sequential round trips: %d%n", roundTripCount);
    assertThat(roundTripCount).isBetween(1L, (long) MAX_ROUND_TRIPS);
  }

  private static List<String> listExceededTypes(Map<String, Integer> counts, int workerCount) {
    return counts.keySet().stream()
        .filter(type -> counts.get(type) > computeMaxCount(type, workerCount))
        .toList();
  }

  /**
   * An unrelated change reorders the random draws, so a count may exceed its entry by a margin. The
   * margin is at most half a call per job and worker, and a type without an entry has none.
   */
  private static int computeMaxCount(String type, int workerCount) {
    List<Integer> counts = EXPECTED_COUNTS.get(type);
    if (counts == null) {
      return 0;
    }
    int count = counts.get(WORKER_COUNTS.indexOf(workerCount));
    return count + Math.min(2 * JOB_COUNT + count / 5, JOB_COUNT * workerCount / 2);
  }

  /** Counts from the submission until the last garbage block is deleted. */
  private static Map<String, Integer> countBatchRequests(SimulatedCluster cluster) {
    Map<String, Integer> counts = new TreeMap<>();
    cluster.network.requestListener =
        request -> counts.merge(request.getClass().getSimpleName(), 1, Integer::sum);
    LOCATIONS.forEach(
        location -> ROW_COUNTS.forEach(rowCount -> submitJob(cluster, location, rowCount)));
    assertJobsSucceed(cluster);
    return counts;
  }

  /** Returns the virtual time of a job of 1M records if each call between nodes is delayed. */
  private static long measureJobMillis(long roundTripMillis) {
    SimulatedCluster cluster = startCluster(WORKER_COUNTS.getLast(), 1);
    cluster.network.delayRule =
        (source, target, _) -> source.equals(target) ? 0 : roundTripMillis / 2;
    long startMillis = cluster.loop.getTimeMillis();
    submitJob(cluster, Location.WORKERS, 1_000_000);
    cluster.loop.runUntil(
        () -> cluster.catalog.getJobs().stream().anyMatch(JobEntry::isFinished), 600_000);
    long durationMillis = cluster.loop.getTimeMillis() - startMillis;
    assertJobsSucceed(cluster);
    return durationMillis;
  }

  private static SimulatedCluster startCluster(int workerCount, long seed) {
    SimulatedCluster cluster =
        new SimulatedCluster(
            new EventLoop(seed),
            new SimulatedCluster.Topology(workerCount, 1, 4, 1, ScriptedScenario.LARGE_DISK_BYTES));
    cluster.driverSettings = DriverSettings.DEFAULTS;
    return cluster;
  }

  /** Submits a two-round job. As in the benchmarks, a machine may hold 20 times its share. */
  private static void submitJob(SimulatedCluster cluster, Location location, long rowCount) {
    int partCount = Math.toIntExact(Math.ceilDiv(rowCount, ROWS_PER_PART));
    int mapTaskCount = Math.clamp(partCount, 16, 64);
    cluster.submitJob(
        new JobShape(2, mapTaskCount, 8, 10, false, 64),
        new SimulatedInput(cluster, location, rowCount, partCount, 16),
        Math.min(1, 20.0 / cluster.addresses.size()),
        0);
  }

  private static void assertJobsSucceed(SimulatedCluster cluster) {
    cluster.checker.checkTermination();
    assertThat(cluster.catalog.getJobs()).map(JobEntry::getState).containsOnly(JobState.SUCCEEDED);
  }
}
