package com.bilwater.winnow.algorithms.msf;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VertexBitmapTest {
  private static final int CHECKED_SLOT_COUNT = 20_000;

  /** The larger bitmap has a summary, whose last word is incomplete. */
  @ParameterizedTest
  @ValueSource(ints = {CHECKED_SLOT_COUNT, 17_000_037})
  void returnsTheExactBitsWithAStaleAndACurrentSummary(int slotCount) {
    VertexBitmap bitmap =
        new VertexBitmap(
            MemorySegment.ofArray(new byte[(int) VertexBitmap.getRequiredBytes(slotCount)]),
            slotCount);
    int[] slots = IntStream.range(slotCount - CHECKED_SLOT_COUNT, slotCount).toArray();
    BitSet expected = new BitSet();
    new SplittableRandom(1)
        .ints(CHECKED_SLOT_COUNT / 20, slots[0], slotCount)
        .forEach(expected::set);
    int[] clearedSlots = IntStream.of(slots).filter(slot -> !expected.get(slot)).toArray();
    int[] expectedBits = IntStream.of(slots).map(slot -> expected.get(slot) ? 1 : 0).toArray();

    bitmap.setAllBits();
    bitmap.clearBits(clearedSlots, clearedSlots.length);
    assertThat(getBits(bitmap, slots)).isEqualTo(expectedBits);

    bitmap.summarizeWords(0, bitmap.getWordCount());
    assertThat(getBits(bitmap, slots)).isEqualTo(expectedBits);
  }

  private static int[] getBits(VertexBitmap bitmap, int[] slots) {
    int[] bits = new int[slots.length];
    bitmap.getBits(slots, slots.length, bits, 0, new int[slots.length]);
    return bits;
  }
}
