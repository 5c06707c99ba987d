package com.bilwater.winnow.server.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.server.coordinator.raft.SimulatedMembers.Disk;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts of five members. Each elects a leader once all are connected, or after a command. */
class RestartProtocolTest {
  private static final Disk COMMON = Disk.withEntries(1, 1, 1);
  private static final Disk LONGER = Disk.withEntries(1, 1, 1, 1);
  private static final Disk LATER_TERM = Disk.withEntries(1, 1, 1, 3, 3);
  private static final LogIdentity OTHER_IDENTITY = new LogIdentity(2, 7, false);
  private static final int[] ALL = {0, 1, 2, 3, 4};
  private static final int[] FOUR = {0, 1, 2, 3};

  private final SimulatedMembers members = new SimulatedMembers(5, 1);

  @Test
  void rejoinsOnlyWithThreeCaughtUpPeersAndEnforcesTheirFloors() {
    startCaughtUp(LATER_TERM);
    members.startMembers(COMMON, 0);

    members.exchangeReports(0, 1, 2);
    assertThat(members.getGate(0).allowsLeader(9)).isFalse();
    assertThat(members.getGate(0).allowsCandidate(9, LATER_TERM.getLastEntry())).isFalse();

    members.probePeers(0, 1, 2, 3);
    GateState gate = members.getGate(0);
    assertThat(gate.caughtUp()).isFalse();
    assertThat(gate.allowsLeader(2)).isFalse();
    assertThat(gate.allowsLeader(3)).isTrue();
    assertThat(gate.allowsCandidate(3, LATER_TERM.getLastEntry())).isFalse();
    assertThat(gate.allowsCandidate(4, COMMON.getLastEntry())).isFalse();
    assertThat(gate.allowsCandidate(4, LATER_TERM.getLastEntry())).isTrue();

    members.getMember(0).log = LATER_TERM.log();
    members.probePeers(0);
    assertThat(members.getGate(0).caughtUp()).isTrue();
    assertThat(members.getGate(0).allowsCandidate(3, LATER_TERM.getLastEntry())).isFalse();
  }

  @Test
  void theFirstEntryOfAnotherLogDoesNotMeetTheFloor() {
    startCaughtUp(COMMON);
    members.startMembers(Disk.withEntries(14), 0);

    members.exchangeReports(ALL);

    assertThat(members.getGate(0).hasFloor()).isTrue();
    assertThat(members.getGate(0).caughtUp()).isFalse();
    assertThat(members.listVoters(0, 15, ALL)).isEmpty();
  }

  @Test
  void reportsItsTermFloorAfterARestart() {
    startCaughtUp(LATER_TERM);
    members.startMembers(COMMON, 0);
    members.probePeers(0, 1, 2, 3);

    members.restartMembers(0);

    assertThat(members.createReport(0).term()).isEqualTo(3);
  }

  @Test
  void catchesUpWithoutOvertakingALeaderThatKeepsAppending() {
    startCaughtUp(LONGER);
    members.startMembers(COMMON, 0);
    members.probePeers(0, 1, 2, 3);
    IntStream.range(1, 5).forEach(index -> members.getMember(index).log = LATER_TERM.log());
    members.getMember(0).log = LONGER.log();

    members.probePeers(0, 1, 2, 3);

    assertThat(members.getGate(0).caughtUp()).isTrue();
  }

  @Test
  void aDirectoryStaysIncompleteUntilItHasFlushedItsFloor() {
    startCaughtUp(LONGER);
    members.startMembers(Disk.EMPTY, 0);
    members.probePeers(0, 1, 2, 3);
    members.getMember(0).log = COMMON.log();
    members.restartMembers(0);
    assertThat(members.getGate(0).stored().incomplete()).isTrue();
    members.probePeers(0, 1, 2, 3);
    members.getMember(0).log = LONGER.log();

    MemberView view = members.createView(0);

    assertThat(RestartProtocol.advanceState(view, COMMON.getLastEntry(), 0).stored().incomplete())
        .isTrue();
    assertThat(RestartProtocol.advanceState(view, LONGER.getLastEntry(), 0).stored().incomplete())
        .isFalse();
  }

  @ParameterizedTest(name = "emptyCount={0}")
  @CsvSource(
      delimiter = ';',
      value = {
        "0; true; electing",
        "1; false; 'winnow cluster resume --without 0'''",
        "2; false; 'winnow cluster resume --without 0,1'''",
        "3; false; cluster recover --accept-data-loss",
        "4; false; cluster recover --accept-data-loss",
        "5; true; electing"
      })
  void restartsUnattendedOnlyIfNoneOrAllAreEmpty(
      int emptyCount, boolean expectedFloor, String expectedMessage) {
    members.startMembers(COMMON, ALL);
    members.startMembers(Disk.EMPTY, IntStream.range(0, emptyCount).toArray());

    members.exchangeReports(ALL);

    for (int index : ALL) {
      assertThat(members.getGate(index).hasFloor()).isEqualTo(expectedFloor);
      assertThat(members.describeOutage(index)).contains(expectedMessage);
    }
  }

  @Test
  void ignoresARelayedReportThatPrecedesTheStartOfItsReader() {
    members.startMembers(COMMON, ALL);
    members.exchangeReports(ALL);
    members.restartMembers(0, 2, 3);

    // Member 1 keeps relaying the same report of member 4, which may have appended entries since.
    for (int round = 0; round < 5; round++) {
      IntStream.of(0, 2, 3).forEach(index -> members.probePeers(index, FOUR));
      IntStream.of(0, 2, 3).forEach(index -> members.probePeer(1, index));
      members.advanceState(1);
    }

    assertThat(members.createView(0).listMembers()).hasSize(5);
    assertThat(members.getGate(0).hasFloor()).isFalse();
  }

  @Test
  void namesAMemberThatAnswersProbesButCannotSendAny() {
    members.startMembers(COMMON, ALL);
    for (int round = 0; round < 3; round++) {
      IntStream.of(FOUR).forEach(index -> members.probePeers(index, ALL));
      members.probePeers(4);
    }

    assertThat(members.findElectableMember(ALL)).isEmpty();
    assertThat(members.describeOutage(0)).contains("and coordinator-4 cannot obtain the reports");
  }

  @ParameterizedTest(name = "cutLinks={0}")
  @ValueSource(strings = {"34", "24 34", "12 34", "04 14 24"})
  void restartsAcrossCutLinksWithTheLogOfTheFormerLeader(String cutLinks) {
    members.startMembers(COMMON, FOUR);
    members.startMembers(LONGER, 4);

    members.exchangeReports((lower, higher) -> !cutLinks.contains("" + lower + higher), ALL);

    members.assertUnanimousElection(LONGER, ALL);
  }

  @ParameterizedTest(name = "cutLinks={0}")
  @ValueSource(strings = {"", "04"})
  void resumesWithALateFormerLeaderAndWithoutAnEmptyDirectory(String cutLinks) {
    members.startMembers(COMMON, 0, 1, 2);
    members.startMembers(Disk.EMPTY, 3);
    members.exchangeReports(FOUR);
    members.startMembers(LONGER, 4);
    members.exchangeReports((lower, higher) -> !cutLinks.equals("" + lower + higher), ALL);
    assertThat(members.describeOutage(0))
        .contains("coordinator-3 started empty", "cluster resume --without 3'");

    assertThat(members.resumeWithout(0, 3)).isTrue();
    members.exchangeReports((lower, higher) -> !cutLinks.equals("" + lower + higher), ALL);

    members.assertUnanimousElection(LONGER, 0, 1, 2, 4);
    IntStream.range(0, 3).forEach(index -> members.getMember(index).log = LONGER.log());
    members.exchangeReports(ALL);
    members.assertUnanimousElection(LONGER, ALL);
  }

  @ParameterizedTest(name = "{0} members notice its absence")
  @ValueSource(ints = {0, 1, 4})
  void electsAFormerLeaderThatPausesBeforeItsElection(int observerCount) {
    takeFloorsFromMember4();

    IntStream.range(0, observerCount).forEach(index -> members.probePeers(index, FOUR));
    members.exchangeReports(ALL);

    members.assertUnanimousElection(LONGER, ALL);
  }

  @Test
  void namesTheOnlyHolderOfAnEntryAndLowersTheFloorsOnlyAfterAResume() {
    takeFloorsFromMember4();
    members.exchangeReports(FOUR);
    assertThat(members.findElectableMember(FOUR)).isEmpty();
    assertThat(members.describeOutage(2))
        .startsWith("Waiting for resume")
        .contains("was only on coordinator-4", "'winnow cluster resume --without 4'");

    assertThat(members.resumeWithout(2, 4)).isTrue();
    members.exchangeReports(FOUR);

    members.assertUnanimousElection(COMMON, FOUR);
    assertThat(members.getGate(0).getIdentity().recoveryId())
        .isEqualTo(SimulatedMembers.IDENTITY.recoveryId());
    members.exchangeReports(ALL);
    assertExitedUnchanged(4, LONGER);
  }

  @Test
  void lowersTheFloorsIfTheFormerLeaderReturnsWithoutItsUnflushedEntry() {
    takeFloorsFromMember4();

    members.startMembers(COMMON, 4);
    members.exchangeReports(ALL);

    members.assertUnanimousElection(COMMON, ALL);
  }

  @Test
  void keepsAFollowerThatIsCutOffWhileTwoOthersRestart() {
    startCaughtUp(COMMON);
    members.restartMembers(2, 3);
    members.exchangeReports(FOUR);
    assertThat(members.getGate(2).hasFloor()).isFalse();
    IntStream.of(0, 1, 4).forEach(index -> members.getMember(index).log = LATER_TERM.log());

    members.exchangeReports(ALL);

    members.assertUnanimousElection(LATER_TERM, ALL);
  }

  @ParameterizedTest(name = "lateMount={0}")
  @ValueSource(booleans = {false, true})
  void stopsAnExcludedMemberWithADivergentLog(boolean lateMount) {
    beginResumeWithoutMember4();
    members.exchangeReports(FOUR);
    IntStream.of(FOUR).forEach(index -> members.getMember(index).log = LATER_TERM.log());
    if (lateMount) {
      members.startMembers(Disk.EMPTY, 4);
      members.exchangeReports(ALL);
      members.assertUnanimousElection(LATER_TERM, ALL);
    }
    Disk divergent = Disk.withEntries(1, 1, 1, 3);

    members.startMembers(divergent, 4);
    members.restartMembers(FOUR);
    members.exchangeReports(ALL);

    assertExitedUnchanged(4, divergent);
    assertThat(members.resumeWithout(0, 4)).isTrue();
    members.exchangeReports(FOUR);
    members.assertUnanimousElection(LATER_TERM, FOUR);
  }

  @Test
  void anImageFromBeforeAResumeIsForeign() {
    beginResumeWithoutMember4();
    members.exchangeReports(FOUR);

    members.startMembers(COMMON, 1);
    members.exchangeReports(FOUR);

    assertExitedUnchanged(1, COMMON);
  }

  @ParameterizedTest(name = "after {0} steps")
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
  void repeatsACommandThatARestartInterrupted(int stepCount) {
    beginResumeWithoutMember4();
    IntStream.range(0, stepCount).forEach(step -> members.probePeers(step % 4, FOUR));

    members.restartMembers(1, 2);
    members.exchangeReports(FOUR);

    assertThat(members.findElectableMember(FOUR)).isEmpty();
    assertThat(members.resumeWithout(3, 4)).isTrue();
    members.exchangeReports(FOUR);
    members.assertUnanimousElection(COMMON, FOUR);
  }

  @Test
  void concurrentAndRepeatedCommandsConverge() {
    beginResumeWithoutMember4();
    for (int step = 1; members.findElectableMember(FOUR).isEmpty(); step++) {
      assertThat(step).isLessThan(100);
      try {
        members.resumeWithout(step % 4, 4);
      } catch (WinnowException exception) {
        assertThat(exception.getCode()).isEqualTo(ErrorCode.CLUSTER_UNAVAILABLE);
      }
      if (step > 3) {
        members.probePeers(step % 4, FOUR);
      }
    }

    members.exchangeReports(FOUR);

    members.assertUnanimousElection(COMMON, FOUR);
    assertThat(members.resumeWithout(0, 4)).isFalse();
  }

  @Test
  void aLaterCommandIncludesAParticipantThatCompletesTheEarlierSwitch() {
    replaceASwitchThatMember2Completes();

    members.exchangeReports(0, 1, 2);

    members.assertUnanimousElection(COMMON, 0, 1, 2);
  }

  @ParameterizedTest(name = "restarting {0}")
  @ValueSource(strings = {"0", "1", "2", "012"})
  void aRestartDuringALaterCommandLeavesNoParticipantOnAnotherLog(String restartedIndexes) {
    for (int stepCount = 0; stepCount < 4; stepCount++) {
      replaceASwitchThatMember2Completes();
      IntStream.range(0, stepCount).forEach(step -> members.probePeers(2 - step % 3, 0, 1, 2));

      members.restartMembers(restartedIndexes.chars().map(digit -> digit - '0').toArray());
      members.exchangeReports(0, 1, 2);

      assertThat(members.resumeWithout(0, 3, 4)).isTrue();
      members.exchangeReports(0, 1, 2);
      members.assertUnanimousElection(COMMON, 0, 1, 2);
    }
  }

  private void replaceASwitchThatMember2Completes() {
    beginResumeWithoutMember4();
    members.probePeers(1, FOUR);
    members.probePeers(2, FOUR);
    members.probePeers(3, 0);
    // Only member 2 gets the last report of member 3, and its disk is slow to store the switch.
    members.probePeer(2, 3);
    GateState switched =
        RestartProtocol.advanceState(members.createView(2), COMMON.getLastEntry(), 0);
    assertThat(switched.getIdentity()).isNotEqualTo(SimulatedMembers.IDENTITY);
    IntStream.range(0, 3).forEach(index -> members.getMember(index).replies.clear());
    members.probePeers(1, 0, 2);
    members.probePeers(0, 1, 2);
    assertThat(members.resumeWithout(0, 3, 4)).isTrue();
    members.probePeers(1, 0, 2);

    members.getMember(2).gate = switched;
  }

  @Test
  void aMemberThatALaterCommandExcludesCancelsTheEarlierOne() {
    beginResumeWithoutMember4();
    members.probePeers(3, 0);
    members.exchangeReports(0, 1, 2);
    assertThat(members.resumeWithout(0, 3, 4)).isTrue();

    members.probePeers(3, 0);

    assertThat(members.getGate(3).getActiveCommand()).isNull();
    assertThat(members.getGate(3).getIdentity()).isEqualTo(SimulatedMembers.IDENTITY);
  }

  @Test
  void aParticipantThatAdoptsAnotherLogCancelsTheCommand() {
    beginResumeWithoutMember4();
    members.getMember(3).gate = members.getGate(3).bindIdentity(OTHER_IDENTITY);

    members.probePeers(0, FOUR);

    assertThat(members.getGate(0).getActiveCommand()).isNull();
  }

  @Test
  void refusesACommandUntilAllParticipantsHaveSeenARestart() {
    beginResumeWithoutMember4();
    members.restartMembers(1);
    members.probePeers(1, FOUR);

    assertThatThrownBy(() -> members.resumeWithout(1, 4))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CLUSTER_UNAVAILABLE);
  }

  @Test
  void takesNoFloorsFromCaughtUpPeersThatHaveYetToFollowItsSwitch() {
    startCaughtUp(new Disk(COMMON.stored().withNextIdentity(OTHER_IDENTITY), COMMON.log(), 1));
    members.startMembers(
        new Disk(COMMON.stored().withIdentity(OTHER_IDENTITY), COMMON.log(), 1), 0);

    members.probePeers(0, FOUR);

    assertThat(members.getGate(0).hasFloor()).isFalse();
    assertThat(members.getGate(0).getIdentity()).isEqualTo(OTHER_IDENTITY);
  }

  @Test
  void refusesARecoveryFromUnrelatedLogs() {
    members.startMembers(Disk.EMPTY, ALL);
    members.startMembers(LATER_TERM, 0);
    members.startMembers(
        new Disk(COMMON.stored().withIdentity(OTHER_IDENTITY), COMMON.log(), 1), 1);

    members.exchangeReports(ALL);

    assertThat(members.acceptLoss(2)).isFalse();
    assertThat(members.describeOutage(0)).contains("is unrelated to that of coordinator-1");
  }

  @ParameterizedTest(name = "restarting {0}")
  @ValueSource(strings = {"0", "3", "01234"})
  void completesARestoreThatARestartInterruptsAtAnyStep(String restartedIndexes) {
    var backup = new Disk(StoredState.createComplete(new LogIdentity(3, 0, true)), LONGER.log(), 1);
    for (int stepCount = 0; stepCount < 35; stepCount++) {
      members.startMembers(Disk.EMPTY, ALL);
      members.startMembers(backup, 0);
      IntStream.range(0, stepCount).forEach(step -> members.probePeers(step % 5, ALL));

      members.restartMembers(restartedIndexes.chars().map(Character::getNumericValue).toArray());
      members.exchangeReports(ALL);
      if (members.findElectableMember(ALL).isEmpty()) {
        assertThat(members.describeOutage(1)).contains("cluster recover --accept-data-loss");
        assertThat(members.acceptLoss(1)).isTrue();
        members.exchangeReports(ALL);
      }

      assertThat(members.findElectableMember(ALL)).as("after %d steps", stepCount).contains(0);
      assertThat(members.getGate(0).getIdentity().recoveryId()).isNotZero();
    }
  }

  @Test
  void refusesOtherIndexesThanThePrintedOnes() {
    members.startMembers(COMMON, FOUR);
    members.exchangeReports(FOUR);
    for (Set<Integer> indexes :
        List.of(
            Set.of(3), Set.of(3, 4), Set.of(5), Set.of(-1), Set.of(2, 3, 4), Set.<Integer>of())) {
      assertThatThrownBy(() -> members.resumeWithout(0, indexes.toArray(Integer[]::new)))
          .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_PARAMETER);
    }

    members.exchangeReports(0, 1, 2);
    assertThatThrownBy(() -> members.resumeWithout(0, 4))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CLUSTER_UNAVAILABLE)
        .hasMessageContaining("resume --without 3,4'");

    members.startMembers(Disk.EMPTY, 2);
    members.exchangeReports(0, 1, 2);
    assertThatThrownBy(() -> members.resumeWithout(0, 3, 4))
        .hasMessageNotContaining("cluster resume")
        .hasMessageContaining("Start the unreachable coordinators");
    assertThat(members.getGate(0).stored()).isEqualTo(COMMON.stored());
  }

  @Test
  void aPendingOmissionOfRelease3RequiresAResumeWithoutThatMember() {
    members.startMembers(COMMON, ALL);
    members.startMembers(
        new Disk(new StoredState(SimulatedMembers.IDENTITY, null, false, 0, 4), COMMON.log(), 1),
        1);
    members.exchangeReports(ALL);
    assertThat(members.findElectableMember(ALL)).isEmpty();
    assertThat(members.describeOutage(4)).contains("Before the upgrade", "resume --without 4'");
    assertThatThrownBy(() -> members.resumeWithout(0, 1)).hasMessageContaining("--without is 1");

    assertThat(members.resumeWithout(0, 4)).isTrue();
    members.exchangeReports(ALL);

    members.assertUnanimousElection(COMMON, FOUR);
    assertExitedUnchanged(4, COMMON);
    assertThat(members.getGate(1).stored().omittedIndex()).isNull();
  }

  private void startCaughtUp(Disk disk) {
    members.startMembers(disk, ALL);
    members.exchangeReports(ALL);
  }

  private void takeFloorsFromMember4() {
    members.startMembers(COMMON, FOUR);
    members.startMembers(LONGER, 4);
    members.exchangeReports(ALL);
    members.assertUnanimousElection(LONGER, ALL);
  }

  private void beginResumeWithoutMember4() {
    members.startMembers(COMMON, FOUR);
    members.exchangeReports(FOUR);
    assertThat(members.resumeWithout(0, 4)).isTrue();
  }

  private void assertExitedUnchanged(int index, Disk expected) {
    assertThat(members.getMember(index).exitMessage).contains("is unrelated to that of");
    assertThat(members.getMember(index).log).isEqualTo(expected.log());
    assertThat(members.getGate(index).getIdentity()).isEqualTo(SimulatedMembers.IDENTITY);
  }
}
