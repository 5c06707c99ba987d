package com.bilwater.winnow.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of a release before 3.0.0, which do not name their catalog. */
class BlockQuarantineTest extends StorageFixture {
  private TestNode holder;
  private BlockInfo block;

  @BeforeEach
  void storeLegacyBlock() throws IOException {
    holder = startNode();
    block = writeBlocks(holder, 1_000).getFirst();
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
    assertThat(holder.getStorage().hasConfirmedJob()).isFalse();
    assertThat(holder.getStorage().getHighestJobId()).isEqualTo(LEASE.jobId());

    holder.restartStorage(Long.MAX_VALUE);

    assertThat(holder.listBlocks()).containsExactly(block);
  }

  @Test
  void offersTheFileToTheNextCatalogWithoutARestart() {
    retireJob();
    assertThat(holder.getStorage().getStoredBytes()).isZero();

    holder.getStorage().releaseQuarantine();
    holder.getStorage().scanFiles();

    assertThat(holder.listBlocks()).containsExactly(block);
    assertThat(holder.getStorage().getStoredBytes()).isEqualTo(block.byteCount());
  }

  @Test
  void deletesTheFileOfAResultThatTheCatalogHasListed() throws IOException {
    retireJob(block.blockId());
    assertThat(holder.getStorage().hasConfirmedJob()).isTrue();

    retireJob();

    assertThat(holder.listFiles()).isEmpty();
  }

  @Test
  void evictsTheFileForAWriteThatNeedsItsSpace() throws IOException {
    retireJob();
    assertThat(holder.directory.resolve("quarantine")).isNotEmptyDirectory();
    assertThat(holder.getStorage().getFreeBytes()).isEqualTo(block.byteCount());

    List<BlockInfo> newBlocks = writeBlocks(holder, 500);

    holder.restartStorage(Long.MAX_VALUE);
    assertThat(holder.listBlocks()).isEqualTo(newBlocks);
  }

  private void retireJob(Long... retainedBlockIds) {
    holder.getStorage().retireJob(LEASE.jobId(), List.of(retainedBlockIds));
  }
}
