package com.bilwater.winnow.algorithms.graph;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;

/**
 * A fixed-capacity list of edges, off the heap.
 *
 * <p>An edge is a sequence of 64-bit words whose signed lexicographic order is the edge order: the
 * key, then either both ids packed in one word or one word for each.
 */
public final class EdgeBuffer {
  private static final int STAGED_EDGES = 256;

  /** Edges pass through this array in bulk, because each segment access has its own checks. */
  private final long[] stagedWords = new long[3 * STAGED_EDGES];

  private final MemorySegment words;
  private final long capacity;
  private final boolean packed;
  private final long edgeBytes;
  private final long minId;
  private long size;

  /** Keeps the compiler from removing the loads of {@link #prefetchEdges}. */
  private long prefetchedBits;

  /** Allocates {@code capacity} times {@link #getEdgeBytes} from {@code memory}. */
  public EdgeBuffer(TaskMemory memory, VertexDomain domain, long capacity) {
    this.capacity = capacity;
    packed = domain.hasNarrowIds();
    edgeBytes = getEdgeBytes(domain);
    minId = domain.minId();
    words = memory.allocateBytes("edge buffer", capacity * edgeBytes);
  }

  private EdgeBuffer(EdgeBuffer buffer, long start, long capacity) {
    this.capacity = capacity;
    packed = buffer.packed;
    edgeBytes = buffer.edgeBytes;
    minId = buffer.minId;
    words = buffer.words.asSlice(start * edgeBytes, capacity * edgeBytes);
  }

  /**
   * Returns an empty buffer on the same memory, through which another thread accesses positions.
   */
  EdgeBuffer createView() {
    return new EdgeBuffer(this, 0, capacity);
  }

  /** Returns a full buffer of the {@code count} edges from {@code start} on, on the same memory. */
  public EdgeBuffer createSlice(long start, long count) {
    EdgeBuffer slice = new EdgeBuffer(this, start, count);
    slice.size = count;
    return slice;
  }

  /** Returns 16 if the ids span at most 2^32 values, and otherwise 24. */
  public static int getEdgeBytes(VertexDomain domain) {
    return Long.BYTES * (domain.hasNarrowIds() ? 2 : 3);
  }

  public long getSize() {
    return size;
  }

  public long getRemainingCapacity() {
    return capacity - size;
  }

  /** Returns the memory after the last edge, which the next append overwrites. */
  public MemorySegment getFreeMemory() {
    return words.asSlice(size * edgeBytes);
  }

  /** Keeps the first {@code newSize} edges. */
  public void truncate(long newSize) {
    size = newSize;
  }

  /** Appends the edges from {@code start} on that fit, and returns the index of the first other. */
  public int appendEdges(EdgeBatch edges, int start) {
    int count = (int) Math.min(edges.getSize() - start, capacity - size);
    writeEdges(size, edges, start, count);
    size += count;
    return start + count;
  }

  /** Replaces the contents of {@code edges} with {@code count} edges from {@code position}. */
  public void readEdges(long position, int count, EdgeBatch edges) {
    edges.setSize(0);
    copyEdges(position, count, edges);
  }

  /** Appends {@code count} edges from {@code position} to {@code edges}. */
  public void copyEdges(long position, int count, EdgeBatch edges) {
    int start = edges.getSize();
    for (int done = 0; done < count; done += STAGED_EDGES) {
      int stagedCount = Math.min(STAGED_EDGES, count - done);
      MemorySegment.copy(
          words,
          JAVA_LONG_UNALIGNED,
          (position + done) * edgeBytes,
          stagedWords,
          0,
          stagedCount * getWordCount());
      if (packed) {
        unpackNarrowEdges(edges, start + done, stagedCount);
      } else {
        unpackWideEdges(edges, start + done, stagedCount);
      }
    }
    edges.setSize(start + count);
  }

  private void unpackNarrowEdges(EdgeBatch edges, int start, int count) {
    for (int index = 0; index < count; index++) {
      long ids = stagedWords[2 * index + 1];
      edges.getKeys()[start + index] = stagedWords[2 * index];
      edges.getLowerIds()[start + index] = minId + ((ids ^ Long.MIN_VALUE) >>> 32);
      edges.getHigherIds()[start + index] = minId + (ids & 0xffffffffL);
    }
  }

  private void unpackWideEdges(EdgeBatch edges, int start, int count) {
    for (int index = 0; index < count; index++) {
      edges.getKeys()[start + index] = stagedWords[3 * index];
      edges.getLowerIds()[start + index] = stagedWords[3 * index + 1];
      edges.getHigherIds()[start + index] = stagedWords[3 * index + 2];
    }
  }

  /**
   * Reads the ids of the edges at {@code count} positions into {@code edges}, without their keys.
   */
  public void gatherIds(int[] positions, int count, EdgeBatch edges) {
    long[] lowerIds = edges.getLowerIds();
    long[] higherIds = edges.getHigherIds();
    gatherWords(positions, count, 1, lowerIds);
    if (!packed) {
      gatherWords(positions, count, 2, higherIds);
      return;
    }
    for (int index = 0; index < count; index++) {
      long ids = lowerIds[index];
      lowerIds[index] = minId + ((ids ^ Long.MIN_VALUE) >>> 32);
      higherIds[index] = minId + (ids & 0xffffffffL);
    }
  }

  private void gatherWords(int[] positions, int count, int word, long[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = getWord(positions[index], word);
    }
  }

  /** Overwrites the edges at {@code position} with {@code count} edges from {@code start} on. */
  public void writeEdges(long position, EdgeBatch edges, int start, int count) {
    for (int done = 0; done < count; done += STAGED_EDGES) {
      int stagedCount = Math.min(STAGED_EDGES, count - done);
      if (packed) {
        packNarrowEdges(edges, start + done, stagedCount);
      } else {
        packWideEdges(edges, start + done, stagedCount);
      }
      MemorySegment.copy(
          stagedWords,
          0,
          words,
          JAVA_LONG_UNALIGNED,
          (position + done) * edgeBytes,
          stagedCount * getWordCount());
    }
  }

  private void packNarrowEdges(EdgeBatch edges, int start, int count) {
    for (int index = 0; index < count; index++) {
      stagedWords[2 * index] = edges.getKeys()[start + index];
      stagedWords[2 * index + 1] =
          getSecondWord(edges.getLowerIds()[start + index], edges.getHigherIds()[start + index]);
    }
  }

  private void packWideEdges(EdgeBatch edges, int start, int count) {
    for (int index = 0; index < count; index++) {
      stagedWords[3 * index] = edges.getKeys()[start + index];
      stagedWords[3 * index + 1] = edges.getLowerIds()[start + index];
      stagedWords[3 * index + 2] = edges.getHigherIds()[start + index];
    }
  }

  private long getSecondWord(long lowerId, long higherId) {
    return packed ? (((lowerId - minId) << 32) | (higherId - minId)) ^ Long.MIN_VALUE : lowerId;
  }

  void moveEdges(long source, long target, int count) {
    MemorySegment.copy(words, source * edgeBytes, words, target * edgeBytes, count * edgeBytes);
  }

  /** Returns whether the edge at position {@code first} precedes the one at {@code second}. */
  boolean precedesEdge(long first, long second) {
    int word = 0;
    while (getWord(first, word) == getWord(second, word) && word < getWordCount() - 1) {
      word++;
    }
    return getWord(first, word) < getWord(second, word);
  }

  int getWordCount() {
    return packed ? 2 : 3;
  }

  long getWord(long position, int word) {
    return words.get(JAVA_LONG_UNALIGNED, position * edgeBytes + (long) word * Long.BYTES);
  }

  /** Loads {@code count} edges into the cache, in a loop short enough to overlap the misses. */
  void prefetchEdges(long[] positions, int count) {
    int lastWord = getWordCount() - 1;
    long bits = prefetchedBits;
    for (int index = 0; index < count; index++) {
      bits ^= getWord(positions[index], lastWord);
    }
    prefetchedBits = bits;
  }

  /** Swaps each of {@code count} edges from {@code start} on with the edge at its target. */
  void swapWithTargets(long start, long[] targets, int count) {
    for (int word = 0; word < getWordCount(); word++) {
      swapColumn(words, edgeBytes, word * (long) Long.BYTES, start, targets, count);
    }
  }

  /** Takes the fields as arguments, because the compiler reloads fields after a segment store. */
  private static void swapColumn(
      MemorySegment words, long edgeBytes, long wordOffset, long start, long[] targets, int count) {
    long offset = start * edgeBytes + wordOffset;
    for (int index = 0; index < count; index++, offset += edgeBytes) {
      long targetOffset = targets[index] * edgeBytes + wordOffset;
      long value = words.get(JAVA_LONG_UNALIGNED, offset);
      words.set(JAVA_LONG_UNALIGNED, offset, words.get(JAVA_LONG_UNALIGNED, targetOffset));
      words.set(JAVA_LONG_UNALIGNED, targetOffset, value);
    }
  }
}
