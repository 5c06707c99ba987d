package com.bilwater.winnow.server.coordinator.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.ConnectException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;

class GatedRpcTest {
  private final RaftConfiguration configuration = new RaftConfiguration(0, 1, Path.of("unused"), 1);
  private final IncarnationTracker incarnations =
      new IncarnationTracker(1, new IncarnationTracker.Incarnation(0, 1));
  private final VoteGate gate = new VoteGate(_ -> {});
  private final MemberLock lock = new MemberLock();
  private final RaftNetwork network =
      (_, _, _) -> {
        throw new ConnectException();
      };
  private final GatedRpc rpc =
      new GatedRpc(
          new PeerChannel(configuration, network, incarnations, gate),
          gate,
          incarnations,
          lock,
          new VoteTally(2, _ -> {}));

  @Test
  void finishesAnAppendBeforeAnyOtherRequestOrCandidacy() throws Exception {
    var local = new MemberSummary(0, 1, 0, LogPosition.EMPTY, gate.getState());
    gate.applyTransition(
        new MemberView(1, local, List.of()),
        view -> Optional.of(RestartProtocol.advanceState(view, LogPosition.EMPTY, 0)));
    List<String> calls = new CopyOnWriteArrayList<>();
    var release = new CountDownLatch(1);
    var server =
        (RaftServer)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RaftServer.class},
                (_, method, _) -> {
                  calls.add(method.getName());
                  release.await();
                  return method.getReturnType().getMethod("getDefaultInstance").invoke(null);
                });
    var vote = RequestVoteRequestProto.newBuilder().setCandidateTerm(2).build();

    List<FutureTask<?>> requests =
        List.of(
            runUntilBlocked(() -> rpc.handleAppend(server, createAppend(1))),
            runUntilBlocked(() -> rpc.handleVote(server, vote)),
            runUntilBlocked(() -> rpc.handleAppend(server, createAppend(2))));
    lock.runIfUnlocked(() -> calls.add("candidacy"));
    List<String> concurrentCalls = List.copyOf(calls);
    release.countDown();
    for (FutureTask<?> request : requests) {
      request.get();
    }

    assertEquals(List.of("appendEntries"), concurrentCalls);
    assertEquals(List.of("appendEntries", "requestVote", "appendEntries"), calls);
  }

  @Test
  void sendsNoSnapshotInATermThatTheMemberHasNotWon() {
    var request = InstallSnapshotRequestProto.newBuilder().setLeaderTerm(3).build();

    var failure = assertThrows(IOException.class, () -> rpc.installSnapshot(request));

    assertEquals("This member does not lead term 3", failure.getMessage());
  }

  private static AppendEntriesRequestProto createAppend(long term) {
    return AppendEntriesRequestProto.newBuilder().setLeaderTerm(term).build();
  }

  private static FutureTask<?> runUntilBlocked(Callable<?> request) throws InterruptedException {
    FutureTask<?> task = new FutureTask<>(request);
    Thread thread = Thread.ofPlatform().daemon().start(task);
    RaftCluster.waitUntil("the request blocks", () -> LockSupport.getBlocker(thread) != null);
    return task;
  }
}
