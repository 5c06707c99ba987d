package com.bilwater.winnow.server.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One of five members records an omission that the others do not share. The {@link
 * IllegalStateException} of {@link VoteGate#updateFloors} ends a coordinator's process.
 */
class UnilateralOmissionTest {
  private static final int MEMBER_COUNT = 5;
  private static final LogPosition RESTART_ENTRY = new LogPosition(1, 100);
  private static final LogPosition UNCOMMITTED_ENTRY = new LogPosition(1, 101);
  private static final LogPosition NEW_LEADER_ENTRY = new LogPosition(2, 101);

  private final VoteGate[] gates = new VoteGate[MEMBER_COUNT];
  private final LogPosition[] lastEntries = new LogPosition[MEMBER_COUNT];

  @TempDir private Path directory;

  @Test
  void admitsALateFormerLeaderBeforeAReplacedMemberTakesItsFloors() throws IOException {
    startFollowersWithOneEmptyLog();
    startMember(4, UNCOMMITTED_ENTRY);

    assertAllMembersSupportCandidate(UNCOMMITTED_ENTRY);
  }

  @Test
  @ExpectedToFail(
      value = "Member 4 exits for an omission under another log id, which SupersededLog ignores",
      withExceptions = IllegalStateException.class)
  void admitsALateFormerLeaderAfterOnlyAReplacedMemberTookItsFloors() throws IOException {
    startFollowersWithOneEmptyLog();
    probePeers(3, 0, 1, 2);
    startMember(4, UNCOMMITTED_ENTRY);
    assertThat(gates[3].getStatus().hasFloor()).isTrue();
    assertThat(gates[3].getStatus().identity().id())
        .isNotEqualTo(gates[4].getStatus().identity().id());

    assertAllMembersSupportCandidate(UNCOMMITTED_ENTRY);
  }

  @Test
  void keepsAllMembersIfCutLinksHealBeforeTheElection() throws IOException {
    restartWithTwoCutLinks();

    assertAllMembersSupportCandidate(RESTART_ENTRY);
  }

  @Test
  @ExpectedToFail(
      value = "An entry of the current leader counts as one that the others lacked",
      withExceptions = IllegalStateException.class)
  void keepsAllMembersIfCutLinksHealAfterTheLeaderAppended() throws IOException {
    restartWithTwoCutLinks();
    // Member 0 is the leader, and every gate lets it replicate.
    for (int index = 0; index < MEMBER_COUNT; index++) {
      gates[0].requireNotOmitted(index);
      gates[index].requireNotOmitted(0);
      assertThat(gates[index].allowsLeader(NEW_LEADER_ENTRY.term())).isTrue();
      lastEntries[index] = NEW_LEADER_ENTRY;
    }
    probePeersWithTwoCutLinks();

    assertAllMembersSupportCandidate(NEW_LEADER_ENTRY);
  }

  private void startFollowersWithOneEmptyLog() throws IOException {
    for (int index = 0; index < 3; index++) {
      startMember(index, RESTART_ENTRY);
    }
    startMember(3, LogPosition.EMPTY);
    for (int index = 0; index < 3; index++) {
      probePeers(index, 0, 1, 2, 3);
      assertThat(gates[index].getStatus().hasFloor()).isFalse();
    }
  }

  private void restartWithTwoCutLinks() throws IOException {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      startMember(index, RESTART_ENTRY);
    }
    probePeersWithTwoCutLinks();
    assertThat(gates).allMatch(gate -> gate.getStatus().caughtUp());
  }

  /** Exchanges reports over all links except 1-2 and 3-4. */
  private void probePeersWithTwoCutLinks() {
    probePeers(0, 1, 2, 3, 4);
    probePeers(1, 0, 3, 4);
    probePeers(3, 0, 1, 2);
    probePeers(2, 0, 3, 4);
    probePeers(4, 0, 1, 2);
  }

  private void assertAllMembersSupportCandidate(LogPosition candidateEntry) {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      probePeers(index, 0, 1, 2, 3, 4);
    }
    assertThat(gates)
        .allMatch(gate -> gate.allowsCandidate(candidateEntry.term() + 1, candidateEntry));
  }

  private void startMember(int index, LogPosition lastEntry) throws IOException {
    Path memberDirectory = Files.createDirectory(directory.resolve("member-" + index));
    gates[index] = new VoteGate(new RaftConfiguration(index, MEMBER_COUNT, memberDirectory, 1));
    gates[index].loadIdentity(lastEntry);
    lastEntries[index] = lastEntry;
  }

  private void probePeers(int index, int... reachableIndexes) {
    gates[index].updateFloors(
        createReport(index),
        IntStream.of(reachableIndexes)
            .filter(peerIndex -> peerIndex != index)
            .mapToObj(this::createReport)
            .toList(),
        VoteGate.MISSING_PEER_TIMEOUT);
  }

  private MemberReport createReport(int index) {
    LogPosition entry = lastEntries[index];
    MemberReport.GateStatus status = gates[index].getStatus();
    return new MemberReport(
        index, index, entry.term(), entry, status, false, false, false, SupersededLog.Loss.NONE);
  }
}
