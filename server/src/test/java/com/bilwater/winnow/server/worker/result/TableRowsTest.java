package com.bilwater.winnow.server.worker.result;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.BlockSlice;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableRowsTest {
  @Test
  void selectsARowRangeAcrossSlices() {
    List<BlockSlice> slices =
        List.of(
            createSlice(1, 0, 10),
            createSlice(2, 5, 10),
            createSlice(3, 7, 10),
            createSlice(4, 0, 10));

    assertThat(new TableRows(slices).selectRows(12, 11, 0).getFirst().slices())
        .containsExactly(createSlice(2, 7, 8), createSlice(3, 7, 3));
    assertThat(new TableRows(slices).selectRows(0, 40, 0).getFirst().slices()).isEqualTo(slices);
    assertThat(new TableRows(List.of()).selectRows(0, 0, 0)).isEmpty();
  }

  @Test
  void skipsEmptySlicesAtTheEndsOfARange() {
    List<BlockSlice> slices =
        List.of(
            createSlice(1, 0, 0),
            createSlice(2, 0, 0),
            createSlice(3, 0, 10),
            createSlice(4, 0, 0));

    assertThat(new TableRows(slices).selectRows(0, 10, 0).getFirst().slices())
        .containsExactly(createSlice(3, 0, 10));
    assertThat(new TableRows(slices).selectRows(10, 0, 0)).isEmpty();
  }

  private static BlockSlice createSlice(long blockId, long firstRecord, long recordCount) {
    return new BlockSlice(
        blockId, firstRecord, recordCount, List.of("worker-" + blockId), (int) blockId);
  }
}
