package com.bilwater.winnow.algorithms.msf;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A bitmap of dense slots that are known to be in one large component, shared by all views of a
 * {@link UnionFind}.
 *
 * <p>In most graphs nearly all heavy edges lie within that component. The bitmap is a 32nd of the
 * vertex table, so it rejects them without leaving the cache. Components only grow, and the
 * component is chosen once, so a stale bitmap is still correct. Threads refresh it in sweeps that
 * they share; between sweeps it is read-only, so that each core can cache it.
 */
final class GiantComponent {
  private static final int NO_SLOT = -1;
  private static final int SAMPLE_SIZE = 64;

  /** The component must have a third of the sampled vertices. */
  private static final int MAX_SAMPLES_PER_MEMBER = 3;

  /** An edge that only the table rejects costs as much as sweeping this many other slots. */
  private static final int SWEPT_SLOTS_PER_MISSED_EDGE = 12;

  private static final int SWEPT_WORDS_PER_STEP = EdgeBatch.MAX_CAPACITY / Integer.SIZE;

  private final MemorySegment bitmap;
  private final int wordCount;
  private final AtomicLong missedCount = new AtomicLong();
  private final AtomicLong memberCount = new AtomicLong();

  /** The first word that the current sweep has not reached. */
  private final AtomicInteger nextWord = new AtomicInteger();

  private volatile int memberSlot;

  GiantComponent(VertexTable vertices) {
    bitmap = vertices.getBitmap();
    wordCount = (int) (bitmap.byteSize() / Integer.BYTES);
    clear();
  }

  boolean isEmpty() {
    return memberSlot == NO_SLOT;
  }

  /** Returns a slot of the component, which is not empty. */
  int getMemberSlot() {
    return memberSlot;
  }

  void clear() {
    memberSlot = NO_SLOT;
    missedCount.set(0);
    memberCount.set(0);
    nextWord.set(wordCount);
  }

  /** Reads the word of the bitmap that has the bit of each of {@code count} slots. */
  void getWords(int[] slots, int count, int[] words) {
    for (int index = 0; index < count; index++) {
      words[index] = getWord(slots[index] >>> 5);
    }
  }

  private int getWord(int word) {
    return bitmap.get(JAVA_INT_UNALIGNED, (long) word * Integer.BYTES);
  }

  /**
   * Lists those of {@code count} consecutive slots that are not known to be members, and returns
   * their count. {@code firstSlot} is a multiple of 32.
   */
  int listOtherSlots(int firstSlot, int count, int[] slots) {
    int otherCount = 0;
    for (int offset = 0; offset < count; offset += Integer.SIZE) {
      int bits = ~getWord((firstSlot + offset) >>> 5);
      for (bits &= -1 >>> Math.max(0, offset + Integer.SIZE - count); bits != 0; bits &= bits - 1) {
        slots[otherCount++] = firstSlot + offset + Integer.numberOfTrailingZeros(bits);
      }
    }
    return otherCount;
  }

  /**
   * Notes that the vertex table rejected {@code edgeCount} edges that the bitmap did not. A sweep
   * starts once their cache misses have cost as much, and every caller takes part in it.
   */
  void recordMissedEdges(int edgeCount, UnionFind components) {
    if (wordCount > 0 && missedCount.addAndGet(edgeCount) > getSweepCost()) {
      startSweep(components);
    }
    while (nextWord.get() < wordCount) {
      int firstWord = nextWord.getAndAdd(SWEPT_WORDS_PER_STEP);
      int count = Math.min(SWEPT_WORDS_PER_STEP, wordCount - firstWord) * Integer.SIZE;
      if (count > 0) {
        sweepSlots(
            firstWord * Integer.SIZE, count, components.getVertices(), components.getScratch());
      }
    }
  }

  private long getSweepCost() {
    return Math.max(wordCount * 4L, (long) wordCount * Integer.SIZE - memberCount.get())
        / SWEPT_SLOTS_PER_MISSED_EDGE;
  }

  private synchronized void startSweep(UnionFind components) {
    if (missedCount.get() <= getSweepCost()) {
      return;
    }
    missedCount.set(0);
    if (isEmpty()) {
      int maxSlot = (int) Math.min(Integer.MAX_VALUE, (long) wordCount * Integer.SIZE);
      int[] roots = components.findSeenRoots(new SplittableRandom(0).ints(SAMPLE_SIZE, 0, maxSlot));
      Map.Entry<Integer, Integer> mode = UnionFind.findMostFrequentRoot(roots);
      if (MAX_SAMPLES_PER_MEMBER * mode.getValue() <= roots.length) {
        return;
      }
      bitmap.fill((byte) 0);
      memberSlot = mode.getKey();
    }
    addMember(components.findRoot(memberSlot), 1);
    nextWord.set(0);
  }

  /** Adds the slots whose parents are members. Most parents precede their children. */
  private void sweepSlots(int firstSlot, int count, VertexTable vertices, int[][] scratch) {
    int[] slots = scratch[0];
    int[] parents = scratch[1];
    int[] words = scratch[2];
    int otherCount = listOtherSlots(firstSlot, count, slots);
    vertices.getValues(slots, otherCount, parents);
    findParents(slots, otherCount, parents);
    getWords(parents, otherCount, words);
    memberCount.addAndGet(addChildren(slots, parents, words, otherCount));
  }

  private static void findParents(int[] slots, int count, int[] values) {
    for (int index = 0; index < count; index++) {
      values[index] = UnionFind.getParent(slots[index], values[index]);
    }
  }

  private int addChildren(int[] slots, int[] parents, int[] parentWords, int count) {
    int addedCount = 0;
    for (int index = 0; index < count; index++) {
      int bit = (parentWords[index] >>> parents[index]) & 1;
      addMember(slots[index], bit);
      addedCount += bit;
    }
    return addedCount;
  }

  /** Not atomic: a lost update only leaves a member unknown. */
  private void addMember(int slot, int bit) {
    bitmap.set(
        JAVA_INT_UNALIGNED,
        (long) (slot >>> 5) * Integer.BYTES,
        getWord(slot >>> 5) | (bit << slot));
  }
}
