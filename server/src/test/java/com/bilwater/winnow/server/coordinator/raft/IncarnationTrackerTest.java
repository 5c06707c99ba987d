package com.bilwater.winnow.server.coordinator.raft;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.server.coordinator.raft.IncarnationTracker.Incarnation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IncarnationTrackerTest {
  @ParameterizedTest(name = "relayed={0}")
  @ValueSource(booleans = {true, false})
  void oldIdsDoNotHideARestart(boolean relayed) {
    var leader = new IncarnationTracker(3, new Incarnation(0, 0));
    for (int id = 0; id < 10; id++) {
      leader.mergeIncarnations(List.of(new Incarnation(1, id)));
    }
    assertTrue(leader.countReply(1, leader.getIncarnationCount(1), 7));
    var sender = new IncarnationTracker(3, new Incarnation(1, 10));
    if (relayed) {
      var relay = new IncarnationTracker(3, new Incarnation(2, 0));
      relay.mergeIncarnations(sender.getRecentIncarnations());
      sender = relay;
    }

    sender.mergeIncarnations(leader.getRecentIncarnations());
    leader.mergeIncarnations(sender.getRecentIncarnations());

    assertTrue(leader.isAbandoned(7));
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
