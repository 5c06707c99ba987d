package com.bilwater.winnow.algorithms.names;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.testing.CheckedTaskMemory;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NameTableTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 40})
  void spreadsIdsOfANarrowRangeOverAllSlots(int strideBits) {
    NameTable.Size size = new NameTable.Size(14, 1024);
    int[] idCounts = new int[16];
    try (CheckedTaskMemory memory =
        new CheckedTaskMemory(Arena.ofConfined(), size.getRequiredBytes(), 1)) {
      NameTable table = new NameTable(memory, size);
      table.clearEntries(0);
      long[] ids = LongStream.range(0, 8000).map(index -> index << strideBits).toArray();
      assertThat(table.addIds(ids.clone(), ids.length)).isTrue();
      long[] slots = new long[ids.length];
      table.findIdSlots(ids, ids.length, slots);
      for (long slot : slots) {
        idCounts[(int) (slot >>> 10) % idCounts.length]++;
      }
    }

    assertThat(Arrays.stream(idCounts).boxed()).allMatch(count -> count > 400 && count < 600);
  }
}
