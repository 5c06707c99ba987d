package com.bilwater.winnow.server.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.codec.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Five members disagree about which of them is missing. The {@link IllegalStateException} of {@link
 * VoteGate#updateFloors} ends a coordinator's process.
 */
class UnilateralOmissionTest {
  private static final int MEMBER_COUNT = 5;
  private static final LogPosition RESTART_ENTRY = new LogPosition(1, 100);
  private static final LogPosition UNCOMMITTED_ENTRY = new LogPosition(1, 101);
  private static final LogPosition NEW_LEADER_ENTRY = new LogPosition(2, 101);

  private final VoteGate[] gates = new VoteGate[MEMBER_COUNT];
  private final LogPosition[] lastEntries = new LogPosition[MEMBER_COUNT];
  private final int[][] peerIndexesByMember = new int[MEMBER_COUNT][0];

  @TempDir private Path directory;

  @Test
  void admitsALateFormerLeaderBeforeAReplacedMemberTakesItsFloors() throws IOException {
    startFollowersWithOneEmptyLog();
    startMember(4, UNCOMMITTED_ENTRY);

    assertAllMembersSupportCandidate(UNCOMMITTED_ENTRY);
  }

  @Test
  void admitsALateFormerLeaderAfterTheTimeoutOfAReplacedMember() throws IOException {
    startFollowersWithOneEmptyLog();
    probePeers(3, 0, 1, 2);
    startMember(4, UNCOMMITTED_ENTRY);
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

  @Test
  void acknowledgesAnOmissionWhoseOnlyHolderIsBehindACutLink() throws IOException {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      startMember(index, RESTART_ENTRY);
    }
    probePeers(3, 0, 1, 2);
    assertThat(gates[3].getStatus().omissions().pending()).isNotNull();
    for (int index = 0; index < 3; index++) {
      probePeers(index, 0, 1, 2, 3, 4);
    }
    probePeers(4, 0, 1, 2);
    Arrays.fill(lastEntries, NEW_LEADER_ENTRY);

    assertAllMembersSupportCandidate(NEW_LEADER_ENTRY);
  }

  @Test
  void includesTheRelayedLogOfAnUnreachableMemberInItsFloors() throws IOException {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      startMember(index, index == 4 ? UNCOMMITTED_ENTRY : RESTART_ENTRY);
    }
    for (int index = 0; index < 3; index++) {
      probePeers(index, 0, 1, 2, 3, 4);
    }

    probePeers(3, 0, 1, 2);

    assertThat(gates[3].allowsCandidate(2, RESTART_ENTRY)).isFalse();
    assertAllMembersSupportCandidate(UNCOMMITTED_ENTRY);
  }

  @Test
  void letsAnEmptyMemberOmitAPeerIfItsVoteCompletesAMajority() throws IOException {
    recordOmissionOnEmptyMember();

    assertThat(gates[3].allowsCandidate(2, RESTART_ENTRY)).isTrue();
  }

  @Test
  void archivesALaterLogForTheOmissionOfAnEmptyMember() throws Exception {
    recordOmissionOnEmptyMember();
    RaftConfiguration configuration = createConfiguration(4);
    try (var member = new ScriptedMember(configuration.directory())) {
      member.appendEntries(2, 0, 0, 3, -1);
    }
    PeerChannel holderChannel = createChannel(3, (_, _, _) -> new byte[0]);
    byte[] report = RecordCodec.encode(MemberReport.class, createReport(3));

    SupersededLog.archiveIfOmitted(
        configuration,
        createChannel(4, (_, request, _) -> holderChannel.handleMessage(request, _ -> report)));

    assertThat(directory).isDirectoryContaining("glob:**member-4.superseded-*");
  }

  @Test
  void omitsAMemberThatStopsAfterTheOthersTookItsEntryAsTheirFloor() throws IOException {
    takeFloorsFromMember4(RESTART_ENTRY);

    for (int index = 0; index < 4; index++) {
      probePeers(index, 0, 1, 2, 3);
      assertThat(gates[index].allowsCandidate(2, RESTART_ENTRY)).isTrue();
      assertThat(gates[index].getStatus().omissions().pending()).isNotNull();
    }

    assertThatThrownBy(() -> probePeers(4, 0, 1, 2, 3))
        .hasMessageContaining("restarted without the entries");
  }

  @Test
  void readmitsAMemberIfOnlyAnEmptyMemberLoweredItsFloor() throws IOException {
    takeFloorsFromMember4(LogPosition.EMPTY);

    for (int index = 0; index < 4; index++) {
      probePeers(index, 0, 1, 2, 3);
      assertThat(gates[index].allowsCandidate(2, RESTART_ENTRY)).isEqualTo(index == 3);
    }

    assertAllMembersSupportCandidate(UNCOMMITTED_ENTRY);
  }

  @Test
  @ExpectedToFail(
      value = "The leader's new entries count as entries that the others lacked",
      withExceptions = IllegalStateException.class)
  void keepsAFollowerThatReceivesEntriesBeforeItLearnsOfItsOmission() throws IOException {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      startMember(index, RESTART_ENTRY);
    }
    IntStream.of(0, 1, 4).forEach(index -> probePeers(index, 0, 1, 2, 3, 4));
    IntStream.range(0, 4).forEach(index -> probePeers(index, 0, 1, 2, 3));
    assertThat(gates[2].getStatus().omissions().pending()).isNotNull();
    gates[0].requireNotOmitted(4);
    Arrays.fill(lastEntries, NEW_LEADER_ENTRY);

    assertAllMembersSupportCandidate(NEW_LEADER_ENTRY);
  }

  @Test
  @ExpectedToFail(
      value = "Two members keep the entry of a member without floors as their floor",
      withExceptions = AssertionError.class)
  void supportsACandidateIfTheFormerLeaderHasTwoCutLinks() throws IOException {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      startMember(index, index == 4 ? UNCOMMITTED_ENTRY : RESTART_ENTRY);
    }
    for (int round = 0; round < 3; round++) {
      probePeers(0, 1, 2, 3, 4);
      probePeers(1, 0, 2, 3, 4);
      probePeers(4, 0, 1);
      probePeers(2, 0, 1, 3);
      probePeers(3, 0, 1, 2);
    }

    assertMajoritySupportsCandidate();
  }

  @Test
  @ExpectedToFail(
      value = "Neither end of the cut link has three peers with a log",
      withExceptions = AssertionError.class)
  void supportsACandidateIfTheFormerLeaderHasOneCutLinkAndADiskIsEmpty() throws IOException {
    startFollowersWithOneEmptyLog();
    startMember(4, UNCOMMITTED_ENTRY);
    for (int round = 0; round < 3; round++) {
      IntStream.of(1, 2, 3).forEach(index -> probePeers(index, 0, 1, 2, 3, 4));
      IntStream.of(0, 4).forEach(index -> probePeers(index, 1, 2, 3));
    }

    assertMajoritySupportsCandidate();
  }

  private void assertMajoritySupportsCandidate() {
    LogPosition candidateEntry =
        gates[4].getStatus().hasFloor() ? UNCOMMITTED_ENTRY : RESTART_ENTRY;
    assertThat(gates)
        .filteredOn(gate -> gate.allowsCandidate(2, candidateEntry))
        .hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void supportsACandidateIfTheFormerLeaderReturnsAfterAllOthersOmittedIt() throws IOException {
    archiveLogOfMember4(/* omittingMemberCount= */ 4);

    assertAllMembersSupportCandidate(RESTART_ENTRY);
  }

  @Test
  @ExpectedToFail(
      value = "Three members keep an entry as their floor that only the archive has",
      withExceptions = AssertionError.class)
  void supportsACandidateIfTheFormerLeaderReturnsAfterOneMemberOmittedIt() throws IOException {
    archiveLogOfMember4(/* omittingMemberCount= */ 1);

    assertThat(gates)
        .filteredOn(gate -> gate.allowsCandidate(2, RESTART_ENTRY))
        .hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  @ExpectedToFail(
      value = "Only the early member omits the leader, and three keep its entry as their floor",
      withExceptions = AssertionError.class)
  void supportsACandidateIfTheFormerLeaderPausesInAStaggeredRestart() throws IOException {
    takeFloorsFromMember4(RESTART_ENTRY);
    probePeers(0, 1, 2, 3);
    IntStream.of(1, 2, 3)
        .forEach(index -> probePeersAtUptime(Duration.ofSeconds(3), index, 0, 1, 2, 3));
    try {
      probePeers(4, 0, 1, 2, 3);
    } catch (IllegalStateException _) {
      Files.move(createConfiguration(4).directory(), directory.resolve("archive"));
      startMember(4, LogPosition.EMPTY);
    }
    exchangeAllReports();

    LogPosition candidateEntry = Collections.max(List.of(lastEntries));
    assertThat(gates)
        .filteredOn(gate -> gate.allowsCandidate(2, candidateEntry))
        .hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void stopsAnOmittedMemberWithADivergentLog() throws IOException {
    appendEntriesWithoutMember4();

    assertDivergentMemberStopsAfterRestart();
  }

  @Test
  @ExpectedToFail(
      value = "The real directory copies the acknowledgement of the empty one",
      withExceptions = AssertionError.class)
  void stopsAnOmittedMemberWithADivergentLogAfterALateMount() throws IOException {
    appendEntriesWithoutMember4();
    startMember(4, LogPosition.EMPTY);
    exchangeAllReports();
    for (int index = 0; index < 4; index++) {
      // Without the acknowledgement this throws IOException, which is not the expected failure.
      gates[index].requireNotOmitted(4);
    }
    Files.move(createConfiguration(4).directory(), directory.resolve("mount-point"));

    assertDivergentMemberStopsAfterRestart();
  }

  private void appendEntriesWithoutMember4() throws IOException {
    for (int index = 0; index < 4; index++) {
      startMember(index, RESTART_ENTRY);
    }
    IntStream.range(0, 4).forEach(index -> probePeers(index, 0, 1, 2, 3));
    Arrays.fill(lastEntries, 0, 4, new LogPosition(NEW_LEADER_ENTRY.term(), 108));
  }

  /** Restarts all members, member 4 with an entry whose term and index the others have reused. */
  private void assertDivergentMemberStopsAfterRestart() throws IOException {
    Arrays.fill(peerIndexesByMember, new int[0]);
    for (int index = 0; index < MEMBER_COUNT; index++) {
      startMember(index, index == 4 ? NEW_LEADER_ENTRY : lastEntries[index]);
    }

    assertThatThrownBy(this::exchangeAllReports)
        .hasMessageContaining("restarted without the entries");
  }

  /** Member 4 returns after the timeout of the first members, exits, and restarts empty. */
  private void archiveLogOfMember4(int omittingMemberCount) throws IOException {
    takeFloorsFromMember4(RESTART_ENTRY);
    IntStream.range(0, omittingMemberCount).forEach(index -> probePeers(index, 0, 1, 2, 3));
    assertThatThrownBy(() -> probePeers(4, 0, 1, 2, 3))
        .hasMessageContaining("restarted without the entries");
    Files.move(createConfiguration(4).directory(), directory.resolve("archive"));
    startMember(4, LogPosition.EMPTY);
    exchangeAllReports();
  }

  private void exchangeAllReports() {
    for (int round = 0; round < 3; round++) {
      IntStream.of(4, 0, 1, 2, 3).forEach(index -> probePeers(index, 0, 1, 2, 3, 4));
    }
  }

  /** Member 4 reports the most recent log, and then becomes unreachable. */
  private void takeFloorsFromMember4(LogPosition entryOfMember3) throws IOException {
    for (int index = 0; index < 3; index++) {
      startMember(index, RESTART_ENTRY);
    }
    startMember(3, entryOfMember3);
    startMember(4, UNCOMMITTED_ENTRY);
    assertAllMembersSupportCandidate(UNCOMMITTED_ENTRY);
    for (int index = 0; index < 4; index++) {
      assertThat(gates[index].getStatus().entryFloor()).isEqualTo(UNCOMMITTED_ENTRY);
      peerIndexesByMember[index] = new int[0];
    }
  }

  private RaftConfiguration createConfiguration(int index) {
    return new RaftConfiguration(index, MEMBER_COUNT, directory.resolve("member-" + index), 1);
  }

  private PeerChannel createChannel(int index, RaftNetwork network) {
    var incarnation = new IncarnationTracker.Incarnation(index, index);
    return new PeerChannel(
        createConfiguration(index),
        network,
        new IncarnationTracker(MEMBER_COUNT, incarnation),
        gates[index]);
  }

  private void recordOmissionOnEmptyMember() throws IOException {
    startFollowersWithOneEmptyLog();
    startMember(4, RESTART_ENTRY);
    for (int index = 0; index < 2; index++) {
      probePeers(index, 0, 1, 2, 3, 4);
      probePeers(index, 0, 1, 2, 3);
    }

    probePeers(3, 0, 1, 2);
    assertThat(gates[3].getStatus().omissions().pending()).isNotNull();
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
    // Every member has probed its peers long before the timeout.
    peerIndexesByMember[1] = new int[] {0, 3, 4};
    peerIndexesByMember[2] = new int[] {0, 3, 4};
    peerIndexesByMember[3] = new int[] {0, 1, 2};
    peerIndexesByMember[4] = new int[] {0, 1, 2};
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
    RaftConfiguration configuration = createConfiguration(index);
    Files.createDirectories(configuration.directory());
    gates[index] = new VoteGate(configuration);
    gates[index].loadIdentity(lastEntry);
    lastEntries[index] = lastEntry;
  }

  private void probePeers(int index, int... reachableIndexes) {
    probePeersAtUptime(VoteGate.MISSING_PEER_TIMEOUT, index, reachableIndexes);
  }

  private void probePeersAtUptime(Duration uptime, int index, int... reachableIndexes) {
    peerIndexesByMember[index] =
        IntStream.of(reachableIndexes).filter(peerIndex -> peerIndex != index).toArray();
    gates[index].updateFloors(
        createReport(index),
        IntStream.of(peerIndexesByMember[index]).mapToObj(this::createReport).toList(),
        uptime);
  }

  private MemberReport createReport(int index) {
    return createReport(
        index,
        IntStream.of(peerIndexesByMember[index])
            .mapToObj(peerIndex -> createReport(peerIndex, List.of()).toSummary())
            .toList());
  }

  private MemberReport createReport(int index, List<MemberReport.Summary> peers) {
    LogPosition entry = lastEntries[index];
    MemberReport.GateStatus status = gates[index].getStatus();
    return new MemberReport(
        index,
        index,
        entry.term(),
        entry,
        status,
        false,
        false,
        false,
        SupersededLog.Loss.NONE,
        peers);
  }
}
