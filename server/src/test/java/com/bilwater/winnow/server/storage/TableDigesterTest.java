package com.bilwater.winnow.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.result.DigestSink;
import com.bilwater.winnow.core.round.StackMemory;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.message.TaskWork.LocatedRun;
import com.bilwater.winnow.protocol.message.TaskWork.TableDigest;
import com.bilwater.winnow.server.storage.read.ReadSession;
import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import com.bilwater.winnow.server.worker.result.DigestCheckpoints;
import com.bilwater.winnow.server.worker.result.TableDigester;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resuming the digest of a table from that of its prefix. */
class TableDigesterTest extends StorageFixture {
  private static final int ROW_COUNT = 300_000;
  private static final int PREFIX_ROW_COUNT = 210_001;
  private static final List<Column> COLUMNS =
      List.of(new Column("row", ColumnType.INT64), new Column("hash", ColumnType.INT64));

  @ParameterizedTest
  @ValueSource(ints = {1 << 20, 16 << 20})
  void skipsThePrefixOnlyWhereItsStateIsKept(int memoryBytes) throws IOException {
    TestNode node = startNode();
    List<BlockInfo> blocks = writeBlocks(node, ROW_COUNT);
    LocatedRun prefix = locateRun(blocks, 0, PREFIX_ROW_COUNT, node);
    LocatedRun remainder = locateRun(blocks, PREFIX_ROW_COUNT, ROW_COUNT - PREFIX_ROW_COUNT, node);
    LocatedRun unreadablePrefix =
        locateRun(List.of(new BlockInfo(1, ROW_COUNT, 1, false)), 0, PREFIX_ROW_COUNT);
    DigestCheckpoints checkpoints = new DigestCheckpoints();

    assertThat(computeDigest(node, memoryBytes, checkpoints, prefix))
        .isEqualTo(hashText(PREFIX_ROW_COUNT));
    TableDigest expectedDigest = hashText(ROW_COUNT);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(computeDigest(node, memoryBytes, checkpoints, unreadablePrefix, remainder))
          .isEqualTo(expectedDigest);
    }
    assertThat(computeDigest(node, memoryBytes, new DigestCheckpoints(), prefix, remainder))
        .isEqualTo(expectedDigest);
  }

  @Test
  void finishesWithTheThreadsThatCouldStart() throws IOException {
    TestNode node = startNode();
    LocatedRun run = locateRun(writeBlocks(node, ROW_COUNT), 0, ROW_COUNT, node);
    var permits = new Semaphore(1);
    ThreadFactory threads =
        action -> {
          if (!permits.tryAcquire()) {
            throw new OutOfMemoryError("unable to create native thread");
          }
          return Thread.ofPlatform().daemon().unstarted(action);
        };

    try (ReadSession session = openSession(node)) {
      assertThat(
              TableDigester.computeDigest(
                  LEASE.jobId(),
                  new TaskWork.DigestTable(COLUMNS, List.of(run), true, 0, 0),
                  1 << 20,
                  session,
                  new StackMemory(allocateBuffer(16 << 20)),
                  new DigestCheckpoints(),
                  threads))
          .isEqualTo(hashText(ROW_COUNT));
    }
  }

  /** Each range of several threads opens its own streams, and waits for their round trips. */
  @Test
  void usesOneReaderIfTheCapAllowsOnlySmallRanges() {
    int rowCount = 2_000_000;
    LocatedRun run = locateRun(List.of(new BlockInfo(1, rowCount, 1, false)), 0, rowCount);
    var work = new TaskWork.DigestTable(COLUMNS, List.of(run), true, 0, 0);
    MemoryBudget budget = MemoryBudget.create(256 << 20, 1, true);
    long oneReaderBytes = TableDigester.getMemoryBytes(work, 1, budget);

    assertThat(TableDigester.getMemoryBytes(work, 20_000, budget)).isEqualTo(oneReaderBytes);
    assertThat(TableDigester.getMemoryBytes(work, 200_000, budget)).isGreaterThan(oneReaderBytes);
  }

  private static TableDigest computeDigest(
      TestNode node, int memoryBytes, DigestCheckpoints checkpoints, LocatedRun... runs) {
    try (ReadSession session = openSession(node)) {
      return TableDigester.computeDigest(
          LEASE.jobId(),
          new TaskWork.DigestTable(COLUMNS, List.of(runs), true, runs.length - 1, runs.length),
          1 << 20,
          session,
          new StackMemory(allocateBuffer(memoryBytes)),
          checkpoints);
    }
  }

  private static TableDigest hashText(int rowCount) {
    DigestSink digest = new DigestSink();
    digest.write("row,hash\n".getBytes(StandardCharsets.UTF_8));
    for (int row = 0; row < rowCount; row++) {
      digest.write((row + "," + Hashing.mixBits(row) + "\n").getBytes(StandardCharsets.UTF_8));
    }
    return new TableDigest(digest.finishDigest(), digest.getByteCount());
  }
}
