package com.bilwater.winnow.server.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.ratis.server.raftlog.segmented.DiskStall;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.function.CheckedRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RatisLogTest {
  private static final int NO_SNAPSHOTS = 1_000_000;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void recoversFromWholeClusterRestart(int memberCount) throws Exception {
    int[] members = IntStream.range(0, memberCount).toArray();
    try (var cluster = new RaftCluster(directory, memberCount, 16)) {
      cluster.commitValues(0, 40);
      cluster.stopMembers(members);
      cluster.startMembers(members);
      assertEquals(40, cluster.getValueCount(cluster.waitForLeader()));
      cluster.commitValues(40, 41);
      cluster.waitForValueCount(41);
    }
  }

  @Test
  void restartsANewClusterWhoseThirdMemberHasReceivedNoEntry() throws Exception {
    try (var cluster = new RaftCluster(directory, 3, NO_SNAPSHOTS)) {
      cluster.blockReplication(2);
      cluster.commitValues(0, 1);
      cluster.stopMembers(0, 1, 2);
      cluster.healNetwork();
      cluster.startMembers(0, 1, 2);
      cluster.waitForEqualStates(1);
    }
  }

  @ParameterizedTest(name = "oldDisk={0}")
  @ValueSource(booleans = {true, false})
  void keepsWritesThatOnlyAStoppedMemberStillHolds(boolean oldDisk) throws Exception {
    try (var cluster = new RaftCluster(directory, 3, NO_SNAPSHOTS)) {
      cluster.commitValues(0, 100);
      cluster.waitForValueCount(100);
      if (oldDisk) {
        cluster.backUpDisk(1);
      }
      cluster.stopMembers(2);
      cluster.commitValues(100, 200);
      cluster.stopMembers(0, 1);
      cluster.replaceDisk(1);

      cluster.startMembers(1, 2);
      boolean elected =
          RaftCluster.pollCondition(
              () -> cluster.findLeader().isPresent(), Duration.ofMillis(4_500));
      cluster.startMembers(0);
      if (!oldDisk) {
        cluster.runPrintedResume(0, 1);
      }

      assertEquals(200, cluster.getValueCount(cluster.waitForLeader()), "acknowledged writes");
      assertFalse(elected, "members 1 and 2 elected a leader without member 0");
      cluster.commitValues(200, 201);
      cluster.waitForValueCount(201);
    }
  }

  @ParameterizedTest(name = "oldDisk={0} snapshotIntervalEntries={1}")
  @CsvSource({"true,1000", "false,1000", "true,16", "false,16"})
  void catchesUpWhileTheLeaderStaysUp(boolean oldDisk, int snapshotIntervalEntries)
      throws Exception {
    try (var cluster = new RaftCluster(directory, 3, snapshotIntervalEntries)) {
      cluster.commitValues(0, 10);
      cluster.waitForValueCount(10);
      if (oldDisk) {
        cluster.backUpDisk(2);
      }
      // A new term closes the first log segment, so that a snapshot purges it.
      cluster.stopMembers(0, 1, 2);
      cluster.startMembers(0, 1, 2);
      cluster.commitValues(10, 50);
      cluster.waitForValueCount(50);
      cluster.stopMembers(2);
      cluster.replaceDisk(2);
      cluster.startMembers(2);
      cluster.waitForValueCount(50);

      cluster.stopMembers(0);
      cluster.commitValues(50, 60);
      cluster.waitForValueCount(60);
    }
  }

  @Test
  void formerLeaderNeverReplicatesEntriesThatASnapshotReplaced() throws Exception {
    try (var cluster = new RaftCluster(directory, 5, 32)) {
      cluster.commitValues(0, 1);
      cluster.waitForValueCount(1);
      int formerLeader = cluster.waitForLeader();
      cluster.isolateMember(formerLeader);
      for (int count = 0; count < 60; count++) {
        var _ = cluster.getLog(formerLeader).appendCommand(RaftCluster.encodeValue(0));
      }
      // The first restart closes a segment, so that a snapshot purges it. The second discards the
      // append that is being retried, so that the former leader receives the snapshot instead.
      for (int start : new int[] {0, 17}) {
        cluster.commitValues(start, start + 17);
        int leader = cluster.waitForLeader();
        cluster.stopMembers(leader);
        cluster.startMembers(leader);
        cluster.waitUntilCaughtUp(leader);
      }
      cluster.healNetwork();
      cluster.waitForValueCount(34);

      int leader = cluster.waitForLeader();
      cluster.stopMembers(leader);
      cluster.replaceDisk(leader);
      cluster.startMembers(leader);
      cluster.waitForValueCount(34);
    }
  }

  @Test
  void restartsOneOfFiveWhileAnotherIsDown() throws Exception {
    try (var cluster = new RaftCluster(directory, 5, NO_SNAPSHOTS)) {
      cluster.commitValues(0, 10);
      cluster.waitForValueCount(10);
      cluster.stopMembers(0, 1);
      cluster.replaceDisk(1);
      cluster.startMembers(1);
      cluster.waitForValueCount(10);
      cluster.stopMembers(2);
      cluster.commitValues(10, 20);
      cluster.waitForValueCount(20);
    }
  }

  @Test
  void replacesALeaderWhoseDiskStalls() throws Exception {
    var stall = new DiskStall();
    try (var cluster = new RaftCluster(directory, 3, NO_SNAPSHOTS)) {
      try (stall) {
        cluster.commitValues(0, 1);
        cluster.waitForValueCount(1);
        int leader = cluster.waitForLeader();
        stall.stallMember(leader);
        cluster.commitValues(1, 5);
        assertTrue(cluster.getLog(leader).findDiskProblem().isPresent());
      }
      cluster.waitForValueCount(5);
    }
  }

  @Test
  void commitsAfterEveryLogAppenderFails() throws Exception {
    try (var cluster = new RaftCluster(directory, 3, NO_SNAPSHOTS)) {
      cluster.commitValues(0, 1);
      cluster.waitForValueCount(1);
      int leader = cluster.waitForLeader();
      cluster.corruptNextReplies((leader + 1) % 3, (leader + 2) % 3);
      cluster.commitValues(1, 5);
      cluster.waitForValueCount(5);
    }
  }

  @Test
  void catchesUpWhenARoundTripExceedsTheProbeInterval() throws Exception {
    try (var cluster = new RaftCluster(directory, 3, NO_SNAPSHOTS)) {
      cluster.commitValues(0, 1);
      cluster.waitForValueCount(1);
      cluster.isolateMember((cluster.waitForLeader() + 1) % 3);
      cluster.commitValues(1, 20);
      cluster.setLatencyMillis(() -> 2 * PeerMonitor.PROBE_INTERVAL.toMillis());
      cluster.healNetwork();
      cluster.waitForValueCount(20);
    }
  }

  @Test
  void isolatedLeaderConfirmsNoReadAndCommitsNoWrite() throws Exception {
    try (var cluster = new RaftCluster(directory, 3, NO_SNAPSHOTS)) {
      cluster.commitValues(0, 1);
      cluster.waitForValueCount(1);
      int leader = cluster.waitForLeader();
      assertTrue(cluster.getLog(leader).confirmLeadership());
      assertFalse(cluster.getLog((leader + 1) % 3).confirmLeadership());

      cluster.isolateMember(leader);
      var lostWrite = cluster.getLog(leader).appendCommand(RaftCluster.encodeValue(-1));
      assertFalse(cluster.getLog(leader).confirmLeadership());
      cluster.commitValues(1, 5);
      cluster.healNetwork();

      assertThrows(CompletionException.class, lostWrite::join);
      cluster.waitForValueCount(5);
    }
  }

  @Test
  void catchesUpAMemberWhoseLastEntryIsTheOnlyPurgedOne() throws Exception {
    try (var cluster = new RaftCluster(directory, 3, 16)) {
      cluster.waitForValueCount(0);
      // Among equal logs, the lowest index is elected.
      int lagging = 2;
      RaftCluster.waitUntil(
          "it has entry 0", () -> cluster.getReport(lagging).lastEntry().index() >= 0);
      cluster.blockReplication(lagging);
      // A new term closes the segment of entry 0, which the first snapshot then purges.
      int firstLeader = cluster.waitForLeader();
      long firstTerm = cluster.getReport(firstLeader).term();
      cluster.stopMembers(firstLeader);
      // A restarted member without commands draws a new identity, which the lagging one would lack.
      RaftCluster.waitUntil(
          "the other member has its vote", () -> cluster.getReport(lagging).term() > firstTerm);
      cluster.startMembers(firstLeader);
      cluster.waitUntilCaughtUp(firstLeader);
      cluster.commitValues(0, 20);
      // The next leader has built no request before the purge.
      injectFault(cluster, cluster.waitForLeader(), 1);
      cluster.commitValues(20, 21);

      cluster.healNetwork();

      cluster.waitForEqualStates(21);
    }
  }

  @ParameterizedTest(name = "memberCount={0} snapshotIntervalEntries={1} maxLatencyMillis={2}")
  @CsvSource({"3,64,0", "5,64,0", "3,16,30", "5,16,30"})
  void keepsEveryAcknowledgedWriteUnderRandomFaults(
      int memberCount, int snapshotIntervalEntries, int maxLatencyMillis) throws Exception {
    Random random = new Random(memberCount);
    Random latencies = new Random(maxLatencyMillis);
    try (var cluster = new RaftCluster(directory, memberCount, snapshotIntervalEntries)) {
      cluster.setLatencyMillis(
          () -> latencies.nextInt(4) == 0 ? latencies.nextInt(maxLatencyMillis + 1) : 0);
      cluster.waitForValueCount(0);
      int faultCount = Integer.getInteger("winnow.raft.faultCount", 8);
      // The states are compared after each phase, because a later restart could repair a member.
      int valueCount =
          writeDuringFaults(
              cluster,
              0,
              faultCount,
              () ->
                  injectFault(
                      cluster,
                      random.nextBoolean() ? cluster.waitForLeader() : random.nextInt(memberCount),
                      random.nextInt(3)));
      writeDuringFaults(
          cluster,
          valueCount,
          faultCount / 4,
          () -> {
            mountDiskLate(cluster, memberCount, random);
            interruptResume(cluster, memberCount, random);
          });
    }
  }

  /** Commits values from {@code firstValue} on, and returns how many every member then has. */
  private static int writeDuringFaults(
      RaftCluster cluster, int firstValue, int faultCount, CheckedRunnable<Exception> fault)
      throws Exception {
    try (var executor = Executors.newSingleThreadExecutor()) {
      AtomicBoolean writing = new AtomicBoolean(true);
      Future<Integer> acknowledgedCount =
          executor.submit(
              () -> {
                int count = firstValue;
                while (writing.get()) {
                  cluster.commitValues(count, ++count);
                }
                return count;
              });
      try {
        for (int step = 0; step < faultCount; step++) {
          fault.run();
        }
      } finally {
        writing.set(false);
      }
      assertTrue(acknowledgedCount.get() > firstValue);
      cluster.waitForEqualStates(acknowledgedCount.get());
      return acknowledgedCount.get();
    }
  }

  /** All restart, one on an old disk. Another starts on an empty directory, and then on its own. */
  private static void mountDiskLate(RaftCluster cluster, int memberCount, Random random)
      throws Exception {
    int[] members = IntStream.range(0, memberCount).toArray();
    int unmounted = random.nextInt(memberCount);
    int rolledBack = (unmounted + 1) % memberCount;
    injectFault(cluster, rolledBack, 1);
    // A minority lags, so that the latest writes depend on the other two disks.
    IntStream.range(0, memberCount / 2)
        .forEach(offset -> cluster.blockReplication((unmounted + 2 + offset) % memberCount));
    Thread.sleep(100 + random.nextInt(200));
    cluster.stopMembers(members);
    cluster.healNetwork();
    cluster.replaceDisk(rolledBack);
    cluster.backUpDisk(unmounted);
    FileUtils.deleteFully(cluster.getDirectory(unmounted));
    cluster.startMembers(members);
    Thread.sleep(300 + random.nextInt(500));
    cluster.stopMembers(unmounted);
    cluster.replaceDisk(unmounted);
    cluster.startMembers(unmounted);
    for (int member : members) {
      cluster.waitUntilCaughtUp(member);
    }
  }

  /** All but one restart. One of them restarts again during the command, which is repeated. */
  private static void interruptResume(RaftCluster cluster, int memberCount, Random random)
      throws Exception {
    int excluded = random.nextInt(memberCount);
    int[] participants = IntStream.range(0, memberCount).filter(at -> at != excluded).toArray();
    int issuer = participants[0];
    int restarted = participants[1 + random.nextInt(participants.length - 1)];
    cluster.stopMembers(IntStream.range(0, memberCount).toArray());
    cluster.startMembers(participants);
    var command =
        new FutureTask<>(
            () -> {
              cluster.runPrintedResume(issuer, excluded);
              return true;
            });
    Thread.ofPlatform().daemon().start(command);
    RaftCluster.waitUntil(
        "the command has begun", () -> cluster.getReport(issuer).gate().command() != null);
    Thread.sleep(random.nextInt(200));
    cluster.stopMembers(restarted);
    cluster.startMembers(restarted);
    command.get();
    for (int member : participants) {
      RaftCluster.waitUntil(
          "member %d has resumed".formatted(member),
          () -> cluster.tryResume(member, excluded) && cluster.getReport(member).gate().caughtUp());
    }
    cluster.startMembers(excluded);
    assertThat(cluster.takeFailure()).hasMessageContaining("is unrelated to");
    cluster.replaceMembers(excluded);
    cluster.waitUntilCaughtUp(excluded);
  }

  private static void injectFault(RaftCluster cluster, int member, int faultType) throws Exception {
    if (faultType == 0) {
      cluster.isolateMember(member);
      cluster.waitForLeader();
      cluster.healNetwork();
      return;
    }
    cluster.stopMembers(member);
    if (faultType == 1) {
      cluster.backUpDisk(member);
    } else {
      cluster.replaceDisk(member);
    }
    cluster.startMembers(member);
    cluster.waitUntilCaughtUp(member);
  }
}
