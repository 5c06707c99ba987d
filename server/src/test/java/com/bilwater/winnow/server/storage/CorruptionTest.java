package com.bilwater.winnow.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreOutcome;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.server.storage.store.BlockDirectory;
import com.bilwater.winnow.server.storage.store.BlockStore;
import com.bilwater.winnow.server.storage.store.BlockVerifier;
import com.bilwater.winnow.server.storage.store.BufferPool;
import com.bilwater.winnow.server.storage.store.StoredBlock;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CorruptionTest extends StorageFixture {
  private TestNode damaged;
  private TestNode intact;
  private List<BlockInfo> blocks;
  private ReplicaFailure expectedFailure;

  enum Damage {
    DELETED,
    EMPTY,
    TRUNCATED,
    EXTENDED,
    FLIPPED_PAGE_BIT,
    FLIPPED_PAGE_LENGTH_BIT,
    FLIPPED_INDEX_BIT,
    ZEROED_SECTOR,
    SWAPPED_PAGES,
    OTHER_BLOCK
  }

  @BeforeEach
  void storeTwoReplicas() throws IOException {
    damaged = startNode();
    intact = startNode();
    blocks = writeBlocks(intact, 200_000);
    storeBlock(damaged, blocks.getFirst(), intact);
    expectedFailure = new ReplicaFailure(blocks.getFirst().blockId(), damaged.getAddress(), true);
  }

  @ParameterizedTest
  @EnumSource
  void localReaderDiscardsTheReplicaAndUsesAnother(Damage damage) throws IOException {
    applyDamage(damage);

    assertThat(readRun(damaged, locateStream(blocks, damaged, intact)))
        .containsExactly(expectedFailure);
    assertReplicaDiscarded();
  }

  @ParameterizedTest
  @EnumSource
  void remoteReaderMakesTheHolderDiscardTheReplica(Damage damage) throws IOException {
    applyDamage(damage);

    assertThat(readRun(startNode(), locateStream(blocks, damaged, intact)))
        .containsExactly(expectedFailure);
    assertReplicaDiscarded();
  }

  @ParameterizedTest
  @EnumSource
  void copyResumesOnAnIntactSource(Damage damage) throws IOException {
    applyDamage(damage);
    TestNode target = startNode();

    assertThat(storeBlock(target, blocks.getFirst(), damaged, intact))
        .isEqualTo(new StoreOutcome(true, List.of(expectedFailure)));
    assertThat(target.listFiles().getFirst()).hasSameBinaryContentAs(intact.listFiles().getFirst());
    assertReplicaDiscarded();
  }

  @ParameterizedTest
  @EnumSource
  void restartedWorkerNeverConfirmsADamagedReplica(Damage damage) throws IOException {
    applyDamage(damage);
    damaged.restartStorage(Long.MAX_VALUE);

    assertThat(storeBlock(damaged, blocks.getFirst()).stored()).isFalse();
    assertThat(damaged.listBlocks()).isEmpty();
    assertThat(storeBlock(damaged, blocks.getFirst(), intact).stored()).isTrue();
    assertThat(readRun(damaged, locateStream(blocks, damaged))).isEmpty();
  }

  @Test
  void readsAFileOnlyOnceForItsChecksum() throws IOException {
    BlockInfo block = blocks.getFirst();
    var check = new BlockMessage.CheckBlock(LEASE.jobId(), block.blockId(), block.checksum());
    var expectedReply = new BlockMessage.BlockVerified(block.checksum());
    damaged.restartStorage(Long.MAX_VALUE);
    assertThat(damaged.sendRequest(check)).isEqualTo(expectedReply);

    applyDamage(Damage.FLIPPED_PAGE_BIT);

    assertThat(damaged.sendRequest(check)).isEqualTo(expectedReply);
    assertFailure(
        damaged.sendRequest(
            new BlockMessage.VerifyBlock(LEASE.jobId(), block.blockId(), block.checksum())),
        ErrorCode.BLOCK_UNAVAILABLE);
  }

  @Test
  void restartRecoversIntactBlocksAndLeavesOtherFiles() throws IOException {
    Path unrelatedFile = Files.writeString(intact.directory.resolve("notes.txt"), "text");
    intact.restartStorage(Long.MAX_VALUE);

    assertThat(intact.listBlocks()).isEqualTo(blocks);
    assertThat(intact.getStorage().getStoredBytes()).isEqualTo(blocks.getFirst().byteCount());
    assertThat(readRun(intact, locateStream(blocks, intact))).isEmpty();
    assertThat(unrelatedFile).exists();
  }

  @Test
  void restartRefusesAndKeepsAFileOfAnotherVersion() throws IOException {
    Path file = damaged.listFiles().getFirst();
    byte[] bytes = Files.readAllBytes(file);
    MemorySegment content = MemorySegment.ofArray(bytes);
    int trailerBytes = content.get(PageFormat.INT32, bytes.length - 16);
    content.set(PageFormat.INT32, bytes.length - 12, 2);
    int checksum =
        PageFormat.computeChecksum(content.asSlice(bytes.length - trailerBytes, trailerBytes - 4));
    content.set(PageFormat.INT32, bytes.length - 4, checksum);
    Files.write(file, bytes);

    assertThrowsCode(ErrorCode.INCOMPATIBLE_VERSION, () -> damaged.restartStorage(Long.MAX_VALUE));
    assertThat(file).exists();
  }

  @Test
  @Timeout(60)
  void scrubReportsDamageToAVerifiedBlockThatNobodyReads() throws Exception {
    var store = new BlockStore(new BlockDirectory(damaged.directory, Long.MAX_VALUE), damaged);
    try (var verifier =
        new BlockVerifier(
            store, new BufferPool(PageFormat.MAX_PAGE_BYTES, 1), Duration.ofMillis(10))) {
      verifier.awaitRecovery(Duration.ofMinutes(1));
      assertThat(store.getBlocks()).singleElement().matches(StoredBlock::isVerified);
      applyDamage(Damage.FLIPPED_PAGE_BIT);
      while (store.getDamagedJobIds().isEmpty()) {
        Thread.sleep(10);
      }
    }
    assertThat(store.getDamagedJobIds()).containsExactly(LEASE.jobId());
    assertThat(store.getBlocks()).isEmpty();
  }

  /** Each inventory makes this call, and a large disk is verified for minutes. */
  @Test
  @Timeout(60)
  void waitsForAnUnfinishedVerificationShareOneDeadline() throws Exception {
    var store = new BlockStore(new BlockDirectory(damaged.directory, Long.MAX_VALUE), damaged);
    var buffers = new BufferPool(PageFormat.MAX_PAGE_BYTES, 1);
    try (var _ = buffers.acquireBuffer();
        var verifier = new BlockVerifier(store, buffers, BlockVerifier.SCRUB_INTERVAL)) {
      for (int count = 0; count < 1000; count++) {
        verifier.awaitRecovery(Duration.ofMillis(100));
      }
      assertThat(store.getBlocks()).singleElement().matches(block -> !block.isVerified());
    }
  }

  @Test
  void unreadableReplicaIsNotCountedAndIsKeptUntilItsJobIsDeleted() throws IOException {
    // Opening a directory succeeds, and reading it fails.
    Path file = damaged.listFiles().getFirst();
    Files.delete(file);
    Path entry = Files.createDirectories(file.resolve("x".repeat(100)));

    assertThat(readRun(damaged, locateStream(blocks, damaged, intact)))
        .containsExactly(expectedFailure);
    Files.delete(entry);
    damaged.getStorage().retireJob(LEASE.jobId(), List.of(blocks.getFirst().blockId()));
    assertThat(damaged.listBlocks()).isEmpty();
    assertThat(file).exists();

    damaged.getStorage().retireJob(LEASE.jobId(), List.of());
    assertReplicaDiscarded();
  }

  @Test
  void restartSkipsAnUnreadableFileAndDeletesItWithItsJob() throws IOException {
    Path file = damaged.listFiles().getFirst();
    Files.delete(file);
    Path entry = Files.createDirectories(file.resolve("x".repeat(100)));
    damaged.restartStorage(Long.MAX_VALUE);

    assertThat(damaged.listBlocks()).isEmpty();
    assertThat(storeBlock(damaged, blocks.getFirst(), intact).stored()).isTrue();
    assertThat(file).exists();

    Files.delete(entry);
    damaged.getStorage().retireJob(LEASE.jobId(), List.of());
    assertReplicaDiscarded();
  }

  @Test
  void deletesAnUnreadableFileUnlessItIsTheLastReplica() throws IOException {
    Path file = damaged.listFiles().getFirst();
    Files.delete(file);
    Path entry = Files.createDirectories(file.resolve("x".repeat(100)));
    readRun(damaged, locateStream(blocks, damaged, intact));
    Files.delete(entry);
    List<Long> blockIds = List.of(blocks.getFirst().blockId());

    damaged.sendRequest(new BlockMessage.DeleteBlocks(LEASE, blockIds, blockIds, 1));
    assertThat(file).exists();
    damaged.sendRequest(new BlockMessage.DeleteBlocks(LEASE, blockIds, List.of(), 2));
    assertReplicaDiscarded();
  }

  @Test
  void verifiesTheDurableReplicasOfAJobInSeveralRequests() throws IOException {
    applyDamage(Damage.FLIPPED_PAGE_BIT);
    BlockInfo laterBlock = writeBlocks(damaged, 10).getFirst();
    storeBlock(damaged, laterBlock);
    writeBlocks(damaged, 10);

    var first = new BlockMessage.VerifyReplicas(LEASE.jobId(), laterBlock.blockId());
    assertThat(damaged.sendRequest(first))
        .usingRecursiveComparison()
        .ignoringFields("nextBlockIdLimit")
        .isEqualTo(new BlockMessage.ReplicasVerified(0, 1, 0, 1));
    var all = new BlockMessage.VerifyReplicas(LEASE.jobId(), Long.MAX_VALUE);
    assertThat(((BlockMessage.ReplicasVerified) damaged.sendRequest(all)).intactReplicaCount())
        .isEqualTo(1);

    var store = new BlockStore(new BlockDirectory(intact.directory, Long.MAX_VALUE), intact);
    try (var verifier =
        new BlockVerifier(
            store, new BufferPool(PageFormat.MAX_PAGE_BYTES, 1), BlockVerifier.SCRUB_INTERVAL)) {
      assertThat(verifier.verifyReplicas(all, Duration.ZERO))
          .isEqualTo(new BlockMessage.ReplicasVerified(1, 0, blocks.getFirst().blockId(), 0));
    }
  }

  @Test
  void verificationReturnsEqualChecksumsOnlyForEqualContents() {
    long blockId = blocks.getFirst().blockId();
    var copyRequest =
        new BlockMessage.VerifyBlock(LEASE.jobId(), blockId, BlockInfo.UNKNOWN_CHECKSUM);
    assertThat(damaged.sendRequest(copyRequest))
        .isInstanceOf(BlockMessage.BlockVerified.class)
        .isEqualTo(intact.sendRequest(copyRequest));

    intact.sendRequest(new BlockMessage.PutRawBlock(LEASE, blockId + 100, new byte[] {1}));
    damaged.sendRequest(new BlockMessage.PutRawBlock(LEASE, blockId + 100, new byte[] {2}));
    var foreignRequest =
        new BlockMessage.VerifyBlock(LEASE.jobId(), blockId + 100, BlockInfo.UNKNOWN_CHECKSUM);
    assertThat((BlockMessage.BlockVerified) damaged.sendRequest(foreignRequest))
        .isNotEqualTo((BlockMessage.BlockVerified) intact.sendRequest(foreignRequest));
  }

  private void assertReplicaDiscarded() throws IOException {
    assertThat(damaged.listBlocks()).isEmpty();
    assertThat(damaged.listFiles()).isEmpty();
    assertThat(damaged.getStorage().getDamagedJobIds()).containsExactly(LEASE.jobId());
  }

  private void applyDamage(Damage damage) throws IOException {
    Path file = damaged.listFiles().getFirst();
    byte[] bytes = Files.readAllBytes(file);
    int middle = bytes.length / 2;
    switch (damage) {
      case DELETED -> {
        Files.delete(file);
        return;
      }
      case EMPTY -> bytes = new byte[0];
      case TRUNCATED -> bytes = Arrays.copyOf(bytes, bytes.length - 1);
      case EXTENDED -> bytes = Arrays.copyOf(bytes, bytes.length + 4096);
      case FLIPPED_PAGE_BIT -> bytes[middle] ^= 1;
      case FLIPPED_PAGE_LENGTH_BIT -> bytes[7] ^= 1;
      case FLIPPED_INDEX_BIT -> bytes[bytes.length - 60] ^= 1;
      case ZEROED_SECTOR -> Arrays.fill(bytes, middle, middle + 4096, (byte) 0);
      case SWAPPED_PAGES -> {
        int pageBytes = PageFormat.getByteCount(MemorySegment.ofArray(bytes), 0);
        byte[] original = bytes.clone();
        System.arraycopy(original, 0, bytes, pageBytes, pageBytes);
        System.arraycopy(original, pageBytes, bytes, 0, pageBytes);
      }
      case OTHER_BLOCK -> {
        TestNode other = startNode();
        writeBlocks(other, 200_000);
        bytes = Files.readAllBytes(other.listFiles().getFirst());
      }
    }
    Files.write(file, bytes);
  }
}
