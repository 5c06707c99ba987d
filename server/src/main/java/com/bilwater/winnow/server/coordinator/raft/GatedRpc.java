package com.bilwater.winnow.server.coordinator.raft;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogWorkerBarrier;

/**
 * Carries Ratis's messages over a {@link PeerChannel} and applies the {@link VoteGate} in both
 * directions. Ratis has no other way to communicate, so the gate holds from the first instruction
 * of the process, whatever the timing.
 */
final class GatedRpc implements RaftServerRpc {
  private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(5);

  private final PeerChannel channel;
  private final VoteGate gate;
  private final IncarnationTracker incarnations;
  private final MemberLock lock;
  private final VoteTally tally;

  GatedRpc(
      PeerChannel channel,
      VoteGate gate,
      IncarnationTracker incarnations,
      MemberLock lock,
      VoteTally tally) {
    this.channel = channel;
    this.gate = gate;
    this.incarnations = incarnations;
    this.lock = lock;
    this.tally = tally;
  }

  static RaftPeerId getPeerId(int memberIndex) {
    return RaftPeerId.valueOf(Integer.toString(memberIndex));
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (!allowsCandidate(request)) {
      return rejectCandidate(request);
    }
    RaftRpcRequestProto header = request.getServerRequest();
    RaftEnvelope.Kind kind = RaftEnvelope.Kind.REQUEST_VOTE;
    if (request.getPreVote()) {
      return RequestVoteReplyProto.parseFrom(
          channel.callMember(getTargetIndex(header), kind, request.toByteArray(), VOTE_TIMEOUT));
    }
    long term = request.getCandidateTerm();
    RequestVoteReplyProto reply =
        RequestVoteReplyProto.parseFrom(
            callForQuorum(header, kind, term, request.toByteArray(), VOTE_TIMEOUT));
    if (reply.getServerReply().getSuccess()) {
      tally.recordVote(term, getTargetIndex(header));
    }
    return reply;
  }

  RequestVoteReplyProto handleVote(RaftServer server, RequestVoteRequestProto request)
      throws IOException {
    if (!allowsCandidate(request)) {
      return rejectCandidate(request);
    }
    // Ratis's candidate discards a vote whose reply shows an empty log. The gate has already
    // decided that this vote is safe, and two members may be unable to elect anyone without it.
    return lock.callExclusively(() -> server.requestVote(request)).toBuilder()
        .clearLastEntry()
        .build();
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    long term = request.getLeaderTerm();
    if (incarnations.isAbandoned(term)) {
      return rejectLeader(request, term + 1);
    }
    return AppendEntriesReplyProto.parseFrom(
        callForQuorum(
            request.getServerRequest(),
            RaftEnvelope.Kind.APPEND_ENTRIES,
            term,
            request.toByteArray(),
            REPLICATION_TIMEOUT));
  }

  AppendEntriesReplyProto handleAppend(RaftServer server, AppendEntriesRequestProto request)
      throws IOException {
    if (request.getLeaderTerm() < gate.getState().stored().termFloor()) {
      return rejectLeader(request, gate.getState().stored().termFloor());
    }
    requireAllowedLeader(request.getLeaderTerm());
    if (!request.hasPreviousLog()
        && request.getEntriesCount() > 0
        && request.getEntries(0).getIndex() > 0) {
      return requestSnapshot(request);
    }
    return lock.callExclusively(() -> server.appendEntries(limitCommitIndex(request)));
  }

  /**
   * Returns the refusal of entries whose predecessor the leader has purged. The leader then steps
   * back by one entry, and so sends its snapshot. Ratis omits that predecessor if it assumes that
   * this member has a snapshot of it, as it initially does for entry 0. If the assumption is false,
   * its follower throws, and its leader repeats the request indefinitely.
   */
  private static AppendEntriesReplyProto requestSnapshot(AppendEntriesRequestProto request) {
    return rejectLeader(request, request.getLeaderTerm()).toBuilder()
        .setResult(AppendEntriesReplyProto.AppendResult.INCONSISTENCY)
        .setNextIndex(request.getEntries(0).getIndex())
        .build();
  }

  /** Without a previous entry, Ratis would commit one entry beyond those that it has compared. */
  private static AppendEntriesRequestProto limitCommitIndex(AppendEntriesRequestProto request) {
    return request.hasPreviousLog()
        ? request
        : request.toBuilder()
            .setLeaderCommit(Math.min(request.getLeaderCommit(), request.getEntriesCount() - 1L))
            .build();
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    try {
      // The appender of a deposed leader puts the member's new term in its request.
      if (!tally.hasWon(request.getLeaderTerm())) {
        throw new IOException("This member does not lead term " + request.getLeaderTerm());
      }
      return InstallSnapshotReplyProto.parseFrom(
          callForQuorum(
              request.getServerRequest(),
              RaftEnvelope.Kind.INSTALL_SNAPSHOT,
              request.getLeaderTerm(),
              request.toByteArray(),
              REPLICATION_TIMEOUT));
    } catch (IOException exception) {
      // Unlike an append, a snapshot is retried by Ratis without a delay.
      LockSupport.parkNanos(PeerMonitor.PROBE_INTERVAL.toNanos());
      throw exception;
    }
  }

  InstallSnapshotReplyProto handleSnapshot(
      RaftServer.Division division, LogDirectory directory, InstallSnapshotRequestProto request)
      throws IOException {
    requireAllowedLeader(request.getLeaderTerm());
    return lock.callExclusively(
        () -> {
          RaftLog log = division.getRaftLog();
          TermIndex snapshot = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
          long index = snapshot.getIndex();
          TermIndex entry = log.getTermIndex(index);
          // Ratis assumes that the log ends before the snapshot. A matching log needs no snapshot.
          if (snapshot.equals(entry)) {
            log.updateCommitIndex(index, request.getLeaderTerm(), false);
            if (log.getLastCommittedIndex() < index) {
              throw new IOException("The log has not flushed index " + index);
            }
          }
          // Ratis replaces files that its state machine thread may be using, and that thread loads
          // and syncs the new snapshot only afterwards.
          waitUntilApplied(division);
          // An installation discards the log thread's queue, which may still have to close a
          // segment.
          LogWorkerBarrier.waitForQueuedTasks(log, REPLICATION_TIMEOUT);
          if (request.getSnapshotChunk().getRequestIndex() == 0) {
            directory.deleteDownloads();
          }
          InstallSnapshotReplyProto reply = division.getRaftServer().installSnapshot(request);
          if (entry != null
              && !entry.equals(snapshot)
              && log.getSnapshotIndex() == index
              && log.getTermIndex(index + 1) != null) {
            // Ratis keeps a longer, conflicting log, and as a leader would replicate it.
            log.truncate(index + 1).join();
            log.onSnapshotInstalled(index).join();
          }
          waitUntilApplied(division);
          return reply;
        });
  }

  private static void waitUntilApplied(RaftServer.Division division) throws IOException {
    long deadlineNanos = System.nanoTime() + REPLICATION_TIMEOUT.toNanos();
    long commitIndex = division.getRaftLog().getLastCommittedIndex();
    while (division.getInfo().getLastAppliedIndex() < commitIndex) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("The state machine has not applied index " + commitIndex);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
  }

  private byte[] callForQuorum(
      RaftRpcRequestProto header,
      RaftEnvelope.Kind kind,
      long term,
      byte[] payload,
      Duration timeout)
      throws IOException {
    int memberIndex = getTargetIndex(header);
    int incarnationCount = incarnations.getIncarnationCount(memberIndex);
    byte[] reply = channel.callMember(memberIndex, kind, payload, timeout);
    if (!incarnations.countReply(memberIndex, incarnationCount, term)) {
      throw new IOException(
          "Discarded a reply of member %d in term %d because a member restarted"
              .formatted(memberIndex, term));
    }
    return reply;
  }

  private static int getTargetIndex(RaftRpcRequestProto header) {
    return Integer.parseInt(header.getReplyId().toStringUtf8());
  }

  private void requireAllowedLeader(long leaderTerm) throws IOException {
    if (!gate.getState().allowsLeader(leaderTerm)) {
      throw new IOException("The vote gate does not admit the leader of term " + leaderTerm);
    }
  }

  private boolean allowsCandidate(RequestVoteRequestProto request) {
    // A pre-vote carries the candidate's current term, and the election uses the next one.
    long electionTerm = request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
    return gate.getState()
        .allowsCandidate(
            electionTerm,
            LogPosition.fromEntry(TermIndex.valueOf(request.getCandidateLastEntry())));
  }

  /** Returns a refusal that also raises the candidate's term to the term floor. */
  private RequestVoteReplyProto rejectCandidate(RequestVoteRequestProto request) {
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(createFailureHeader(request.getServerRequest()))
        .setTerm(gate.getState().stored().termFloor())
        .build();
  }

  /** Returns a refusal that makes the leader step down to {@code term}. */
  private static AppendEntriesReplyProto rejectLeader(
      AppendEntriesRequestProto request, long term) {
    return AppendEntriesReplyProto.newBuilder()
        .setServerReply(createFailureHeader(request.getServerRequest()))
        .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
        .setFollowerCommit(RaftLog.INVALID_LOG_INDEX)
        .setTerm(term)
        .build();
  }

  private static RaftRpcReplyProto createFailureHeader(RaftRpcRequestProto request) {
    return RaftRpcReplyProto.newBuilder()
        .setRequestorId(request.getRequestorId())
        .setReplyId(request.getReplyId())
        .setRaftGroupId(request.getRaftGroupId())
        .setCallId(request.getCallId())
        .setSuccess(false)
        .build();
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("Leadership transfer is not supported: all members have equal priority");
  }

  @Override
  public RpcType getRpcType() {
    return new GatedRpcType();
  }

  /** Returns a placeholder: only the {@link RaftNetwork} knows addresses and owns connections. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {}

  @Override
  public void start() {}

  @Override
  public void close() {}
}
