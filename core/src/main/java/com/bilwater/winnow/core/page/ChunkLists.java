package com.bilwater.winnow.core.page;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * The rows of a sorter's buckets, as a list of chunks per bucket. Uneven buckets therefore need no
 * second buffer. The last chunk of a list may be empty. Not thread-safe.
 */
final class ChunkLists {
  private final Pool pool;
  private final int chunkRows;
  private final int[] firstChunks;

  /** The row that each bucket writes next. */
  private final int[] cursors;

  private final int[] fullChunkCounts;

  /** The chunks of one memory region. */
  static final class Pool {
    private final int chunkRows;

    /** For each chunk, the next one of its bucket or of the free list. */
    private final int[] nextChunks;

    private int freeChunk;

    /** Creates chunks of {@code chunkRows} rows, which is a power of two. */
    Pool(int chunkCount, int chunkRows) {
      this.chunkRows = chunkRows;
      nextChunks = new int[chunkCount];
    }

    /** Frees all chunks. Until one is released, they are allocated in ascending order. */
    void releaseAllChunks() {
      Arrays.setAll(nextChunks, chunk -> chunk + 1);
      freeChunk = 0;
    }

    int getNextChunk(int chunk) {
      return nextChunks[chunk];
    }

    /** Frees {@code chunk}, and returns the next one of its bucket. */
    int releaseChunk(int chunk) {
      int next = nextChunks[chunk];
      nextChunks[chunk] = freeChunk;
      freeChunk = chunk;
      return next;
    }

    private int allocateChunk() {
      int chunk = freeChunk;
      freeChunk = nextChunks[chunk];
      return chunk;
    }
  }

  ChunkLists(Pool pool, int bucketCount) {
    this.pool = pool;
    chunkRows = pool.chunkRows;
    firstChunks = new int[bucketCount];
    cursors = new int[bucketCount];
    fullChunkCounts = new int[bucketCount];
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      firstChunks[bucket] = pool.allocateChunk();
      cursors[bucket] = firstChunks[bucket] * chunkRows;
    }
  }

  int getBucketCount() {
    return cursors.length;
  }

  int getFirstChunk(int bucket) {
    return firstChunks[bucket];
  }

  int getRowCount(int bucket) {
    return fullChunkCounts[bucket] * chunkRows + cursors[bucket] % chunkRows;
  }

  /** Replaces each bucket index with the row to write. */
  void assignRows(int[] indexes, int count) {
    int[] next = cursors;
    int rowMask = chunkRows - 1;
    for (int index = 0; index < count; index++) {
      int bucket = indexes[index];
      int row = next[bucket]++;
      indexes[index] = row;
      if ((row & rowMask) == rowMask) {
        appendChunk(bucket, row / chunkRows);
      }
    }
  }

  private void appendChunk(int bucket, int fullChunk) {
    int chunk = pool.allocateChunk();
    pool.nextChunks[fullChunk] = chunk;
    cursors[bucket] = chunk * chunkRows;
    fullChunkCounts[bucket]++;
  }

  static void scatterWords(long[] words, int[] targets, int count, MemorySegment memory) {
    for (int index = 0; index < count; index++) {
      memory.set(JAVA_LONG_UNALIGNED, (long) targets[index] * Long.BYTES, words[index]);
    }
  }
}
