package com.bilwater.winnow.server.coordinator.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.segmented.DiskStall;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Message sequences that random faults rarely produce. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MemberProtocolTest {
  @TempDir Path directory;

  @Test
  void heartbeatWithoutAPreviousEntryCommitsNothing() throws Exception {
    try (var member = new ScriptedMember(directory)) {
      member.appendEntries(1, 0, 0, 1, -1);
      member.appendEntries(2, 0, 0, 0, 2);
      member.appendEntries(2, 0, 0, 3, 2);
      member.waitForValueCount(3);
    }
  }

  @Test
  void refusesACandidateWithoutCommandsWhateverItsTerm() throws Exception {
    try (var member = new ScriptedMember(directory)) {
      member.appendEntries(1, 0, 0, 3, 2);
      assertThrows(IOException.class, () -> member.requestVote(15, new LogPosition(14, 0)));
      assertTrue(member.requestVote(15, new LogPosition(14, 1)));
    }
  }

  @Test
  void snapshotKeepsTheLaterEntriesOfAMatchingLog() throws Exception {
    try (var member = new ScriptedMember(directory)) {
      member.appendEntries(1, 0, 0, 10, -1);
      member.installSnapshot(1, 4);
      assertEquals(new LogPosition(1, 9), member.getReport().lastEntry());
      member.appendEntries(1, 1, 10, 11, 10);
      member.waitForValueCount(11);
    }
  }

  @ParameterizedTest(name = "entryCount={0}")
  @ValueSource(ints = {3, 4, 5, 10})
  void snapshotDiscardsAConflictingLog(int entryCount) throws Exception {
    try (var member = new ScriptedMember(directory)) {
      member.appendEntries(1, 0, 0, entryCount, -1);
      member.appendEntries(2, 1, entryCount, entryCount + 1, -1);
      member.installSnapshot(3, 4);
      assertEquals(new LogPosition(3, 4), member.getReport().lastEntry());
      member.appendEntries(3, 3, 5, 6, 5);
      member.waitForValueCount(6);
    }
  }

  @Test
  void refusesASnapshotThatWasDamagedBeforeItWasSent() throws Exception {
    try (var member = new ScriptedMember(directory)) {
      byte[] content = member.createSnapshotFile(4);
      for (int offset = 0; offset < content.length; offset++) {
        byte[] damaged = content.clone();
        damaged[offset] ^= 1;
        assertThrows(UncheckedIOException.class, () -> member.installSnapshot(1, 4, damaged));
      }
      assertEquals(LogPosition.EMPTY, member.getReport().lastEntry());
      member.installSnapshot(1, 4, content);
      member.waitForValueCount(5);
    }
  }

  @Test
  void survivesTwoSnapshotsWhileTheLogThreadLags() throws Exception {
    var stall = new DiskStall();
    try (var member = new ScriptedMember(directory)) {
      var installations =
          new FutureTask<>(
              () -> {
                member.installSnapshot(1, 10);
                member.installSnapshot(1, 20);
                return true;
              });
      try (stall) {
        member.appendEntries(1, 0, 0, 3, -1);
        stall.stallMember(0);
        Thread.ofPlatform().daemon().start(installations);
        assertFalse(RaftCluster.pollCondition(installations::isDone, Duration.ofMillis(500)));
      }
      installations.get();
      member.appendEntries(1, 1, 21, 22, 21);
      member.waitForValueCount(22);
    }
  }

  @Test
  void appendersRunWhileTheLeaderHoldsItsMonitor() throws Exception {
    Set<Thread> appenders = ConcurrentHashMap.newKeySet();
    var monitorHeld = new CompletableFuture<Boolean>();
    var refusalCount = new AtomicInteger();
    ScriptedMember.PeerHandler peerHandler =
        (kind, payload) -> {
          if (kind == RaftEnvelope.Kind.REQUEST_VOTE) {
            return grantVote(payload);
          }
          appenders.add(Thread.currentThread());
          monitorHeld.join();
          refusalCount.incrementAndGet();
          return createRefusal(1_000_000);
        };
    try (var member = new ScriptedMember(directory, false, peerHandler)) {
      RaftCluster.waitUntil("both appenders send", () -> appenders.size() >= 2);
      synchronized (member.getDivision()) {
        monitorHeld.complete(true);
        RaftCluster.waitUntil("an appender handles a refusal", () -> refusalCount.get() > 2);
      }
    } finally {
      monitorHeld.complete(true);
    }
  }

  @Test
  void closeWaitsForAThreadThatIsSteppingDown() throws Exception {
    var member = new ScriptedMember(directory);
    var division = (RaftServer.Division) member.getDivision();
    var write =
        new CompletableFuture<Boolean>().completeOnTimeout(true, 500, TimeUnit.MILLISECONDS);
    Thread thread =
        Thread.ofPlatform()
            .group(division.getThreadGroup())
            .name(division.getMemberId() + "-LeaderStateImpl")
            .start(write::join);

    member.close();

    assertFalse(thread.isAlive());
  }

  private static byte[] grantVote(byte[] request) throws IOException {
    var peer = RequestVoteRequestProto.parseFrom(request).getServerRequest().getReplyId();
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(RaftRpcReplyProto.newBuilder().setReplyId(peer).setSuccess(true))
        .build()
        .toByteArray();
  }

  private static byte[] createRefusal(long term) {
    return AppendEntriesReplyProto.newBuilder()
        .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
        .setTerm(term)
        .build()
        .toByteArray();
  }

  @Test
  void leaderStepsDownWhenARestartedAppenderIsRefused() throws Exception {
    long refusalTerm = 1_000_000;
    Set<String> failedAppenders = ConcurrentHashMap.newKeySet();
    ScriptedMember.PeerHandler peerHandler =
        (kind, payload) -> {
          if (kind == RaftEnvelope.Kind.REQUEST_VOTE) {
            return grantVote(payload);
          }
          var request = AppendEntriesRequestProto.parseFrom(payload);
          String peer = request.getServerRequest().getReplyId().toStringUtf8();
          if (failedAppenders.add(peer + " in term " + request.getLeaderTerm())) {
            throw new IllegalStateException("Injected appender failure");
          }
          return createRefusal(refusalTerm);
        };
    try (var member = new ScriptedMember(directory, false, peerHandler)) {
      RaftCluster.waitUntil(
          "the leader adopts the refusal's term", () -> member.getReport().term() >= refusalTerm);
    }
  }
}
