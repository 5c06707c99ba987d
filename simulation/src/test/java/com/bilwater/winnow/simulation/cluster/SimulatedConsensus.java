package com.bilwater.winnow.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.coordinator.raft.LogStateMachine;
import com.bilwater.winnow.server.coordinator.raft.MemberState;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import com.bilwater.winnow.simulation.Simulation;
import com.bilwater.winnow.simulation.network.NetworkHost;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stands for Raft, whose library owns its threads. One shared list has the committed entries, and a
 * member leads while it reaches a majority of running members.
 *
 * <p>A deposed leader learns that late, and a process that ends may have committed an entry without
 * applying it. A new process starts from a snapshot, and all snapshots of one index must be equal.
 */
final class SimulatedConsensus {
  private static final Duration STEP_DELAY = Duration.ofMillis(1);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(50);
  private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(400);
  private static final Duration STEP_DOWN_TIMEOUT = Duration.ofMillis(1500);
  private static final int SNAPSHOT_INTERVAL_ENTRIES = 16;

  private final Simulation simulation;
  private final Member[] members;
  private final List<byte[]> commands = new ArrayList<>();
  private final NavigableMap<Integer, byte[]> snapshotsByIndex = new TreeMap<>();
  private @Nullable Member leader;
  private long term;

  SimulatedConsensus(Simulation simulation, int memberCount) {
    this.simulation = simulation;
    members = new Member[memberCount];
  }

  /** Opens the log of the calling process. */
  ReplicatedLog openLog(int memberIndex, NetworkHost host, LogStateMachine stateMachine)
      throws IOException {
    members[memberIndex] = new Member(host, stateMachine);
    return members[memberIndex];
  }

  int countEntries() {
    return commands.size();
  }

  /** Acts as old disks on all members, whose processes must have ended. */
  void truncateLog(int entryCount) {
    commands.subList(entryCount, commands.size()).clear();
    snapshotsByIndex.tailMap(entryCount, false).clear();
  }

  /** Returns the index of the latest leader. */
  int getLeaderIndex() {
    return Math.max(0, Arrays.asList(members).indexOf(leader));
  }

  private final class Member implements ReplicatedLog {
    private final NodeRuntime runtime = NodeRuntime.getCurrent();
    private final ScheduledExecutorService eventLoop = runtime.startEventLoop("log");
    private final long processId = runtime.getSecureRandom().nextLong();
    private final NetworkHost host;
    private final LogStateMachine stateMachine;
    private final SequencedMap<CompletableFuture<byte[]>, byte[]> proposals = new LinkedHashMap<>();
    private final Map<Integer, CompletableFuture<byte[]>> resultsByIndex = new HashMap<>();
    private int appliedCount;
    private long leaderTerm = NOT_LEADER;
    private Duration tickTime = simulation.getElapsedTime();

    /** When it last reached the leader or, as the leader, a majority. */
    private Duration contactTime = tickTime;

    Member(NetworkHost host, LogStateMachine stateMachine) throws IOException {
      this.host = host;
      this.stateMachine = stateMachine;
      if (!snapshotsByIndex.isEmpty()) {
        appliedCount = snapshotsByIndex.lastKey();
        stateMachine.readSnapshot(new ByteArrayInputStream(snapshotsByIndex.get(appliedCount)));
      }
      if (members.length == 1) {
        becomeLeader();
      } else {
        long tickMillis = TICK_INTERVAL.toMillis();
        var _ =
            eventLoop.scheduleWithFixedDelay(
                this::runTick,
                runtime.getRandom().nextLong(tickMillis),
                tickMillis,
                TimeUnit.MILLISECONDS);
      }
    }

    private boolean isWithin(Duration time, Duration timeout) {
      return simulation.getElapsedTime().minus(time).compareTo(timeout) <= 0;
    }

    private boolean reaches(@Nullable Member other) {
      return equals(other)
          || (other != null
              && isWithin(other.tickTime, TICK_INTERVAL.multipliedBy(2))
              && simulation.getNetwork().isReachable(host, other.host)
              && simulation.getNetwork().isReachable(other.host, host));
    }

    private List<Member> listReachableMembers() {
      return Stream.of(members).filter(this::reaches).toList();
    }

    private boolean hasMajority() {
      return 2 * listReachableMembers().size() > members.length;
    }

    private boolean isConfirmedLeader() {
      return equals(leader) && leaderTerm != NOT_LEADER && hasMajority();
    }

    private void runTick() {
      tickTime = simulation.getElapsedTime();
      if (isConfirmedLeader()) {
        contactTime = tickTime;
        commitProposals();
      } else if (!equals(leader) && reaches(leader) && leader.leaderTerm != NOT_LEADER) {
        contactTime = tickTime;
        stepDown();
        applyCommands();
      } else if (leaderTerm != NOT_LEADER) {
        if (!isWithin(contactTime, STEP_DOWN_TIMEOUT)) {
          stepDown();
        }
      } else if (hasMajority()
          && listReachableMembers().stream()
              .noneMatch(member -> isWithin(member.contactTime, ELECTION_TIMEOUT))) {
        becomeLeader();
      }
    }

    private void becomeLeader() {
      leader = this;
      contactTime = tickTime;
      applyCommands();
      leaderTerm = ++term;
    }

    private void stepDown() {
      leaderTerm = NOT_LEADER;
      List<CompletableFuture<byte[]>> results = List.copyOf(proposals.keySet());
      proposals.clear();
      results.forEach(result -> result.completeExceptionally(new IOException("Not the leader")));
    }

    private void commitProposals() {
      if (leaderTerm == NOT_LEADER) {
        stepDown();
      }
      while (!proposals.isEmpty() && isConfirmedLeader()) {
        Map.Entry<CompletableFuture<byte[]>, byte[]> proposal = proposals.pollFirstEntry();
        resultsByIndex.put(commands.size(), proposal.getKey());
        commands.add(proposal.getValue());
        executeLater(this::applyCommands);
      }
    }

    private void applyCommands() {
      while (appliedCount < commands.size()) {
        byte[] outcome = stateMachine.applyCommand(commands.get(appliedCount));
        CompletableFuture<byte[]> result = resultsByIndex.remove(appliedCount++);
        if (appliedCount % SNAPSHOT_INTERVAL_ENTRIES == 0) {
          takeSnapshot();
        }
        if (result != null) {
          result.complete(outcome);
        }
      }
    }

    private void takeSnapshot() {
      ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
      try {
        stateMachine.writeSnapshot(snapshot);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      assertThat(snapshot.toByteArray())
          .as("The snapshot after %d entries", appliedCount)
          .isEqualTo(snapshotsByIndex.computeIfAbsent(appliedCount, _ -> snapshot.toByteArray()));
    }

    private void executeLater(Runnable step) {
      var _ = eventLoop.schedule(step, STEP_DELAY.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public CompletableFuture<byte[]> appendCommand(byte[] command) {
      CompletableFuture<byte[]> result = new CompletableFuture<>();
      proposals.put(result, command);
      executeLater(this::commitProposals);
      return result;
    }

    @Override
    public boolean confirmLeadership() {
      return isConfirmedLeader();
    }

    @Override
    public long getLeaderTerm() {
      return leaderTerm;
    }

    @Override
    public long getProcessId() {
      return processId;
    }

    @Override
    public boolean isUnadmittedReplacement() {
      return false;
    }

    @Override
    public List<Long> listProcessIds() {
      return listReachableMembers().stream().map(Member::getProcessId).toList();
    }

    @Override
    public boolean isMajorityAmong(List<Long> processIds) {
      return 2 * listProcessIds().stream().filter(processIds::contains).count() > members.length;
    }

    @Override
    public List<MemberState> getMemberStates() {
      return Stream.of(members).map(this::describeMember).toList();
    }

    private MemberState describeMember(@Nullable Member member) {
      if (!reaches(member)) {
        return MemberState.UNREACHABLE;
      }
      return member.leaderTerm == NOT_LEADER ? MemberState.FOLLOWER : MemberState.LEADER;
    }

    @Override
    public String describeOutage() {
      return "No coordinator leads";
    }

    @Override
    public long getRecoveryId() {
      return 0;
    }

    @Override
    public boolean isWaitingForResume() {
      return false;
    }

    @Override
    public Optional<String> findDiskProblem() {
      return Optional.empty();
    }

    @Override
    public boolean resumeWithout(Set<Integer> excludedIndexes) {
      return false;
    }

    @Override
    public boolean acceptLoss() {
      return false;
    }

    @Override
    public byte[] handleMessage(byte[] message) {
      throw new UnsupportedOperationException("Simulated members send no messages");
    }

    @Override
    public void readBackup(String clusterId, BackupReader reader) {
      throw new UnsupportedOperationException("Simulated members have no files");
    }

    @Override
    public void close() {
      eventLoop.shutdownNow();
    }
  }
}
