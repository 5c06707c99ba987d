package com.bilwater.winnow.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.server.GoldenFiles;
import com.bilwater.winnow.server.storage.read.ReadSession;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockFormatTest extends StorageFixture {
  private static final int ROW_COUNT = 32;

  @Test
  void recoversAndReadsVersion1() throws IOException {
    RecordBatch batch =
        new RecordBatch(
            List.of(
                ColumnType.INT64,
                ColumnType.INT64,
                ColumnType.FLOAT64,
                ColumnType.FLOAT64,
                ColumnType.STRING));
    TestNode node = startNode();
    byte[] bytes = GoldenFiles.readBytes("block-v1");
    Files.write(node.directory.resolve("job7-100000001-1.block"), bytes);
    node.restartStorage(Long.MAX_VALUE);

    // Catalogs store the checksum, so its definition is part of the format.
    assertThat(node.listBlocks())
        .containsExactly(new BlockInfo(0x100000001L, ROW_COUNT, bytes.length, true, 356751883));
    try (ReadSession session = openSession(node)) {
      session
          .openRuns(
              List.of(locateStream(node.listBlocks(), node)),
              allocateBuffer(1 << 20),
              Long.MAX_VALUE)
          .readBatch(batch);
    }
    assertThat(batch.getRowCount()).isEqualTo(ROW_COUNT);
    StringColumn names = batch.getStrings(4);
    for (int row = 0; row < ROW_COUNT; row++) {
      assertThat(batch.getLongs(0)[row]).isEqualTo(1001L * row + row % 3);
      assertThat(batch.getLongs(1)[row]).isEqualTo(Hashing.mixBits(row));
      assertThat(batch.getDoubles(2)[row]).isEqualTo(row == 5 ? Math.PI : (row * 37 % 100) / 100.0);
      assertThat(batch.getDoubles(3)[row]).isEqualTo(Math.sqrt(row));
      assertThat(new String(names.getBytes(), names.getOffset(row), names.getLength(row), UTF_8))
          .isEqualTo("site-" + row);
    }
  }
}
