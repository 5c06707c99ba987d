package com.bilwater.winnow.simulation.cluster;

import com.bilwater.winnow.algorithms.kmeans.KMeansAlgorithm;
import com.bilwater.winnow.algorithms.matching.MatchingAlgorithm;
import com.bilwater.winnow.algorithms.msf.MsfAlgorithm;
import com.bilwater.winnow.algorithms.names.NamedVertexAlgorithm;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.simulation.SimulatedNode;
import com.bilwater.winnow.simulation.Simulation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real coordinator service and real workers, each of which has a copy of the input files. */
final class SimulatedCluster {
  static final String INPUT_DIRECTORY = "/input";
  static final AlgorithmRegistry ALGORITHMS =
      new AlgorithmRegistry(
          List.of(
              new ObservedAlgorithm(new NamedVertexAlgorithm(new MsfAlgorithm())),
              new ObservedAlgorithm(new NamedVertexAlgorithm(new MatchingAlgorithm())),
              new ObservedAlgorithm(new KMeansAlgorithm()),
              new ObservedAlgorithm(new RepartitionAlgorithm())));

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final CoordinatorHost coordinator;
  private final List<WorkerHost> workers = new ArrayList<>();

  /** Returns when all workers have registered. */
  SimulatedCluster(Simulation simulation, int workerCount, Map<String, String> inputsByName)
      throws Exception {
    this(simulation, workerCount, _ -> inputsByName);
  }

  /** Gives each worker the input files that {@code inputsByIndex} returns for its index. */
  SimulatedCluster(
      Simulation simulation, int workerCount, IntFunction<Map<String, String>> inputsByIndex)
      throws Exception {
    this(simulation, workerCount, 0, inputsByIndex);
  }

  /** Deals the workers to {@code rackCount} racks in turn, unless that is 0. */
  SimulatedCluster(
      Simulation simulation,
      int workerCount,
      int rackCount,
      IntFunction<Map<String, String>> inputsByIndex)
      throws Exception {
    NodeRuntime runtime = NodeRuntime.getCurrent();
    Path credentialsDirectory = runtime.getFileSystem().getPath("/credentials");
    coordinator =
        new CoordinatorHost(
            simulation.addMachine("coordinator"),
            ClusterCredentials.generate(credentialsDirectory));
    Map<String, String> textsByLocation = new TreeMap<>();

    try (Stream<Path> files = Files.list(credentialsDirectory)) {
      for (Path file : files.toList()) {
        textsByLocation.put(file.toString(), Files.readString(file));
      }
    }
    for (int index = 0; index < workerCount; index++) {
      Map<String, String> files = new TreeMap<>(textsByLocation);
      inputsByIndex
          .apply(index)
          .forEach((name, text) -> files.put(INPUT_DIRECTORY + "/" + name, text));
      workers.add(
          new WorkerHost(
              simulation.addMachine("worker" + index),
              rackCount == 0 ? "" : "rack" + index % rackCount,
              coordinator.getAddress(),
              files));
    }
    while (!workers.stream().allMatch(WorkerHost::isReady)) {
      runtime.sleep(POLL_INTERVAL);
    }
  }

  List<SimulatedNode<?>> getNodes() {
    return Stream.<SimulatedNode<?>>concat(Stream.of(coordinator), workers.stream()).toList();
  }

  CoordinatorHost getCoordinator() {
    return coordinator;
  }

  List<WorkerHost> getWorkers() {
    return workers;
  }

  /** Returns the job as the coordinator last stored it. It does not block. */
  @Nullable JobEntry findJob(String requestId) {
    return coordinator.getCatalog().findJobByRequestId(requestId);
  }

  /** Returns the host of an unfinished job's driver, if it has one. It does not block. */
  @Nullable WorkerHost findDriverHost(String requestId) {
    JobEntry job = findJob(requestId);
    WorkerProcess host = job == null || job.isFinished() ? null : job.driver().host();
    return host == null
        ? null
        : workers.stream()
            .filter(worker -> worker.getAddress().startsWith(host.workerId() + ":"))
            .findFirst()
            .orElseThrow();
  }

  /** Submits a job, and returns its final status. */
  JobStatus runJob(String requestId, JobSpec spec) throws ExecutionException, InterruptedException {
    SubmitRequest request = new SubmitRequest(requestId, spec, null);
    coordinator.callService(
        service -> {
          service.requireNoLoss();
          service.commitChange((leader, onApplied) -> leader.submitJob(request, onApplied));
          return true;
        });
    while (true) {
      JobStatus status =
          coordinator.callService(
              service ->
                  service.readLinearizable(
                      leader ->
                          leader.getJobStatus(leader.getCatalog().findJobByRequestId(requestId))));
      if (status.state().isTerminal()) {
        return status;
      }
      NodeRuntime.getCurrent().sleep(POLL_INTERVAL);
    }
  }
}
