package com.bilwater.winnow.server.coordinator.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoteGateTest {
  private static final LogPosition OLD_ENTRY = new LogPosition(1, 100);
  private static final LogPosition NEW_ENTRY = new LogPosition(3, 200);

  private VoteGate gate;

  @BeforeEach
  void createGate(@TempDir Path directory) {
    gate = new VoteGate(new RaftConfiguration(0, 5, directory, 1));
  }

  private static MemberReport createReport(int index, LogPosition entry, boolean caughtUp) {
    var status =
        new MemberReport.GateStatus(
            caughtUp,
            caughtUp,
            LogPosition.EMPTY,
            List.of(),
            LogIdentity.LEGACY,
            OmissionTracker.State.EMPTY);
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
        List.of());
  }

  private void updateFloors(List<MemberReport> peers, LogPosition localEntry, Duration uptime) {
    gate.updateFloors(
        new MemberReport(
            0,
            0,
            0,
            localEntry,
            gate.getStatus(),
            false,
            false,
            false,
            SupersededLog.Loss.NONE,
            List.of()),
        peers,
        uptime);
  }

  @Test
  void catchesUpWithoutOvertakingALeaderThatKeepsAppending() {
    for (int index : new int[] {200, 300}) {
      var entry = new LogPosition(3, index);
      updateFloors(
          List.of(
              createReport(1, entry, true),
              createReport(2, entry, true),
              createReport(3, entry, true)),
          new LogPosition(3, index - 50),
          Duration.ZERO);
      assertEquals(index == 300, gate.getStatus().caughtUp());
    }
  }

  @ParameterizedTest(name = "emptyLogCount={0}")
  @CsvSource({"2,true", "3,false", "4,false", "5,true"})
  void takesNoFloorIfAMajorityLostItsLog(int emptyLogCount, boolean expectedFloor) {
    List<MemberReport> peers =
        IntStream.range(1, 5)
            .mapToObj(
                index ->
                    createReport(
                        index, index < emptyLogCount ? LogPosition.EMPTY : OLD_ENTRY, false))
            .toList();
    updateFloors(peers, LogPosition.EMPTY, Duration.ofDays(1));
    assertEquals(expectedFloor, gate.getStatus().hasFloor());
  }

  @Test
  void rejectsEverythingUntilThreeOfFourPeersReport() {
    updateFloors(
        List.of(createReport(1, OLD_ENTRY, true), createReport(2, OLD_ENTRY, true)),
        OLD_ENTRY,
        Duration.ofDays(1));
    assertFalse(gate.allowsLeader(9));
    assertFalse(gate.allowsCandidate(9, NEW_ENTRY));
  }

  @Test
  void enforcesTermAndEntryFloors() {
    updateFloors(
        List.of(
            createReport(1, OLD_ENTRY, true),
            createReport(2, NEW_ENTRY, true),
            createReport(3, OLD_ENTRY, true)),
        OLD_ENTRY,
        Duration.ZERO);
    assertFalse(gate.getStatus().caughtUp());
    assertFalse(gate.allowsLeader(2));
    assertTrue(gate.allowsLeader(3));
    assertFalse(gate.allowsCandidate(3, NEW_ENTRY));
    assertFalse(gate.allowsCandidate(4, OLD_ENTRY));
    assertTrue(gate.allowsCandidate(4, NEW_ENTRY));

    updateFloors(List.of(), NEW_ENTRY, Duration.ZERO);
    assertTrue(gate.getStatus().caughtUp());
    assertFalse(gate.allowsCandidate(3, NEW_ENTRY));
  }

  @Test
  void countsRestartedPeersOnlyAfterTheTimeoutAndNeverEmptyOnes() {
    var first = createReport(1, OLD_ENTRY, false);
    var second = createReport(2, OLD_ENTRY, false);
    updateFloors(
        List.of(first, second, createReport(3, LogPosition.EMPTY, false)),
        OLD_ENTRY,
        Duration.ofDays(1));
    assertFalse(gate.getStatus().hasFloor());
    var reports = List.of(first, second, createReport(3, OLD_ENTRY, false));
    updateFloors(reports, OLD_ENTRY, Duration.ZERO);
    assertFalse(gate.getStatus().hasFloor());
    updateFloors(reports, OLD_ENTRY, VoteGate.MISSING_PEER_TIMEOUT);
    assertTrue(gate.getStatus().caughtUp());
  }

  @Test
  void abandonsATermThatCountedAMemberWhichThenRestarted() {
    var tracker = new IncarnationTracker(5, new IncarnationTracker.Incarnation(0, 10));
    tracker.mergeIncarnations(
        List.of(
            new IncarnationTracker.Incarnation(1, 11), new IncarnationTracker.Incarnation(2, 12)));
    assertTrue(tracker.countReply(1, 1, 7));

    tracker.mergeIncarnations(List.of(new IncarnationTracker.Incarnation(1, 21)));
    assertFalse(tracker.countReply(2, 1, 7), "a reply in the abandoned term");
    assertFalse(tracker.countReply(1, 1, 8), "a reply that the earlier process may have sent");
    assertTrue(tracker.countReply(1, 2, 8));
  }
}
