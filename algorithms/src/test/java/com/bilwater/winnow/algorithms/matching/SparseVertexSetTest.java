package com.bilwater.winnow.algorithms.matching;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.graph.HashInverse;
import com.bilwater.winnow.algorithms.testing.CheckedTaskMemory;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.core.hash.Hashing;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SparseVertexSetTest {
  private static final long HASH_KEY = 42;

  private static boolean containsId(VertexSet vertices, long id) {
    byte[] flags = new byte[1];
    vertices.flagAbsentIds(new long[] {id}, 1, flags);
    return (flags[0] & 1) == 0;
  }

  private static long[] insertAndList(long[] ids, long capacity, long absentId) {
    try (CheckedTaskMemory memory = new CheckedTaskMemory(Arena.ofConfined(), 1 << 20, 0)) {
      VertexSet vertices = new SparseVertexSet(memory, capacity, HASH_KEY);
      for (long id : ids) {
        assertFalse(containsId(vertices, id));
        vertices.addIds(new long[] {id, id}, 2);
      }
      assertTrue(Arrays.stream(ids).allMatch(id -> containsId(vertices, id)));
      assertFalse(containsId(vertices, absentId));
      assertEquals(ids.length, vertices.countMembers());
      RecordTable table = new RecordTable(VertexSet.ID_TYPES);
      vertices.writeIds(table::appendBatch);
      return table.getLongs(0);
    }
  }

  @Test
  void orderIsIndependentOfInsertionAndCapacityForExtremeHashesToo() {
    long[] ids =
        LongStream.concat(
                LongStream.of(-1, -2, 0, Long.MIN_VALUE, Long.MAX_VALUE),
                new SplittableRandom(1).longs(10_000))
            .map(hash -> HashInverse.invertHash(HASH_KEY, hash))
            .toArray();
    assertEquals(-1, Hashing.hashLong(HASH_KEY, ids[0]));
    long[] sortedIds = Arrays.stream(ids).sorted().toArray();
    long[] listed = insertAndList(ids, ids.length, 5);
    assertArrayEquals(listed, insertAndList(sortedIds, 3L * ids.length, 6));
    assertArrayEquals(sortedIds, Arrays.stream(listed).sorted().toArray());
  }
}
