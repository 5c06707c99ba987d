package com.bilwater.winnow.systemtest.faults;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.cli.cluster.ClusterSettings;
import com.bilwater.winnow.cli.cluster.LocalCluster;
import com.bilwater.winnow.cli.cluster.LocalNode;
import com.bilwater.winnow.cli.node.CoordinatorAddress;
import com.bilwater.winnow.cli.node.NodeCommandLine;
import com.bilwater.winnow.cli.node.NodeOption;
import com.bilwater.winnow.cli.node.NodeRole;
import com.bilwater.winnow.cli.node.NodeSettings;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A local cluster whose nodes are child processes that can be failed one by one. */
final class FaultCluster implements AutoCloseable {
  private final LocalCluster cluster;
  private final ClusterLog log;
  private final Shell shell = new Shell();
  private final @Nullable NodeNetwork network;
  private final List<NodeProcess> nodes = new ArrayList<>();
  private final ClusterAccess access;
  private final WinnowClient client;

  private final int workersPerMachine;
  private final @Nullable DistinctParts distinctParts;

  FaultCluster(Path directory, ClusterSettings settings, Set<Fault.Kind> faultKinds)
      throws IOException {
    this(directory, settings, faultKinds, 1, false);
  }

  /** Creates a cluster in {@code directory} that supports {@code faultKinds}. Starts no node. */
  FaultCluster(
      Path directory,
      ClusterSettings settings,
      Set<Fault.Kind> faultKinds,
      int workersPerMachine,
      boolean hasDistinctParts)
      throws IOException {
    cluster = LocalCluster.configure(directory, settings);
    this.workersPerMachine = workersPerMachine;
    distinctParts =
        hasDistinctParts
            ? new DistinctParts(
                directory.resolve("parts"),
                cluster.listNodes().stream()
                    .filter(node -> node.role() == NodeRole.WORKER)
                    .map(LocalNode::getId)
                    .toList())
            : null;
    log = new ClusterLog(directory.resolve("cluster.log"));
    network =
        faultKinds.stream().anyMatch(Fault.Kind::usesNetworkNamespaces)
            ? new NodeNetwork(cluster.listNodes().size())
            : null;
    Path diskLibrary =
        faultKinds.stream().anyMatch(Fault.Kind::usesDiskLibrary)
            ? DiskFaultLibrary.compileLibrary(directory, shell)
            : null;
    for (LocalNode node : cluster.listNodes()) {
      NodeProcess process =
          new NodeProcess(
              nodes.size(),
              node,
              computeLocation(node),
              createCommand(node, nodes.size(), null),
              log,
              shell);
      if (faultKinds.contains(Fault.Kind.CLOCK_JUMP)) {
        process.preloadClockLibrary(NodeProcess.findClockLibrary().orElseThrow());
      }
      if (diskLibrary != null && process.isWorker()) {
        process.preloadDiskLibrary(diskLibrary);
      }
      nodes.add(process);
    }
    access =
        new ClusterAccess(
            network == null
                ? cluster.getCoordinatorUrls()
                : getBridgedCoordinators()
                    .map(address -> URI.create(address.getUrl(settings.tls())))
                    .toList(),
            ClientCredentials.load(cluster.getCredentialsDirectory()));
    client = access.createClient(Duration.ofSeconds(1));
  }

  private Stream<CoordinatorAddress> getBridgedCoordinators() {
    return IntStream.range(0, getSettings().coordinatorCount())
        .mapToObj(
            index -> new CoordinatorAddress(NodeNetwork.getHost(index), NodeNetwork.NODE_PORT));
  }

  /** The workers of a machine are in one rack. Coordinators are assigned to zones in turn. */
  private NodeProcess.Location computeLocation(LocalNode node) {
    int rackCount = Math.max(1, getSettings().rackCount());
    int rackIndex = node.index() % rackCount;
    int zoneCount = getSettings().zoneCount();
    return new NodeProcess.Location(
        workersPerMachine == 1
            ? node.getId()
            : "machine-%d-%d".formatted(rackIndex, node.index() / rackCount / workersPerMachine),
        zoneCount == 0 ? "" : "zone-" + rackIndex % zoneCount);
  }

  private List<String> createCommand(LocalNode node, int index, @Nullable Path launcher)
      throws IOException {
    NodeSettings settings = cluster.createNodeSettings(node);
    // Linux schedules a session as one group, so nodes that shared one could be starved together.
    List<String> command = new ArrayList<>(List.of("setsid"));
    if (node.role() == NodeRole.WORKER) {
      settings.setValue(NodeOption.MACHINE_ID, computeLocation(node).machineId());
      if (distinctParts != null) {
        command.addAll(distinctParts.getCommandPrefix(node.getId()));
      }
    }
    if (network != null) {
      command.addAll(network.getCommandPrefix(index));
      settings.setValue(NodeOption.BIND, NodeNetwork.getHost(index));
      settings.setValue(NodeOption.INSECURE_PLAINTEXT, !getSettings().tls());
      settings.setValue(
          NodeOption.COORDINATORS,
          getBridgedCoordinators()
              .map(CoordinatorAddress::getNodeAddress)
              .collect(Collectors.joining(",")));
      if (node.role() == NodeRole.WORKER) {
        settings.setValue(NodeOption.PORT, NodeNetwork.NODE_PORT);
        settings.setValue(NodeOption.HTTP_PORT, NodeNetwork.NODE_PORT - 1);
      }
    }
    List<String> nodeCommand = NodeCommandLine.createCommand(settings);
    if (launcher == null) {
      command.addAll(nodeCommand);
    } else {
      command.addAll(List.of(launcher.toString(), node.role().getLabel()));
      // The settings follow the role, and releases before 4.0.0 have no zones.
      nodeCommand.stream()
          .skip(nodeCommand.indexOf(node.role().getLabel()) + 1L)
          .filter(assignment -> !assignment.startsWith(NodeOption.ZONE.getKey() + "="))
          .forEach(assignment -> command.add("--" + assignment));
    }
    return command;
  }

  /** Sets the {@code bin/winnow} of the next start of {@code node}; null selects this build. */
  void setLauncher(NodeProcess node, @Nullable Path launcher) throws IOException {
    node.setCommand(
        createCommand(cluster.listNodes().get(node.getIndex()), node.getIndex(), launcher));
  }

  /** Deletes the data directory and the input parts of a stopped node. */
  void eraseDisk(NodeProcess node) throws IOException {
    node.getDisk().eraseData();
    if (distinctParts != null) {
      distinctParts.erasePartsOf(node.getId());
    }
  }

  Optional<DistinctParts> findDistinctParts() {
    return Optional.ofNullable(distinctParts);
  }

  Path getCredentialsDirectory() {
    return cluster.getCredentialsDirectory();
  }

  long getMemoryBudget(NodeProcess node) {
    return cluster
        .createNodeSettings(cluster.listNodes().get(node.getIndex()))
        .findValue(NodeOption.MEMORY, Long::parseLong)
        .orElseThrow();
  }

  /** From its next start, {@code worker} has the address of the worker {@code offset} after it. */
  void shiftAddress(NodeProcess worker, int offset) throws IOException {
    List<NodeProcess> workers = getWorkers();
    NodeProcess addressOwner = workers.get((workers.indexOf(worker) + offset) % workers.size());
    worker.setCommand(
        createCommand(cluster.listNodes().get(worker.getIndex()), addressOwner.getIndex(), null));
  }

  void startNodes() throws Exception {
    for (NodeProcess node : nodes) {
      node.startProcess();
    }
    awaitReadiness();
  }

  ClusterSettings getSettings() {
    return cluster.getSettings();
  }

  ClusterAccess getAccess() {
    return access;
  }

  ClusterLog getLog() {
    return log;
  }

  /** Returns the address at which the nodes reach this process. */
  String getClientHost() {
    return network == null ? "127.0.0.1" : NodeNetwork.CLIENT_HOST;
  }

  NodeNetwork getNetwork() {
    return requireNonNull(network);
  }

  List<NodeProcess> getNodes() {
    return nodes;
  }

  List<NodeProcess> getCoordinators() {
    return nodes.subList(0, getSettings().coordinatorCount());
  }

  List<NodeProcess> getWorkers() {
    return nodes.subList(getSettings().coordinatorCount(), nodes.size());
  }

  Optional<NodeProcess> findWorker(String id) {
    return getWorkers().stream().filter(node -> node.getId().equals(id)).findFirst();
  }

  Optional<NodeProcess> findLeader() throws InterruptedException {
    return listNodes(ClusterStatus.Node::leader).stream().findFirst();
  }

  /** Returns the nodes whose current process the leader reports with {@code condition}. */
  List<NodeProcess> listNodes(Predicate<ClusterStatus.Node> condition) throws InterruptedException {
    try {
      List<Long> pids =
          client.getClusterStatus().nodes().stream()
              .filter(condition)
              .map(ClusterStatus.Node::pid)
              .toList();
      return nodes.stream().filter(node -> pids.contains(node.getPid())).toList();
    } catch (WinnowException unavailable) {
      return List.of();
    }
  }

  /** Returns whether all coordinators run, and wait for a resume without only {@code node}. */
  boolean isWaitingForResumeWithout(NodeProcess node) throws InterruptedException {
    try {
      var _ = client.getClusterStatus();
      return false;
    } catch (WinnowException unavailable) {
      String message = String.valueOf(unavailable.getMessage());
      return message.contains("'winnow cluster resume --without %d'".formatted(node.getIndex()))
          && !message.contains("cannot be reached");
    }
  }

  /** Kills {@code targets} at the same time, and waits for their exit. */
  static void killNodes(List<NodeProcess> targets) throws InterruptedException {
    targets.forEach(NodeProcess::killProcess);
    for (NodeProcess node : targets) {
      node.awaitExit();
    }
  }

  /** Waits until the leader reports every node as up. */
  void awaitReadiness() throws Exception {
    List<String> problems =
        Polling.waitUntilEmpty(
            () -> {
              List<NodeProcess> readyNodes = listNodes(node -> node.state().equals("UP"));
              for (NodeProcess node : nodes) {
                if (!node.isRunning()) {
                  throw new IOException(node + " exited with status " + node.awaitExit());
                }
              }
              return nodes.stream()
                  .filter(node -> !readyNodes.contains(node))
                  .map(NodeProcess::getId)
                  .toList();
            });
    if (!problems.isEmpty()) {
      throw new IOException("Nodes " + problems + " are not up after " + Polling.TIMEOUT);
    }
  }

  @Override
  public void close() throws IOException {
    try (log;
        shell;
        network) {
      killNodes(nodes);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
