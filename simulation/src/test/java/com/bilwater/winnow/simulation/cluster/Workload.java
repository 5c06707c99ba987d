package com.bilwater.winnow.simulation.cluster;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.JobSpecBuilder;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A job with its input, and the digests of its tables in a run without faults.
 *
 * @param textsByName the parts of the input
 */
record Workload(
    String type,
    Map<String, String> parameters,
    Map<String, String> textsByName,
    List<String> expectedDigests) {
  static final int ROW_COUNT = 1600;

  private static final int PART_COUNT = 4;
  private static final int SMALL_PART_COUNT = 50;

  /** Runs each workload on a healthy cluster. */
  static List<Workload> createAll() {
    Map<String, String> edges =
        ClusterSimulationTest.generateEdges(300, PART_COUNT, ROW_COUNT / PART_COUNT);
    Map<String, String> namedEdges = replaceText(edges, "(?m)^(\\d+),(\\d+),", "site-$1,site-$2,");
    Map<String, String> points = replaceText(edges, "source,target,weight", "x,y,z");
    return List.of(
        create("msf", Map.of(), edges),
        create("msf", Map.of("list_components", "true"), namedEdges),
        create("matching", Map.of("list_unmatched", "true"), edges),
        create("kmeans", Map.of("k", "4", "list_assignments", "true"), points),
        create(RepartitionAlgorithm.TYPE, Map.of(), edges),
        // Tasks read such small parts from other workers.
        create(
            "matching",
            Map.of(),
            ClusterSimulationTest.generateEdges(
                300, SMALL_PART_COUNT, ROW_COUNT / SMALL_PART_COUNT)));
  }

  private static Map<String, String> replaceText(
      Map<String, String> textsByName, String pattern, String replacement) {
    Map<String, String> replaced = new TreeMap<>(textsByName);
    replaced.replaceAll((_, text) -> text.replaceAll(pattern, replacement));
    return replaced;
  }

  private static Workload create(
      String type, Map<String, String> parameters, Map<String, String> textsByName) {
    Workload workload = new Workload(type, parameters, textsByName, new ArrayList<>());
    Simulation.runSeed(
        0,
        simulation -> {
          JobStatus status =
              new SimulatedCluster(simulation, 2, textsByName)
                  .runJob("job", workload.createBuilder(SimulatedCluster.INPUT_DIRECTORY).build());
          ClusterSimulationTest.requireDigest(status);
          workload.expectedDigests().addAll(listDigests(status));
        });
    return workload;
  }

  static List<String> listDigests(JobStatus status) {
    return status.result().tables().stream().map(JobStatus.Table::digest).toList();
  }

  JobSpecBuilder createBuilder(String location) {
    return JobSpec.builder(type, location).parameters(parameters);
  }
}
