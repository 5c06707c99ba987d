package com.bilwater.winnow.server.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Members lose or damage their disks. A leader is elected exactly if that is safe. */
class DiskLossTest {
  @TempDir Path directory;

  @Test
  void electsWithTheVoteOfAnEmptyLog() throws Exception {
    try (var cluster = startCluster(1_000)) {
      int follower = (cluster.waitForLeader() + 1) % 3;
      cluster.blockReplication(follower);
      cluster.replaceMembers(follower);
      RaftCluster.waitUntil(
          "the others have equal logs, and the replacement has its floor",
          () -> {
            List<MemberReport> reports = cluster.getLog(follower).listReports();
            return reports.size() == 3
                && reports.getLast().gate().hasFloor()
                && reports.get(0).lastEntry().equals(reports.get(1).lastEntry());
          });

      int leader = cluster.waitForLeader();
      int survivor = 3 - leader - follower;
      cluster.stopMembers(leader);
      RaftCluster.waitUntil("the survivor leads", () -> cluster.getReport(survivor).leader());

      cluster.healNetwork();
      cluster.commitValues(20, 21);
      cluster.waitForValueCount(21);
    }
  }

  @Test
  void stopsAfterTheLossOfTwoDisksUntilTheOperatorAcceptsIt() throws Exception {
    try (var cluster = startCluster(16)) {
      assertThat(cluster.getLog(0).acceptLoss()).isFalse();
      for (int valueCount = 21; valueCount <= 22; valueCount++) {
        cluster.replaceMembers(1, 2);
        assertStopped(cluster, 0, "because coordinator-1 and coordinator-2 lost their logs");

        assertThat(cluster.getLog(valueCount % 2).acceptLoss()).isTrue();

        cluster.commitValues(valueCount - 1, valueCount);
        cluster.waitForValueCount(valueCount);
      }
    }
  }

  @Test
  void stopsWhileConfirmedWritesAreOnlyOnAnAbsentMemberAndAfterItsLoss() throws Exception {
    try (var cluster = startCluster(1_000)) {
      int lagging = (cluster.waitForLeader() + 1) % 3;
      int restored = (lagging + 1) % 3;
      int holder = (lagging + 2) % 3;
      cluster.backUpDisk(restored);
      cluster.blockReplication(lagging);
      cluster.commitValues(20, 25);
      cluster.blockReplication(restored);
      cluster.stopMembers(restored);
      cluster.replaceDisk(restored);
      cluster.startMembers(restored);
      RaftCluster.waitUntil(
          "the restored member has its floor", () -> cluster.getReport(restored).gate().hasFloor());
      cluster.stopMembers(holder);
      cluster.healNetwork();

      assertStopped(cluster, lagging, "coordinator-" + holder + " cannot be reached");
      assertThat(cluster.getLog(lagging).acceptLoss()).isFalse();

      cluster.replaceDisk(holder);
      cluster.startMembers(holder);
      assertStopped(cluster, lagging, "winnow cluster recover --accept-data-loss");
      assertThat(cluster.getLog(lagging).acceptLoss()).isTrue();
      cluster.commitValues(20, 21);
      cluster.waitForValueCount(21);
    }
  }

  @Test
  void fourOfFiveMembersKeepACommitThatOnlyTheFifthStillHas() throws Exception {
    try (var cluster = new RaftCluster(directory, 5, 1_000)) {
      cluster.commitValues(0, 20);
      cluster.waitForValueCount(20);
      cluster.backUpDisk(0);
      cluster.backUpDisk(1);
      cluster.stopMembers(3, 4);
      cluster.commitValues(20, 25);
      cluster.waitForValueCount(25);
      cluster.stopMembers(0, 1, 2);
      cluster.replaceDisk(0);
      cluster.replaceDisk(1);

      cluster.startMembers(0, 1, 3, 4);
      // The four need not elect a leader: only the fifth can supply the missing values.
      RaftCluster.pollCondition(() -> cluster.findLeader().isPresent(), Duration.ofSeconds(60));
      cluster.startMembers(2);

      cluster.commitValues(25, 26);

      assertThat(cluster.getValueCount(cluster.waitForLeader())).isEqualTo(26);
    }
  }

  @Test
  void replacesDamagedSnapshotsFromMemoryAndNeverInstallsOne() throws Exception {
    try (var cluster = startCluster(16)) {
      // A new term closes the first log segment, so that a snapshot purges it.
      cluster.stopMembers(0, 1, 2);
      cluster.startMembers(0, 1, 2);
      cluster.commitValues(20, 40);
      cluster.waitForValueCount(40);
      try (Stream<Path> paths = Files.walk(directory)) {
        List<Path> snapshots =
            paths.filter(path -> path.toString().matches(".*/snapshot\\.\\d+_\\d+")).toList();
        assertThat(snapshots).isNotEmpty();
        for (Path snapshot : snapshots) {
          byte[] content = Files.readAllBytes(snapshot);
          // The last value becomes equal to the previous one.
          System.arraycopy(content, content.length - 8, content, content.length - 4, 4);
          Files.write(snapshot, content);
        }
      }

      cluster.replaceMembers(2);

      cluster.waitForValueCount(40);
    }
  }

  @Test
  void replacesACorruptSegmentWithASnapshot() throws Exception {
    try (var cluster = startCluster(1_000)) {
      // A new term closes the first log segment.
      cluster.stopMembers(0, 1, 2);
      cluster.startMembers(0, 1, 2);
      cluster.commitValues(20, 21);
      cluster.waitForValueCount(21);
      List<Path> segments;
      try (Stream<Path> paths = Files.walk(directory)) {
        segments = paths.filter(path -> path.toString().matches(".*/log_0-\\d+")).toList();
      }
      assertThat(segments).hasSize(3);
      for (Path segment : segments) {
        byte[] content = Files.readAllBytes(segment);
        content[content.length - 1] ^= 1;
        Files.write(segment, content);
      }

      RaftCluster.waitUntil(
          "the corrupt segments are purged", () -> segments.stream().allMatch(Files::notExists));

      cluster.replaceMembers(2);
      cluster.waitForValueCount(21);
      cluster.stopMembers(0, 1, 2);
      cluster.startMembers(0, 1, 2);
      cluster.waitForValueCount(21);
    }
  }

  @Test
  void replacesMissingSegmentsWithASnapshot() throws Exception {
    try (var cluster = startCluster(1_000)) {
      for (int value = 20; value < 22; value++) {
        cluster.stopMembers(0, 1, 2);
        cluster.startMembers(0, 1, 2);
        cluster.commitValues(value, value + 1);
        cluster.waitForValueCount(value + 1);
      }
      List<Path> segments = listFiles("log_0-\\d+");
      assertThat(segments).hasSize(3);
      for (Path segment : segments) {
        Files.delete(segment);
      }

      RaftCluster.waitUntil(
          "every member has a snapshot", () -> listFiles("snapshot\\.\\d+_\\d+").size() >= 3);

      cluster.replaceMembers(2);
      cluster.commitValues(22, 23);
      cluster.waitForValueCount(23);
      cluster.stopMembers(0, 1, 2);
      cluster.startMembers(0, 1, 2);
      cluster.waitForValueCount(23);
    }
  }

  /** Returns no file if one vanishes during the scan. */
  private List<Path> listFiles(String namePattern) {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(path -> path.getFileName().toString().matches(namePattern)).toList();
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
  }

  @Test
  void contactsNoPeerWithoutRoomForASegment() throws Exception {
    Files.createSymbolicLink(directory.resolve("raft.space-probe"), Path.of("/dev/full"));
    var configuration = new RaftConfiguration(0, 5, directory.resolve("raft"), 1_000);
    Files.createDirectory(configuration.directory());
    AtomicInteger callCount = new AtomicInteger();
    RaftNetwork network =
        (_, _, _) -> {
          callCount.incrementAndGet();
          throw new IOException("No peer is running");
        };

    assertThatThrownBy(
            () -> new RatisLog(configuration, network, new RaftCluster.ValueSet(), _ -> {}).close())
        .hasMessageContaining("Free space on that disk");
    assertThat(callCount).hasValue(0);
  }

  @Test
  void keepsItsLogUnderAPathWithAComma() throws Exception {
    try (var cluster = new RaftCluster(Files.createDirectory(directory.resolve("a,b")), 1, 1_000)) {
      cluster.commitValues(0, 1);
      cluster.stopMembers(0);
      cluster.startMembers(0);

      cluster.waitForValueCount(1);
    }
  }

  @Test
  void refusesAnotherMemberCountThanTheLogHas() throws Exception {
    try (var cluster = startCluster(1_000)) {
      cluster.stopMembers(2);
      var configuration = new RaftConfiguration(2, 5, cluster.getDirectory(2), 1_000);

      assertThatThrownBy(
              () ->
                  new RatisLog(
                      configuration, (_, _, _) -> new byte[0], new RaftCluster.ValueSet(), _ -> {}))
          .hasMessageContaining("lists 5 coordinators but this cluster has 3");

      cluster.startMembers(2);
      cluster.waitForValueCount(20);
    }
  }

  private RaftCluster startCluster(int snapshotIntervalEntries) throws Exception {
    var cluster = new RaftCluster(directory, 3, snapshotIntervalEntries);
    cluster.commitValues(0, 20);
    cluster.waitForValueCount(20);
    return cluster;
  }

  /** Asserts that a member gives the message, and that it neither commits nor holds elections. */
  private static void assertStopped(RaftCluster cluster, int index, String expectedMessage)
      throws InterruptedException {
    RatisLog log = cluster.getLog(index);
    RaftCluster.waitUntil(
        "the message contains '%s'".formatted(expectedMessage),
        () -> log.describeOutage().contains(expectedMessage) && cluster.findLeader().isEmpty());
    long term = cluster.getReport(index).term();
    assertThat(
            RaftCluster.pollCondition(
                () ->
                    cluster.findLeader().isPresent() || cluster.getReport(index).term() > term + 1,
                Duration.ofSeconds(1)))
        .isFalse();
  }
}
