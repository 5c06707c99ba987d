package com.bilwater.winnow.server.coordinator.raft;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.server.node.ConfigurationRejectedException;
import com.bilwater.winnow.server.node.DirectoryGuard;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link ReplicatedLog} on Apache Ratis that tolerates members returning with an old or empty
 * disk.
 *
 * <p>Ratis replicates, stores and elects. This package adds the transport ({@link GatedRpc}), the
 * recovery rules ({@link RestartProtocol}, {@link IncarnationTracker}, {@link LogDirectory}), a
 * failure detector that is independent of the disk ({@link PeerMonitor}, {@link ElectionTrigger})
 * and the read check. Ratis's own linearizable read skips the quorum check when the commit index
 * has not changed since the previous read, so a deposed leader could answer with stale state.
 */
public final class RatisLog implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
  static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration SWITCH_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration DIRECTORY_CHECK_INTERVAL = Duration.ofMillis(50);

  private final RaftConfiguration configuration;
  private final Consumer<Throwable> failureHandler;
  private final DirectoryGuard guard;
  private final VoteGate gate;
  private final PeerChannel channel;
  private final PeerMonitor monitor;
  private final GatedRpc rpc;
  private final GatedRpcType.Factory rpcFactory;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final LogDirectory directory;
  private final RatisStateMachine ratisStateMachine;
  private final DiskMonitor diskMonitor;
  private final Thread supervisor;
  private final Thread directoryWatcher;
  private final long processId = new SecureRandom().nextLong();
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong nextCallId = new AtomicLong();
  private final MemberLock lock = new MemberLock();
  private final FlushMonitor flushMonitor = new FlushMonitor();
  private final AtomicBoolean stopped = new AtomicBoolean();

  /** The last entry at the latest update of the gate, for callers that must not wait for Ratis. */
  private volatile LogPosition recentEntry = LogPosition.EMPTY;

  /**
   * Recovers a member from its directory and starts it.
   *
   * @param failureHandler called at most once, if the member stops working, as on a full disk
   */
  public RatisLog(
      RaftConfiguration configuration,
      RaftNetwork network,
      LogStateMachine stateMachine,
      Consumer<Throwable> failureHandler)
      throws IOException {
    this.configuration = configuration;
    this.failureHandler = failureHandler;
    guard = DirectoryGuard.createForParent(configuration.directory());
    var incarnations =
        new IncarnationTracker(
            configuration.memberCount(),
            new IncarnationTracker.Incarnation(configuration.memberIndex(), processId));
    gate = new VoteGate(this::writeGateState);
    channel = new PeerChannel(configuration, network, incarnations, gate);
    monitor = new PeerMonitor(configuration, channel, this::isAdmitted);
    var tally = new VoteTally(configuration.getMajorityCount(), this::reportFailure);
    rpc = new GatedRpc(channel, gate, incarnations, lock, tally);
    rpcFactory = new GatedRpcType.Factory(rpc, tally);
    List<RaftPeer> peers =
        IntStream.range(0, configuration.memberCount())
            .mapToObj(index -> RaftPeer.newBuilder().setId(GatedRpc.getPeerId(index)).build())
            .toList();
    LogDirectory.requireSegmentSpace(configuration);
    directory = new LogDirectory(configuration);
    directory.deleteBootstrapMembers();
    ratisStateMachine = new RatisStateMachine(stateMachine, directory, this::reportFailure);
    server =
        RaftServer.newBuilder()
            .setServerId(GatedRpc.getPeerId(configuration.memberIndex()))
            .setGroup(RaftGroup.valueOf(GROUP_ID, peers))
            .setStateMachine(ratisStateMachine)
            .setProperties(RatisProperties.createProperties(configuration))
            .setParameters(rpcFactory.toParameters())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    try {
      server.start();
      division = server.getDivision(GROUP_ID);
      recentEntry = getLastEntry();
      gate.initializeState(GateFile.loadState(configuration.directory(), recentEntry));
    } catch (IOException | RuntimeException exception) {
      server.close();
      throw new IOException(
          "Cannot open the Raft log in %s: %s. If it is corrupt and the other coordinators are up, delete the directory and restart this coordinator"
              .formatted(configuration.directory(), exception.getMessage()),
          exception);
    }
    int storedMemberCount = division.getRaftConf().getCurrentPeers().size();
    if (storedMemberCount != configuration.memberCount()) {
      server.close();
      throw configuration.createCountMismatch(storedMemberCount);
    }
    directoryWatcher = guard.startWatcher(DIRECTORY_CHECK_INTERVAL, this::reportFailure);
    monitor.start();
    diskMonitor =
        new DiskMonitor(
            configuration.directory(),
            () -> {
              directory.writeProbeFile();
              ratisStateMachine.repairSnapshot();
              purgeCorruptSegment();
            });
    supervisor =
        Thread.ofPlatform().daemon().name("raft-supervisor").start(this::superviseUntilStopped);
  }

  private void writeGateState(StoredState state) throws IOException {
    guard.requireSameDirectory();
    GateFile.writeState(configuration.directory(), state);
  }

  private boolean isAdmitted(MemberReport peer) {
    return !peer.toSummary()
        .isForeignTo(
            new MemberSummary(
                configuration.memberIndex(), processId, 0, recentEntry, gate.getState()));
  }

  /**
   * Replaces a corrupt segment with a snapshot of the state in memory. A leader would otherwise
   * fail to read it, again and again, for a peer that is catching up.
   */
  private void purgeCorruptSegment() throws IOException {
    Optional<Path> segment = directory.findCorruptSegment(division.getRaftLog()::getStartIndex);
    if (segment.isPresent()) {
      LOG.warn("Taking a snapshot to replace the corrupt log segment {}", segment.get());
      server.snapshotManagement(
          SnapshotManagementRequest.newCreate(
              clientId,
              server.getId(),
              GROUP_ID,
              nextCallId.incrementAndGet(),
              APPEND_TIMEOUT.toMillis(),
              1));
    }
  }

  @Override
  public byte[] handleMessage(byte[] message) throws IOException {
    if (stopped.get()) {
      throw new IOException("Coordinator %d has stopped".formatted(configuration.memberIndex()));
    }
    return channel.handleMessage(message, this::handlePayload);
  }

  private byte[] handlePayload(RaftEnvelope envelope) throws IOException {
    return switch (envelope.kind()) {
      case PROBE -> handleProbe();
      case REQUEST_VOTE -> {
        var request = RequestVoteRequestProto.parseFrom(envelope.payload());
        admitCandidate(envelope.identity(), request);
        yield rpc.handleVote(server, request).toByteArray();
      }
      case APPEND_ENTRIES -> {
        var request = AppendEntriesRequestProto.parseFrom(envelope.payload());
        admitLeader(envelope.identity(), request.getLeaderTerm());
        yield rpc.handleAppend(server, request).toByteArray();
      }
      case INSTALL_SNAPSHOT -> {
        var request = InstallSnapshotRequestProto.parseFrom(envelope.payload());
        admitLeader(envelope.identity(), request.getLeaderTerm());
        yield rpc.handleSnapshot(division, directory, request).toByteArray();
      }
    };
  }

  private void admitCandidate(LogIdentity identity, RequestVoteRequestProto request)
      throws IOException {
    LogPosition lastEntry = getLastEntry();
    gate.admitSender(identity, false, lastEntry);
    // Ratis would prefer an entry 0 with a later term, which may be that of another log.
    if (lastEntry.hasCommands() && request.getCandidateLastEntry().getIndex() <= 0) {
      throw new IOException("The candidate has no command, but this log ends with " + lastEntry);
    }
  }

  private void admitLeader(LogIdentity identity, long term) throws IOException {
    if (!gate.getState().hasFloor()) {
      throw new IOException("The vote gate has no floor for the leader of term " + term);
    }
    boolean current =
        gate.getState().allowsLeader(term) && term >= division.getInfo().getCurrentTerm();
    gate.admitSender(identity, current, getLastEntry());
  }

  /**
   * Ratis commits nothing beyond the leader's own flush. A leader with a stalled disk therefore
   * refuses probes, which makes its peers elect a successor.
   */
  private byte[] handleProbe() throws IOException {
    if (flushMonitor.isStalled() && division.getInfo().isLeader()) {
      throw new IOException("The leader cannot flush its log in " + configuration.directory());
    }
    return RecordCodec.encode(MemberReport.class, createReport(monitor.getReports()));
  }

  @Override
  public CompletableFuture<byte[]> appendCommand(byte[] command) {
    if (command.length > MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          new WinnowException(
              ErrorCode.INPUT_LIMIT_EXCEEDED,
              "A log record has %d bytes but the limit is %d"
                  .formatted(command.length, MAX_COMMAND_BYTES)));
    }
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(GROUP_ID)
            .setCallId(nextCallId.incrementAndGet())
            .setMessage(Message.valueOf(ByteString.copyFrom(command)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      return server
          .submitClientRequestAsync(request)
          .thenApply(RatisLog::getResult)
          .orTimeout(APPEND_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  private static byte[] getResult(RaftClientReply reply) {
    if (!reply.isSuccess()) {
      throw new CompletionException(reply.getException());
    }
    return reply.getMessage().getContent().toByteArray();
  }

  @Override
  public boolean confirmLeadership() throws InterruptedException {
    // Only leaders expose state, and only applied state, so no wait for the commit index is needed.
    long term = getLeaderTerm();
    return term != NOT_LEADER && monitor.confirmTerm(term);
  }

  @Override
  public long getLeaderTerm() {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    boolean leading =
        !stopped.get()
            && info.isLeaderReady()
            && gate.getState().hasFloor()
            && info.getCurrentTerm() == term
            && monitor.getReports().stream().filter(peer -> peer.gate().hasFloor()).count() + 1
                >= configuration.getMajorityCount();
    return leading ? term : NOT_LEADER;
  }

  @Override
  public List<MemberState> getMemberStates() {
    List<MemberReport> reports = listReports();
    long latestTerm = reports.stream().mapToLong(MemberReport::term).max().orElse(0);
    List<MemberState> states =
        new ArrayList<>(Collections.nCopies(configuration.memberCount(), MemberState.UNREACHABLE));
    for (MemberReport report : reports) {
      boolean deposed = report.leader() && report.term() < latestTerm;
      states.set(report.memberIndex(), deposed ? MemberState.FOLLOWER : report.getState());
    }
    return states;
  }

  @Override
  public long getProcessId() {
    return processId;
  }

  @Override
  public boolean isUnadmittedReplacement() {
    GateState state = gate.getState();
    return state.stored().incomplete() && !state.hasFloor();
  }

  @Override
  public List<Long> listProcessIds() {
    return Stream.concat(
            Stream.of(processId), monitor.getReports().stream().map(MemberReport::processId))
        .toList();
  }

  @Override
  public String describeOutage() {
    return OutageDiagnosis.describeOutage(createView(), listReports());
  }

  @Override
  public Optional<String> findDiskProblem() {
    return flushMonitor.isStalled()
        ? Optional.of("The Raft log in %s cannot be flushed".formatted(configuration.directory()))
        : diskMonitor.findProblem();
  }

  @Override
  public boolean isWaitingForResume() {
    return OperatorCommands.findResumableMembers(createView()).isPresent();
  }

  @Override
  public boolean resumeWithout(Set<Integer> excludedIndexes) throws InterruptedException {
    Optional<IdentitySwitch> command =
        beginSwitch((view, id) -> OperatorCommands.resumeWithout(view, excludedIndexes, id));
    long deadlineNanos = System.nanoTime() + SWITCH_TIMEOUT.toNanos();
    while (command.isPresent() && OperatorCommands.isStalled(createView())) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new WinnowException(
            ErrorCode.CLUSTER_UNAVAILABLE,
            "Coordinators %s have not all resumed after %d s; repeat the command"
                .formatted(command.get().listMemberIndexes(), SWITCH_TIMEOUT.toSeconds()));
      }
      Thread.sleep(PeerMonitor.PROBE_INTERVAL.dividedBy(2));
    }
    return command.isPresent();
  }

  @Override
  public boolean acceptLoss() {
    return beginSwitch(OperatorCommands::acceptLoss).isPresent();
  }

  /** Applies an operator's {@code command} to this member's view and a random log id. */
  private Optional<IdentitySwitch> beginSwitch(
      BiFunction<MemberView, Long, Optional<GateState>> command) {
    try {
      if (stopped.get()) {
        throw new IOException("it has stopped");
      }
      return gate.applyTransition(
              createView(), view -> command.apply(view, new SecureRandom().nextLong()))
          .map(GateState::command);
    } catch (IOException exception) {
      reportFailure(exception);
      throw new WinnowException(
          ErrorCode.CLUSTER_UNAVAILABLE,
          "Coordinator %d cannot store the command: %s"
              .formatted(configuration.memberIndex(), exception.getMessage()),
          exception);
    }
  }

  @Override
  public long getRecoveryId() {
    return gate.getState().getIdentity().recoveryId();
  }

  @Override
  public boolean isMajorityAmong(List<Long> processIds) {
    return listProcessIds().stream().filter(processIds::contains).count()
        >= configuration.getMajorityCount();
  }

  @Override
  public void readBackup(String clusterId, BackupReader reader) throws IOException {
    Path file = null;
    try {
      try {
        file = directory.createBackupDirectory().resolve("backup");
        ratisStateMachine.writeBackup(file, clusterId);
      } catch (IOException e) {
        throw new WinnowException(
            ErrorCode.INSUFFICIENT_DISK,
            "The leading coordinator cannot write the backup below %s (%s); free room for a copy of the catalog there"
                .formatted(configuration.directory(), e),
            e);
      }
      reader.readFile(file);
    } finally {
      if (file != null) {
        FileUtils.deleteFully(file.getParent());
      }
    }
  }

  /** Returns the reports of the reachable members, ending with this one. */
  List<MemberReport> listReports() {
    List<MemberReport> reports = new ArrayList<>(monitor.getReports());
    if (!stopped.get()) {
      reports.add(createReport(reports));
    }
    return reports;
  }

  private MemberView createView() {
    return new MemberView(
        configuration.memberCount(), createReport(List.of()).toSummary(), monitor.getReplies());
  }

  private MemberReport createReport(List<MemberReport> peers) {
    DivisionInfo info = division.getInfo();
    // Read before the term, so that a report with a floor always includes that floor.
    GateState gateState = gate.getState();
    long term = Math.max(info.getCurrentTerm(), gateState.stored().termFloor());
    boolean candidate = info.isCandidate();
    boolean leader = info.isLeader() && peers.size() + 1 >= configuration.getMajorityCount();
    boolean hasLeader =
        leader || peers.stream().anyMatch(peer -> peer.leader() && peer.term() >= term);
    return new MemberReport(
        configuration.memberIndex(),
        processId,
        term,
        getLastEntry(),
        gateState,
        candidate,
        leader,
        hasLeader,
        monitor.getReplies().stream().map(MemberReport::toSummary).toList());
  }

  private LogPosition getLastEntry() {
    TermIndex entry = division.getRaftLog().getLastEntryTermIndex();
    if (entry == null) {
      // Read from disk: the state machine may not have loaded an installed snapshot yet. Ratis
      // replaces the directory under this monitor.
      synchronized (division) {
        SnapshotInfo snapshot =
            ((SimpleStateMachineStorage) division.getStateMachine().getStateMachineStorage())
                .loadLatestSnapshot();
        entry = snapshot == null ? null : snapshot.getTermIndex();
      }
    }
    return LogPosition.fromEntry(entry);
  }

  /** Returns the last entry that a power loss cannot remove, or an earlier one. */
  private LogPosition getFlushedEntry() {
    LogPosition lastEntry = getLastEntry();
    long flushIndex = division.getRaftLog().getFlushIndex();
    return flushIndex >= lastEntry.index()
        ? lastEntry
        : LogPosition.fromEntry(division.getRaftLog().getTermIndex(flushIndex));
  }

  private void superviseUntilStopped() {
    ElectionTrigger electionTrigger = new ElectionTrigger(configuration, division);
    var outageDiagnosis = new OutageDiagnosis();
    try {
      while (!stopped.get()) {
        if (!division.getInfo().isAlive()) {
          throw new IllegalStateException(
              "The Raft server closed itself; earlier log lines give the cause");
        }
        MemberView view = createView();
        recentEntry = view.local().lastEntry();
        long commitIndex = division.getRaftLog().getLastCommittedIndex();
        LogPosition flushedEntry = getFlushedEntry();
        gate.applyTransition(
            view,
            current -> {
              GateState next = RestartProtocol.advanceState(current, flushedEntry, commitIndex);
              // A confirmation invalidates the reports, so floors come from peers that stored it.
              boolean firstFloor = next.hasFloor() && !current.local().gate().hasFloor();
              return firstFloor && channel.confirmLocalReplacement()
                  ? Optional.empty()
                  : Optional.of(next);
            });
        List<MemberReport> peers = monitor.getReports();
        lock.runIfUnlocked(() -> electionTrigger.startElectionIfNeeded(createReport(peers), peers));
        flushMonitor.observeLog(division.getRaftLog().getFlushIndex(), getLastEntry().index());
        rpcFactory.signalAppenders();
        outageDiagnosis.logOutage(view, listReports());
        Thread.sleep(PeerMonitor.PROBE_INTERVAL.dividedBy(2));
      }
    } catch (IOException
        | InterruptedException
        | ReflectiveOperationException
        | RuntimeException exception) {
      reportFailure(exception);
    }
  }

  private void reportFailure(Throwable cause) {
    if (!stopped.getAndSet(true)) {
      if (!(cause instanceof ConfigurationRejectedException)) {
        LOG.error("The Raft log in {} failed", configuration.directory(), cause);
      }
      failureHandler.accept(explainFailure(cause));
    }
  }

  /**
   * A write can miss its file in a replaced directory before the watcher notices the replacement.
   */
  private Throwable explainFailure(Throwable failure) {
    try {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause instanceof NoSuchFileException) {
          guard.requireSameDirectory();
        }
      }
      return failure;
    } catch (IOException replacement) {
      return replacement;
    }
  }

  @Override
  public void close() {
    stopped.set(true);
    monitor.close();
    diskMonitor.close();
    directoryWatcher.interrupt();
    try {
      try {
        supervisor.join(APPEND_TIMEOUT.toMillis());
      } finally {
        server.close();
      }
      waitForRatisThreads();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IOException exception) {
      LOG.warn("Cannot close the Raft log in {}", configuration.directory(), exception);
    }
  }

  /** Ratis closes without waiting for a step-down, election or request that is writing its term. */
  private void waitForRatisThreads() throws IOException, InterruptedException {
    lock.callExclusively(() -> true);
    ThreadGroup group = division.getThreadGroup();
    Thread[] threads = new Thread[2 * group.activeCount() + 1];
    int threadCount = group.enumerate(threads);
    for (Thread thread : Arrays.copyOf(threads, threadCount)) {
      // Threads that are shared by all members inherit the group too.
      if (thread.getName().startsWith(division.getMemberId().toString())) {
        thread.interrupt();
        thread.join(APPEND_TIMEOUT.toMillis());
      }
    }
  }
}
