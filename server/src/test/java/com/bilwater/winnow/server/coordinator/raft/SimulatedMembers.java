package com.bilwater.winnow.server.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Members that run the {@link RestartProtocol} without threads, clocks or files. A reply stays in a
 * member's view until the test replaces it, so reports can be arbitrarily old.
 */
final class SimulatedMembers {
  static final LogIdentity IDENTITY = new LogIdentity(1, 7, false);

  /** An entry, with a value that no other entry has. */
  record Entry(long term, long value) {}

  /** A directory. */
  record Disk(StoredState stored, List<Entry> log, long term) {
    static final Disk EMPTY = new Disk(StoredState.createComplete(IDENTITY), List.of(), 0);

    /** Returns a complete directory with one entry of each of {@code terms}. */
    static Disk withEntries(int... terms) {
      List<Entry> log =
          IntStream.range(0, terms.length).mapToObj(at -> new Entry(terms[at], at)).toList();
      return new Disk(StoredState.createComplete(IDENTITY), log, log.getLast().term());
    }

    LogPosition getLastEntry() {
      return log.isEmpty()
          ? LogPosition.EMPTY
          : new LogPosition(log.getLast().term(), log.size() - 1L);
    }
  }

  /** One process. {@code exitMessage} is set once it has stopped itself. */
  static final class Member {
    final Map<Integer, MemberReport> replies = new TreeMap<>();
    final long processId;
    GateState gate;
    List<Entry> log;
    long term;
    long commitIndex;
    boolean leader;
    @Nullable String exitMessage;

    Member(long processId, Disk disk, long randomId) {
      this.processId = processId;
      gate = GateState.createInitial(disk.stored().restart(disk.getLastEntry(), randomId));
      log = disk.log();
      term = disk.term();
    }

    Disk getDisk() {
      return new Disk(gate.stored(), log, term);
    }

    long getReportedTerm() {
      return Math.max(term, gate.stored().termFloor());
    }
  }

  final int memberCount;
  private final Random random;
  private final Map<Integer, Member> members = new TreeMap<>();

  SimulatedMembers(int memberCount, long seed) {
    this.memberCount = memberCount;
    random = new Random(seed);
  }

  void startMembers(Disk disk, int... indexes) {
    for (int index : indexes) {
      members.put(index, new Member(random.nextLong(), disk, random.nextLong()));
    }
  }

  void restartMembers(int... indexes) {
    IntStream.of(indexes).forEach(index -> startMembers(getMember(index).getDisk(), index));
  }

  Member getMember(int index) {
    return members.get(index);
  }

  GateState getGate(int index) {
    return getMember(index).gate;
  }

  boolean isRunning(int index) {
    return members.containsKey(index) && getMember(index).exitMessage == null;
  }

  MemberReport createReport(int index) {
    Member member = getMember(index);
    return new MemberReport(
        index,
        member.processId,
        member.getReportedTerm(),
        member.getDisk().getLastEntry(),
        member.gate,
        false,
        false,
        false,
        member.replies.values().stream().map(MemberReport::toSummary).toList());
  }

  MemberView createView(int index) {
    return new MemberView(
        memberCount,
        createReport(index).toSummary(),
        List.copyOf(getMember(index).replies.values()));
  }

  /** Replaces the reply of one peer, or removes it if that peer has stopped. */
  void probePeer(int index, int peerIndex) {
    getMember(index).replies.remove(peerIndex);
    if (peerIndex != index && isRunning(peerIndex)) {
      getMember(index).replies.put(peerIndex, createReport(peerIndex));
    }
  }

  void advanceState(int index) {
    Member member = getMember(index);
    try {
      member.gate =
          RestartProtocol.advanceState(
              createView(index), member.getDisk().getLastEntry(), member.commitIndex);
    } catch (IllegalStateException exception) {
      member.exitMessage = exception.getMessage();
    }
  }

  /** Lets a member take one step with the current replies of only {@code reachableIndexes}. */
  void probePeers(int index, int... reachableIndexes) {
    getMember(index).replies.clear();
    IntStream.of(reachableIndexes).forEach(peerIndex -> probePeer(index, peerIndex));
    advanceState(index);
  }

  /** Exchanges reports among {@code indexes} until a switch and its floors would be complete. */
  void exchangeReports(int... indexes) {
    exchangeReports((_, _) -> true, indexes);
  }

  /** {@code link} is called with the lower index first. */
  void exchangeReports(BiPredicate<Integer, Integer> link, int... indexes) {
    for (int round = 0; round < 12; round++) {
      for (int index : IntStream.of(indexes).filter(this::isRunning).toArray()) {
        probePeers(
            index,
            IntStream.of(indexes)
                .filter(peer -> link.test(Math.min(index, peer), Math.max(index, peer)))
                .toArray());
      }
    }
  }

  /** Returns whether the member at {@code index} has begun to resume. */
  boolean resumeWithout(int index, Integer... excludedIndexes) {
    return applyCommand(
        index,
        OperatorCommands.resumeWithout(
            createView(index), Set.of(excludedIndexes), random.nextLong()));
  }

  boolean acceptLoss(int index) {
    return applyCommand(index, OperatorCommands.acceptLoss(createView(index), random.nextLong()));
  }

  private boolean applyCommand(int index, Optional<GateState> state) {
    state.ifPresent(gate -> getMember(index).gate = gate);
    return state.isPresent();
  }

  String describeOutage(int index) {
    return OutageDiagnosis.describeOutage(createView(index), List.of());
  }

  /** Returns those of {@code indexes} that would vote for a candidate in {@code term}. */
  List<Integer> listVoters(int candidateIndex, long term, int... indexes) {
    MemberSummary candidate = createReport(candidateIndex).toSummary();
    List<Integer> voters = new ArrayList<>();
    for (int index : IntStream.of(indexes).filter(this::isRunning).toArray()) {
      MemberSummary voter = createReport(index).toSummary();
      if ((voter.getLogId() == candidate.getLogId() || !voter.isIdentityFixed())
          && voter.term() < term
          && voter.lastEntry().compareTo(candidate.lastEntry()) <= 0
          && voter.gate().allowsCandidate(term, candidate.lastEntry())) {
        voters.add(index);
      }
    }
    return voters.contains(candidateIndex) ? voters : List.of();
  }

  /** Returns the one of {@code indexes} with the most recent log that they would elect. */
  Optional<Integer> findElectableMember(int... indexes) {
    return IntStream.of(indexes)
        .filter(this::isRunning)
        .filter(index -> listVoters(index, Long.MAX_VALUE, indexes).size() > memberCount / 2)
        .boxed()
        .max(Comparator.comparing(index -> getMember(index).getDisk().getLastEntry()));
  }

  /** Asserts that each of {@code indexes} votes for a member with the log of {@code expected}. */
  void assertUnanimousElection(Disk expected, int... indexes) {
    int leader = findElectableMember(indexes).orElseThrow(() -> new AssertionError("No leader"));
    assertThat(getMember(leader).log).isEqualTo(expected.log());
    assertThat(listVoters(leader, Long.MAX_VALUE, indexes)).hasSize(indexes.length);
  }

  /**
   * Stores {@code log} on a follower, if its gate admits the leader, and returns whether it did.
   */
  boolean replicateLog(int leaderIndex, int index, List<Entry> log) {
    Member leader = getMember(leaderIndex);
    Member follower = getMember(index);
    LogIdentity identity = leader.gate.getIdentity();
    if (!isRunning(index)
        || !follower.gate.allowsLeader(leader.term)
        || follower.term > leader.term
        || (follower.gate.getIdentity().id() != identity.id()
            && follower.gate.isIdentityFixed(follower.getDisk().getLastEntry()))) {
      return false;
    }
    follower.gate = follower.gate.withStored(follower.gate.stored().withIdentity(identity));
    follower.term = leader.term;
    follower.leader = index == leaderIndex;
    for (int at = 0; at < log.size(); at++) {
      if (at == follower.log.size() || follower.log.get(at).term() != log.get(at).term()) {
        follower.log = log;
        break;
      }
      // Raft's log matching compares only terms and indexes. Entry 0 holds no command.
      assertThat(at == 0 || follower.log.get(at).equals(log.get(at))).as("equal entries").isTrue();
    }
    return true;
  }
}
