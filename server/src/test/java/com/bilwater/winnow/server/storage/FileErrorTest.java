package com.bilwater.winnow.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.server.storage.store.BlockDirectory;
import com.bilwater.winnow.server.storage.store.BlockStore;
import com.bilwater.winnow.server.storage.store.BlockSyncer;
import com.bilwater.winnow.server.storage.store.StoredBlock;
import com.bilwater.winnow.server.storage.write.TaskOutputWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Errors of the operating system, which say nothing about a file's content. */
class FileErrorTest extends StorageFixture {
  @TempDir private Path otherDirectory;
  private TestNode holder;
  private BlockInfo block;
  private Path file;

  @BeforeEach
  void storeDurableBlock() throws IOException {
    maxBlockRecords = 200_000;
    holder = startNode();
    block = writeBlocks(holder, 200_000).getFirst();
    assertThat(storeBlock(holder, block).stored()).isTrue();
    file = holder.listFiles().getFirst();
  }

  @Test
  void keepsAnIntactReplicaThatIsReportedLost() {
    List<Long> blockIds = List.of(block.blockId());
    assertThat(
            holder.sendRequest(
                new BlockMessage.DeleteBlocks(LEASE, blockIds, blockIds, Long.MAX_VALUE)))
        .isEqualTo(new BlockMessage.BlockList(List.of(block), Set.copyOf(blockIds)));

    holder.sendRequest(
        new BlockMessage.DeleteBlocks(LEASE, blockIds, List.of(), Long.MAX_VALUE - 1));
    assertThat(holder.listBlocks()).containsExactly(block);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAFileThatCannotBeOpenedAndRestoresItLater(boolean restarting) throws IOException {
    Path movedFile = Files.move(file, otherDirectory.resolve("block"));
    Files.createSymbolicLink(file, file);
    if (restarting) {
      holder.restartStorage(Long.MAX_VALUE);
    }
    assertFailure(
        holder.sendRequest(
            new BlockMessage.VerifyBlock(LEASE.jobId(), block.blockId(), block.checksum())),
        ErrorCode.BLOCK_UNAVAILABLE);
    holder.getStorage().scanFiles();
    assertThat(holder.listBlocks()).isEmpty();
    assertThat(holder.getStorage().getDamagedJobIds()).containsExactly(LEASE.jobId());
    assertThat(holder.sendRequest(new BlockMessage.ListBlocks(LEASE)))
        .isEqualTo(
            new BlockMessage.BlockList(
                List.of(),
                Set.of(),
                Set.of(block.blockId()),
                Map.of(block.blockId(), restarting ? 0 : block.recordCount())));
    long damageCount = holder.getStorage().getDamageCount();

    Files.delete(file);
    Files.move(movedFile, file);
    holder.getStorage().scanFiles();
    assertThat(holder.listBlocks()).containsExactly(block);
    assertThat(holder.getStorage().getDamageCount()).isGreaterThan(damageCount);
    assertThat(holder.getStorage().getStoredBytes()).isEqualTo(block.byteCount());
  }

  @Test
  void rewritesARecoveredFileWhoseFsyncFailed() throws IOException {
    byte[] content = Files.readAllBytes(file);
    FileTime writeTime = FileTime.fromMillis(0);
    Files.setLastModifiedTime(file, writeTime);
    var store = new BlockStore(new BlockDirectory(holder.directory, Long.MAX_VALUE), holder);
    StoredBlock recovered = store.getBlocks().getFirst();
    recovered.markVerified(block.checksum());
    AtomicInteger syncCount = new AtomicInteger();
    try (var syncer =
        new BlockSyncer(
            store,
            1,
            _ -> {
              if (syncCount.incrementAndGet() == 1) {
                throw new IOException("Input/output error");
              }
            })) {
      assertThatThrownBy(syncer.syncBlock(recovered)::join)
          .hasMessageContaining("Input/output error");
      assertThat(store.getBlocks()).containsExactly(recovered);
      assertThat(recovered.isDurable()).isFalse();

      syncer.syncBlock(recovered).join();
    }
    assertThat(Files.getLastModifiedTime(file)).isGreaterThan(writeTime);
    assertThat(file).hasBinaryContent(content);
    assertThat(recovered.isVerified()).isFalse();
  }

  @Test
  void retriesAFailedDeletion() throws IOException {
    Files.delete(file);
    Path entry = Files.createDirectories(file.resolve("entry"));
    holder.getStorage().retireJob(LEASE.jobId(), List.of());
    holder.getStorage().scanFiles();
    assertThat(file).exists();

    Files.delete(entry);
    holder.getStorage().scanFiles();
    assertThat(holder.listFiles()).isEmpty();
    assertThat(holder.getStorage().getStoredBytes()).isZero();
  }

  @ParameterizedTest(name = "unreadable={0}")
  @ValueSource(booleans = {false, true})
  void reportsTheRecordsThatADeletionLeavesUntilTheFileIsGone(boolean unreadable)
      throws IOException {
    Files.delete(file);
    Path entry = Files.createDirectories(file.resolve("x".repeat(100)));
    List<Long> blockIds = List.of(block.blockId());
    if (unreadable) {
      assertFailure(
          holder.sendRequest(
              new BlockMessage.VerifyBlock(LEASE.jobId(), block.blockId(), block.checksum())),
          ErrorCode.BLOCK_UNAVAILABLE);
    }
    var listing = new BlockMessage.ListBlocks(LEASE);
    for (BlockMessage request :
        List.of(
            new BlockMessage.DeleteBlocks(
                LEASE, blockIds, unreadable ? blockIds : List.of(), Long.MAX_VALUE),
            listing)) {
      assertThat(holder.sendRequest(request))
          .hasFieldOrPropertyWithValue(
              "unusableRecordsByBlockId", Map.of(block.blockId(), block.recordCount()));
    }
    long damageCount = holder.getStorage().getDamageCount();

    Files.delete(entry);
    Files.delete(file);
    holder.getStorage().scanFiles();
    holder.getStorage().scanFiles();
    assertThat(holder.sendRequest(listing))
        .hasFieldOrPropertyWithValue("unusableRecordsByBlockId", Map.of());
    assertThat(holder.getStorage().getDamageCount()).isEqualTo(damageCount + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "ROUND_RECORDS, false",
    "ROUND_RECORDS, true",
    "ROUND_STATE, false",
    "ROUND_STATE, true"
  })
  void reportsTheCappedRecordsOfAnIncompleteFileThatCannotBeDeleted(OutputKind kind, boolean remote)
      throws IOException {
    TestNode target = startNode();
    int recordCount = 190_000;
    try (TaskOutputWriter output = openOutput(remote ? holder : target, target)) {
      writeRecords(output.startRun(kind, 0), 0, recordCount, 4096);
      Path incompleteFile = target.listFiles().getFirst();
      Files.delete(incompleteFile);
      Files.createDirectories(incompleteFile.resolve("entry"));

      // The listing of a successor driver aborts the writer.
      var request = new BlockMessage.ListBlocks(new JobLease(LEASE.jobId(), LEASE.epoch() + 1));
      var listing = (BlockMessage.BlockList) target.sendRequest(request);

      assertThat(listing.blocks()).isEmpty();
      assertThat(listing.unusableRecordsByBlockId().values())
          .singleElement(InstanceOfAssertFactories.LONG)
          .isBetween(kind.isCapped() ? recordCount / 2L : 0, kind.isCapped() ? recordCount : 0L);
    }
  }

  @Test
  void restoresTheFilesOfADirectoryThatWasAbsent() throws IOException {
    Path movedDirectory = Files.move(holder.directory, directory.resolve("detached"));
    holder.getStorage().scanFiles();
    assertThat(holder.listBlocks()).isEmpty();

    Files.move(movedDirectory, holder.directory);
    holder.getStorage().scanFiles();
    assertThat(holder.listBlocks()).containsExactly(block);
    assertThat(holder.getStorage().getStoredBytes()).isEqualTo(block.byteCount());
  }

  @Test
  void retriesADeletionFromADirectoryThatWasAbsent() throws IOException {
    Path movedDirectory = Files.move(holder.directory, directory.resolve("detached"));
    holder.getStorage().retireJob(LEASE.jobId(), List.of());
    holder.getStorage().scanFiles();
    Files.move(movedDirectory, holder.directory);
    assertThat(file).exists();

    holder.getStorage().scanFiles();
    assertThat(holder.listFiles()).isEmpty();
    assertThat(holder.getStorage().getStoredBytes()).isZero();
  }

  @ParameterizedTest(name = "directoryAbsent={0}")
  @ValueSource(booleans = {false, true})
  void listsAnAbsentFileAsUnreadableUntilItsAbsenceIsConfirmed(boolean directoryAbsent)
      throws IOException {
    Files.move(directoryAbsent ? holder.directory : file, directory.resolve("detached"));
    holder.getStorage().scanFiles();
    holder.getStorage().scanFiles();

    assertThat(holder.listBlocks()).isEmpty();
    assertThat(holder.sendRequest(new BlockMessage.ListBlocks(LEASE)))
        .hasFieldOrPropertyWithValue(
            "unreadableIds", directoryAbsent ? Set.of(block.blockId()) : Set.of());
  }

  @Test
  void listsAFileAsUnreadableWhileAnotherDirectoryHidesIt() throws IOException {
    Files.move(holder.directory, directory.resolve("detached"));
    Files.createDirectory(holder.directory);
    holder.getStorage().scanFiles();
    holder.getStorage().scanFiles();

    assertThat(holder.listBlocks()).isEmpty();
    assertThat(holder.sendRequest(new BlockMessage.ListBlocks(LEASE)))
        .hasFieldOrPropertyWithValue("unreadableIds", Set.of(block.blockId()));
  }

  @Test
  void chargesNoSpaceForAnAbsentFileUntilItReturns() throws IOException {
    Path movedFile = Files.move(file, otherDirectory.resolve("block"));
    holder.getStorage().scanFiles();
    holder.getStorage().scanFiles();
    assertThat(holder.getStorage().getStoredBytes()).isZero();

    Files.move(movedFile, file);
    holder.getStorage().scanFiles();
    assertThat(holder.listBlocks()).containsExactly(block);
    assertThat(holder.getStorage().getStoredBytes()).isEqualTo(block.byteCount());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  void keepsTheOlderFileOfABlockUntilTheNewerOneIsVerified(boolean corrupt) throws Exception {
    byte[] content = Files.readAllBytes(file);
    byte[] newerContent = content.clone();
    newerContent[content.length / 2] ^= (byte) (corrupt ? 1 : 0);
    Path newerFile =
        Path.of(file.toString().replaceFirst("-\\d+\\.block$", "-9999999999999.block"));
    Files.write(newerFile, newerContent);
    holder.restartStorage(Long.MAX_VALUE);
    assertThat(holder.listFiles()).contains(file);

    while (holder.listFiles().size() > 1 || !storeBlock(holder, block).stored()) {
      holder.getStorage().scanFiles();
      Thread.sleep(10);
    }
    assertThat(holder.listFiles()).containsExactly(corrupt ? file : newerFile);
    assertThat(holder.listFiles().getFirst()).hasBinaryContent(content);
  }
}
