package com.bilwater.winnow.server.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.BlockFileSample;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.MembershipMessage.RegisterWorker;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHistory;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord.ResumeCatalog;
import com.bilwater.winnow.server.node.DataDirectory;
import com.bilwater.winnow.server.worker.membership.CatalogPositionFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Worker a registers with a file of an earlier release that has the ids of a result's block. */
class LegacyDirectoryCheckTest {
  private static final long DAY_MILLIS = 86_400_000;

  private final LeaderHarness cluster = new LeaderHarness("a", "b", "c");
  private long jobId;

  @BeforeEach
  void runJob() {
    cluster.wallClockOffsetMillis = 100 * DAY_MILLIS;
    jobId = cluster.runJob("a", "b", "c");
  }

  @Test
  void rejectsASecondDirectoryUnlessTheJobWroteItsFile() {
    assertThat(registerDirectory(1, DAY_MILLIS, 0)).isInstanceOf(Message.Ack.class);
    assertThat(registerDirectory(1, DAY_MILLIS, 0)).isInstanceOf(Message.Ack.class);

    assertThat(registerDirectory(2, DAY_MILLIS, 0))
        .asString()
        .contains("has used another directory");

    assertThat(registerDirectory(3, 0, 0)).isInstanceOf(Message.Ack.class);
    assertThat(cluster.catalog.getWorkers().findWorker("a").registration().legacyFiles()).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "A matching file time outranks the change of the directory",
      withExceptions = AssertionError.class)
  void rejectsASecondLegacyDirectoryWhoseJobRanAtTheSameTime() {
    assertThat(registerDirectory(1, 0, 0)).isInstanceOf(Message.Ack.class);

    assertThat(registerDirectory(2, 0, 0)).isInstanceOf(Message.Failure.class);
  }

  @Test
  void rejectsAFileThatIsOlderThanItsJob() {
    assertThat(registerDirectory(1, -DAY_MILLIS, 0)).asString().contains("older than that job");
    assertThat(registerDirectory(1, -60_000, 0)).isInstanceOf(Message.Ack.class);
  }

  @Test
  void rejectsAFileOfAnotherSize() {
    assertThat(registerDirectory(1, DAY_MILLIS, 1)).asString().contains("has another size");
  }

  @Test
  @ExpectedToFail(
      value = "A later foreign file with equal ids and sizes looks like a repaired replica",
      withExceptions = AssertionError.class)
  void rejectsALaterForeignFileOfEqualSizeAtTheFirstUpgradedStart() {
    assertThat(registerDirectory(1, DAY_MILLIS, 0)).isInstanceOf(Message.Failure.class);
  }

  @Test
  @ExpectedToFail(
      value = "A leader clock that was ahead looks like workers on the files of an older catalog",
      withExceptions = AssertionError.class)
  void acceptsAllWorkersIfTheLeaderClockWasAheadDuringTheJob() {
    for (String workerId : List.of("a", "b", "c")) {
      var _ = registerDirectory(workerId, 1, -DAY_MILLIS, 0, 0);
    }

    assertThat(registerDirectory(1, -DAY_MILLIS, 0)).isInstanceOf(Message.Ack.class);
  }

  @Test
  void rejectsASecondDirectoryThatIsBoundToAnotherCatalogAfterARecovery() {
    long ownVersion = upgradeAndRecoverCatalog();

    assertThat(registerBoundDirectory(2, ownVersion - 1)).asString().contains("another directory");
    assertThat(registerBoundDirectory(2, ownVersion + 1_000))
        .asString()
        .contains("another directory");
  }

  @Test
  void acceptsTheSameDirectoryWithALostVersionAndASecondOneWithAnAssignedVersion() {
    long ownVersion = upgradeAndRecoverCatalog();

    assertThat(registerBoundDirectory(1, ownVersion + 1_000)).isInstanceOf(Message.Ack.class);
    assertThat(registerBoundDirectory(2, ownVersion)).isInstanceOf(Message.Ack.class);
  }

  @Test
  void rejectsAForeignDirectoryWithoutLegacyFilesAfterARecovery() {
    long ownVersion = upgradeAndRecoverCatalog();

    assertThat(registerWithoutSample(2, ownVersion - 1)).asString().contains("another upgrade");
    assertThat(registerWithoutSample(2, ownVersion + 1)).asString().contains("another upgrade");
  }

  @Test
  void acceptsADirectoryThatWasCopiedWithoutTimesAfterTheBackup() {
    long upgradeId = upgradeAndRecoverCatalog();
    long lostVersion = upgradeId + 1_000;
    assertThat(cluster.catalog.getVersions().isAssigned(lostVersion)).isFalse();
    List<BlockFileSample> files = List.of(createSample(DAY_MILLIS, 0));

    assertThat(registerFiles("a", 2, lostVersion, files, upgradeId + 1))
        .asString()
        .contains("another upgrade");
    assertThat(registerFiles("a", 2, lostVersion, files, upgradeId))
        .isInstanceOf(Message.Ack.class);
  }

  @Test
  void rejectsASecondDirectoryOfAnotherUpgradeWhoseJobRanAtTheSameTime() {
    long upgradeId = upgradeAndRecoverCatalog();

    assertThat(registerFiles("a", 2, upgradeId + 1_000, List.of(createSample(0, 0)), upgradeId + 1))
        .asString()
        .contains("another upgrade");
  }

  @Test
  void acceptsADiskThatWasReplacedAfterTheBackup() {
    assertThat(registerWithoutSample(2, upgradeAndRecoverCatalog()))
        .isInstanceOf(Message.Ack.class);
  }

  @Test
  void acceptsTheDirectoryOfALostUpgradeAfterRestoringABackupOfAnEarlierRelease() {
    resumeCatalog(ResumeCatalog.Cause.RECOVERY);
    long lostUpgradeId = cluster.catalog.getUpgradeId() - DAY_MILLIS;

    assertThat(registerWithoutSample(1, lostUpgradeId)).isInstanceOf(Message.Ack.class);
    // The worker registers again before it applies its first heartbeat reply.
    assertThat(registerWithoutSample(1, lostUpgradeId)).isInstanceOf(Message.Ack.class);
  }

  @Test
  @ExpectedToFail(
      value = "The upgrade of another catalog looks like one that the restore has lost",
      withExceptions = AssertionError.class)
  void rejectsAForeignFirstDirectoryAfterRestoringABackupOfAnEarlierRelease() {
    resumeCatalog(ResumeCatalog.Cause.RECOVERY);
    long foreignUpgradeId = cluster.catalog.getUpgradeId() - 2 * DAY_MILLIS;

    assertThat(registerWithoutSample(2, foreignUpgradeId)).isInstanceOf(Message.Failure.class);
  }

  @Test
  @ExpectedToFail(
      value = "A confirmation names no catalog, so it exempts the directory in every catalog",
      withExceptions = AssertionError.class)
  void rejectsAForeignConfirmedDirectoryWithoutACatalogId(@TempDir Path directory)
      throws IOException {
    List<BlockFileSample> files = List.of(createSample(-DAY_MILLIS, 1));
    if (!(registerDirectory(1, 0, 0) instanceof Message.Ack)
        || !(registerFiles("a", 2, 0, files, 0) instanceof Message.Failure)) {
      throw new IllegalStateException("Without a confirmation, only directory 1 must be accepted");
    }
    Files.createFile(directory.resolve(DataDirectory.CONFIRMATION_FILE_NAME));

    try (var position = new CatalogPositionFile(directory)) {
      List<BlockFileSample> sample = position.requiresLegacyCheck() ? files : List.of();

      assertThat(registerFiles("a", 2, position.getVersion(), sample, position.getUpgradeId()))
          .isInstanceOf(Message.Failure.class);
    }
  }

  private Message registerWithoutSample(long directoryId, long upgradeId) {
    long version = upgradeId + 1_000;
    assertThat(cluster.catalog.getVersions().isAssigned(version)).isFalse();
    return registerFiles("a", directoryId, version, List.of(), upgradeId);
  }

  /** Registers directory 1 before the recovery, and returns the version of the upgrade. */
  private long upgradeAndRecoverCatalog() {
    resumeCatalog(ResumeCatalog.Cause.MAJORITY_RESTART);
    long version = cluster.catalog.getVersions().firstVersion();
    assertThat(registerDirectory(1, DAY_MILLIS, 0)).isInstanceOf(Message.Ack.class);
    cluster.wallClockOffsetMillis += DAY_MILLIS;
    resumeCatalog(ResumeCatalog.Cause.RECOVERY);
    assertThat(cluster.catalog.getVersions().isLost(version - 1)).isFalse();
    return version;
  }

  private void resumeCatalog(ResumeCatalog.Cause cause) {
    cluster.commitRecord(
        new ResumeCatalog(List.of(1L), cause, 0, new CatalogHistory.Update(0, 0, List.of(), 0)));
  }

  private Message registerBoundDirectory(long directoryId, long catalogVersion) {
    return registerDirectory("a", directoryId, -DAY_MILLIS, 0, catalogVersion);
  }

  private Message registerDirectory(long directoryId, long timeOffsetMillis, long extraBytes) {
    return registerDirectory("a", directoryId, timeOffsetMillis, extraBytes, 0);
  }

  private Message registerDirectory(
      String workerId,
      long directoryId,
      long timeOffsetMillis,
      long extraBytes,
      long catalogVersion) {
    BlockFileSample file = createSample(timeOffsetMillis, extraBytes);
    return registerFiles(workerId, directoryId, catalogVersion, List.of(file), 0);
  }

  private BlockFileSample createSample(long timeOffsetMillis, long extraBytes) {
    BlockInfo block = cluster.catalog.getResult(jobId).decodeManifest().blocks().getFirst().block();
    return new BlockFileSample(
        jobId,
        new BlockInfo(
            block.blockId(), block.recordCount(), block.byteCount() + extraBytes, block.capped()),
        cluster.catalog.getJob(jobId).outcome().time().wallMillis() + timeOffsetMillis);
  }

  private Message registerFiles(
      String workerId,
      long directoryId,
      long catalogVersion,
      List<BlockFileSample> files,
      long upgradeId) {
    RegisterWorker previous = cluster.catalog.getWorkers().findWorker(workerId).registration();
    RegisterWorker restarted =
        CoordinatorFixtures.createRegistration(
            workerId, previous.worker().incarnation() + 1, previous.worker().address());
    return cluster.sendRequest(
        new RegisterWorker(
            restarted.worker(),
            restarted.version(),
            1,
            1,
            previous.dataDirectory(),
            jobId,
            0,
            catalogVersion,
            directoryId,
            files,
            upgradeId,
            null));
  }
}
