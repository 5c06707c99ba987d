package com.bilwater.winnow.server.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Member 3 keeps an omission of member 4, which rejoins without it. No commit is lost. */
class StaleOmissionTest {
  @TempDir private Path directory;

  @Test
  void reportsNoLossIfAMemberMissedTheAcknowledgementOfAnEarlierOmission() throws Exception {
    try (var cluster = new RaftCluster(directory, 5, 1_000)) {
      cluster.commitValues(0, 20);
      cluster.waitForValueCount(20);
      cluster.stopMembers(0, 1, 2, 3, 4);
      cluster.startMembers(0, 1, 2, 3);
      waitForOmission(cluster, 0, 1, 2, 3);
      cluster.stopMembers(3);
      cluster.startMembers(4);
      cluster.commitValues(20, 21);
      cluster.waitForValueCount(21);
      waitForStoredAppliedEntry(cluster, 4);
      cluster.stopMembers(4, 0, 1, 2);
      assertThat(OmissionTracker.readFile(cluster.getDirectory(3)).pending()).isNotNull();
      cluster.startMembers(0, 1, 2, 3);
      cluster.commitValues(21, 22);
      cluster.waitForValueCount(22);

      cluster.startMembers(4);

      assertThat(cluster.getReport(4).loss()).isEqualTo(SupersededLog.Loss.NONE);
      cluster.waitForValueCount(22);
    }
  }

  @Test
  void reportsNoLossIfAnEarlierDiskAcknowledgedTheOmission() throws Exception {
    try (var cluster = new RaftCluster(directory, 5, 1_000)) {
      cluster.commitValues(0, 20);
      cluster.waitForValueCount(20);
      cluster.stopMembers(0, 1, 2, 3, 4);
      cluster.startMembers(0, 1, 2, 3);
      waitForOmission(cluster, 0, 1, 2, 3);
      cluster.stopMembers(3);
      cluster.startMembers(4);
      RaftCluster.waitUntil(
          "the running members have the acknowledgement",
          () ->
              IntStream.range(0, 3)
                  .allMatch(
                      index -> cluster.getReport(index).gate().omissions().pending() == null));
      cluster.replaceMembers(4);
      cluster.commitValues(20, 21);
      cluster.waitForValueCount(21);
      waitForStoredAppliedEntry(cluster, 4);
      cluster.stopMembers(4, 0, 1, 2);
      assertThat(OmissionTracker.readFile(cluster.getDirectory(3)).pending()).isNotNull();
      cluster.startMembers(3);

      cluster.startMembers(4);

      assertThat(cluster.getReport(4).loss()).isEqualTo(SupersededLog.Loss.NONE);
      cluster.startMembers(0, 1, 2);
      cluster.commitValues(21, 22);
      cluster.waitForValueCount(22);
    }
  }

  @Test
  void provesNoLossIfOnlyAStoppedMemberKnewOfAnEarlierOmission() throws Exception {
    try (var cluster = new RaftCluster(directory, 5, 1_000)) {
      restartWithOneStaleOmission(cluster);

      assertThat(directory).isDirectoryContaining("glob:**.superseded-*");
      assertThat(cluster.getLog(4).findLostCommits()).isEmpty();
      cluster.waitForValueCount(22);
    }
  }

  @Test
  @ExpectedToFail(
      value = "The members inherit the obsolete log position",
      withExceptions = AssertionError.class)
  void reportsNoPossibleLossIfOnlyAStoppedMemberKnewOfAnEarlierOmission() throws Exception {
    try (var cluster = new RaftCluster(directory, 5, 1_000)) {
      restartWithOneStaleOmission(cluster);

      assertThat(cluster.getReport(4).loss()).isEqualTo(SupersededLog.Loss.NONE);
    }
  }

  @Test
  void electsALeaderWithAnOmittedMemberThatHasNoLaterEntry() throws Exception {
    try (var cluster = new RaftCluster(directory, 5, 1_000)) {
      cluster.commitValues(0, 20);
      cluster.waitForValueCount(20);
      cluster.stopMembers(4);
      cluster.commitValues(20, 21);
      cluster.stopMembers(0, 1, 2, 3);
      cluster.startMembers(0, 1, 2, 3);
      waitForOmission(cluster, 0, 1, 2, 3);
      cluster.waitForValueCount(21);
      cluster.stopMembers(0, 1, 2, 3);
      cluster.startMembers(0, 1, 2);
      waitForOmission(cluster, 0, 1, 2);

      cluster.startMembers(4);

      assertThat(cluster.getReport(4).lastEntry()).isNotEqualTo(LogPosition.EMPTY);
      cluster.commitValues(21, 22);
      cluster.waitForValueCount(22);
    }
  }

  @Test
  @ExpectedToFail(
      value = "The whole log is archived, so that the member counts as a lost disk",
      withExceptions = AssertionError.class)
  void keepsTheCommonEntriesOfAnOmittedMemberWithAnUnconfirmedEntry() throws Exception {
    try (var cluster = new RaftCluster(directory, 5, 1_000)) {
      cluster.commitValues(0, 20);
      cluster.waitForValueCount(20);
      int leader = cluster.waitForLeader();
      int[] followers = IntStream.range(0, 5).filter(index -> index != leader).toArray();
      cluster.isolateMember(leader);
      var append = cluster.getLog(leader).appendCommand(RaftCluster.encodeValue(-1));
      cluster.stopMembers(followers);
      cluster.startMembers(followers);
      waitForOmission(cluster, followers);
      RaftCluster.waitUntil("the append fails", append::isCompletedExceptionally);
      cluster.stopMembers(leader);
      cluster.healNetwork();
      cluster.blockReplication(leader);

      cluster.startMembers(leader);

      assertThat(cluster.getReport(leader).lastEntry()).isNotEqualTo(LogPosition.EMPTY);
    }
  }

  private static void restartWithOneStaleOmission(RaftCluster cluster) throws Exception {
    cluster.commitValues(0, 20);
    cluster.waitForValueCount(20);
    cluster.stopMembers(0, 1, 2, 3, 4);
    cluster.startMembers(0, 1, 2, 3);
    waitForOmission(cluster, 0, 1, 2, 3);
    cluster.stopMembers(0, 1, 2, 3);
    // Members that are killed before their MISSING_PEER_TIMEOUT have no such file.
    for (int index = 0; index < 3; index++) {
      Files.delete(cluster.getDirectory(index).resolve("omissions"));
    }
    cluster.startMembers(0, 1, 2, 4);
    cluster.commitValues(20, 21);
    cluster.waitForValueCount(21);
    waitForStoredAppliedEntry(cluster, 4);
    cluster.stopMembers(4, 0, 1, 2);
    cluster.startMembers(3, 0, 1, 2);
    cluster.commitValues(21, 22);
    cluster.waitForValueCount(22);

    cluster.startMembers(4);
  }

  static void waitForOmission(RaftCluster cluster, int... indexes) throws Exception {
    for (int index : indexes) {
      RaftCluster.waitUntil(
          "member %d has recorded the omission".formatted(index),
          () -> cluster.getReport(index).gate().omissions().pending() != null);
    }
  }

  private static void waitForStoredAppliedEntry(RaftCluster cluster, int index) throws Exception {
    var logDirectory =
        new LogDirectory(new RaftConfiguration(index, 5, cluster.getDirectory(index), 1_000));
    RaftCluster.waitUntil(
        "member %d has stored its applied entry".formatted(index),
        () -> logDirectory.readAppliedEntry().equals(cluster.getReport(index).lastEntry()));
  }
}
