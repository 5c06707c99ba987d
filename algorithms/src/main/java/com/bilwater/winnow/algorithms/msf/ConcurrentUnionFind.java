package com.bilwater.winnow.algorithms.msf;

/**
 * One thread's view of disjoint sets that several threads join at once. A root has no size. Which
 * vertex becomes a root depends on timing; the sets and the total of the seen counts do not.
 *
 * <p>Threads either all {@linkplain #joinSets join}, which links an unseen vertex under a seen one
 * and otherwise the higher slot under the lower, by compare-and-set, or all {@linkplain
 * #reserveRoot reserve}, or all {@linkplain #linkReservedRoot link}. None of these can create a
 * cycle.
 */
final class ConcurrentUnionFind extends UnionFind {
  private static final int UNRESERVED = 1;

  ConcurrentUnionFind(VertexTable view) {
    super(view);
  }

  @Override
  int getMaxRootValue() {
    return UNRESERVED;
  }

  @Override
  boolean joinSets(int firstSlot, int secondSlot) {
    int first = firstSlot;
    int second = secondSlot;
    while (first != second) {
      int firstValue = vertices.getValue(first);
      int secondValue = vertices.getValue(second);
      if ((firstValue | secondValue) < 0) {
        first = findRoot(first);
        second = findRoot(second);
      } else if ((firstValue | secondValue) == 0) {
        markVertex(Math.min(first, second));
      } else if (linkRoots(first, firstValue, second, secondValue)) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if another thread has changed the child since its value was read. */
  private boolean linkRoots(int first, int firstValue, int second, int secondValue) {
    boolean firstIsChild = firstValue == 0 || (secondValue != 0 && first > second);
    return firstIsChild
        ? replaceValue(first, firstValue, ~second)
        : replaceValue(second, secondValue, ~first);
  }

  @Override
  boolean markVertex(int slot) {
    return vertices.getValue(slot) == 0 && replaceValue(slot, 0, UNRESERVED);
  }

  private boolean replaceValue(int slot, int expectedValue, int value) {
    boolean replaced = vertices.compareAndSetValue(slot, expectedValue, value);
    seenCount += replaced ? countUnseen(expectedValue) : 0;
    return replaced;
  }

  /** Reserves {@code root} for the edge at {@code rank}, unless an edge of a lower rank has it. */
  void reserveRoot(int root, int rank) {
    int reservation = getReservation(rank);
    int value = vertices.getValue(root);
    while (value < reservation && !replaceValue(root, value, reservation)) {
      value = vertices.getValue(root);
    }
  }

  /**
   * Releases the reservations of the edge at {@code rank}. If it had any, links a reserved root
   * under the other one and returns true.
   */
  boolean linkReservedRoot(int firstRoot, int secondRoot, int rank) {
    int lower = Math.min(firstRoot, secondRoot);
    int higher = Math.max(firstRoot, secondRoot);
    boolean hasLower = vertices.getValue(lower) == getReservation(rank);
    boolean hasHigher = vertices.getValue(higher) == getReservation(rank);
    if (hasHigher) {
      vertices.setValue(higher, ~lower);
    }
    if (hasLower) {
      vertices.setValue(lower, hasHigher ? UNRESERVED : ~higher);
    }
    return hasLower || hasHigher;
  }

  private static int getReservation(int rank) {
    return Integer.MAX_VALUE - rank;
  }
}
