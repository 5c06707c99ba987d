package com.bilwater.winnow.server.coordinator.service;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.ReplicatedSettings;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogFormat;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.coordinator.fleet.WitnessQuorum;
import com.bilwater.winnow.server.coordinator.leader.Leader;
import com.bilwater.winnow.server.coordinator.leader.LeaderSettings;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import com.bilwater.winnow.server.node.CallFailures;
import com.bilwater.winnow.server.node.ConfigurationRejectedException;
import com.bilwater.winnow.server.node.MonotonicClock;
import com.bilwater.winnow.server.node.ProcessInfo;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link Catalog} on a {@link ReplicatedLog}, and a {@link Leader} for each term that this
 * member leads.
 *
 * <p>The catalog's monitor serializes every access to both. Nothing blocks or calls into the log
 * while holding it: appends and callbacks pass through one event thread.
 */
public final class CoordinatorService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorService.class);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(20);
  private static final Reason NOT_LEADING =
      new Reason(
          ErrorCode.CLUSTER_UNAVAILABLE,
          "This coordinator does not lead, or cannot reach a majority; retry on any coordinator");

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final Catalog catalog;
  private final ReplicatedLog log;
  private final LeaderSettings settings;
  private final AlgorithmRegistry algorithms;
  private final RpcClient<Message> workerClient;
  private final ScheduledExecutorService eventThread = runtime.startEventLoop("coordinator");

  /** The checks of {@link #waitUntil} callers, which run after every event. */
  private final Set<Runnable> waiters = new LinkedHashSet<>();

  /** Lets one request at a time wait for the monitor, so the log never queues behind thousands. */
  private final ReentrantLock requestLock = new ReentrantLock();

  /** The workers' addresses whose connection has broken since the last check. */
  private final Set<String> disconnectedAddresses = ConcurrentHashMap.newKeySet();

  private final RegistrationQuorum registrationQuorum;
  private final ContinuityGuard continuity;
  private final SettingsOverrides configuredSettings;
  private final Consumer<Throwable> failureHandler;

  /** Whether the catalog has been current once, with the settings of this coordinator. */
  private volatile boolean admitted;

  private boolean resuming;
  private long continuousTerm = ReplicatedLog.NOT_LEADER;
  private boolean wasLeading;
  private @Nullable Leader leader;
  private long leaderTerm = ReplicatedLog.NOT_LEADER;

  /**
   * Starts the service. {@code log} must apply its commands through {@code stateMachine}.
   *
   * @param failureHandler called if the cluster has other values than {@code configuredSettings}
   */
  public CoordinatorService(
      CatalogStateMachine stateMachine,
      ReplicatedLog log,
      SettingsOverrides configuredSettings,
      AlgorithmRegistry algorithms,
      RpcClient<Message> workerClient,
      Consumer<Throwable> failureHandler) {
    catalog = stateMachine.getCatalog();
    this.log = log;
    this.configuredSettings = configuredSettings;
    this.failureHandler = failureHandler;
    settings =
        new LeaderSettings(
            ProcessInfo.getVersion(),
            configuredSettings.applyTo(ReplicatedSettings.DEFAULT),
            LeaderSettings.getMaxCatalogBytes(Runtime.getRuntime().maxMemory()));
    registrationQuorum = stateMachine.getRegistrationQuorum();
    continuity = new ContinuityGuard(catalog, log, registrationQuorum);
    this.algorithms = algorithms;
    this.workerClient = workerClient;
    workerClient.addDisconnectListener(disconnectedAddresses::add);
    var _ =
        eventThread.scheduleWithFixedDelay(
            () -> runEvent(this::runChecks),
            0,
            Leader.CHECK_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /**
   * Applies {@code action} to the leader, which may have been deposed without knowing it.
   *
   * @throws WinnowException {@code CLUSTER_UNAVAILABLE} if this member does not lead
   */
  public <T> T callLeader(Function<Leader, T> action) {
    requestLock.lock();
    try {
      synchronized (catalog) {
        Leader current = updateLeader();
        if (current == null) {
          throw new WinnowException(NOT_LEADING);
        }
        return action.apply(current);
      }
    } finally {
      requestLock.unlock();
    }
  }

  /**
   * Like {@link #callLeader}, and the state includes every change acknowledged before this call.
   * Workers store that state's version first; see {@link WitnessQuorum#pollWitnesses}.
   */
  public <T> T readLinearizable(Function<Leader, T> query) {
    T result = readAsLeader(query);
    waitForWitnesses();
    return result;
  }

  private void waitForWitnesses() {
    long version = getLastVersion();
    waitUntil(
        current -> continuity.isLossDetected() || current.getWitnesses().pollWitnesses(version),
        Duration.ofMillis(2 * WitnessQuorum.SLOW_CALL_MILLIS));
    // The wait also ends with the term, and the successor then repeats it.
    var _ = getLastVersion();
  }

  private long getLastVersion() {
    return callLeader(_ -> catalog.getVersions().lastVersion());
  }

  private <T> T readAsLeader(Function<Leader, T> query) {
    try {
      if (log.confirmLeadership()) {
        return callLeader(query);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    throw new WinnowException(NOT_LEADING);
  }

  /** Starts an operation of the leader, and waits for the value that it passes to its callback. */
  public <T> T runOperation(BiConsumer<Leader, Consumer<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    callLeader(
        current -> {
          operation.accept(current, result::complete);
          return true;
        });
    return waitForValue(result, REPLY_TIMEOUT).orElseThrow(() -> new WinnowException(NOT_LEADING));
  }

  /** Waits until {@code record} is applied, and throws its rejection, if any. */
  public void commitRecord(CatalogRecord record) {
    applyChange((current, onApplied) -> current.appendRecord(record, onApplied));
    waitForWitnesses();
  }

  /**
   * Waits for a submission that the leader appends, and throws its rejection, if any. It returns
   * only once the {@link WitnessQuorum} can reveal the submission's loss.
   */
  public void commitChange(BiConsumer<Leader, Consumer<@Nullable Reason>> change) {
    applyChange(
        (current, onApplied) -> {
          current.getWitnesses().requireLiveQuorum();
          change.accept(current, onApplied);
        });
    long version = getLastVersion();
    waitUntil(
        current -> current.getWitnesses().pollQuorum(version),
        Duration.ofMillis(WitnessQuorum.CALL_TIMEOUT_MILLIS));
    callLeader(
        current -> {
          current.getWitnesses().requireStoredVersion(version);
          return true;
        });
  }

  private void applyChange(BiConsumer<Leader, Consumer<@Nullable Reason>> change) {
    Optional<Reason> rejection =
        runOperation(
            (current, onResult) ->
                change.accept(current, reason -> onResult.accept(Optional.ofNullable(reason))));
    if (rejection.isPresent()) {
      throw new WinnowException(rejection.get());
    }
  }

  /**
   * Returns when {@code condition} holds, this member stops leading, or {@code timeout} expires.
   */
  public void waitUntil(Predicate<Leader> condition, Duration timeout) {
    CompletableFuture<Boolean> signal = new CompletableFuture<>();
    Runnable waiter =
        () -> {
          Leader current = updateLeader();
          if (current == null || condition.test(current)) {
            signal.complete(true);
          }
        };
    synchronized (catalog) {
      waiter.run();
      waiters.add(waiter);
    }
    var _ = waitForValue(signal, timeout);
    synchronized (catalog) {
      waiters.remove(waiter);
    }
  }

  private static <T> Optional<T> waitForValue(CompletableFuture<T> future, Duration timeout) {
    try {
      return Optional.of(NodeRuntime.getCurrent().awaitResult(future, timeout));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    } catch (ExecutionException | TimeoutException _) {
      return Optional.empty();
    }
  }

  /** Returns whether this member answers requests itself. */
  public boolean isLeading() {
    return admitted && log.getLeaderTerm() != ReplicatedLog.NOT_LEADER;
  }

  /** Returns whether this member has found that its settings are those of the cluster. */
  public boolean isAdmitted() {
    return admitted;
  }

  /** Passes a worker's request to the leader, and waits for the reply. */
  public Message handleWorkerRequest(Message message) {
    Message request = Message.ForCatalog.unwrapRequest(message);
    if (request instanceof CatalogMessage.GetResult) {
      readAsLeader(_ -> true);
    }
    Message reply =
        runOperation(
            (current, onReply) ->
                continuity
                    .checkCatalogId(message)
                    .or(() -> continuity.checkRequest(request))
                    .ifPresentOrElse(onReply, () -> current.handleRequest(request, onReply)));
    // A deposed leader lacks the changes of its successor, so it would reject healthy workers.
    return request instanceof MembershipMessage.RegisterWorker && reply instanceof Message.Failure
        ? readAsLeader(_ -> reply)
        : reply;
  }

  /** Returns whether a worker shows that the catalog has lost data. */
  public boolean isLossDetected() {
    synchronized (catalog) {
      return continuity.isLossDetected();
    }
  }

  /** Returns whether submissions wait for workers to register. It never blocks. */
  public boolean isAwaitingRegistrations() {
    return !registrationQuorum.wasReached();
  }

  /** Names the workers for which {@link #isAwaitingRegistrations} holds. */
  public Optional<String> describeRegistrationWait() {
    synchronized (catalog) {
      return continuity.describeRegistrationWait();
    }
  }

  /** Returns a registration that has recently shown a loss to this coordinator. */
  public Optional<PeerMessage.RejectedWorker> findRejection() {
    return continuity.findRejection();
  }

  /** Keeps the {@link #findRejection} of a peer, in case this coordinator succeeds it. */
  public void recordPeerRejection(PeerMessage.RejectedWorker worker) {
    continuity.recordPeerRejection(worker);
  }

  /** Returns the latest generation of the catalog with which most workers have registered. */
  public long getConfirmedGenerationId() {
    return registrationQuorum.getReachedGenerationId();
  }

  /**
   * Keeps the {@link #getConfirmedGenerationId} of a peer, in case this coordinator succeeds it.
   */
  public void recordPeerGeneration(long generationId) {
    if (generationId != getConfirmedGenerationId()) {
      eventThread.execute(
          () -> runEvent(() -> registrationQuorum.recordPeerGeneration(generationId)));
    }
  }

  /** Throws while workers show that the catalog has lost jobs, or most have yet to register. */
  public void requireNoLoss() {
    waitForRegistrations();
    synchronized (catalog) {
      // The first request of a term can precede the event thread's check of the evidence.
      if (updateLeader() == null) {
        throw new WinnowException(NOT_LEADING);
      }
      continuity.requireNoLoss();
    }
  }

  private void waitForRegistrations() {
    waitUntil(
        _ -> !continuity.isAwaitingWorkers(runtime.getWallTimeMillis()),
        ContinuityGuard.GRACE_PERIOD);
  }

  /** Accepts a loss that workers have shown to the leader. Returns whether there was one. */
  public boolean acceptLoss() {
    waitForRegistrations();
    Optional<CatalogRecord> record = readAsLeader(_ -> continuity.acceptLoss());
    record.ifPresent(this::commitRecord);
    return record.isPresent();
  }

  /** Returns the current leader, or null. One that regains its majority within a term resumes. */
  private @Nullable Leader updateLeader() {
    long term = log.getLeaderTerm();
    boolean leading = term != ReplicatedLog.NOT_LEADER;
    if (leading && term != leaderTerm) {
      leaderTerm = term;
      leader = new Leader(catalog, settings, algorithms, new Environment());
    }
    if (leading != wasLeading) {
      wasLeading = leading;
      LOG.info("{} leading in term {}", leading ? "Started" : "Stopped", leaderTerm);
    }
    if (leading && continuousTerm != term && continuity.isContinuous()) {
      continuousTerm = term;
      continuity.checkPeerRejection();
    }
    return leading && continuousTerm == term ? leader : null;
  }

  private void runChecks() {
    Leader current = updateLeader();
    Set<String> addresses = Set.copyOf(disconnectedAddresses);
    disconnectedAddresses.removeAll(addresses);
    if (current != null && !addresses.isEmpty()) {
      current.recordDisconnects(addresses);
    }
    if (current != null && continuity.isRolledBack()) {
      current.checkWorkers();
    } else if (current != null) {
      current.recordMissingWorkers(
          registrationQuorum.getMissingIds().size(), registrationQuorum.isReached());
      current.runChecks();
      // Other groups would let the next restart proceed without the workers that show a loss.
      if (registrationQuorum.isReached()) {
        current.getWitnesses().advanceGroups();
      }
    }
    if (wasLeading && !resuming) {
      continuity.findPendingRecord().ifPresent(this::resumeCatalog);
    }
  }

  private void resumeCatalog(CatalogRecord record) {
    resuming = true;
    Objects.requireNonNull(leader).appendRecord(record, _ -> resuming = false);
  }

  /** Compares the settings once, so that a later change does not stop running coordinators. */
  private void admitMember() {
    if (admitted || !catalog.isInitialized() || !continuity.isCurrent()) {
      return;
    }
    ReplicatedSettings stored = catalog.getSettings();
    ReplicatedSettings configured = configuredSettings.applyTo(stored);
    admitted = configured.equals(stored);
    if (!admitted) {
      failureHandler.accept(
          new ConfigurationRejectedException(
              ("This coordinator has %s but the cluster has %s. Start it with the cluster's value;"
                      + " to change that afterwards, run 'winnow cluster configure %1$s'")
                  .formatted(
                      configured.formatDifferences(stored), stored.formatDifferences(configured))));
    }
  }

  private void runEvent(Runnable event) {
    synchronized (catalog) {
      try {
        event.run();
        admitMember();
        waiters.forEach(Runnable::run);
      } catch (RuntimeException exception) {
        LOG.error("A coordinator event failed", exception);
      }
    }
  }

  @Override
  public void close() {
    eventThread.shutdown();
  }

  /**
   * Callbacks may reach a leader whose term has ended. That is safe: the catalog validates records.
   */
  private final class Environment implements LeaderEnvironment {
    @Override
    public long getTimeMillis() {
      return MonotonicClock.getTimeMillis();
    }

    @Override
    public long getWallClockMillis() {
      return runtime.getWallTimeMillis();
    }

    @Override
    public void appendRecord(
        CatalogRecord record, LogTime time, Consumer<@Nullable Reason> onApplied) {
      var _ =
          CompletableFuture.completedFuture(new CatalogFormat.LogEntry(record, time))
              .thenComposeAsync(
                  entry ->
                      log.appendCommand(
                          CatalogFormat.encodeValue(CatalogFormat.LogEntry.class, entry)),
                  eventThread)
              .whenCompleteAsync(
                  (result, failure) ->
                      runEvent(() -> onApplied.accept(decodeOutcome(result, failure))),
                  eventThread);
    }

    private static @Nullable Reason decodeOutcome(byte[] result, @Nullable Throwable failure) {
      if (failure == null) {
        return CatalogStateMachine.decodeRejection(result);
      }
      return failure.getCause() instanceof WinnowException rejection
          ? rejection.getReason()
          : NOT_LEADING;
    }

    @Override
    public void callWorker(
        WorkerInfo worker, Message request, long timeoutMillis, Consumer<Message> onReply) {
      // StartDriver names its catalog and process, and its upload offer is too large for a copy.
      Message call =
          request instanceof DriverMessage.StartDriver
              ? request
              : Message.ForCatalog.wrapRequest(
                  catalog.getHistory().catalogId(),
                  Message.ForProcess.wrapRequest(worker, request));
      var _ =
          workerClient
              .callAsync(worker.address(), call, Duration.ofMillis(timeoutMillis))
              .exceptionally(CallFailures::convertFailure)
              .thenAcceptAsync(reply -> runEvent(() -> onReply.accept(reply)), eventThread);
    }
  }
}
