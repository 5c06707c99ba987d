package com.bilwater.winnow.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.ReplicaCheck;
import com.bilwater.winnow.protocol.api.WorkerSelector;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.storage.store.BlockDirectory;
import com.bilwater.winnow.simulation.SimulatedNode;
import com.bilwater.winnow.simulation.disk.SimulatedDisk;
import com.bilwater.winnow.simulation.network.SimulatedNetwork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.slf4j.LoggerFactory;

/**
 * Destroys data as far as the guarantees allow: that of one machine between two passed checks, or
 * of workers that are drained.
 */
final class Operator {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final int MAX_JOB_POLL_COUNT = 20;
  private static final int MAX_DRAINED_COUNT = 2;
  private static final int RESULT_REPLICA_COUNT = 3;

  private enum Procedure {
    EMPTY_DISK,
    OLD_DISK,
    CORRUPT_BLOCKS,
    DELETED_BLOCKS,
    DEAD_DISK,
    DRAIN,
    NEW_MACHINE,
    SWAPPED_MACHINES,
    CLUSTER_POWER_LOSS,
    TRANSIENT_IO_ERRORS,
    BROKEN_PATH,
    ROLLING_REINSTALL,
    ROLLING_CORRUPTION,
    FAILED_SYNCS_AFTER_RESTART,
    CHECK_DURING_READ_ERRORS
  }

  @FunctionalInterface
  private interface Condition {
    boolean isMet() throws Exception;
  }

  @FunctionalInterface
  private interface Damage {
    void applyTo(WorkerHost worker) throws Exception;
  }

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final RandomGenerator random = runtime.getRandom();
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final ApiClient api;
  private final Set<ByteBuffer> corruptContents = new HashSet<>();
  private final List<SimulatedNode<?>> reservedNodes = new ArrayList<>();
  private final List<Procedure> procedures = new ArrayList<>(List.of(Procedure.values()));
  private boolean diskReplaced;

  Operator(SimulatedCluster cluster, SimulatedNetwork network) {
    this.network = network;
    this.cluster = cluster;
    api = cluster.getClient();
  }

  boolean hasReplacedDisk() {
    return diskReplaced;
  }

  /** Runs a procedure that has not run before, and returns once a check has passed. */
  void runProcedure() throws Exception {
    Procedure procedure = procedures.remove(random.nextInt(procedures.size()));
    if (random.nextInt(3) > 0) {
      awaitAcceptedJob();
    }
    WorkerHost worker = reserveWorker();
    LoggerFactory.getLogger(Operator.class).info("{} on {}", procedure, worker.getId());
    SimulatedDisk disk = worker.getMachine().getDisk();
    switch (procedure) {
      case EMPTY_DISK -> replaceData(worker, Map.of());
      case OLD_DISK -> {
        Map<String, byte[]> files = disk.readFiles(SimulatedCluster.DATA_DIRECTORY);
        sleepUpTo(Duration.ofSeconds(2));
        replaceData(worker, files);
      }
      case CORRUPT_BLOCKS -> corruptBlocks(worker);
      case ROLLING_REINSTALL -> damageEachWorker(next -> replaceData(next, Map.of()));
      case ROLLING_CORRUPTION -> damageEachWorker(this::corruptBlocks);
      case FAILED_SYNCS_AFTER_RESTART -> failSyncsAfterRestart();
      case CHECK_DURING_READ_ERRORS -> checkDuringReadErrors();
      case DELETED_BLOCKS -> {
        for (String location : readBlocks(worker).keySet()) {
          disk.deleteFiles(location);
        }
      }
      case DEAD_DISK -> {
        failDisks(List.of(worker), 1, Duration.ofSeconds(30));
        replaceData(worker, Map.of());
      }
      case DRAIN -> drainWorkers(worker);
      case NEW_MACHINE -> replaceMachine(worker);
      case SWAPPED_MACHINES -> swapMachines(worker, reserveWorker());
      case CLUSTER_POWER_LOSS -> {
        reserveNodes(cluster.getNodes());
        cluster.getNodes().forEach(node -> node.getMachine().losePower());
        for (SimulatedNode<?> node : cluster.getNodes()) {
          sleepUpTo(Duration.ofMillis(500));
          node.startProcess();
        }
      }
      case BROKEN_PATH -> {
        Set<String> names =
            Set.of(
                worker.getMachine().getHost().getName(),
                reserveWorker().getMachine().getHost().getName());
        network.blockLinks((source, target) -> names.contains(source) && names.contains(target));
        sleepUpTo(Duration.ofSeconds(20));
        network.healPartition();
      }
      case TRANSIENT_IO_ERRORS -> {
        reserveNodes(cluster.getWorkers());
        failDisks(cluster.getWorkers(), 0.25, Duration.ofSeconds(6));
      }
    }
    releaseNodes();
    awaitPassedCheck();
  }

  /** Waits briefly for a job whose stored input is the only copy of its data. */
  private void awaitAcceptedJob() throws InterruptedException {
    for (int count = 0;
        count < MAX_JOB_POLL_COUNT
            && cluster.getCatalog().getJobs().stream()
                .noneMatch(job -> job.getState() == JobState.RUNNING);
        count++) {
      runtime.sleep(POLL_INTERVAL);
    }
  }

  private void releaseNodes() {
    reservedNodes.forEach(SimulatedNode::releaseNode);
    reservedNodes.clear();
  }

  private void damageEachWorker(Damage damage) throws Exception {
    for (WorkerHost worker : List.copyOf(cluster.getWorkers())) {
      reserveNodes(List.of(worker));
      damage.applyTo(worker);
      releaseNodes();
      awaitPassedCheck();
    }
  }

  private void corruptBlocks(WorkerHost worker) throws IOException {
    for (String location : readBlocks(worker).keySet()) {
      worker.getMachine().getDisk().corruptFile(location);
    }
    readBlocks(worker).values().forEach(bytes -> corruptContents.add(ByteBuffer.wrap(bytes)));
  }

  private void checkDuringReadErrors() throws Exception {
    List<WorkerHost> workers = cluster.getWorkers();
    reserveNodes(workers);
    api.callLeader("POST", "/v1/cluster/check", null);
    for (WorkerHost worker : workers) {
      worker.getMachine().getDisk().setFailureProbability(SimulatedDisk.Operation.READ, 1);
    }
    sleepUpTo(Duration.ofSeconds(2));
    setFailureProbability(workers, 0);
  }

  private void failSyncsAfterRestart() throws Exception {
    List<WorkerHost> workers = cluster.getWorkers();
    reserveNodes(workers);
    workers.forEach(worker -> worker.getProcess().kill());
    workers.forEach(WorkerHost::startProcess);
    for (WorkerHost worker : workers) {
      waitUntil(worker.getId() + " starts", () -> worker.findService() != null);
      worker.getMachine().getDisk().setFailureProbability(SimulatedDisk.Operation.SYNC, 0.7);
    }
    sleepUpTo(Duration.ofSeconds(10));
    setFailureProbability(workers, 0);
  }

  private WorkerHost reserveWorker() throws Exception {
    List<WorkerHost> workers = new ArrayList<>(cluster.getWorkers());
    workers.removeAll(reservedNodes);
    WorkerHost worker = workers.get(random.nextInt(workers.size()));
    reserveNodes(List.of(worker));
    return worker;
  }

  private void reserveNodes(List<? extends SimulatedNode<?>> nodes) throws Exception {
    for (SimulatedNode<?> node : nodes) {
      if (!reservedNodes.contains(node)) {
        waitUntil("a fault ends", node::tryReserveNode);
        reservedNodes.add(node);
      }
    }
  }

  private void failDisks(List<WorkerHost> workers, double probability, Duration maxDuration)
      throws InterruptedException {
    setFailureProbability(workers, probability);
    sleepUpTo(maxDuration);
    setFailureProbability(workers, 0);
  }

  private static void setFailureProbability(List<WorkerHost> workers, double probability) {
    for (WorkerHost worker : workers) {
      for (SimulatedDisk.Operation operation : SimulatedDisk.Operation.values()) {
        worker.getMachine().getDisk().setFailureProbability(operation, probability);
      }
    }
  }

  private void replaceData(WorkerHost worker, Map<String, byte[]> files) throws Exception {
    diskReplaced = true;
    worker.getProcess().kill();
    replaceFiles(worker, SimulatedCluster.DATA_DIRECTORY, files);
    sleepUpTo(Duration.ofSeconds(random.nextBoolean() ? 1 : 15));
    restartWorkers(List.of(worker));
  }

  private void restartWorkers(List<WorkerHost> workers) throws Exception {
    workers.forEach(WorkerHost::startProcess);
    waitUntil("the workers register", () -> workers.stream().allMatch(WorkerHost::isReady));
    api.callLeader("POST", "/v1/cluster/confirm-workers", null);
  }

  private static void replaceFiles(WorkerHost worker, String directory, Map<String, byte[]> files)
      throws IOException {
    SimulatedDisk disk = worker.getMachine().getDisk();
    disk.deleteFiles(directory);
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      disk.installFile(file.getKey(), file.getValue(), SimulatedCluster.INSTALL_TIME);
    }
  }

  private void drainWorkers(WorkerHost first) throws Exception {
    List<WorkerHost> workers = new ArrayList<>(List.of(first));
    while (workers.size() < MAX_DRAINED_COUNT
        && cluster.getWorkers().size() - workers.size() > RESULT_REPLICA_COUNT) {
      workers.add(reserveWorker());
    }
    for (WorkerHost worker : workers) {
      changeMode("drain", worker);
    }
    waitUntil(
        "the workers are drained",
        () -> {
          ClusterStatus status = api.getValue("/v1/cluster", ClusterStatus.class);
          return workers.stream().allMatch(worker -> hasState(status, worker, "DRAINED"));
        });
    diskReplaced = true;
    for (WorkerHost worker : workers) {
      worker.getProcess().kill();
      replaceFiles(worker, SimulatedCluster.DATA_DIRECTORY, Map.of());
    }
    restartWorkers(workers);
    for (WorkerHost worker : workers) {
      changeMode("undrain", worker);
    }
  }

  private static boolean hasState(ClusterStatus status, WorkerHost worker, String state) {
    return status.nodes().stream()
        .anyMatch(node -> node.id().equals(worker.getId()) && node.state().equals(state));
  }

  private void changeMode(String action, WorkerHost worker) throws InterruptedException {
    api.callLeader("POST", "/v1/workers/" + action, new WorkerSelector(worker.getId(), null));
  }

  private void replaceMachine(WorkerHost worker) throws Exception {
    diskReplaced = true;
    worker.getMachine().losePower();
    reservedNodes.remove(worker);
    cluster.getWorkers().remove(worker);
    WorkerHost added = cluster.addWorker(Map.of());
    waitUntil(
        worker.getId() + " is down",
        () -> hasState(api.getValue("/v1/cluster", ClusterStatus.class), worker, "DOWN"));
    changeMode("remove", worker);
    waitUntil(added.getId() + " registers", added::isReady);
    api.callLeader("POST", "/v1/cluster/confirm-workers", null);
  }

  /** Each worker restarts with its data on the other's address. */
  private void swapMachines(WorkerHost first, WorkerHost second) throws Exception {
    diskReplaced = true;
    first.getProcess().kill();
    second.getProcess().kill();
    for (String directory :
        List.of(SimulatedCluster.DATA_DIRECTORY, SimulatedCluster.INPUT_DIRECTORY)) {
      Map<String, byte[]> files = first.getMachine().getDisk().readFiles(directory);
      replaceFiles(first, directory, second.getMachine().getDisk().readFiles(directory));
      replaceFiles(second, directory, files);
    }
    first.swapIdentity(second);
    restartWorkers(List.of(first, second));
  }

  /** Repeats {@code cluster check} until it passes, and compares that verdict with the disks. */
  void awaitPassedCheck() throws Exception {
    waitUntil(
        "a check passes",
        () -> {
          List<JobEntry> jobs = List.copyOf(cluster.getCatalog().getJobs());
          long checkId =
              api.callLeader("POST", "/v1/cluster/check", null).parseBody(ReplicaCheck.class).id();
          ReplicaCheck check;
          do {
            runtime.sleep(POLL_INTERVAL);
            check = api.getValue("/v1/cluster/check", ReplicaCheck.class);
          } while (check.id() == checkId && check.pendingResultCount() > 0);
          boolean passed =
              check.id() == checkId
                  && check.lostJobIds().isEmpty()
                  && check.underReplicatedJobIds().isEmpty();
          if (passed) {
            checkReplicas(jobs);
          }
          return passed;
        });
  }

  private void checkReplicas(List<JobEntry> jobs) throws IOException {
    Map<String, Set<WorkerHost>> holdersByPrefix = new HashMap<>();
    for (WorkerHost worker : cluster.getWorkers()) {
      readBlocks(worker)
          .forEach(
              (location, bytes) -> {
                if (!corruptContents.contains(ByteBuffer.wrap(bytes))) {
                  holdersByPrefix
                      .computeIfAbsent(
                          location.replaceAll(".*/|-\\d+\\.block", ""), _ -> new HashSet<>())
                      .add(worker);
                }
              });
    }
    for (JobEntry job : jobs) {
      if (job.getResult() != null && cluster.getCatalog().findJob(job.id()) != null) {
        for (ResultManifest.Replicas block : job.getResult().decodeManifest().blocks()) {
          String prefix = "job%d-%x".formatted(job.id(), block.block().blockId());
          assertThat(holdersByPrefix.getOrDefault(prefix, Set.of()).stream().map(WorkerHost::getId))
              .as("The intact replicas of %s after a passed check", prefix)
              .hasSizeGreaterThanOrEqualTo(RESULT_REPLICA_COUNT);
        }
      }
    }
  }

  /** Deletes all jobs, after which no block may remain. */
  void deleteJobs() throws Exception {
    for (JobStatus job : api.getValue("/v1/jobs", JobList.class).jobs()) {
      api.callLeader("DELETE", "/v1/jobs/" + job.id(), null);
    }
    for (WorkerHost worker : cluster.getWorkers()) {
      waitUntil(worker.getId() + " has deleted its blocks", () -> readBlocks(worker).isEmpty());
    }
  }

  /** Requests what a dashboard would. No request may fail with an internal error. */
  void monitorCluster() throws InterruptedException {
    for (String path : List.of("/v1/cluster", "/v1/jobs", "/v1/batches", "/metrics", "/ready")) {
      api.callLeader("GET", path, null);
    }
    List<WorkerHost> workers = cluster.getWorkers();
    api.sendRequest(
        "GET", workers.get(random.nextInt(workers.size())).getUrl() + "/metrics", new byte[0]);
  }

  private static Map<String, byte[]> readBlocks(WorkerHost worker) throws IOException {
    Map<String, byte[]> files =
        worker
            .getMachine()
            .getDisk()
            .readFiles(SimulatedCluster.DATA_DIRECTORY + "/" + BlockDirectory.NAME);
    files
        .entrySet()
        .removeIf(file -> !file.getKey().endsWith(".block") || file.getValue().length == 0);
    return files;
  }

  private void waitUntil(String description, Condition condition) throws Exception {
    long startNanos = runtime.getTimeNanos();
    while (!condition.isMet()) {
      assertThat(Duration.ofNanos(runtime.getTimeNanos() - startNanos))
          .as("The wait until " + description)
          .isLessThan(TIMEOUT);
      runtime.sleep(POLL_INTERVAL);
    }
  }

  void sleepUpTo(Duration maxDuration) throws InterruptedException {
    runtime.sleep(Duration.ofNanos(random.nextLong(maxDuration.toNanos())));
  }
}
