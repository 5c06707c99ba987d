package com.bilwater.winnow.simulation.cluster;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Counts the requests and sequential round trips of one job on real nodes, each of which has one
 * {@code worker://} part. Computation takes no virtual time, so overload distorts neither count.
 *
 * <p>It runs only when named with {@code -Dtest}; the {@code simulation.*} properties set its size.
 */
class JobCostBenchmark {
  private static final Duration ROUND_TRIP = Duration.ofMillis(20);

  @Test
  void measureJob() {
    String type = System.getProperty("simulation.type", "msf");
    int workerCount = Integer.getInteger("simulation.workerCount", 200);
    int rowCount = Integer.getInteger("simulation.rowCount", 1_000_000);
    int vertexCount = Integer.getInteger("simulation.vertexCount", rowCount / 100);
    int partCount = Integer.getInteger("simulation.partCount", workerCount);
    List<Map.Entry<String, String>> parts =
        List.copyOf(
            ClusterSimulationTest.generateEdges(vertexCount, partCount, rowCount / partCount)
                .entrySet());
    JobSpec spec =
        JobSpec.builder(type, WorkerPartMode.SCHEME + SimulatedCluster.INPUT_DIRECTORY)
            .maxInputFraction(Math.min(1, 20.0 / workerCount))
            .build();
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedCluster cluster =
              new SimulatedCluster(
                  simulation,
                  workerCount,
                  index -> index < partCount ? Map.ofEntries(parts.get(index)) : Map.of());
          // The first job opens most connections.
          runJob(cluster, "first", spec);
          Map<String, Long> counts = new TreeMap<>();
          addRequestCounts(cluster, -1, counts);
          Duration baseTime = runJob(cluster, "second", spec);
          addRequestCounts(cluster, 1, counts);
          counts.values().removeIf(count -> count == 0);
          simulation.getNetwork().setDelay(ROUND_TRIP.dividedBy(2), ROUND_TRIP.dividedBy(2));
          Duration delayedTime = runJob(cluster, "delayed", spec);
          System.out.printf(
              "%s on %d workers: %d ms, %d sequential round trips, requests %s%n",
              type,
              workerCount,
              baseTime.toMillis(),
              delayedTime.minus(baseTime).dividedBy(ROUND_TRIP),
              counts);
        });
  }

  private static Duration runJob(SimulatedCluster cluster, String requestId, JobSpec spec)
      throws Exception {
    JobStatus status = cluster.runJob(requestId, spec);
    ClusterSimulationTest.requireDigest(status);
    return Duration.ofMillis(Math.round(1000 * (status.loadSeconds() + status.computeSeconds())));
  }

  private static void addRequestCounts(SimulatedCluster cluster, int sign, Map<String, Long> counts)
      throws Exception {
    for (var node : cluster.getNodes()) {
      node.getProcess()
          .submitTask(NodeCounter.SENT_REQUESTS::getCountsByLabel)
          .get()
          .forEach((type, count) -> counts.merge(type, sign * count, Long::sum));
      long messageCount =
          node.getProcess().submitTask(NodeCounter.TRANSPORT_SENT_MESSAGES::getTotal).get();
      counts.merge("All messages", sign * messageCount, Long::sum);
    }
  }
}
