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
import com.bilwater.winnow.simulation.FaultSchedule;
import com.bilwater.winnow.simulation.SimulatedProcess;
import com.bilwater.winnow.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * A real coordinator service and real workers. They read inputs from a real directory, which acts
 * as a shared mount without faults.
 */
final class SimulatedCluster {
  static final AlgorithmRegistry ALGORITHMS =
      new AlgorithmRegistry(
          List.of(
              new NamedVertexAlgorithm(new MsfAlgorithm()),
              new NamedVertexAlgorithm(new MatchingAlgorithm()),
              new KMeansAlgorithm()));

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final CoordinatorHost coordinator;
  private final List<WorkerHost> workers = new ArrayList<>();

  /** Returns when all workers have registered. */
  SimulatedCluster(Simulation simulation, int workerCount, Path inputRoot) throws Exception {
    NodeRuntime runtime = NodeRuntime.getCurrent();
    Path credentialsDirectory = runtime.getFileSystem().getPath("/credentials");
    coordinator =
        new CoordinatorHost(
            simulation.addMachine("coordinator"),
            ClusterCredentials.generate(credentialsDirectory));
    SimulatedProcess installer = simulation.addMachine("installer").startProcess();
    List<Future<WorkerHost>> installations = new ArrayList<>();
    for (int index = 0; index < workerCount; index++) {
      var machine = simulation.addMachine("worker" + index);
      installations.add(
          installer.submitTask(
              () ->
                  new WorkerHost(
                      machine, credentialsDirectory, coordinator.getAddress(), inputRoot)));
    }
    for (Future<WorkerHost> installation : installations) {
      workers.add(installation.get());
    }
    while (!workers.stream().allMatch(WorkerHost::isReady)) {
      runtime.sleep(POLL_INTERVAL);
    }
  }

  List<FaultSchedule.Node> getNodes() {
    return Stream.<FaultSchedule.Node>concat(Stream.of(coordinator), workers.stream()).toList();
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
