package com.bilwater.winnow.algorithms.changes;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.function.IntUnaryOperator;

/**
 * The distinct links of a previous result, in the order of its file, each with the least weight
 * that the input has for it so far.
 */
final class LinkTable {
  /** The key of a link that is no edge of the input. It follows every weight. */
  static final long ABSENT_KEY = Long.MAX_VALUE;

  private static final long NOT_FOUND = -1;

  private final EdgeBuffer links;
  private final long hashKey;

  /** The position of a link plus 1 in the low bits and its hash in the others, or 0 if free. */
  private final MemorySegment slots;

  /** A Bloom filter of 8 bits per link, each in one word. It passes about 4% of the other edges. */
  private final MemorySegment filter;

  private final long filterWordCount;
  private final long slotCount;
  private final int positionMask;

  /** Indexes {@code links}, which is empty and has room for {@code capacity}. */
  LinkTable(TaskMemory memory, EdgeBuffer links, long capacity, long hashKey) {
    this.links = links;
    this.hashKey = hashKey;
    slotCount = 2 * capacity + 1;
    slots = memory.allocateBytes("link index", slotCount * Integer.BYTES).fill((byte) 0);
    filterWordCount = countFilterWords(capacity);
    filter = memory.allocateBytes("link filter", filterWordCount * Long.BYTES).fill((byte) 0);
    positionMask = (int) (2 * Long.highestOneBit(capacity + 1) - 1);
  }

  static long getIndexBytes(long capacity) {
    return TaskMemory.alignSize((2 * capacity + 1) * Integer.BYTES)
        + TaskMemory.alignSize(countFilterWords(capacity) * Long.BYTES);
  }

  private static long countFilterWords(long capacity) {
    return capacity / Long.BYTES + 1;
  }

  private long getFilterIndex(long hash) {
    return Math.unsignedMultiplyHigh(hash, filterWordCount);
  }

  private long getFilterWord(long hash) {
    return filter.getAtIndex(ValueLayout.JAVA_LONG, getFilterIndex(hash));
  }

  /** A shift uses only the low 6 bits of its distance. */
  private static long getFilterBits(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12));
  }

  /** Adds the links of {@code reader}, which has two id columns. */
  void addLinks(RecordReader reader) {
    EdgeReader edgeReader = new EdgeReader(false, LinkSearch.STATE_PAGE_ROWS);
    EdgeBatch edges = edgeReader.getEdges();
    Access access = new Access(links);
    while (edgeReader.readEdges(reader)) {
      access.computeHashes(edges);
      access.prefetchHomes(edges.getSize(), index -> index);
      for (int index = 0; index < edges.getSize(); index++) {
        long hash = access.hashes[index];
        long slot = access.findSlot(edges, index, hash);
        if (getEntry(slot) == 0) {
          access.link.setSingleEdge(
              new Edge(ABSENT_KEY, edges.getLowerIds()[index], edges.getHigherIds()[index]));
          links.appendEdges(access.link, 0);
          filter.setAtIndex(
              ValueLayout.JAVA_LONG,
              getFilterIndex(hash),
              getFilterWord(hash) | getFilterBits(hash));
          slots.setAtIndex(
              ValueLayout.JAVA_INT, slot, ((int) hash & ~positionMask) | (int) links.getSize());
        }
      }
    }
  }

  private long hashLink(EdgeBatch edges, int index) {
    return Hashing.hashLong(
        Hashing.hashLong(hashKey, edges.getLowerIds()[index]), edges.getHigherIds()[index]);
  }

  private int getEntry(long slot) {
    return slots.getAtIndex(ValueLayout.JAVA_INT, slot);
  }

  /** Returns an access for one thread. No link may be added afterwards. */
  Access createAccess() {
    return new Access(links.createSlice(0, links.getSize()));
  }

  /** Several threads may lower weights at once. */
  final class Access {
    private final EdgeBuffer view;
    private final EdgeBatch link = new EdgeBatch(1);
    private final long[] hashes = new long[EdgeBatch.MAX_CAPACITY];
    private final int[] candidates = new int[EdgeBatch.MAX_CAPACITY];

    /** Keeps the compiler from removing the loads of {@link #prefetchHomes}. */
    private long prefetchedBits;

    private Access(EdgeBuffer view) {
      this.view = view;
    }

    /** Applies those of {@code edges} that are links. */
    void offerEdges(EdgeBatch edges) {
      computeHashes(edges);
      int count = selectCandidates(edges.getSize());
      prefetchHomes(count, candidate -> candidates[candidate]);
      for (int candidate = 0; candidate < count; candidate++) {
        int index = candidates[candidate];
        long position = getPosition(getEntry(findSlot(edges, index, hashes[index])));
        if (position != NOT_FOUND) {
          lowerKey(position, edges.getKeys()[index]);
        }
      }
    }

    private void computeHashes(EdgeBatch edges) {
      for (int index = 0; index < edges.getSize(); index++) {
        hashes[index] = hashLink(edges, index);
      }
    }

    /** This loop has no branch, so its cache misses overlap. */
    private int selectCandidates(int edgeCount) {
      int count = 0;
      for (int index = 0; index < edgeCount; index++) {
        long missingBits = getFilterBits(hashes[index]) & ~getFilterWord(hashes[index]);
        candidates[count] = index;
        count += (int) (((missingBits - 1) & ~missingBits) >>> 63);
      }
      return count;
    }

    /** Loads the first slot and the filter word of some hashes, with overlapping cache misses. */
    private void prefetchHomes(int count, IntUnaryOperator indexes) {
      long bits = prefetchedBits;
      for (int position = 0; position < count; position++) {
        long hash = hashes[indexes.applyAsInt(position)];
        bits ^= getEntry(Math.unsignedMultiplyHigh(hash, slotCount)) ^ getFilterWord(hash);
      }
      prefetchedBits = bits;
    }

    void lowerKey(long position, long key) {
      synchronized (links) {
        view.readEdges(position, 1, link);
        link.getKeys()[0] = Math.min(key, link.getKeys()[0]);
        view.writeEdges(position, link, 0, 1);
      }
    }

    private long getPosition(int entry) {
      return (entry & positionMask) - 1L;
    }

    /** Returns the slot of an edge, or the free one where it belongs. */
    private long findSlot(EdgeBatch edges, int index, long hash) {
      long slot = Math.unsignedMultiplyHigh(hash, slotCount);
      for (int entry = getEntry(slot); entry != 0; entry = getEntry(slot)) {
        if (((entry ^ (int) hash) & ~positionMask) == 0) {
          view.readEdges(getPosition(entry), 1, link);
          if (link.getLowerIds()[0] == edges.getLowerIds()[index]
              && link.getHigherIds()[0] == edges.getHigherIds()[index]) {
            break;
          }
        }
        slot = slot + 1 == slotCount ? 0 : slot + 1;
      }
      return slot;
    }
  }
}
