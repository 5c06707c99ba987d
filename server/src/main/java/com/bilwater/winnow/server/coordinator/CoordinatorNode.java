package com.bilwater.winnow.server.coordinator;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.memory.ProcessMemory;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.ManifestEntryParser;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.Addresses;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.coordinator.api.CoordinatorApi;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.raft.BackupFile;
import com.bilwater.winnow.server.coordinator.raft.LogStateMachine;
import com.bilwater.winnow.server.coordinator.raft.RaftConfiguration;
import com.bilwater.winnow.server.coordinator.raft.RaftNetwork;
import com.bilwater.winnow.server.coordinator.raft.RatisLog;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import com.bilwater.winnow.server.coordinator.service.CatalogStateMachine;
import com.bilwater.winnow.server.coordinator.service.CoordinatorHealthAnnouncer;
import com.bilwater.winnow.server.coordinator.service.CoordinatorService;
import com.bilwater.winnow.server.coordinator.service.PeerAddresses;
import com.bilwater.winnow.server.coordinator.service.PeerDirectory;
import com.bilwater.winnow.server.coordinator.service.PeerMessage;
import com.bilwater.winnow.server.coordinator.service.PeerNetwork;
import com.bilwater.winnow.server.http.HttpEndpoint;
import com.bilwater.winnow.server.node.DataDirectory;
import com.bilwater.winnow.server.node.ProcessInfo;
import com.bilwater.winnow.server.node.ResourceStack;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator process: one member of the replicated catalog, with its Raft, node and HTTP ports.
 */
public final class CoordinatorNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorNode.class);

  /** Every worker keeps a connection to the leader. An idle one holds no buffer. */
  private static final int MAX_WORKER_CONNECTIONS = 16_384;

  private static final int HEAP_BYTES_PER_TLS_CONNECTION = 32 << 10;

  /** The subdirectory of the data directory that holds the log. */
  public static final String RAFT_DIRECTORY_NAME = "raft";

  /** Opens a member's log. A simulation replaces Ratis, which owns its threads. */
  @FunctionalInterface
  public interface LogFactory {
    ReplicatedLog openLog(
        RaftConfiguration configuration,
        RaftNetwork network,
        LogStateMachine stateMachine,
        Consumer<Throwable> failureHandler)
        throws IOException;
  }

  private final CoordinatorConfiguration configuration;
  private final ResourceStack resources;
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private final String version = ProcessInfo.getVersion();
  private final FileStore fileStore;
  private final String host;
  private final String nodeAddress;
  private final HttpEndpoint endpoint;
  private final RaftConfiguration raftConfiguration;
  private final ReplicatedLog log;
  private final CoordinatorService service;
  private final CoordinatorHealthAnnouncer announcer;
  private final PeerAddresses peerAddresses;
  private final PeerNetwork network;
  private final PeerDirectory peers;
  private final RequestRelay relay;

  private CoordinatorNode(
      CoordinatorConfiguration configuration,
      AlgorithmRegistry algorithms,
      ManifestEntryParser entryParser,
      LogFactory logFactory,
      ResourceStack resources)
      throws IOException {
    this.configuration = configuration;
    this.resources = resources;
    int index = configuration.memberIndex();
    List<String> raftAddresses = configuration.raftAddresses();
    ClusterCredentials credentials = configuration.credentials();
    resources.add(
        DataDirectory.open(
            configuration.dataDirectory(),
            credentials.getClusterId(),
            CoordinatorConfiguration.getNodeId(index)));
    credentials.restorePromotion(configuration.dataDirectory());

    fileStore = Files.getFileStore(configuration.dataDirectory());
    TransportOptions options = TransportOptions.createDefault(configuration.tlsEnabled());
    InetSocketAddress raftAddress = Addresses.parseAddress(raftAddresses.get(index));
    RpcServer<PeerMessage> raftServer =
        resources.add(
            RpcServer.bind(
                getBindAddress(raftAddress.getPort()), PeerMessage.class, credentials, options));
    RpcServer<Message> nodeServer =
        resources.add(
            RpcServer.bind(
                getBindAddress(configuration.nodePort()),
                Message.class,
                credentials,
                options.withConnectionLimits(
                    options.maxIdleConnections(), getMaxWorkerConnections())));
    endpoint =
        resources.add(
            HttpEndpoint.bind(
                getBindAddress(configuration.httpPort()), credentials, options.tlsEnabled()));
    resources.add(credentials.watchFiles());
    host = raftAddress.getHostString();
    nodeAddress = Addresses.formatAddress(host, nodeServer.getPort());

    RpcClient<PeerMessage> peerClient =
        resources.add(RpcClient.create(PeerMessage.class, credentials, options));
    RpcClient<Message> directClient =
        resources.add(RpcClient.create(Message.class, credentials, options));
    relay = new RequestRelay(directClient);
    RoutingWorkerClient workerClient = new RoutingWorkerClient(directClient);
    peerAddresses = new PeerAddresses(raftAddresses, configuration.dataDirectory());
    network = new PeerNetwork(peerAddresses, index, peerClient);
    Path backupFile = configuration.backupFile();
    raftConfiguration =
        new RaftConfiguration(
            index,
            raftAddresses.size(),
            configuration.dataDirectory().resolve(RAFT_DIRECTORY_NAME),
            RaftConfiguration.DEFAULT_SNAPSHOT_INTERVAL_ENTRIES);
    if (backupFile != null) {
      // Otherwise the restore has a better reason to fail.
      if (Files.notExists(raftConfiguration.directory())
          && BackupFile.readClusterId(backupFile).equals(credentials.getClusterId())) {
        BackupSettings.checkSettings(backupFile, configuration.settings());
      }
      BackupFile.restoreMember(raftConfiguration, backupFile, credentials.getClusterId());
      LOG.info("Read backup {}; it takes effect when all coordinators are running", backupFile);
    }
    var stateMachine = new CatalogStateMachine(new Catalog());
    log =
        resources.add(
            logFactory.openLog(
                raftConfiguration, network, stateMachine, termination::completeExceptionally));
    service =
        resources.add(
            new CoordinatorService(
                stateMachine,
                log,
                configuration.settings(),
                algorithms,
                workerClient,
                termination::completeExceptionally));
    announcer = new CoordinatorHealthAnnouncer(service);
    peers =
        resources.add(
            new PeerDirectory(
                peerAddresses, index, log, peerClient, this::describeNode, this::observePeer));

    workerClient.setFollowerSource(peers::listPeerAddresses);
    new CoordinatorApi(endpoint, service, peers, log, credentials)
        .addRoutes(workerClient, entryParser);
    raftServer.start(request -> handlePeerRequest(request));
    nodeServer.start(request -> handleWorkerRequest(request));
    endpoint.start();
    LOG.info(
        "Coordinator {} of {} listens on {} (Raft), {} (workers) and {}",
        index,
        raftAddresses.size(),
        raftAddresses.get(index),
        nodeAddress,
        getHttpUrl());
  }

  /** Starts a coordinator. It serves requests once enough of its peers are running. */
  public static CoordinatorNode start(
      CoordinatorConfiguration configuration,
      AlgorithmRegistry algorithms,
      ManifestEntryParser entryParser)
      throws IOException {
    return start(configuration, algorithms, entryParser, RatisLog::new);
  }

  /** Starts a coordinator on the log of {@code logFactory}. */
  public static CoordinatorNode start(
      CoordinatorConfiguration configuration,
      AlgorithmRegistry algorithms,
      ManifestEntryParser entryParser,
      LogFactory logFactory)
      throws IOException {
    ResourceStack resources = new ResourceStack();
    try {
      return new CoordinatorNode(configuration, algorithms, entryParser, logFactory, resources);
    } catch (IOException | RuntimeException exception) {
      resources.close();
      throw exception;
    }
  }

  /** Returns whether an earlier coordinator process has opened a log in {@code dataDirectory}. */
  public static boolean isRestart(Path dataDirectory) {
    return Files.isDirectory(dataDirectory.resolve(RAFT_DIRECTORY_NAME));
  }

  public String getHttpUrl() {
    return endpoint.getUrl(host);
  }

  /** Returns the "host:port" that workers call. */
  public String getNodeAddress() {
    return nodeAddress;
  }

  /**
   * Blocks until the coordinator is closed.
   *
   * @throws IOException if its log failed; the process should then exit
   * @throws WinnowException if its configuration disagrees with the cluster
   */
  public void awaitTermination() throws IOException, InterruptedException {
    try {
      termination.get();
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof WinnowException rejection) {
        throw rejection;
      }
      throw new IOException(
          "The Raft log in " + configuration.dataDirectory() + " failed: " + exception.getCause(),
          exception);
    }
  }

  @Override
  public void close() {
    resources.close();
    termination.complete(true);
  }

  private PeerMessage handlePeerRequest(PeerMessage request) throws IOException {
    if (request instanceof PeerMessage.RaftFrame frame) {
      return network.handleFrame(frame, log);
    }
    if (request instanceof PeerMessage.DescribeNode poll) {
      peerAddresses.recordAnnouncement(poll);
    }
    return describeNode();
  }

  private String getRaftAddress() {
    return configuration.raftAddresses().get(configuration.memberIndex());
  }

  private Message handleWorkerRequest(Message request) {
    if (request instanceof Message.Forward forward) {
      return relay.forwardToWorker(forward);
    }
    if (!(request instanceof MembershipMessage.Relay(byte[] bytes))) {
      return handleLocally(request);
    }
    Message relayed = Message.decodeMessage(bytes);
    Message reply = handleLocally(relayed);
    return reply instanceof MembershipMessage.NotLeader redirect && redirect.leaderAddress() != null
        ? relay.forwardRequest(redirect.leaderAddress(), relayed)
        : reply;
  }

  private Message handleLocally(Message request) {
    if (request instanceof MembershipMessage.FindLeader) {
      return service.isLeading() ? new Message.Ack() : createRedirect();
    }
    if (request instanceof MembershipMessage.GetCredentialsId && service.isLeading()) {
      return new MembershipMessage.CredentialsId(configuration.credentials().getAcceptedId());
    }
    try {
      if (service.isLeading()) {
        return service.handleWorkerRequest(request);
      }
    } catch (WinnowException exception) {
      LOG.debug("Leadership ended during a request", exception);
    }
    return createRedirect();
  }

  private Message createRedirect() {
    return new MembershipMessage.NotLeader(
        peers.findRemoteLeader().map(PeerMessage.NodeDescription::nodeAddress).orElse(null));
  }

  private PeerMessage.NodeDescription describeNode() {
    Path directory = configuration.dataDirectory().toAbsolutePath();
    return new PeerMessage.NodeDescription(
        nodeAddress,
        getHttpUrl(),
        host,
        version,
        NodeRuntime.getCurrent().getProcessId(),
        directory.toString(),
        configuration.memoryBytes(),
        ProcessMemory.readPeakResidentBytes(),
        readFreeBytes(),
        raftConfiguration.memberCount(),
        service.isAdmitted(),
        log.findDiskProblem().orElse(null),
        configuration.credentials().getCredentialsId(),
        service.findRejection().orElse(null),
        service.getConfirmedGenerationId(),
        getRaftAddress());
  }

  private long readFreeBytes() {
    try {
      return fileStore.getUsableSpace();
    } catch (IOException _) {
      return 0;
    }
  }

  private void observePeer(PeerMessage.NodeDescription peer, int peerIndex) {
    if (peer.rejection() != null) {
      service.recordPeerRejection(peer.rejection());
    }
    service.recordPeerGeneration(peer.confirmedGenerationId());
    configuration.credentials().followPromotion(peer.credentialsId());
    checkCoordinatorCount(peer);
    announcer.recordProblem(peerIndex, peer.diskProblem());
    announcer.recordProblem(configuration.memberIndex(), log.findDiskProblem().orElse(null));
  }

  /** A coordinator with an empty directory learns the size of the cluster only from its peers. */
  private void checkCoordinatorCount(PeerMessage.NodeDescription peer) {
    if (peer.admitted()
        && !service.isAdmitted()
        && peer.coordinatorCount() != raftConfiguration.memberCount()) {
      termination.completeExceptionally(
          raftConfiguration.createCountMismatch(peer.coordinatorCount()));
    }
  }

  private int getMaxWorkerConnections() {
    return configuration.tlsEnabled()
        ? Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_TLS_CONNECTION,
            1,
            MAX_WORKER_CONNECTIONS)
        : MAX_WORKER_CONNECTIONS;
  }

  private String getBindAddress(int port) {
    return Addresses.formatAddress(configuration.bindHost(), port);
  }
}
