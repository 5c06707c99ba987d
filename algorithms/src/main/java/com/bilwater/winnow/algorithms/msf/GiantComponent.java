package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/**
 * A bitmap of the dense slots that are not known to be in one large component, shared by all views
 * of a {@link UnionFind}.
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

  /** A bitmap that exceeds the cache misses as the table does, so it must reject most edges. */
  private static final int MIN_SUMMARIZED_MEMBER_SAMPLES = SAMPLE_SIZE * 7 / 8;

  /** An edge that only the table rejects costs as much as sweeping this many other slots. */
  private static final int SWEPT_SLOTS_PER_MISSED_EDGE = 12;

  /** The same for a table of at most {@link #MAX_CACHED_SLOTS}. */
  private static final int SWEPT_SLOTS_PER_CACHED_EDGE = 3;

  /** The same for a bitmap with a summary, whose own lookups miss the cache too. */
  private static final int SWEPT_SLOTS_PER_SUMMARIZED_EDGE = 1;

  private static final int MAX_CACHED_SLOTS = 4 << 20;

  /** A sweep that adds less than a third of the other slots doubles the interval between sweeps. */
  private static final int MAX_SWEPT_SLOTS_PER_MEMBER = 3;

  private static final int SLOTS_PER_SEARCHED_SLOT = 1024;

  private static final int SWEPT_WORDS_PER_STEP = EdgeBatch.MAX_CAPACITY / Integer.SIZE;

  private final VertexBitmap bitmap;
  private final int wordCount;
  private final AtomicLong missedCount = new AtomicLong();
  private final AtomicLong memberCount = new AtomicLong();

  /** The first word that the current sweep has not reached. */
  private final AtomicInteger nextWord = new AtomicInteger();

  private volatile int memberSlot;

  /** The missed edges after which the next sweep is considered. */
  private volatile long maxMissedCount;

  private long sweptCount;
  private int backoffShift;

  GiantComponent(VertexTable vertices) {
    bitmap = vertices.getBitmap();
    wordCount = bitmap.getWordCount();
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
    sweptCount = Long.MAX_VALUE;
    backoffShift = 0;
    maxMissedCount = getSweepCost(getSlotCount());
    nextWord.set(wordCount);
  }

  /** Stores 0 for each of {@code count} slots that is known to be a member, and otherwise 1. */
  void markOtherSlots(int[] slots, int count, int[] bits, int[] scratch) {
    bitmap.getBits(slots, count, bits, getSlotCount() - memberCount.get(), scratch);
  }

  /** Returns the bitmap of the slots that are not known to be members. */
  VertexBitmap getOtherSlots() {
    return bitmap;
  }

  /**
   * Notes that the vertex table rejected {@code edgeCount} edges that the bitmap did not. A sweep
   * starts once their cache misses have cost as much, and every caller takes part in it.
   */
  void recordMissedEdges(int edgeCount, UnionFind components) {
    if (wordCount > 0 && missedCount.addAndGet(edgeCount) > maxMissedCount) {
      startSweepIfDue(components);
    }
    while (nextWord.get() < wordCount) {
      sweepWords(nextWord.getAndAdd(SWEPT_WORDS_PER_STEP), components);
    }
  }

  /**
   * Resets the bitmap to most of those slots below {@code endSlot} that are in the component of
   * {@code slot}. This component stays empty.
   */
  void markMembers(int slot, IntSupplier endSlot, UnionFind components) {
    bitmap.setAllBits();
    addFormerRoots(slot, components);
    for (int word = 0; word < endSlot.getAsInt() / Integer.SIZE; word += SWEPT_WORDS_PER_STEP) {
      sweepWords(word, components);
    }
  }

  /**
   * Adopts the component of {@code slot} if it is large enough, and starts a sweep for the members
   * beyond the {@code count} that the bitmap has.
   */
  void adoptMembers(int slot, long count, UnionFind components) {
    int root = findLargeRoot(components);
    memberCount.set(0);
    if (root == components.findRoot(slot)) {
      memberSlot = root;
      memberCount.set(count);
      startSweep(components);
    }
  }

  private void sweepWords(int firstWord, UnionFind components) {
    int count = Math.min(SWEPT_WORDS_PER_STEP, wordCount - firstWord) * Integer.SIZE;
    if (count > 0) {
      sweepSlots(
          firstWord * Integer.SIZE, count, components.getVertices(), components.getScratch());
    }
  }

  private long getSlotCount() {
    return (long) wordCount * Integer.SIZE;
  }

  /** Returns the missed edges that cost as much as a sweep of {@code otherCount} slots. */
  private long getSweepCost(long otherCount) {
    long sweptSlotCount = Math.max(getSlotCount() / 8, otherCount);
    if (getSlotCount() <= MAX_CACHED_SLOTS) {
      return sweptSlotCount / SWEPT_SLOTS_PER_CACHED_EDGE;
    }
    return sweptSlotCount
        / (bitmap.hasSummary() ? SWEPT_SLOTS_PER_SUMMARIZED_EDGE : SWEPT_SLOTS_PER_MISSED_EDGE);
  }

  private synchronized void startSweepIfDue(UnionFind components) {
    if (missedCount.get() > maxMissedCount) {
      startSweep(components);
    }
  }

  /** Starts a sweep, which the next callers of {@link #recordMissedEdges} share. */
  private void startSweep(UnionFind components) {
    missedCount.set(0);
    if (wordCount == 0 || (isEmpty() && !chooseComponent(components))) {
      return;
    }
    long otherCount = getSlotCount() - memberCount.get();
    backoffShift += sweptCount - otherCount < sweptCount / MAX_SWEPT_SLOTS_PER_MEMBER ? 1 : 0;
    sweptCount = otherCount;
    maxMissedCount = getSweepCost(otherCount / 2) << backoffShift;
    addFormerRoots(memberSlot, components);
    nextWord.set(0);
  }

  /**
   * Adds the root, and the members among the lowest slots. Joins leave the former roots there,
   * which a sweep would reach in the same step as their parents, and so miss with all descendants.
   */
  private void addFormerRoots(int slot, UnionFind components) {
    int root = components.findRoot(slot);
    int[] slots = components.getScratch()[0];
    for (int first = 0; first < getSlotCount() / SLOTS_PER_SEARCHED_SLOT; first += slots.length) {
      int otherCount =
          bitmap.listSetBits(
              first,
              (int) Math.min(slots.length, getSlotCount() / SLOTS_PER_SEARCHED_SLOT - first),
              slots);
      int addedCount = 0;
      for (int index = 0; index < otherCount; index++) {
        slots[addedCount] = slots[index];
        addedCount += 1 - UnionFind.countDifferent(components.findRoot(slots[index]), root);
      }
      bitmap.clearBits(slots, addedCount);
      memberCount.addAndGet(addedCount);
    }
    bitmap.clearBits(new int[] {root}, 1);
  }

  /** Returns false if no component is large enough. */
  private boolean chooseComponent(UnionFind components) {
    int root = findLargeRoot(components);
    if (root == UnionFind.NO_ROOT) {
      return false;
    }
    bitmap.setAllBits();
    memberSlot = root;
    return true;
  }

  /** Returns the root of a component that justifies the bitmap, or {@link UnionFind#NO_ROOT}. */
  private int findLargeRoot(UnionFind components) {
    int slotLimit = (int) Math.min(Integer.MAX_VALUE, getSlotCount());
    int[] roots = components.findSeenRoots(new SplittableRandom(0).ints(SAMPLE_SIZE, 0, slotLimit));
    Map.Entry<Integer, Integer> mode = UnionFind.findMostFrequentRoot(roots);
    boolean large =
        bitmap.hasSummary()
            ? mode.getValue() >= MIN_SUMMARIZED_MEMBER_SAMPLES
            : MAX_SAMPLES_PER_MEMBER * mode.getValue() > roots.length;
    return large ? mode.getKey() : UnionFind.NO_ROOT;
  }

  /** Adds the slots whose parents are members. Most parents precede their children. */
  private void sweepSlots(int firstSlot, int count, VertexTable vertices, int[][] scratch) {
    int[] slots = scratch[0];
    int[] parents = scratch[1];
    int[] bits = scratch[2];
    int otherCount = bitmap.listSetBits(firstSlot, count, slots);
    vertices.getValues(slots, otherCount, parents);
    findParents(slots, otherCount, parents);
    markOtherSlots(parents, otherCount, bits, scratch[3]);
    int addedCount = selectChildren(slots, bits, otherCount);
    bitmap.clearBits(slots, addedCount);
    bitmap.summarizeWords(firstSlot / Integer.SIZE, count / Integer.SIZE);
    memberCount.addAndGet(addedCount);
  }

  private static void findParents(int[] slots, int count, int[] values) {
    for (int index = 0; index < count; index++) {
      values[index] = UnionFind.getParent(slots[index], values[index]);
    }
  }

  private static int selectChildren(int[] slots, int[] parentBits, int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      slots[selectedCount] = slots[index];
      selectedCount += 1 - parentBits[index];
    }
    return selectedCount;
  }
}
