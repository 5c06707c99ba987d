package com.bilwater.winnow.server.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Members with real logs restart while another is absent or empty. */
class ResumeTest {
  @TempDir private Path directory;

  /** How a member that the others excluded meets them again. */
  enum Reunion {
    AFTER_ITS_RESTART,
    AFTER_A_PARTITION,
    AFTER_A_RESTART_OF_ALL,
    AFTER_A_START_ON_AN_EMPTY_DIRECTORY
  }

  @ParameterizedTest
  @EnumSource
  void preservesTheLogOfAnExcludedMemberWithTheOnlyCopyOfCommittedEntries(Reunion reunion)
      throws Exception {
    try (var cluster = startCluster(5)) {
      cluster.backUpDisk(0);
      cluster.backUpDisk(1);
      cluster.stopMembers(3, 4);
      cluster.commitValues(20, 25);
      cluster.waitForValueCount(25);
      cluster.stopMembers(0, 1);
      if (reunion == Reunion.AFTER_A_PARTITION) {
        cluster.isolateMember(2);
      } else {
        cluster.stopMembers(2);
      }
      cluster.replaceDisk(0);
      cluster.replaceDisk(1);
      cluster.startMembers(0, 1, 3, 4);
      cluster.runPrintedResume(0, 2);
      cluster.commitValues(100, 103);

      switch (reunion) {
        case AFTER_ITS_RESTART -> cluster.startMembers(2);
        case AFTER_A_PARTITION -> cluster.healNetwork();
        case AFTER_A_RESTART_OF_ALL -> {
          cluster.stopMembers(0, 1, 3, 4);
          cluster.startMembers(2, 0, 1, 3, 4);
        }
        case AFTER_A_START_ON_AN_EMPTY_DIRECTORY -> {
          cluster.backUpDisk(2);
          FileUtils.deleteFully(cluster.getDirectory(2));
          cluster.startMembers(2);
          cluster.waitForValueCount(23);
          cluster.stopMembers(2);
          cluster.replaceDisk(2);
          cluster.startMembers(2);
        }
      }

      assertThat(cluster.takeFailure()).hasMessageContaining("coordinator-2 is unrelated to");
      cluster.stopMembers(0, 1, 2, 3, 4);
      for (int index : new int[] {0, 1, 3, 4}) {
        FileUtils.deleteFully(cluster.getDirectory(index));
      }
      cluster.startMembers(0, 1, 2, 3, 4);
      RaftCluster.waitUntil("the loss is accepted", () -> cluster.getLog(0).acceptLoss());
      cluster.waitForValueCount(25);
    }
  }

  @Test
  void keepsEveryValueAndTheRecoveryIdAcrossResumesWithoutDifferentMembers() throws Exception {
    try (var cluster = startCluster(5)) {
      cluster.replaceMembers(0, 1, 2);
      RaftCluster.waitUntil("the loss is accepted", () -> cluster.getLog(0).acceptLoss());
      cluster.waitForValueCount(20);
      long recoveryId = cluster.getLog(0).getRecoveryId();
      assertThat(recoveryId).isNotZero();

      for (int excludedIndex : new int[] {4, 3, 4}) {
        int valueCount = cluster.getValueCount(0);
        cluster.stopMembers(0, 1, 2, 3, 4);
        cluster.startMembers(IntStream.range(0, 5).filter(at -> at != excludedIndex).toArray());
        cluster.runPrintedResume(1, excludedIndex);
        cluster.commitValues(valueCount, valueCount + 1);
        FileUtils.deleteFully(cluster.getDirectory(excludedIndex));
        cluster.startMembers(excludedIndex);

        cluster.waitForValueCount(valueCount + 1);
        assertThat(cluster.getLog(excludedIndex).getRecoveryId()).isEqualTo(recoveryId);
        assertThat(cluster.getLog(0).resumeWithout(Set.of(excludedIndex))).isFalse();
      }
    }
  }

  @Test
  void keepsPurgedEntriesAcrossTwoResumesAndLateMounts() throws Exception {
    try (var cluster = new RaftCluster(directory, 5, 16)) {
      cluster.commitValues(0, 20);
      cluster.waitForValueCount(20);
      cluster.backUpDisk(0);
      cluster.stopMembers(1, 2);
      cluster.commitValues(20, 100);
      cluster.waitForValueCount(100);
      cluster.stopMembers(0, 3, 4);
      // Only member 3 takes part with the latest values, in a snapshot.
      cluster.replaceDisk(0);
      cluster.startMembers(0, 1, 2, 3);
      cluster.runPrintedResume(0, 4);
      cluster.waitForValueCount(100);
      cluster.backUpDisk(4);
      FileUtils.deleteFully(cluster.getDirectory(4));
      cluster.startMembers(4);
      cluster.waitForEqualStates(100);
      cluster.stopMembers(2, 3);
      cluster.commitValues(100, 150);
      cluster.waitForValueCount(150);

      // Member 4 mounts its excluded disk, and member 1 none, so only member 0 has the values.
      cluster.stopMembers(0, 1, 4);
      cluster.replaceDisk(4);
      FileUtils.deleteFully(cluster.getDirectory(1));
      cluster.startMembers(0, 1, 2, 3, 4);
      assertThat(cluster.takeFailure()).hasMessageContaining("coordinator-4 is unrelated to");
      cluster.runPrintedResume(2, 1, 4);
      cluster.replaceMembers(4);

      cluster.commitValues(150, 151);
      cluster.waitForEqualStates(151);
    }
  }

  @Test
  void keepsTheLogOfALateMemberIfNoCommandRan() throws Exception {
    try (var cluster = startCluster(5)) {
      int leader = cluster.waitForLeader();
      int[] followers = IntStream.range(0, 5).filter(index -> index != leader).toArray();
      cluster.isolateMember(leader);
      var _ = cluster.getLog(leader).appendCommand(RaftCluster.encodeValue(0));
      cluster.stopMembers(followers);
      cluster.startMembers(followers);
      RaftCluster.waitUntil("they wait", cluster.getLog(followers[0])::isWaitingForResume);
      cluster.stopMembers(leader);
      cluster.healNetwork();

      cluster.startMembers(leader);

      assertThat(cluster.getReport(leader).lastEntry().index()).isGreaterThanOrEqualTo(20);
      cluster.commitValues(20, 21);
      cluster.waitForValueCount(21);
    }
  }

  @Test
  void resumesARunningMemberAndARestartedOneBesideADeadOne() throws Exception {
    try (var cluster = startCluster(3)) {
      int leader = cluster.waitForLeader();
      int restarted = (leader + 1) % 3;
      int dead = (leader + 2) % 3;
      cluster.stopMembers(dead, restarted);
      cluster.startMembers(restarted);

      cluster.runPrintedResume(leader, dead);

      cluster.commitValues(20, 21);
      cluster.waitForValueCount(21);
    }
  }

  @Test
  void upgradesDirectoriesOfRelease3WithAPendingOmission() throws Exception {
    try (var cluster = startCluster(5)) {
      cluster.stopMembers(0, 1, 2, 3, 4);
      Path archive = Files.createDirectory(directory.resolve("member-4.superseded-1"));
      for (int index = 0; index < 5; index++) {
        GateFileTest.writeRelease3Files(cluster.getDirectory(index), 0, index < 4);
      }
      cluster.startMembers(0, 1, 2, 3, 4);

      cluster.runPrintedResume(0, 4);

      assertThat(cluster.takeFailure()).hasMessageContaining("coordinator-4 is unrelated to");
      cluster.replaceMembers(4);
      cluster.waitForValueCount(20);
      cluster.stopMembers(0, 1, 2, 3, 4);
      cluster.startMembers(0, 1, 2, 3, 4);
      cluster.commitValues(20, 21);
      assertThat(archive).isDirectory();
    }
  }

  private RaftCluster startCluster(int memberCount) throws Exception {
    var cluster = new RaftCluster(directory, memberCount, 1_000);
    cluster.commitValues(0, 20);
    cluster.waitForValueCount(20);
    return cluster;
  }
}
