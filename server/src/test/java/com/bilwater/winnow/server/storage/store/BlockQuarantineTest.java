package com.bilwater.winnow.server.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.storage.StorageFixture;
import com.bilwater.winnow.server.storage.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of a release before 3.0.0, which do not name their catalog. */
class BlockQuarantineTest extends StorageFixture {

  private TestNode holder;
  private BlockInfo block;

  @BeforeEach
  void storeLegacyBlock() throws IOException {
    maxBlockRecords = 1_000_000;
    holder = startNode();
    block = writeBlocks(holder, 1_000).getFirst();
    assertThat(block.capped()).isTrue();
    Path file = holder.listFiles().getFirst();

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

    assertThat(holder.getStorage().getHighestJobId()).isEqualTo(LEASE.jobId());

    holder.restartStorage(Long.MAX_VALUE);

    assertThat(holder.listBlocks()).containsExactly(block);
  }

  @Test
  void offersTheFileToTheNextCatalogWithoutARestart() {
    retireJob();
    assertThat(holder.listBlocks()).isEmpty();

    holder.getStorage().attachCatalog(7);
    holder.getStorage().scanFiles();

    assertThat(holder.listBlocks()).containsExactly(block);
    assertThat(holder.getStorage().getStoredBytes()).isEqualTo(block.byteCount());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_700_000_000_000L, 4_000_000_000_000L})
  void deletesAFileWhoseChecksumTheCatalogHasNamed(long modifiedMillis) throws IOException {
    Files.setLastModifiedTime(holder.listFiles().getFirst(), FileTime.fromMillis(modifiedMillis));
    assertThat(holder.getListing().blocks()).noneMatch(BlockInfo::hasChecksum);
    checkBlock(block.checksum());
    assertThat(holder.getListing().blocks()).containsExactly(block);
    retireJob(block.blockId());
    retireJob();

    assertThat(holder.listFiles()).isEmpty();
    assertThat(holder.getStorage().getStoredBytes()).isZero();
  }

  @Test
  void keepsTheOtherFilesBesideOneThatMatches() throws IOException {
    holder.restartStorage(Long.MAX_VALUE);
    BlockInfo other = writeBlocks(holder, 500).getFirst();
    Path file = holder.listFiles().getLast();
    Files.move(file, Path.of(file.toString().replaceFirst("-\\d+\\.block$", "-6.block")));
    holder.restartStorage(Long.MAX_VALUE);
    checkBlock(block.checksum());
    retireJob();

    holder.restartStorage(Long.MAX_VALUE);
    assertThat(holder.listBlocks()).containsExactly(other);
  }

  @ParameterizedTest
  @CsvSource({"7000, 0", "8000, 1"})
  void forgetsAConfirmationOnlyForAnotherCatalog(long upgradeId, int expectedCount)
      throws IOException {
    checkBlock(block.checksum());
    holder.getStorage().attachCatalog(7_000);
    holder.getStorage().attachCatalog(upgradeId);
    retireJob();

    holder.restartStorage(Long.MAX_VALUE);
    assertThat(holder.listBlocks()).hasSize(expectedCount);
  }

  @Test
  void chargesAQuarantinedFileToTheCapUntilItIsPurged() {
    Map<Long, Long> expectedCharge = Map.of(block.blockId(), block.recordCount());
    assertThat(
            holder.sendRequest(
                new BlockMessage.DeleteBlocks(LEASE, List.of(block.blockId()), List.of(), 1)))
        .isEqualTo(
            new BlockMessage.BlockList(
                List.of(), Set.of(), Set.of(), expectedCharge, expectedCharge.keySet()));
    assertThat(holder.getListing().unusableRecordsByBlockId()).isEqualTo(expectedCharge);
    assertThat(holder.getListing().quarantinedIds()).containsExactly(block.blockId());
    long damageCount = holder.getStorage().getDamageCount();

    holder.sendRequest(new BlockMessage.PurgeQuarantine());
    assertThat(holder.getListing().unusableRecordsByBlockId()).isEmpty();
    assertThat(holder.getStorage().getDamageCount()).isGreaterThan(damageCount);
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
  @ValueSource(booleans = {false, true})
  void keepsTheFileIfAnotherCatalogDeletesAResultWithEqualIds(boolean checked) throws IOException {
    if (checked) {
      assertFailure(checkBlock(block.checksum() + 1), ErrorCode.BLOCK_UNAVAILABLE);
    }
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
  void purgesTheFilesOfAnUpgradeThatARestoreHasLost() throws IOException {
    Files.delete(holder.listFiles().getFirst());
    holder.restartStorage(Long.MAX_VALUE);
    holder.getStorage().attachCatalog(7_000);
    long byteCount = writeBlocks(holder, 500).getFirst().byteCount();
    holder.getStorage().attachCatalog(8_000);
    retireJob();

    assertThat(holder.sendRequest(new BlockMessage.PurgeQuarantine()))
        .isEqualTo(new BlockMessage.QuarantinePurged(1, byteCount));
    assertThat(holder.directory.resolve("quarantine")).isEmptyDirectory();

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

  private Message checkBlock(int checksum) {
    return holder.sendRequest(
        new BlockMessage.CheckBlock(LEASE.jobId(), block.blockId(), checksum));
  }

  private void retireJob(Long... retainedBlockIds) {
    holder.getStorage().retireJob(LEASE.jobId(), List.of(retainedBlockIds));
  }
}
