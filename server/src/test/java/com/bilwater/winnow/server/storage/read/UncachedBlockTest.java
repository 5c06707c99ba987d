package com.bilwater.winnow.server.storage.read;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.memory.NativeMemory;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage.PageRange;
import com.bilwater.winnow.server.storage.StorageFixture;
import com.bilwater.winnow.server.storage.TestNode;
import com.bilwater.winnow.server.storage.store.BlockDirectory;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.BlockStore;
import com.bilwater.winnow.server.storage.store.BlockVerifier;
import com.bilwater.winnow.server.storage.store.BufferPool;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The paths of a large worker that bypass the page cache. */
class UncachedBlockTest extends StorageFixture {
  private static final long SPARE_BYTES = 64 << 20;

  @Test
  void copiesBlocksOfAnySizeToAWorkerWithManyReplicas() throws IOException {
    TestNode source = startNode();
    TestNode target = startNode();
    source.restartStorage(Long.MAX_VALUE, SPARE_BYTES);
    target.restartStorage(Long.MAX_VALUE, SPARE_BYTES);
    for (int index = 0; index < 33; index++) {
      writeBlocks(target, 1);
    }

    for (int recordCount : List.of(1, 20_000, 131_072, 500_000)) {
      BlockInfo block = writeBlocks(source, recordCount).getFirst();

      assertThat(storeBlock(target, block, source).stored()).isTrue();
      assertThat(findFile(target, block)).hasSameBinaryContentAs(findFile(source, block));
    }
  }

  @Test
  void readsUnalignedRangesOfAnEvictedBlock() throws IOException {
    TestNode node = startNode();
    BlockInfo block = writeBlocks(node, 400_000).getFirst();
    byte[] fileBytes = Files.readAllBytes(findFile(node, block));
    BlockKey key = new BlockKey(LEASE.jobId(), block.blockId());
    BlockStore store = new BlockStore(new BlockDirectory(node.directory, Long.MAX_VALUE), node);
    requireNonNull(store.findBlock(key)).setEvictedAfterScans(true);
    BlockVerifier verifier =
        new BlockVerifier(
            store, new BufferPool(PageFormat.MAX_PAGE_BYTES, 1), BlockVerifier.SCRUB_INTERVAL);
    MemorySegment buffer = NativeMemory.allocateBuffer(1 << 20);
    ByteArrayOutputStream actual = new ByteArrayOutputStream();

    try (LocalPageReader reader = new LocalPageReader(store, verifier, key, block.checksum())) {
      for (long record = 0; record < block.recordCount(); ) {
        PageRange range =
            reader.selectPages(record, block.recordCount() - record, 1_300_000, Long.MAX_VALUE);
        for (long offset = 0; offset < range.byteCount(); ) {
          MemorySegment part = reader.readPart(range, offset, buffer);
          actual.writeBytes(part.toArray(JAVA_BYTE));
          offset += part.byteSize();
        }
        record = range.getEndRecord();
      }
    }

    // Only the trailer remains.
    assertThat(Arrays.mismatch(actual.toByteArray(), fileBytes))
        .isEqualTo(actual.size())
        .isGreaterThan(fileBytes.length - 4096);
  }

  private static Path findFile(TestNode node, BlockInfo block) throws IOException {
    String infix = "-" + Long.toHexString(block.blockId()) + "-";
    return node.listFiles().stream()
        .filter(file -> String.valueOf(file.getFileName()).contains(infix))
        .findFirst()
        .orElseThrow();
  }
}
