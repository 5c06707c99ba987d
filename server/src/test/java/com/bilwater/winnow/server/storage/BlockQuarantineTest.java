package com.bilwater.winnow.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.protocol.message.BlockFileSample;
import com.bilwater.winnow.protocol.message.BlockIdSet;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Files of a release before 3.0.0, which do not name their catalog. */
class BlockQuarantineTest extends StorageFixture {
  private static final long WRITE_MILLIS = 1_700_000_000_000L;

  private TestNode holder;
  private BlockInfo block;

  @BeforeEach
  void storeLegacyBlock() throws IOException {
    maxBlockRecords = 1_000_000;
    holder = startNode();
    block = writeBlocks(holder, 1_000).getFirst();
    assertThat(block.capped()).isTrue();
    Path file = holder.listFiles().getFirst();
    Files.setLastModifiedTime(file, FileTime.fromMillis(WRITE_MILLIS));
    Files.move(file, Path.of(file.toString().replaceFirst("-\\d+\\.block$", "-5.block")));
    holder.restartStorage(block.byteCount());
    assertThat(holder.listBlocks()).containsExactly(block);
  }

  @ParameterizedTest
  @ValueSource(strings = {"unknown job", "other result", "driver"})
  void keepsAFileThatAnotherCatalogHasNoUseFor(String cause) throws IOException {
    switch (cause) {
      case "other result" -> retireJob(block.blockId() + 1);
      case "driver" ->
          holder.sendRequest(
              new BlockMessage.DeleteBlocks(LEASE, List.of(block.blockId()), List.of(), 1));
      default -> retireJob();
    }
    assertThat(holder.listBlocks()).isEmpty();
    retireJob();
    assertThat(holder.getStorage().hasConfirmedTag()).isFalse();
    assertThat(holder.getStorage().getHighestJobId()).isEqualTo(LEASE.jobId());

    holder.restartStorage(Long.MAX_VALUE);

    assertThat(holder.listBlocks()).containsExactly(block);
  }

  @Test
  void offersTheFileToTheNextCatalogWithoutARestart() {
    confirmTags(-100, 100);
    retireJob();
    assertThat(holder.getStorage().getStoredBytes()).isZero();

    holder.getStorage().attachCatalog(7);
    holder.getStorage().scanFiles();

    assertThat(holder.listBlocks()).containsExactly(block);
    assertThat(holder.getStorage().getStoredBytes()).isEqualTo(block.byteCount());
  }

  @Test
  void deletesTheFileOfAResultThatTheCatalogHasListed() throws IOException {
    confirmTags(-100, 100);
    retireJob(block.blockId());
    assertThat(holder.getStorage().hasConfirmedTag()).isTrue();

    retireJob();

    assertThat(holder.listFiles()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A leader clock that was behind looks like an earlier job of another catalog",
      withExceptions = AssertionError.class)
  void deletesTheFileOfAResultIfTheLeaderClockWasBehind() throws IOException {
    confirmTags(-3_100, -2_900);
    retireJob(block.blockId());

    retireJob();

    assertThat(holder.getStorage().getStoredBytes()).isZero();
  }

  @Test
  void evictsTheFileForAWriteThatNeedsItsSpace() throws IOException {
    confirmTags(-100, 100);
    retireJob();
    assertThat(holder.directory.resolve("quarantine")).isNotEmptyDirectory();
    assertThat(holder.getStorage().getFreeBytes()).isEqualTo(block.byteCount());

    List<BlockInfo> newBlocks = writeBlocks(holder, 500);

    holder.restartStorage(Long.MAX_VALUE);
    assertThat(holder.listBlocks()).isEqualTo(newBlocks);
  }

  @Test
  void samplesOnlyTheFilesOfEarlierReleases() throws IOException {
    holder.restartStorage(Long.MAX_VALUE);
    writeBlocks(holder, 500);

    assertThat(holder.getStorage().sampleLegacyFiles())
        .containsExactly(new BlockFileSample(LEASE.jobId(), block, WRITE_MILLIS));
  }

  @Test
  @ExpectedToFail(
      value = "A quarantined file is neither deleted nor charged to the input-fraction cap",
      withExceptions = AssertionError.class)
  void acknowledgesTheDeletionOfACappedBlockOnlyIfItsFileIsGone() throws IOException {
    Message reply =
        holder.sendRequest(
            new BlockMessage.DeleteBlocks(LEASE, List.of(block.blockId()), List.of(), 1));

    try (var paths = Files.walk(holder.directory)) {
      assertThat(reply instanceof Message.Ack).isEqualTo(paths.noneMatch(Files::isRegularFile));
    }
  }

  @Test
  void keepsAnUnconfirmedFileOnAFullDisk() throws IOException {
    retireJob();

    assertThatThrownBy(() -> writeBlocks(holder, 500)).hasMessageContaining("exceed the limit");
    assertThat(holder.getStorage().getFreeBytes()).isZero();

    holder.restartStorage(Long.MAX_VALUE);
    assertThat(holder.listBlocks()).containsExactly(block);
  }

  @ParameterizedTest
  @CsvSource({"5000, 6000", "-6000, -5000", "-5000, 86400000"})
  void keepsTheFileIfAnotherCatalogDeletesAResultWithEqualIds(
      long submissionOffsetMillis, long finishOffsetMillis) throws IOException {
    confirmTags(submissionOffsetMillis, finishOffsetMillis);
    retireJob(block.blockId());
    retireJob();
    assertThat(holder.listBlocks()).isEmpty();

    holder.restartStorage(Long.MAX_VALUE);

    assertThat(holder.listBlocks()).containsExactly(block);
  }

  @ParameterizedTest
  @CsvSource({"7000, false", "8000, true"})
  void deletesANewFileOnlyForTheUpgradedCatalogThatWroteIt(long upgradeId, boolean kept)
      throws IOException {
    Files.delete(holder.listFiles().getFirst());
    holder.restartStorage(Long.MAX_VALUE);
    holder.getStorage().attachCatalog(7_000);
    List<BlockInfo> newBlocks = writeBlocks(holder, 500);
    holder.restartStorage(Long.MAX_VALUE);
    assertThat(holder.listBlocks()).isEqualTo(newBlocks);

    holder.getStorage().attachCatalog(upgradeId);
    retireJob();

    holder.restartStorage(Long.MAX_VALUE);
    assertThat(holder.listBlocks()).isEqualTo(kept ? newBlocks : List.of());
  }

  @Test
  @ExpectedToFail(
      value = "A catalog that is upgraded again looks like another one",
      withExceptions = AssertionError.class)
  void releasesTheFilesOfAnUpgradeThatARestoreHasLost() throws IOException {
    Files.delete(holder.listFiles().getFirst());
    holder.restartStorage(Long.MAX_VALUE);
    holder.getStorage().attachCatalog(7_000);
    writeBlocks(holder, 500);

    holder.getStorage().attachCatalog(8_000);
    retireJob();

    assertThat(holder.getStorage().getStoredBytes()).isZero();
  }

  @Test
  void forgetsTheFilesThatAnOperatorDeletes() throws IOException {
    retireJob();
    FileUtils.deleteFully(holder.directory.resolve("quarantine"));

    holder.getStorage().scanFiles();

    assertThat(holder.getStorage().getHighestJobId()).isZero();
    assertThat(holder.getStorage().getFreeBytes()).isEqualTo(block.byteCount());
  }

  /** Lists the block as the result of a job whose times are relative to that of the file. */
  private void confirmTags(long submissionOffsetMillis, long finishOffsetMillis) {
    holder
        .getStorage()
        .confirmTags(
            new MembershipMessage.RetiredJob(
                LEASE.jobId(),
                LEASE.epoch(),
                BlockIdSet.encodeIds(List.of(block.blockId())),
                WRITE_MILLIS + submissionOffsetMillis,
                WRITE_MILLIS + finishOffsetMillis));
  }

  private void retireJob(Long... retainedBlockIds) {
    holder.getStorage().retireJob(LEASE.jobId(), List.of(retainedBlockIds));
  }
}
