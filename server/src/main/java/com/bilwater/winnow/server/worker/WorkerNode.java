package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobActivity;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.MigrationMessage;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.Addresses;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import com.bilwater.winnow.server.driver.cluster.RequestLimits;
import com.bilwater.winnow.server.http.HttpCall;
import com.bilwater.winnow.server.http.HttpEndpoint;
import com.bilwater.winnow.server.migration.ChecksumService;
import com.bilwater.winnow.server.node.DataDirectory;
import com.bilwater.winnow.server.node.DirectoryGuard;
import com.bilwater.winnow.server.node.ProcessInfo;
import com.bilwater.winnow.server.node.ResourceStack;
import com.bilwater.winnow.server.storage.StorageService;
import com.bilwater.winnow.server.storage.store.BlockDirectory;
import com.bilwater.winnow.server.storage.store.StorageEnvironment;
import com.bilwater.winnow.server.worker.download.DownloadHandler;
import com.bilwater.winnow.server.worker.driverhost.DriverHost;
import com.bilwater.winnow.server.worker.driverhost.EpochFences;
import com.bilwater.winnow.server.worker.export.ExportCleanup;
import com.bilwater.winnow.server.worker.export.ExportObjects;
import com.bilwater.winnow.server.worker.health.HealthAgent;
import com.bilwater.winnow.server.worker.input.MarkerChecker;
import com.bilwater.winnow.server.worker.input.PartLister;
import com.bilwater.winnow.server.worker.input.UploadHandler;
import com.bilwater.winnow.server.worker.membership.CatalogPositionFile;
import com.bilwater.winnow.server.worker.membership.CoordinatorClient;
import com.bilwater.winnow.server.worker.membership.MembershipAgent;
import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import com.bilwater.winnow.server.worker.relay.RelayLimits;
import com.bilwater.winnow.server.worker.relay.RelayTree;
import com.bilwater.winnow.server.worker.task.DiskInspector;
import com.bilwater.winnow.server.worker.task.InputCallExecutor;
import com.bilwater.winnow.server.worker.task.PartStreamHandler;
import com.bilwater.winnow.server.worker.task.TaskService;
import com.bilwater.winnow.server.worker.task.WorkExecutor;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.s3.S3OutputStore;
import com.bilwater.winnow.stores.source.InputStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker process: the block store, the task executor, the host of job drivers, and the HTTP
 * endpoint for uploads and downloads. This class connects them and routes requests.
 */
public final class WorkerNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerNode.class);

  private static final Duration DIRECTORY_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final ResourceStack resources;

  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private final EpochFences fences = new EpochFences();
  private final WorkerInfo workerInfo;
  private final RpcServer<Message> server;
  private final RpcClient<Message> transport;
  private final HttpEndpoint endpoint;
  private final CoordinatorClient coordinators;
  private final MembershipAgent membership;
  private final HealthAgent health;

  private final StorageService storage;
  private final TaskService tasks;
  private final DriverHost drivers;
  private final ControlRouter control;
  private final PartLister partLister;
  private final WorkExecutor executor;
  private final MarkerChecker markerChecker;
  private final S3OutputStore outputStore;
  private final WorkerReporter reporter;
  private final CatalogPositionFile catalogPosition;
  private final long directoryId;
  private final DiskInspector disks;
  private final ChecksumService checksums;

  private WorkerNode(
      WorkerConfiguration configuration,
      AlgorithmRegistry algorithms,
      RelayLimits relayLimits,
      ResourceStack resources)
      throws IOException {
    this.resources = resources;
    int coreCount = configuration.coreCount();
    MemoryBudget budget = configuration.createMemoryBudget();
    ClusterCredentials credentials = ClusterCredentials.load(configuration.credentialsDirectory());
    Path directory = configuration.dataDirectory();
    resources.add(DataDirectory.open(directory, credentials.getClusterId(), configuration.id()));
    credentials.restorePromotion(directory);
    var guard = new DirectoryGuard(directory);
    catalogPosition = resources.add(new CatalogPositionFile(directory));

    TransportOptions options =
        TransportOptions.createDefault(configuration.tlsEnabled()).scaleToHeap(budget.heapBytes());
    String nodeAddress = Addresses.formatAddress(configuration.bindHost(), configuration.port());
    String httpAddress =
        Addresses.formatAddress(configuration.bindHost(), configuration.httpPort());

    server = resources.add(RpcServer.bind(nodeAddress, Message.class, credentials, options));
    endpoint = resources.add(HttpEndpoint.bind(httpAddress, credentials, options.tlsEnabled()));
    resources.add(credentials.watchFiles());
    String address = Addresses.formatAddress(configuration.advertisedHost(), server.getPort());

    coordinators =
        resources.add(
            new CoordinatorClient(
                () -> RpcClient.create(Message.class, credentials, options),
                configuration.coordinatorAddresses()));
    membership = resources.add(new MembershipAgent(coordinators));
    transport = new CatalogBoundClient(server.getClient(address), catalogPosition::getCatalogId);
    health = resources.add(new HealthAgent(transport, membership::requestHeartbeat));
    RpcClient<Message> client = new DriverCallClient(health.getClient(), this::getRelayTree);
    storage =
        resources.add(
            new StorageService(
                directory.resolve(BlockDirectory.NAME),
                configuration.maxDiskBytes(),
                coreCount,
                budget.getCopyBufferBytes(),
                new WorkerStorageEnvironment(
                    address, fences, membership, health, this::getActivity),
                client));
    workerInfo =
        new WorkerInfo(
                configuration.id(),
                NodeRuntime.getCurrent().getSecureRandom().nextLong(1, Long.MAX_VALUE),
                address,
                endpoint.getUrl(configuration.advertisedHost()),
                configuration.machineId(),
                configuration.rack(),
                coreCount,
                budget.taskMemoryBytes(),
                storage.getStoredBytes() + storage.getFreeBytes(),
                WorkerInfo.State.UP)
            .withZone(configuration.zone());
    InputStore inputs =
        new InputStores(
            configuration.inputRoots(), credentials.listFiles(), configuration.environment());
    InputCallExecutor inputCalls =
        resources.add(
            new InputCallExecutor(coreCount, budget.reserveScarce() ? 0 : budget.heapBytes()));
    partLister = new PartLister(inputs, inputCalls);
    markerChecker = new MarkerChecker(inputs, inputCalls);
    outputStore = new S3OutputStore(configuration.outputRoots(), configuration.environment());
    disks = startDiskInspector(configuration);
    executor =
        new WorkExecutor(
            algorithms, storage, inputs, inputCalls, disks, outputStore, client, budget);
    tasks =
        resources.add(new TaskService(budget, executor, fences::checkLease, this::reportChange));
    if (configuration.warmUpEnabled() && storage.getStoredBytes() == 0) {
      tasks.populateMemory();
    }
    control = createControlRouter(relayLimits);
    DriverSettings settings = createDriverSettings(configuration);
    drivers = resources.add(createDriverHost(algorithms, settings));
    fences.addListener(tasks::cancelStaleAttempts);
    fences.addListener(drivers::stopStaleDrivers);
    fences.addListener(control.getStages()::discardSubscriptions);
    client.addDisconnectListener(drivers::postDisconnect);
    directoryId = DataDirectory.readDirectoryId(directory);

    checksums = resources.add(new ChecksumService(storage, client));
    guard.watchPath(directory.resolve(BlockDirectory.NAME));
    reporter = createReporter(credentials);

    addTransferRoutes(client, coordinators, coreCount);
    guard.requireSameDirectory();
    Thread watcher =
        guard.startWatcher(DIRECTORY_CHECK_INTERVAL, termination::completeExceptionally);
    resources.<AutoCloseable>add(watcher::interrupt);
  }

  private DiskInspector startDiskInspector(WorkerConfiguration configuration) throws IOException {
    return resources.add(
        DiskInspector.start(
            configuration.dataDirectory(), configuration.inputRoots(), membership::registerMounts));
  }

  private WorkerReporter createReporter(ClusterCredentials credentials) {
    JobCollector collector =
        resources.add(new JobCollector(fences, storage, tasks.getOutputRecords()));
    return new WorkerReporter(
        workerInfo,
        storage,
        tasks,
        drivers,
        fences,
        collector,
        health,
        credentials,
        catalogPosition);
  }

  private static DriverSettings createDriverSettings(WorkerConfiguration configuration) {
    return new DriverSettings(
        configuration.waitTimeout().toMillis(),
        DriverSettings.DEFAULTS.thirdReplicaDelayMillis(),
        RequestLimits.create(
            configuration.createMemoryBudget().heapBytes(), configuration.coreCount()));
  }

  private void addTransferRoutes(
      RpcClient<Message> client, CoordinatorClient coordinators, int coreCount) {
    endpoint.addRoute(
        "PUT",
        UploadHandler.PATH,
        new UploadHandler(workerInfo.httpUrl(), client, membership, storage));
    endpoint.addRoute(
        "GET",
        DownloadHandler.PATH,
        guardAgainstRejection(
            new DownloadHandler(
                request ->
                    coordinators.callLeader(
                        Message.ForCatalog.wrapRequest(catalogPosition.getCatalogId(), request)),
                membership,
                storage,
                coreCount)));
  }

  /** Starts a worker. It registers in the background, and keeps trying until a leader answers. */
  public static WorkerNode start(WorkerConfiguration configuration, AlgorithmRegistry algorithms)
      throws IOException {
    return start(configuration, algorithms, RelayLimits.DEFAULTS);
  }

  /** Starts a worker whose drivers use relays beyond {@code relayLimits}. */
  public static WorkerNode start(
      WorkerConfiguration configuration, AlgorithmRegistry algorithms, RelayLimits relayLimits)
      throws IOException {
    ResourceStack resources = new ResourceStack();
    try {
      WorkerNode node = new WorkerNode(configuration, algorithms, relayLimits, resources);
      node.startServices(configuration);
      node.startCrashReport(configuration.dataDirectory());
      return node;
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /**
   * Returns whether an earlier worker process has served from {@code dataDirectory}. Its blocks do
   * not show that, because a power loss drops those that were not fsynced.
   */
  public static boolean isRestart(Path dataDirectory) {
    return Files.isDirectory(dataDirectory.resolve(BlockDirectory.NAME));
  }

  /** Returns what the worker registers, including the ports that it selected. */
  public WorkerInfo getWorkerInfo() {
    return workerInfo;
  }

  /** Returns the most capped records that the running attempts of a job may hold. */
  public long countBufferedRecords(long jobId) {
    return storage.countBufferedRecords(jobId);
  }

  /** Returns whether the worker is registered and a leader accepted its last heartbeat. */
  public boolean isReady() {
    return membership.isConnected();
  }

  /**
   * Blocks until the worker is closed.
   *
   * @throws IOException if its data directory was replaced; the process should then exit
   */
  public void awaitTermination() throws IOException, InterruptedException {
    try {
      termination.get();
    } catch (ExecutionException exception) {
      throw new IOException("The worker stopped: " + exception.getMessage(), exception);
    }
  }

  /** Stops the worker. To its peers this is the same as a crash. */
  @Override
  public void close() {
    server.close();
    resources.close();
    termination.complete(true);
  }

  private void startCrashReport(Path dataDirectory) {
    NodeRuntime.getCurrent()
        .startThread(
            "crash-report",
            () ->
                CrashRecord.reportCrash(
                    dataDirectory, workerInfo.incarnation(), coordinators::callLeader));
  }

  /** Keeps the end of this process from counting as a failure of the drivers that it hosts. */
  public void announceShutdown() {
    drivers.announceShutdown();
  }

  private void startServices(WorkerConfiguration configuration) {
    endpoint.addPublicRoute("GET", "/health", call -> call.sendText(200, "ok\n"));
    endpoint.addPublicRoute("GET", "/ready", this::sendReadiness);
    endpoint.addRoute(
        "GET",
        "/metrics",
        call ->
            reporter
                .createMetricsPage(configuration.memoryBytes(), server.getConnectionCount())
                .sendTo(call));
    endpoint.start();
    server.start(
        this::handleRequest,
        new WorkerFrameHandler(
            workerInfo,
            catalogPosition::getCatalogId,
            transport,
            control,
            drivers,
            membership,
            storage,
            new PartStreamHandler(partLister.inputs(), partLister.calls())));
    health.start(configuration.dataDirectory(), configuration.memoryBytes(), storage::scanFiles);
    if (!Addresses.isLoopback(workerInfo.address())) {
      health.startLossMeter();
    }
    LOG.info(
        "Worker {} listens on {} and {}, with {} MiB of task memory for {} cores",
        workerInfo.id(),
        workerInfo.address(),
        workerInfo.httpUrl(),
        workerInfo.taskMemoryBytes() >> 20,
        workerInfo.slotCount());
    membership.start(() -> createRegistration(configuration), reporter);
  }

  private MembershipMessage.RegisterWorker createRegistration(WorkerConfiguration configuration) {
    DiskInspector.Snapshot snapshot = disks.getSnapshot();
    return new MembershipMessage.RegisterWorker(
        workerInfo.withMountVersion(snapshot.mountVersion()),
        ProcessInfo.getVersion(),
        configuration.memoryBytes(),
        NodeRuntime.getCurrent().getProcessId(),
        configuration.dataDirectory().toAbsolutePath().toString(),
        storage.getHighestJobId(),
        catalogPosition.getCatalogId(),
        catalogPosition.getVersion(),
        directoryId,
        null,
        catalogPosition.getUpgradeId(),
        snapshot.identity());
  }

  private HttpEndpoint.Handler guardAgainstRejection(HttpEndpoint.Handler handler) {
    return call -> {
      Optional<Reason> rejection = membership.findRejection();
      if (rejection.isPresent()) {
        throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, rejection.get().message());
      }
      handler.handleCall(call);
    };
  }

  private JobActivity getActivity(JobLease lease) {
    return drivers.defersCopies(lease) ? JobActivity.READING_INPUT : tasks.getActivity(lease);
  }

  private ControlRouter createControlRouter(RelayLimits limits) {
    return new ControlRouter(
        workerInfo,
        limits,
        resources.add(
            new ControlNode(
                workerInfo.address(),
                message -> getRelayTree().handleMessage(message),
                health.getClient(),
                membership,
                executor,
                this::postReport)),
        resources.add(new StageEnvironment(tasks, storage, membership, workerInfo.slotCount())));
  }

  private DriverHost createDriverHost(AlgorithmRegistry algorithms, DriverSettings settings) {
    return new DriverHost(
        workerInfo,
        algorithms,
        settings,
        health.getClient(),
        control.getTree(),
        coordinators,
        membership,
        fences);
  }

  private RelayTree getRelayTree() {
    return control.getTree();
  }

  private void reportChange(JobLease lease, long attemptId) {
    control.getStages().reportChange(lease, attemptId);
  }

  private void postReport(DriverMessage.Report report, int encodedBytes) {
    drivers.postReport(report, encodedBytes);
  }

  private void sendReadiness(HttpCall call) throws IOException {
    if (isReady()) {
      call.sendText(200, "ready\n");
    } else {
      call.sendText(503, "not registered with a leading coordinator\n");
    }
  }

  private Message handleRequest(Message request) throws Exception {
    try {
      return switch (request) {
        case Message.ForCatalog(long catalogId, byte[] encodedRequest) ->
            handleCatalogRequest(catalogId, Message.decodeMessage(encodedRequest));
        case Message.ForProcess(long incarnation, byte[] encodedRequest) ->
            incarnation == workerInfo.incarnation()
                ? handleRequest(Message.decodeMessage(encodedRequest))
                : new Message.Unreachable(false);

        case BlockMessage message -> {
          // The ids of a rejected worker's blocks may name other contents in the caller's catalog.
          if (membership.findRejection().isPresent()) {
            throw new IOException("The leader has rejected worker " + workerInfo.id());
          }
          membership.awaitRegistration();
          yield storage.handleRequest(message);
        }
        case MembershipMessage.StoreCatalogVersion(long version) -> {
          catalogPosition.storeVersion(version, membership::requestHeartbeat);
          yield new Message.Ack();
        }
        case AdoptionMessage.TakeOver takeOver -> handleTakeOver(takeOver);
        case AdoptionMessage.GetOutputRecords query ->
            tasks.getOutputRecords().getOutputRecords(query);
        case MigrationMessage.FindChecksums search -> checksums.handleRequest(search);
        case TaskMessage.StoreOutput store -> {
          workerInfo.requireIncarnation(store.workerIncarnation());
          membership.awaitRegistration();
          yield storage.storeOutput(store);
        }

        case TaskMessage.CheckMarker check -> markerChecker.checkMarker(check);
        case TaskMessage.CleanUpExport cleanup -> {
          new ExportCleanup(
                  cleanup.lease().export(), location -> outputStore.openObject(location, () -> {}))
              .endUploads(cleanup.lease().uploadsByLocation());
          yield new Message.Ack();
        }
        case TaskMessage.CheckExport(var export) -> {
          new ExportObjects(export, location -> outputStore.openObject(location, () -> {}))
              .requireTables();
          yield new Message.Ack();
        }
        case TaskMessage.DigestInput digest -> executor.digestInput(digest);
        case TaskMessage.ListParts listing -> {
          workerInfo.requireIncarnation(listing.workerIncarnation());
          yield partLister.listParts(listing);
        }

        case DriverMessage.StartDriver start ->
            start.catalogId() == catalogPosition.getCatalogId()
                ? startDriver(start)
                : new Message.Unreachable(false);
        default ->
            throw new WinnowException(
                ErrorCode.INVALID_PARAMETER,
                "%s is a worker and does not serve %s"
                    .formatted(workerInfo.address(), request.getClass().getSimpleName()));
      };
    } catch (WinnowException e) {
      return new Message.Failure(e.getReason());
    }
  }

  private Message handleTakeOver(AdoptionMessage.TakeOver request) throws Exception {
    JobLease lease = request.lease();
    List<AdoptionMessage.RunningAttempt> attempts = tasks.transferAttempts(request);
    storage.transferWriters(lease, attempts);
    Message listing = handleRequest(new BlockMessage.ListBlocks(lease));
    return listing instanceof BlockMessage.BlockList blocks
        ? tasks.getOutputRecords().createInventory(lease.jobId(), blocks, attempts)
        : listing;
  }

  /** The start raises this worker's fence, before the driver has sent its takeover. */
  private Message startDriver(DriverMessage.StartDriver request) {
    if (request.workerIncarnation() == workerInfo.incarnation()) {
      var _ =
          tasks.transferAttempts(
              new AdoptionMessage.TakeOver(request.assignment().lease(), workerInfo.address()));
    }
    return drivers.startDriver(request);
  }

  /** Fails a request of another catalog in a way that no caller takes for an answer about a job. */
  private Message handleCatalogRequest(long catalogId, Message request) throws Exception {
    if (catalogId == catalogPosition.getCatalogId()) {
      return handleRequest(request);
    }
    if (request instanceof Message.ForProcess) {
      return new Message.Unreachable(false);
    }
    throw new IOException(
        "Worker %s has catalog %x, but the request is for catalog %x"
            .formatted(workerInfo.id(), catalogPosition.getCatalogId(), catalogId));
  }

  private record WorkerStorageEnvironment(
      String address,
      EpochFences fences,
      MembershipAgent membership,
      HealthAgent health,
      Function<JobLease, JobActivity> activities)
      implements StorageEnvironment {
    @Override
    public String getAddress() {
      return address;
    }

    @Override
    public void checkLease(JobLease lease) {
      fences.checkLease(lease);
    }

    @Override
    public boolean isSuspect(String peerAddress) {
      return membership.isSuspect(peerAddress) || health.isUnreachable(peerAddress);
    }

    @Override
    public boolean isDegraded(String peerAddress) {
      return health.isDegraded(peerAddress);
    }

    @Override
    public JobActivity getActivity(JobLease lease) {
      return activities.apply(lease);
    }
  }
}
