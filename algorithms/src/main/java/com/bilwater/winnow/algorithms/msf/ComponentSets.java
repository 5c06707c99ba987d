package com.bilwater.winnow.algorithms.msf;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * Disjoint sets of vertex indexes, which several threads may join at once. The root of a set is its
 * lowest index, so it depends on neither timing nor the order of the edges.
 *
 * <p>An entry is 0 until its vertex is seen, and then its parent's index plus 1. With path halving,
 * an operation takes O(log n) amortized time.
 */
final class ComponentSets {
  private static final VarHandle ENTRIES = JAVA_INT.varHandle();
  private static final int UNSEEN = 0;

  private final MemorySegment entries;

  /** Creates empty sets in {@code memory}, which has 4 bytes per index. */
  ComponentSets(MemorySegment memory) {
    entries = memory.fill((byte) UNSEEN);
  }

  boolean hasVertex(int index) {
    return entries.getAtIndex(JAVA_INT, index) != UNSEEN;
  }

  void addVertex(int index) {
    if (!hasVertex(index)) {
      ENTRIES.compareAndSet(entries, (long) index * Integer.BYTES, UNSEEN, index + 1);
    }
  }

  /** Replaces {@code count} indexes by their grandparents, in loops whose cache misses overlap. */
  void advanceIndexes(int[] indexes, int count) {
    for (int level = 0; level < 2; level++) {
      for (int row = 0; row < count; row++) {
        indexes[row] = getParent(indexes[row]);
      }
    }
  }

  /** Returns {@code index} itself for a root and for an unseen vertex. */
  private int getParent(int index) {
    int parent = entries.getAtIndex(JAVA_INT, index) - 1;
    return parent + ((index + 1) & (parent >> 31));
  }

  int findRoot(int index) {
    int vertex = index;
    for (int parent = getParent(vertex); parent != vertex; parent = getParent(vertex)) {
      int grandparent = getParent(parent);
      if (grandparent != parent) {
        entries.setAtIndex(JAVA_INT, vertex, grandparent + 1);
      }
      vertex = grandparent;
    }
    return vertex;
  }

  /** Adds both vertices, and joins their sets. */
  void joinSets(int firstIndex, int secondIndex) {
    int lower = firstIndex;
    int higher = secondIndex;
    do {
      int firstRoot = findRoot(lower);
      int secondRoot = findRoot(higher);
      lower = Math.min(firstRoot, secondRoot);
      higher = Math.max(firstRoot, secondRoot);
      addVertex(lower);
    } while (lower != higher && !linkRoot(higher, lower));
  }

  /** Returns false if another thread has linked or added {@code root} since it was found. */
  private boolean linkRoot(int root, int parent) {
    int expectedEntry = hasVertex(root) ? root + 1 : UNSEEN;
    return ENTRIES.compareAndSet(entries, (long) root * Integer.BYTES, expectedEntry, parent + 1);
  }
}
