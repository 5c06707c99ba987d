package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.ThreadStates;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/**
 * One thread's joins of edges on dense ids, none of them a self-loop, whose higher ids roughly
 * ascend. Any order gives the same sets.
 *
 * <p>An {@link AscendingJoiner} takes all edges until one component has most lower endpoints. From
 * then on, an edge that touches this component only adds its other endpoint in the bitmap of the
 * {@link VertexTable}, where a clear bit marks a member. That takes no table access and no search
 * for a root. The sets are incomplete, and the {@link GiantComponent} is unusable, until {@link
 * #finishJoins} has linked the members in the table. See journal/msf-bitmap-joins.md.
 */
final class BitmapJoiner {
  /** Smaller batches spend more time on decoding. */
  static final int BATCH_ROWS = 2048;

  private static final int SAMPLE_SIZE = 256;

  /** The samples that each thread takes while its higher ids cross the id range. */
  private static final int SAMPLE_COUNT = 64;

  /** With a smaller share of the lower endpoints, too many edges still need the table. */
  private static final double MIN_MEMBER_SHARE = 0.65;

  /** Beyond this share of the slots, the remaining edges save less than the linking costs. */
  private static final double MAX_SAMPLED_SHARE = 0.65;

  /** Each sample raises {@link #bitmapCredit} to one edge per this many slots. */
  private static final int SLOTS_PER_TRIAL_EDGE = 1024;

  private static final int LINKED_WORDS_PER_STEP = EdgeBatch.MAX_CAPACITY / Integer.SIZE;

  private final Component component;
  private final UnionFind sets;
  private final VertexBitmap otherSlots;
  private final AscendingJoiner tableJoiner;
  private final long minId;
  private final int[] lowerSlots = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] higherSlots = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] lowerBits = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] higherBits = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] newMembers = new int[EdgeBatch.MAX_CAPACITY];

  /**
   * The members that this thread has added in the stripe at {@link #windowWord}, as set bits.
   * Threads that cleared them in the bitmap one by one would need an atomic operation for each.
   */
  private final int[] window;

  private int windowWord;

  /**
   * The edges that the bitmap has joined, minus those that it has left to the table. At 0 the
   * thread skips the bitmap until its next sample: the component has ended, or its edges are local
   * in id.
   */
  private long bitmapCredit;

  private long nextSampledSlot;

  /** What the threads share. */
  private static final class Component {
    /** The highest slot at which a thread has taken a sample. */
    final AtomicInteger sampledSlot = new AtomicInteger();

    /** Assigned once the bitmap has the first members. */
    volatile int memberSlot = UnionFind.NO_ROOT;
  }

  private BitmapJoiner(Component component, UnionFind sets, long minId) {
    this.component = component;
    this.sets = sets;
    this.minId = minId;
    otherSlots = sets.getVertices().getBitmap();
    tableJoiner = new AscendingJoiner(sets);
    window = new int[(1 << JoinOrder.getStripeBits(getSlotCount())) / Integer.SIZE];
  }

  /** Returns one joiner for each of {@code views}, whose sets are empty. */
  static List<BitmapJoiner> createJoiners(List<UnionFind> views, long minId) {
    Component component = new Component();
    return views.stream().map(view -> new BitmapJoiner(component, view, minId)).toList();
  }

  void joinEdges(EdgeBatch edges) {
    int count = edges.getSize();
    VertexTable.subtractMinId(minId, edges.getLowerIds(), count, lowerSlots);
    VertexTable.subtractMinId(minId, edges.getHigherIds(), count, higherSlots);
    if (count > 0 && higherSlots[0] >= nextSampledSlot) {
      nextSampledSlot = higherSlots[0] + getSlotCount() / SAMPLE_COUNT;
      bitmapCredit = Math.max(bitmapCredit, 1 + getSlotCount() / SLOTS_PER_TRIAL_EDGE);
      if (component.memberSlot == UnionFind.NO_ROOT) {
        sampleComponents(Math.min(count, SAMPLE_SIZE));
      }
    }
    if (count > 0 && bitmapCredit > 0 && component.memberSlot != UnionFind.NO_ROOT) {
      count = joinMemberEdges(count);
    }
    tableJoiner.joinSlots(lowerSlots, higherSlots, count);
  }

  private long getSlotCount() {
    return (long) otherSlots.getWordCount() * Integer.SIZE;
  }

  /**
   * Chooses the component of most lower endpoints, if there is one. Other threads wait at their
   * next sample until its members are marked, because the bitmap would lack their vertices.
   */
  private void sampleComponents(int sampleSize) {
    component.sampledSlot.accumulateAndGet(higherSlots[0], Math::max);
    Map.Entry<Integer, Integer> mode =
        UnionFind.findMostFrequentRoot(
            sets.findSeenRoots(Arrays.stream(lowerSlots, 0, sampleSize)));
    synchronized (component) {
      if (component.memberSlot == UnionFind.NO_ROOT
          && higherSlots[0] < MAX_SAMPLED_SHARE * (double) getSlotCount()
          && mode.getValue() > MIN_MEMBER_SHARE * sampleSize) {
        sets.getGiantComponent().markMembers(mode.getKey(), component.sampledSlot::get, sets);
        component.memberSlot = mode.getKey();
      }
    }
  }

  /** Joins the edges that have a member, and returns the count of the others, which it keeps. */
  private int joinMemberEdges(int count) {
    int firstWord = (higherSlots[0] >>> 5) & -window.length;
    if (firstWord != windowWord) {
      flushWindow();
      windowWord = firstWord;
    }
    otherSlots.getBits(lowerSlots, count, lowerBits);
    int otherCount = addToWindow(lowerSlots, higherSlots, lowerBits, count, window, windowWord);
    otherSlots.getBits(lowerSlots, otherCount, lowerBits);
    otherSlots.getBits(higherSlots, otherCount, higherBits);
    applyWindow(otherCount);
    otherSlots.clearBitsAtomically(newMembers, selectNewMembers(otherCount));
    int keptCount = selectOtherEdges(otherCount);
    bitmapCredit += count - 2L * keptCount;
    return keptCount;
  }

  /**
   * Adds the higher endpoints in the window whose lower endpoints are members, and returns the
   * count of the other edges, which it keeps.
   */
  private static int addToWindow(
      int[] lowerSlots,
      int[] higherSlots,
      int[] lowerBits,
      int count,
      int[] window,
      int firstWord) {
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      int higherSlot = higherSlots[index];
      int word = (higherSlot >>> 5) - firstWord;
      int kept = 1;
      if (Integer.compareUnsigned(word, window.length) < 0) {
        kept = lowerBits[index];
        window[word] |= (kept ^ 1) << higherSlot;
      }
      lowerSlots[keptCount] = lowerSlots[index];
      higherSlots[keptCount] = higherSlot;
      keptCount += kept;
    }
    return keptCount;
  }

  /** Clears those of {@link #higherBits} whose slots are members in the window. */
  private void applyWindow(int count) {
    for (int index = 0; index < count; index++) {
      int word = (higherSlots[index] >>> 5) - windowWord;
      if (Integer.compareUnsigned(word, window.length) < 0) {
        higherBits[index] &= ~(window[word] >>> higherSlots[index]);
      }
    }
  }

  private int selectNewMembers(int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      newMembers[selectedCount] =
          (lowerSlots[index] & -lowerBits[index]) | (higherSlots[index] & -higherBits[index]);
      selectedCount += lowerBits[index] ^ higherBits[index];
    }
    return selectedCount;
  }

  private int selectOtherEdges(int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      lowerSlots[selectedCount] = lowerSlots[index];
      higherSlots[selectedCount] = higherSlots[index];
      selectedCount += lowerBits[index] & higherBits[index];
    }
    return selectedCount;
  }

  private void flushWindow() {
    for (int word = 0; word < window.length; word++) {
      if (window[word] != 0) {
        otherSlots.clearWordBits(windowWord + word, window[word]);
        window[word] = 0;
      }
    }
  }

  /** Completes the sets, once every one of {@code joiners} has joined its last edge. */
  static void finishJoins(TaskContext context, List<BitmapJoiner> joiners) {
    BitmapJoiner first = joiners.getFirst();
    if (first.component.memberSlot == UnionFind.NO_ROOT) {
      return;
    }
    joiners.forEach(BitmapJoiner::flushWindow);
    LongAdder memberCount = new LongAdder();
    new ThreadStates<>(context, joiners)
        .forEachItem(
            Math.ceilDiv(first.otherSlots.getWordCount(), LINKED_WORDS_PER_STEP),
            (joiner, step) -> memberCount.add(joiner.linkMembers(step * LINKED_WORDS_PER_STEP)));
    first
        .sets
        .getGiantComponent()
        .adoptMembers(first.component.memberSlot, memberCount.sum(), first.sets);
  }

  /** Links the members of one step's words in the table, and returns their count. */
  private int linkMembers(int firstWord) {
    int wordCount = Math.min(LINKED_WORDS_PER_STEP, otherSlots.getWordCount() - firstWord);
    otherSlots.summarizeWords(firstWord, wordCount);
    int count =
        otherSlots.listClearBits(firstWord * Integer.SIZE, wordCount * Integer.SIZE, newMembers);
    tableJoiner.joinMembers(sets.findRoot(component.memberSlot), newMembers, count);
    return count;
  }
}
