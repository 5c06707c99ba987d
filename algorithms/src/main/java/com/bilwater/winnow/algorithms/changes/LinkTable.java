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

  private final long slotCount;
  private final int positionMask;

  /** Indexes {@code links}, which is empty and has room for {@code capacity}. */
  LinkTable(TaskMemory memory, EdgeBuffer links, long capacity, long hashKey) {
    this.links = links;
    this.hashKey = hashKey;
    slotCount = 2 * capacity + 1;
    slots = memory.allocateBytes("link index", getIndexBytes(capacity)).fill((byte) 0);
    positionMask = (int) (2 * Long.highestOneBit(capacity + 1) - 1);
  }

  static long getIndexBytes(long capacity) {
    return TaskMemory.alignSize((2 * capacity + 1) * Integer.BYTES);
  }

  /** Adds the links of {@code reader}, which has two id columns. */
  void addLinks(RecordReader reader) {
    EdgeReader edgeReader = new EdgeReader(false, LinkSearch.STATE_PAGE_ROWS);
    EdgeBatch edges = edgeReader.getEdges();
    Access access = new Access(links);
    while (edgeReader.readEdges(reader)) {
      for (int index = 0; index < edges.getSize(); index++) {
        long hash = hashLink(edges, index);
        long slot = access.findSlot(edges, index, hash);
        if (getEntry(slot) == 0) {
          access.link.setSingleEdge(
              new Edge(ABSENT_KEY, edges.getLowerIds()[index], edges.getHigherIds()[index]));
          links.appendEdges(access.link, 0);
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

    private Access(EdgeBuffer view) {
      this.view = view;
    }

    /** Applies those of {@code edges} that are links. */
    void offerEdges(EdgeBatch edges) {
      for (int index = 0; index < edges.getSize(); index++) {
        hashes[index] = hashLink(edges, index);
      }
      // This loop has no branch, so its cache misses overlap.
      int count = 0;
      for (int index = 0; index < edges.getSize(); index++) {
        candidates[count] = index;
        count += getEntry(Math.unsignedMultiplyHigh(hashes[index], slotCount)) == 0 ? 0 : 1;
      }
      for (int candidate = 0; candidate < count; candidate++) {
        int index = candidates[candidate];
        long position = getPosition(getEntry(findSlot(edges, index, hashes[index])));
        if (position != NOT_FOUND) {
          lowerKey(position, edges.getKeys()[index]);
        }
      }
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
