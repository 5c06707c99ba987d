package com.bilwater.winnow.simulation.cluster;

import com.bilwater.winnow.algorithms.kmeans.KMeansAlgorithm;
import com.bilwater.winnow.algorithms.matching.MatchingAlgorithm;
import com.bilwater.winnow.algorithms.msf.MsfAlgorithm;
import com.bilwater.winnow.algorithms.names.NamedVertexAlgorithm;
import com.bilwater.winnow.algorithms.pairs.PairWeightAlgorithm;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.server.worker.relay.RelayLimits;
import com.bilwater.winnow.simulation.SimulatedMachine;
import com.bilwater.winnow.simulation.SimulatedNode;
import com.bilwater.winnow.simulation.Simulation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Real coordinators and workers, each on a machine of its own. */
final class SimulatedCluster {
  static final String INPUT_DIRECTORY = "/input";
  static final String DATA_DIRECTORY = "/data";
  static final String CREDENTIALS_DIRECTORY = "/credentials";
  static final String OUTPUT_ROOT = "s3://bucket/results";
  static final Instant INSTALL_TIME = Instant.parse("2029-01-01T00:00:00Z");
  static final AlgorithmRegistry ALGORITHMS =
      new AlgorithmRegistry(
          List.of(
              new ObservedAlgorithm(
                  new NamedVertexAlgorithm(new PairWeightAlgorithm(new MsfAlgorithm()))),
              new ObservedAlgorithm(new NamedVertexAlgorithm(new MatchingAlgorithm())),
              new ObservedAlgorithm(new KMeansAlgorithm()),
              new ObservedAlgorithm(new RepartitionAlgorithm())));

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Simulation simulation;
  private final Layout layout;
  private final SimulatedConsensus consensus;
  private final Map<String, String> credentialsByLocation = new TreeMap<>();
  private final List<CoordinatorHost> coordinators = new ArrayList<>();
  private final List<WorkerHost> workers = new ArrayList<>();
  private final Map<String, String> sharedTextsByLocation = new TreeMap<>();
  private final ApiClient client;
  private int addedWorkerCount;

  /**
   * The initial nodes. Workers are dealt to the racks and zones in turn, unless their count is 0.
   *
   * @param environment the workers' S3 variables
   * @param maxTaskDuration bounds the random virtual time that each task of a round takes
   */
  record Layout(
      int coordinatorCount,
      int workerCount,
      int rackCount,
      int zoneCount,
      Map<String, String> environment,
      Duration maxTaskDuration,
      RelayLimits relayLimits) {
    Layout(int workerCount, int rackCount) {
      this(1, workerCount, rackCount, 0, Map.of(), Duration.ZERO, RelayLimits.DEFAULTS);
    }
  }

  /** Gives every worker the same input files. */
  SimulatedCluster(Simulation simulation, int workerCount, Map<String, String> inputsByName)
      throws Exception {
    this(simulation, workerCount, _ -> inputsByName);
  }

  SimulatedCluster(
      Simulation simulation, int workerCount, IntFunction<Map<String, String>> inputsByIndex)
      throws Exception {
    this(simulation, new Layout(workerCount, 0), inputsByIndex);
  }

  /**
   * Gives each worker the input files that {@code inputsByIndex} returns for its index, and returns
   * when all have registered.
   */
  SimulatedCluster(
      Simulation simulation, Layout layout, IntFunction<Map<String, String>> inputsByIndex)
      throws Exception {
    this.simulation = simulation;
    this.layout = layout;
    NodeRuntime runtime = NodeRuntime.getCurrent();
    Path credentialsDirectory = runtime.getFileSystem().getPath(CREDENTIALS_DIRECTORY);
    ClusterCredentials credentials = ClusterCredentials.generate(credentialsDirectory);
    try (Stream<Path> files = Files.list(credentialsDirectory)) {
      for (Path file : files.toList()) {
        credentialsByLocation.put(file.toString(), Files.readString(file));
      }
    }
    consensus = new SimulatedConsensus(simulation, layout.coordinatorCount());
    for (int index = 0; index < layout.coordinatorCount(); index++) {
      coordinators.add(
          new CoordinatorHost(
              addMachine("coordinator" + index),
              index,
              listCoordinatorAddresses(CoordinatorHost.RAFT_PORT),
              consensus));
    }
    client =
        new ApiClient(
            listCoordinatorAddresses(CoordinatorHost.HTTP_PORT).stream()
                .map(address -> "http://" + address)
                .toList(),
            credentials.listClientTokens().getFirst());
    for (int index = 0; index < layout.workerCount(); index++) {
      addWorker(inputsByIndex.apply(index));
    }
    while (!workers.stream().allMatch(WorkerHost::isReady)) {
      runtime.sleep(POLL_INTERVAL);
    }
  }

  private List<String> listCoordinatorAddresses(int port) {
    return IntStream.range(0, layout.coordinatorCount())
        .mapToObj(index -> "coordinator%d:%d".formatted(index, port))
        .toList();
  }

  private SimulatedMachine addMachine(String name) throws IOException {
    SimulatedMachine machine = simulation.addMachine(name);
    installFiles(machine, "", credentialsByLocation);
    return machine;
  }

  static void installFiles(SimulatedMachine machine, String prefix, Map<String, String> textsByName)
      throws IOException {
    for (Map.Entry<String, String> file : new TreeMap<>(textsByName).entrySet()) {
      machine
          .getDisk()
          .installFile(
              prefix + file.getKey(),
              file.getValue().getBytes(StandardCharsets.UTF_8),
              INSTALL_TIME);
    }
  }

  /** Gives the files to all present and future workers, as a shared mount would. */
  void installSharedFiles(String directory, Map<String, String> textsByName) throws IOException {
    textsByName.forEach((name, text) -> sharedTextsByLocation.put(directory + "/" + name, text));
    for (WorkerHost worker : workers) {
      installFiles(worker.getMachine(), directory + "/", textsByName);
    }
  }

  void deleteInput(String directory) throws IOException {
    sharedTextsByLocation.keySet().removeIf(location -> location.startsWith(directory + "/"));
    for (WorkerHost worker : workers) {
      worker.getMachine().getDisk().deleteFiles(directory);
    }
  }

  /** Starts a further worker, and returns before it has registered. */
  WorkerHost addWorker(Map<String, String> inputsByName) throws IOException {
    int index = addedWorkerCount++;
    SimulatedMachine machine = addMachine("worker" + index);
    installFiles(machine, INPUT_DIRECTORY + "/", inputsByName);
    installFiles(machine, "", sharedTextsByLocation);
    workers.add(
        new WorkerHost(
            machine,
            layout.rackCount() == 0 ? "" : "rack" + index % layout.rackCount(),
            layout.zoneCount() == 0 ? "" : "zone" + index % layout.zoneCount(),
            listCoordinatorAddresses(CoordinatorHost.NODE_PORT),
            layout));
    return workers.getLast();
  }

  /** Returns the coordinators, and then the workers. */
  List<SimulatedNode<?>> getNodes() {
    return Stream.<SimulatedNode<?>>concat(coordinators.stream(), workers.stream()).toList();
  }

  List<WorkerHost> getWorkers() {
    return workers;
  }

  SimulatedConsensus getConsensus() {
    return consensus;
  }

  ApiClient getClient() {
    return client;
  }

  /** Returns the catalog of the latest leader. */
  Catalog getCatalog() {
    return coordinators.get(consensus.getLeaderIndex()).getCatalog();
  }

  @Nullable JobEntry findJob(String requestId) {
    return getCatalog().findJobByRequestId(requestId);
  }

  /** Returns the host of an unfinished job's driver, if it has one. It does not block. */
  @Nullable WorkerHost findDriverHost(String requestId) {
    JobEntry job = findJob(requestId);
    WorkerProcess host = job == null || job.isFinished() ? null : job.driver().host();
    return host == null
        ? null
        : workers.stream()
            .filter(worker -> worker.getId().equals(host.workerId()))
            .findFirst()
            .orElseThrow();
  }

  /** Submits a job, and returns its final status. */
  JobStatus runJob(String requestId, JobSpec spec) throws InterruptedException {
    JobStatus status =
        client
            .callLeader("POST", "/v1/jobs", new SubmitRequest(requestId, spec, null))
            .parseBody(JobStatus.class);
    while (!status.state().isTerminal()) {
      status = client.getValue("/v1/jobs/" + status.id() + "?wait_millis=5000", JobStatus.class);
    }
    return status;
  }
}
