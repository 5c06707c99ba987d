package com.bilwater.winnow.server.coordinator.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoteTallyTest {
  @Test
  void countsEachVoterOnceAndOnlyInItsTerm() {
    var tally = new VoteTally(3, _ -> {});
    tally.recordVote(1, 1);
    tally.recordVote(1, 2);
    tally.requireMajority(1);
    assertThrows(IllegalStateException.class, () -> tally.requireMajority(2));

    tally.recordVote(2, 1);
    tally.recordVote(2, 1);
    tally.recordVote(1, 3);
    assertThrows(IllegalStateException.class, () -> tally.requireMajority(2));
  }

  @Test
  void candidateWithoutVotesStopsBeforeItWritesAnEntry(@TempDir Path directory) throws Exception {
    var finished = new CompletableFuture<Boolean>();
    ScriptedMember.PeerHandler silentPeers =
        (kind, _) -> {
          finished.join();
          throw new IOException("No reply to " + kind);
        };
    try (var member = new ScriptedMember(directory, false, silentPeers)) {
      RaftCluster.waitUntil("the member is a candidate", () -> member.getReport().candidate());

      var failure = assertThrows(InvocationTargetException.class, member::changeToLeader);

      assertEquals(List.of(failure.getCause()), member.takeFailures());
    } finally {
      finished.complete(true);
    }
    try (var member = new ScriptedMember(directory)) {
      assertEquals(LogPosition.EMPTY, member.getReport().lastEntry());
    }
  }
}
