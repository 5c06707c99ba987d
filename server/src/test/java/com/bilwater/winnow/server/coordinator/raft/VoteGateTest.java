package com.bilwater.winnow.server.coordinator.raft;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoteGateTest {
  private static final LogPosition OLD_ENTRY = new LogPosition(1, 100);
  private static final LogPosition NEW_ENTRY = new LogPosition(3, 200);

  private final VoteGate gate = new VoteGate(new RaftConfiguration(0, 5, Path.of("unused"), 1));

  private static MemberReport createReport(int index, LogPosition entry, boolean caughtUp) {
    return new MemberReport(index, entry.term(), entry, caughtUp, caughtUp, false, false, false);
  }

  @Test
  void rejectsEverythingUntilThreeOfFourPeersReport() {
    gate.updateFloors(
        List.of(createReport(1, OLD_ENTRY, true), createReport(2, OLD_ENTRY, true)),
        OLD_ENTRY,
        Duration.ofDays(1));
    assertFalse(gate.allowsLeader(9));
    assertFalse(gate.allowsCandidate(9, NEW_ENTRY));
  }

  @Test
  void enforcesTermAndEntryFloors() {
    gate.updateFloors(
        List.of(
            createReport(1, OLD_ENTRY, true),
            createReport(2, NEW_ENTRY, true),
            createReport(3, OLD_ENTRY, true)),
        OLD_ENTRY,
        Duration.ZERO);
    assertFalse(gate.isCaughtUp());
    assertFalse(gate.allowsLeader(2));
    assertTrue(gate.allowsLeader(3));
    assertFalse(gate.allowsCandidate(3, NEW_ENTRY));
    assertFalse(gate.allowsCandidate(4, OLD_ENTRY));
    assertTrue(gate.allowsCandidate(4, NEW_ENTRY));

    gate.updateFloors(List.of(), NEW_ENTRY, Duration.ZERO);
    assertTrue(gate.isCaughtUp());
    assertFalse(gate.allowsCandidate(3, NEW_ENTRY));
  }

  @Test
  void countsRestartedPeersOnlyAfterTheTimeoutAndNeverEmptyOnes() {
    var first = createReport(1, OLD_ENTRY, false);
    var second = createReport(2, OLD_ENTRY, false);
    gate.updateFloors(
        List.of(first, second, createReport(3, LogPosition.EMPTY, false)),
        OLD_ENTRY,
        Duration.ofDays(1));
    assertFalse(gate.hasFloor());
    var reports = List.of(first, second, createReport(3, OLD_ENTRY, false));
    gate.updateFloors(reports, OLD_ENTRY, Duration.ZERO);
    assertFalse(gate.hasFloor());
    gate.updateFloors(reports, OLD_ENTRY, VoteGate.MISSING_PEER_TIMEOUT);
    assertTrue(gate.isCaughtUp());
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
