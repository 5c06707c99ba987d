package com.bilwater.winnow.algorithms.msf;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * The labels of dense ids of which most are in the largest component: a bitmap of the others, and
 * their labels in id order. Most lookups read only the bitmap, which is a 32nd of a {@link
 * VertexTable}, and it is loaded without a step per vertex.
 *
 * <p>The slot of an id outside the largest component is its rank among those. No other id has one.
 */
final class RankedVertexTable implements VertexValues {
  private final VertexBitmap bitmap;

  /** For each word of the bitmap, the bits that are set before it. */
  private final MemorySegment ranks;

  private final MemorySegment labels;
  private final long minId;
  private final int[] words = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] otherIndexes = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] higherBits = new int[EdgeBatch.MAX_CAPACITY];
  private int loadedWordCount;
  private int loadedLabelCount;

  /** Allocates {@link #getRequiredBytes} from {@code memory}. */
  RankedVertexTable(TaskMemory memory, Scope.Contraction contraction) {
    this(
        new VertexBitmap(
            memory.allocateBytes("label bitmap", getBitmapBytes(contraction)),
            contraction.domain().getIdCount()),
        memory.allocateBytes("label ranks", getRankBytes(contraction)),
        memory.allocateBytes("labels", countOtherIds(contraction) * Integer.BYTES),
        contraction.domain().minId());
  }

  private RankedVertexTable(
      VertexBitmap bitmap, MemorySegment ranks, MemorySegment labels, long minId) {
    this.bitmap = bitmap;
    this.ranks = ranks;
    this.labels = labels;
    this.minId = minId;
  }

  /** Returns whether lookups are faster than in a table of all labels. */
  static boolean suitsContraction(Scope.Contraction contraction) {
    return contraction.domain().isDense()
        && 3 * countOtherIds(contraction) <= contraction.domain().getIdCount();
  }

  static long getRequiredBytes(Scope.Contraction contraction) {
    return getBitmapBytes(contraction)
        + getRankBytes(contraction)
        + TaskMemory.alignSize(countOtherIds(contraction) * Integer.BYTES);
  }

  private static long getBitmapBytes(Scope.Contraction contraction) {
    return TaskMemory.alignSize(VertexBitmap.getRequiredBytes(contraction.domain().getIdCount()));
  }

  private static long getRankBytes(Scope.Contraction contraction) {
    return TaskMemory.alignSize(
        Math.ceilDiv(contraction.domain().getIdCount(), Integer.SIZE) * Integer.BYTES);
  }

  private static long countOtherIds(Scope.Contraction contraction) {
    return contraction.domain().getIdCount() - contraction.largestSize();
  }

  /** Appends the next group of consecutive ids. */
  void addGroup(LabelReader.Group group) {
    int wordCount = group.getWordCount();
    narrowValues(group.bitmap(), wordCount);
    bitmap.setWords(loadedWordCount, wordCount, words);
    bitmap.summarizeWords(loadedWordCount, wordCount);
    computeWordRanks(wordCount);
    copyWords(wordCount, ranks, loadedWordCount);
    narrowValues(group.otherLabels(), group.otherCount());
    copyWords(group.otherCount(), labels, loadedLabelCount);
    loadedWordCount += wordCount;
    loadedLabelCount += group.otherCount();
  }

  private void narrowValues(long[] values, int count) {
    for (int index = 0; index < count; index++) {
      words[index] = (int) values[index];
    }
  }

  private void computeWordRanks(int count) {
    int rank = loadedLabelCount;
    for (int index = 0; index < count; index++) {
      int bitCount = Integer.bitCount(words[index]);
      words[index] = rank;
      rank += bitCount;
    }
  }

  private void copyWords(int count, MemorySegment target, long targetIndex) {
    MemorySegment.copy(words, 0, target, JAVA_INT_UNALIGNED, targetIndex * Integer.BYTES, count);
  }

  /** Returns the bitmap of the ids outside the largest component, by their offsets. */
  VertexBitmap getOtherIds() {
    return bitmap;
  }

  /**
   * Reads the labels of the first {@code count} ids outside the largest component whose offsets are
   * at least {@code firstOffset}, a multiple of 32.
   */
  void getOtherLabels(int firstOffset, int count, int[] target) {
    long rank = ranks.get(JAVA_INT_UNALIGNED, (long) (firstOffset >>> 5) * Integer.BYTES);
    MemorySegment.copy(labels, JAVA_INT_UNALIGNED, rank * Integer.BYTES, target, 0, count);
  }

  /**
   * Removes the edges within the largest component, keeping the order of the others. Overwrites
   * {@code slots}.
   */
  void removeInnerEdges(EdgeBatch edges, int[] slots) {
    loadBits(edges.getLowerIds(), edges.getSize(), slots, words);
    loadBits(edges.getHigherIds(), edges.getSize(), slots, higherBits);
    edges.keepEdges(otherIndexes, selectOuterEdges(edges.getSize()));
  }

  private void loadBits(long[] ids, int count, int[] offsets, int[] bits) {
    VertexTable.subtractMinId(minId, ids, count, offsets);
    bitmap.getBits(offsets, count, bits, labels.byteSize() / Integer.BYTES, otherIndexes);
  }

  private int selectOuterEdges(int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      otherIndexes[selectedCount] = index;
      selectedCount += words[index] | higherBits[index];
    }
    return selectedCount;
  }

  @Override
  public VertexValues createView() {
    return new RankedVertexTable(bitmap, ranks, labels, minId);
  }

  @Override
  public void findValues(long[] ids, int count, int[] slots, int[] target) {
    VertexTable.subtractMinId(minId, ids, count, slots);
    loadWords(slots, count);
    int otherCount = selectOtherIds(slots, count);
    Arrays.fill(target, 0, count, Scope.Contraction.LARGEST_LABEL);
    computeRanks(otherCount, slots);
    loadLabels(otherCount, slots, target);
  }

  private void loadWords(int[] offsets, int count) {
    for (int index = 0; index < count; index++) {
      words[index] = bitmap.getWord(offsets[index] >>> 5);
    }
  }

  private int selectOtherIds(int[] offsets, int count) {
    int otherCount = 0;
    for (int index = 0; index < count; index++) {
      otherIndexes[otherCount] = index;
      otherCount += (words[index] >>> offsets[index]) & 1;
    }
    return otherCount;
  }

  private void computeRanks(int otherCount, int[] offsets) {
    for (int other = 0; other < otherCount; other++) {
      int index = otherIndexes[other];
      int offset = offsets[index];
      offsets[index] =
          ranks.get(JAVA_INT_UNALIGNED, (long) (offset >>> 5) * Integer.BYTES)
              + Integer.bitCount(words[index] & ~(-1 << offset));
    }
  }

  private void loadLabels(int otherCount, int[] slots, int[] target) {
    for (int other = 0; other < otherCount; other++) {
      target[otherIndexes[other]] = getValue(slots[otherIndexes[other]]);
    }
  }

  @Override
  public int getValue(int slot) {
    return labels.get(JAVA_INT_UNALIGNED, (long) slot * Integer.BYTES);
  }

  @Override
  public void setValue(int slot, int value) {
    labels.set(JAVA_INT_UNALIGNED, (long) slot * Integer.BYTES, value);
  }
}
