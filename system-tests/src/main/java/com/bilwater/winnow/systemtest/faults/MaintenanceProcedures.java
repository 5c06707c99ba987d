package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.cli.cluster.ClusterCheckCommand;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.protocol.api.ReplicaCheck;
import com.bilwater.winnow.protocol.api.WorkerSelector;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;

/** The manual's procedures that empty workers' disks, each as soon as the cluster allows it. */
final class MaintenanceProcedures {
  private final FaultCluster cluster;
  private final WinnowClient client;

  MaintenanceProcedures(FaultCluster cluster) throws IOException {
    this.cluster = cluster;
    client = cluster.getAccess().createClient(Polling.TIMEOUT);
  }

  void reinstallInTurn(List<NodeProcess> workers) throws Exception {
    for (NodeProcess worker : workers) {
      reinstallWorkers(List.of(worker));
      waitForState(List.of(worker), "UP");
      waitUntilEmpty("The check reports jobs", this::listUnsafeJobs);
    }
  }

  void drainAndReinstall(List<NodeProcess> workers) throws Exception {
    updateWorkers("drain", workers);
    waitForState(workers, "DRAINED");
    reinstallWorkers(workers);
    updateWorkers("undrain", workers);
  }

  private void reinstallWorkers(List<NodeProcess> workers) throws Exception {
    FaultCluster.killNodes(workers);
    for (NodeProcess worker : workers) {
      cluster.eraseDisk(worker);
      worker.startProcess();
    }
  }

  private void updateWorkers(String action, List<NodeProcess> workers) throws InterruptedException {
    for (NodeProcess worker : workers) {
      client.updateWorkers(action, new WorkerSelector(worker.getId(), null));
    }
  }

  private List<String> listUnsafeJobs() throws InterruptedException {
    ReplicaCheck check = ClusterCheckCommand.awaitCheck(client, client.startReplicaCheck());
    return check.lostJobIds().isEmpty() ? check.underReplicatedJobIds() : check.lostJobIds();
  }

  private void waitForState(List<NodeProcess> workers, String state) throws Exception {
    waitUntilEmpty(
        "Workers are not " + state,
        () -> {
          List<NodeProcess> readyNodes = cluster.listNodes(node -> node.state().equals(state));
          return workers.stream()
              .filter(worker -> !readyNodes.contains(worker))
              .map(NodeProcess::getId)
              .toList();
        });
  }

  private static void waitUntilEmpty(String message, Callable<List<String>> check)
      throws Exception {
    List<String> problems = Polling.waitUntilEmpty(check);
    if (!problems.isEmpty()) {
      throw new IOException("%s after %s: %s".formatted(message, Polling.TIMEOUT, problems));
    }
  }
}
