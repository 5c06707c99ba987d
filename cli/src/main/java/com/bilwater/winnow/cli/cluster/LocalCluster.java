package com.bilwater.winnow.cli.cluster;

import com.bilwater.winnow.cli.node.CoordinatorAddress;
import com.bilwater.winnow.cli.node.NodeCommandLine;
import com.bilwater.winnow.cli.node.NodeOption;
import com.bilwater.winnow.cli.node.NodeRole;
import com.bilwater.winnow.cli.node.NodeSettings;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.ReplicatedSettings;
import com.bilwater.winnow.protocol.api.ResumeOutcome;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.server.coordinator.CoordinatorNode;
import com.bilwater.winnow.server.coordinator.catalog.CatalogFormat;
import com.bilwater.winnow.server.coordinator.raft.BackupFile;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster on this machine, in which each node is a process and each worker a failure domain. */
public final class LocalCluster {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(290);
  private static final Duration OUTAGE_REPORT_DELAY = Duration.ofSeconds(15);
  private static final Duration OPERATOR_WAIT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
  private static final String RECOVERY_COMMAND = "winnow cluster recover";
  private static final long MAX_COORDINATOR_MEMORY_BYTES = 1L << 30;
  private static final int POLL_MILLIS = 25;

  private final ClusterDirectory directory;
  private final ClusterDirectory.Descriptor descriptor;

  /**
   * The processes that this object started. A temporary node lives while its input pipe is open.
   */
  private final Map<LocalNode, Process> startedProcesses = new ConcurrentHashMap<>();

  private LocalCluster(ClusterDirectory directory) throws IOException {
    descriptor = directory.readDescriptor();
    this.directory = new ClusterDirectory(directory.path().toRealPath());
  }

  /** Opens the existing cluster in {@code path}. */
  public static LocalCluster open(Path path) throws IOException {
    return new LocalCluster(new ClusterDirectory(path));
  }

  /**
   * Saves {@code settings} in {@code path}, with credentials and ports if it has none. Starts no
   * node.
   */
  public static LocalCluster configure(Path path, ClusterSettings settings) throws IOException {
    if (!Files.isDirectory(path)) {
      Files.createDirectories(
          path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
    ClusterDirectory directory = new ClusterDirectory(path);
    try (FileChannel _ = directory.acquireLock()) {
      Path credentialsDirectory = directory.getCredentialsDirectory();
      if (!ClusterCredentials.existsIn(credentialsDirectory)) {
        if (settings.tls()) {
          ClusterCredentials.generateWithCertificates(
              credentialsDirectory, List.of("127.0.0.1", "localhost"));
        } else {
          ClusterCredentials.generate(credentialsDirectory);
        }
      }
      boolean keepsPorts = directory.hasCluster() && open(path).canKeepPorts();
      directory.writeDescriptor(
          settings,
          keepsPorts
              ? directory.readDescriptor().coordinators()
              : LoopbackPorts.selectAddresses(settings.coordinatorCount()));
      return open(path);
    }
  }

  private boolean canKeepPorts() {
    return !listRunningNodes().isEmpty()
        || descriptor.coordinators().stream().allMatch(LoopbackPorts::isAvailable);
  }

  public ClusterSettings getSettings() {
    return descriptor.settings();
  }

  /**
   * Returns whether the coordinators start from a backup, whose settings replace the saved ones.
   */
  boolean isRestoring() {
    return getSettings().coordinatorOptions().stream()
        .anyMatch(option -> NodeSettings.getKey(option).equals(NodeOption.RESTORE.getKey()));
  }

  /**
   * Saves the settings of the backup before a restore, which may be interrupted. If a coordinator
   * will refuse the restore, the saved settings stay.
   */
  void saveBackupSettings() throws IOException {
    List<LocalNode> coordinators = listNodes().subList(0, getSettings().coordinatorCount());
    Optional<Path> backupFile =
        createNodeSettings(coordinators.getFirst()).findValue(NodeOption.RESTORE, Path::of);
    if (backupFile.filter(Files::isRegularFile).isPresent()
        && coordinators.stream()
            .map(node -> node.getDataDirectory().resolve(CoordinatorNode.RAFT_DIRECTORY_NAME))
            .allMatch(Files::notExists)
        && BackupFile.readClusterId(backupFile.orElseThrow())
            .equals(ClusterCredentials.load(getCredentialsDirectory()).getClusterId())) {
      try (InputStream snapshot = BackupFile.openSnapshot(backupFile.orElseThrow())) {
        Optional<ReplicatedSettings> settings = CatalogFormat.readSettings(snapshot);
        if (settings.isPresent()) {
          saveReplicatedSettings(settings.get());
        }
      }
    }
  }

  /** Saves the cluster's current values, so that its coordinators agree when they start again. */
  void saveReplicatedSettings(ReplicatedSettings replicated) throws IOException {
    ClusterSettings saved = getSettings();
    Set<String> keys = replicated.formatOptions().keySet();
    configure(
        directory.path(),
        new ClusterSettings(
            saved.workerCount(),
            saved.coordinatorCount(),
            saved.memoryBytes(),
            saved.coreCount(),
            replicated.maxInputFraction(),
            saved.rackCount(),
            saved.tls(),
            saved.workerOptions(),
            saved.coordinatorOptions().stream()
                .filter(option -> !keys.contains(NodeSettings.getKey(option)))
                .toList(),
            saved.zoneCount()));
  }

  public List<URI> getCoordinatorUrls() {
    return descriptor.getCoordinatorUrls();
  }

  public Path getCredentialsDirectory() {
    return directory.getCredentialsDirectory();
  }

  /** Creates a client; a null {@code retryTimeout} selects the client's default. */
  public WinnowClient createClient(@Nullable Duration retryTimeout) throws IOException {
    return new WinnowClient(
        getCoordinatorUrls(), ClientCredentials.load(getCredentialsDirectory()), retryTimeout);
  }

  /** Returns the coordinators, then the workers. */
  public List<LocalNode> listNodes() {
    return Stream.of(NodeRole.values())
        .flatMap(
            role ->
                IntStream.range(
                        0,
                        role == NodeRole.WORKER
                            ? getSettings().workerCount()
                            : getSettings().coordinatorCount())
                    .mapToObj(index -> new LocalNode(directory.path(), role, index)))
        .toList();
  }

  public List<LocalNode> listRunningNodes() {
    return listNodes().stream().filter(node -> findProcess(node).isPresent()).toList();
  }

  private Optional<ProcessHandle> findProcess(LocalNode node) {
    // The command line of a process is briefly unreadable while it starts.
    return Optional.ofNullable(startedProcesses.get(node))
        .filter(Process::isAlive)
        .map(Process::toHandle)
        .or(node::findProcess);
  }

  /**
   * Starts the nodes that are not running, without waiting for them.
   *
   * @param exitWithParent whether the nodes halt when this JVM ends, even by SIGKILL
   */
  public void startNodes(boolean exitWithParent) throws IOException {
    try (FileChannel _ = directory.acquireLock()) {
      for (LocalNode node : listNodes()) {
        if (findProcess(node).isEmpty()) {
          startedProcesses.put(
              node,
              node.startProcess(
                  NodeCommandLine.createCommand(createNodeSettings(node)), exitWithParent));
        }
      }
    }
  }

  /** Returns the settings with which {@code node} is started. */
  public NodeSettings createNodeSettings(LocalNode node) {
    ClusterSettings cluster = getSettings();
    NodeSettings settings = new NodeSettings(node.role());
    settings.setValue(NodeOption.DATA_DIRECTORY, node.getDataDirectory());
    settings.setValue(NodeOption.CREDENTIALS, getCredentialsDirectory());
    settings.setValue(
        NodeOption.COORDINATORS,
        descriptor.coordinators().stream()
            .map(CoordinatorAddress::getNodeAddress)
            .collect(Collectors.joining(",")));
    settings.setValue(NodeOption.TLS, cluster.tls());
    if (node.role() == NodeRole.COORDINATOR) {
      settings.setValue(NodeOption.INDEX, node.index());
      settings.setValue(
          NodeOption.MEMORY,
          Math.clamp(
              cluster.memoryBytes(),
              NodeCommandLine.MIN_COORDINATOR_MEMORY_BYTES,
              MAX_COORDINATOR_MEMORY_BYTES));
      if (!isRestoring()) {
        settings.setValue(NodeOption.MAX_INPUT_FRACTION, cluster.maxInputFraction());
      }
      cluster.coordinatorOptions().forEach(settings::applyAssignment);
    } else {
      settings.setValue(NodeOption.ID, node.getId());
      settings.setValue(NodeOption.MACHINE_ID, node.getId());
      settings.setValue(NodeOption.MEMORY, cluster.memoryBytes());
      settings.setValue(NodeOption.CORES, cluster.coreCount());
      settings.setValue(NodeOption.INPUT_ROOTS, "/,s3://");
      settings.setValue(NodeOption.OUTPUT_ROOTS, "s3://");
      int rackIndex = node.index();
      if (cluster.rackCount() > 0) {
        rackIndex %= cluster.rackCount();
        settings.setValue(NodeOption.RACK, "rack-" + rackIndex);
      }
      if (cluster.zoneCount() > 0) {
        settings.setValue(NodeOption.ZONE, "zone-" + rackIndex % cluster.zoneCount());
      }
      settings.setValue(NodeOption.WARM_UP, false);
      cluster.workerOptions().forEach(settings::applyAssignment);
    }
    return settings;
  }

  /** Waits until there is a leader that reports the current process of every node as up. */
  public void awaitReadiness() throws IOException, InterruptedException {
    awaitReadiness(listNodes(), _ -> {});
  }

  /**
   * Waits until there is a leader that reports the current processes of {@code nodes} as up.
   *
   * @param outageListener receives each distinct cause of a long wait
   * @throws WinnowException {@code CLUSTER_UNAVAILABLE} if a resume or a recovery is needed
   */
  void awaitReadiness(List<LocalNode> nodes, Consumer<String> outageListener)
      throws IOException, InterruptedException {
    WinnowClient client = createClient(Duration.ofMillis(100));
    Duration timeout = START_TIMEOUT.plusSeconds(getSettings().workerCount());
    long startNanos = System.nanoTime();
    Set<LocalNode> pendingNodes = new LinkedHashSet<>(nodes);
    Set<String> reportedOutages = new HashSet<>();
    long progressNanos = startNanos;
    while (true) {
      Set<Long> readyPids = Set.of();
      String outage = "";
      try {
        readyPids = fetchReadyPids(client);
        if (System.nanoTime() - startNanos > OPERATOR_WAIT_TIMEOUT.toNanos()) {
          requireNoCatalogLoss(client);
        }
      } catch (WinnowException e) {
        if (e.getCode() != ErrorCode.CLUSTER_UNAVAILABLE) {
          throw e;
        }
        outage = ". " + e.getMessage();
        if (System.nanoTime() - startNanos > OUTAGE_REPORT_DELAY.toNanos()
            && reportedOutages.add(outage)) {
          outageListener.accept(e.getMessage());
        }
      }
      for (LocalNode node : List.copyOf(pendingNodes)) {
        Optional<ProcessHandle> process = findProcess(node);
        if (process.isEmpty()) {
          throw new IOException(
              "%s exited; the end of %s is: %s"
                  .formatted(node.getId(), node.getLogFile(), node.readLogTail()));
        }
        if (readyPids.contains(process.get().pid())) {
          pendingNodes.remove(node);
        }
      }
      if (pendingNodes.isEmpty()) {
        return;
      }
      if (isRestoring() || !needsOperator(outage)) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > OPERATOR_WAIT_TIMEOUT.toNanos()) {
        throw new WinnowException(
            ErrorCode.CLUSTER_UNAVAILABLE, "The nodes are running, but not ready" + outage);
      }
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new WinnowException(
            ErrorCode.CLUSTER_UNAVAILABLE,
            "Nodes %s are not ready after %d s; see the logs in %s%s"
                .formatted(
                    pendingNodes.stream().map(LocalNode::getId).toList(),
                    timeout.toSeconds(),
                    directory.path(),
                    outage));
      }
      Thread.sleep(POLL_MILLIS + pendingNodes.size());
    }
  }

  /** A coordinator that cannot be reached may still be starting. */
  private static boolean needsOperator(String outage) {
    return (outage.contains(ResumeOutcome.WAITING_STATE) || outage.contains(RECOVERY_COMMAND))
        && !outage.contains("cannot be reached");
  }

  /** The status does not show that the leader rejects workers, but this request does. */
  private static void requireNoCatalogLoss(WinnowClient client) throws InterruptedException {
    try {
      var _ = client.getReplicaCheck();
    } catch (WinnowException e) {
      if (e.getReason().message().contains(RECOVERY_COMMAND)) {
        throw e;
      }
    }
  }

  private static Set<Long> fetchReadyPids(WinnowClient client) throws InterruptedException {
    return client.getClusterStatus().nodes().stream()
        .filter(node -> !node.state().equals("DOWN") && !node.state().equals("CATCHING_UP"))
        .map(ClusterStatus.Node::pid)
        .collect(Collectors.toSet());
  }

  /** Sends SIGTERM to every node, then SIGKILL after {@code gracePeriod}. Data is kept. */
  public void stopNodes(Duration gracePeriod) throws IOException, InterruptedException {
    try (FileChannel _ = directory.acquireLock()) {
      signalNodes(ProcessHandle::destroy, gracePeriod);
      signalNodes(ProcessHandle::destroyForcibly, KILL_TIMEOUT);
      List<String> runningIds = listRunningNodes().stream().map(LocalNode::getId).toList();
      if (!runningIds.isEmpty()) {
        throw new IOException("Nodes " + runningIds + " are still running after SIGKILL");
      }
    }
  }

  private void signalNodes(Consumer<ProcessHandle> signal, Duration exitTimeout)
      throws InterruptedException {
    listNodes().forEach(node -> findProcess(node).ifPresent(signal));
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < exitTimeout.toNanos()
        && !listRunningNodes().isEmpty()) {
      Thread.sleep(POLL_MILLIS);
    }
  }
}
