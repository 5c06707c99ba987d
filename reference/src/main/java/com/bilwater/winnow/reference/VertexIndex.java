package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.List;

/** Numbers the endpoints of a list of edges from 0 in order of appearance, by open addressing. */
final class VertexIndex {
  static final int ABSENT = -1;

  private final long[] ids;
  private final int[] indexes;
  private int vertexCount;

  VertexIndex(List<Edge> edges) {
    int capacity = Math.toIntExact(3L * edges.size() + 1);
    ids = new long[capacity];
    indexes = new int[capacity];
    Arrays.fill(indexes, ABSENT);
    for (Edge edge : edges) {
      addVertex(edge.lowerId());
      addVertex(edge.higherId());
    }
  }

  int getVertexCount() {
    return vertexCount;
  }

  /** Returns the index of {@code id}, or {@link #ABSENT}. */
  int getIndex(long id) {
    return indexes[findSlot(id)];
  }

  private void addVertex(long id) {
    int slot = findSlot(id);
    if (indexes[slot] == ABSENT) {
      ids[slot] = id;
      indexes[slot] = vertexCount++;
    }
  }

  private int findSlot(long id) {
    long hash = (id ^ (id >>> 32)) * 0xD6E8FEB86659FD93L;
    hash = (hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L;
    int slot = (int) Math.unsignedMultiplyHigh(hash, ids.length);
    while (indexes[slot] != ABSENT && ids[slot] != id) {
      slot = slot + 1 == ids.length ? 0 : slot + 1;
    }
    return slot;
  }
}
