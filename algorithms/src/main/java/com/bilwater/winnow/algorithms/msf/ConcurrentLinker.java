package com.bilwater.winnow.algorithms.msf;

import java.util.Arrays;

/**
 * Links the roots of a {@link UnionFind} in batches, while other threads do so in their views.
 * Which vertex becomes a root depends on timing; the sets and the total of the seen counts do not.
 *
 * <p>Threads either all {@linkplain #joinRoots join}, or all {@linkplain #reserveRoots reserve}, or
 * all {@linkplain #linkReservedRoots link}, and joins precede every other change of the sets. The
 * loops have no branch that depends on the data, so neither the processor nor the compiler
 * speculates on one.
 */
final class ConcurrentLinker {
  private static final int UNRESERVED = 1;

  /** Atomic operations do not overlap their misses, and the roots of a block exceed the TLB. */
  private static final int PREFETCHED_ROOTS = 256;

  private final UnionFind sets;
  private final VertexTable vertices;
  private final int[] firstValues;
  private final int[] secondValues;
  private final int[] slots;
  private final int[] newValues;

  ConcurrentLinker(UnionFind sets) {
    this.sets = sets;
    vertices = sets.getVertices();
    int[][] scratch = sets.getScratch();
    firstValues = scratch[0];
    secondValues = scratch[1];
    slots = scratch[2];
    newValues = scratch[3];
  }

  /**
   * Joins {@code count} pairs of different slots, which were roots recently, in no order. It links
   * the higher slot under the lower, which cannot create a cycle. Overwrites both arrays.
   */
  void joinRoots(int[] parents, int[] children, int count) {
    orderPairs(parents, children, count);
    vertices.getValues(parents, count, firstValues);
    markUnseenVertices(parents, firstValues, count);
    vertices.getValues(children, count, firstValues);
    prepareLinks(parents, count);
    vertices.exchangeValues(children, count, firstValues, newValues, secondValues);
    int failedCount = selectFailedLinks(parents, children, count);
    for (int index = 0; index < failedCount; index++) {
      joinSets(parents[index], children[index]);
    }
  }

  private static void orderPairs(int[] lowerSlots, int[] higherSlots, int count) {
    for (int index = 0; index < count; index++) {
      int first = lowerSlots[index];
      int second = higherSlots[index];
      lowerSlots[index] = Math.min(first, second);
      higherSlots[index] = Math.max(first, second);
    }
  }

  /** Marks those of {@code count} slots as seen whose recent {@code values} are 0. */
  void markUnseenVertices(int[] candidates, int[] values, int count) {
    markSlots(selectUnseenSlots(candidates, values, count));
  }

  private int selectUnseenSlots(int[] candidates, int[] values, int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      slots[selectedCount] = candidates[index];
      selectedCount += UnionFind.countUnseen(values[index]);
    }
    return selectedCount;
  }

  private void markSlots(int count) {
    Arrays.fill(firstValues, 0, count, 0);
    Arrays.fill(newValues, 0, count, UNRESERVED);
    vertices.exchangeValues(slots, count, firstValues, newValues, secondValues);
    sets.addSeenVertices(countUnseenValues(secondValues, count));
  }

  private static int countUnseenValues(int[] values, int count) {
    int unseenCount = 0;
    for (int index = 0; index < count; index++) {
      unseenCount += UnionFind.countUnseen(values[index]);
    }
    return unseenCount;
  }

  /** A child that is no longer a root is expected to be unseen, so that its link fails. */
  private void prepareLinks(int[] parents, int count) {
    for (int index = 0; index < count; index++) {
      firstValues[index] &= UnionFind.countLink(firstValues[index]) - 1;
      newValues[index] = ~parents[index];
    }
  }

  private int selectFailedLinks(int[] parents, int[] children, int count) {
    sets.addSeenVertices(countUnseenValues(secondValues, count));
    int failedCount = 0;
    for (int index = 0; index < count; index++) {
      parents[failedCount] = parents[index];
      children[failedCount] = children[index];
      failedCount += UnionFind.countDifferent(firstValues[index], secondValues[index]);
    }
    return failedCount;
  }

  /** Joins the sets of two seen vertices. */
  private void joinSets(int firstSlot, int secondSlot) {
    int first = sets.findRoot(firstSlot);
    int second = sets.findRoot(secondSlot);
    while (first != second) {
      int child = Math.max(first, second);
      int value = vertices.getValue(child);
      if (value != 0
          && UnionFind.countLink(value) == 0
          && vertices.exchangeValue(child, value, ~Math.min(first, second)) == value) {
        return;
      }
      first = sets.findRoot(first);
      second = sets.findRoot(second);
    }
  }

  /** Marks a vertex as seen, while other threads join. */
  void markVertex(int slot) {
    sets.addSeenVertices(UnionFind.countUnseen(vertices.exchangeValue(slot, 0, UNRESERVED)));
  }

  /**
   * Reserves each of {@code count} roots for the edge at its rank, from {@code firstRank} on,
   * unless an edge of a lower rank has it.
   */
  void reserveRoots(int[] roots, int count, int firstRank) {
    for (int start = 0; start < count; start += PREFETCHED_ROOTS) {
      int end = Math.min(count, start + PREFETCHED_ROOTS);
      System.arraycopy(roots, start, slots, 0, end - start);
      vertices.getValues(slots, end - start, firstValues);
      sets.addSeenVertices(vertices.raiseValues(roots, start, end, getReservation(firstRank)));
    }
  }

  private static int getReservation(int rank) {
    return UnionFind.MAX_ROOT_VALUE - rank;
  }

  /**
   * Releases the reservations of {@code count} edges, and links one reserved root of each under its
   * other root. Lists the edges that had none in {@code deferredIndexes}, and returns their count.
   */
  int linkReservedRoots(
      int[] firstRoots, int[] secondRoots, int count, int firstRank, int[] deferredIndexes) {
    orderPairs(firstRoots, secondRoots, count);
    vertices.getValues(firstRoots, count, firstValues);
    vertices.getValues(secondRoots, count, secondValues);
    markWinners(firstValues, count, getReservation(firstRank));
    markWinners(secondValues, count, getReservation(firstRank));
    vertices.setValues(slots, selectHigherLinks(firstRoots, secondRoots, count), newValues);
    vertices.setValues(slots, selectLowerLinks(firstRoots, secondRoots, count), newValues);
    return selectDeferredEdges(count, deferredIndexes);
  }

  /** Replaces each value with 1 if it is its edge's reservation, and otherwise with 0. */
  private static void markWinners(int[] values, int count, int firstReservation) {
    for (int index = 0; index < count; index++) {
      values[index] = UnionFind.countUnseen(values[index] ^ (firstReservation - index));
    }
  }

  private int selectHigherLinks(int[] lowerRoots, int[] higherRoots, int count) {
    int linkCount = 0;
    for (int index = 0; index < count; index++) {
      slots[linkCount] = higherRoots[index];
      newValues[linkCount] = ~lowerRoots[index];
      linkCount += secondValues[index];
    }
    return linkCount;
  }

  /** The lower root of an edge that has won both stays a root. */
  private int selectLowerLinks(int[] lowerRoots, int[] higherRoots, int count) {
    int linkCount = 0;
    for (int index = 0; index < count; index++) {
      int link = ~higherRoots[index];
      slots[linkCount] = lowerRoots[index];
      newValues[linkCount] = link ^ ((link ^ UNRESERVED) & -secondValues[index]);
      linkCount += firstValues[index];
    }
    return linkCount;
  }

  private int selectDeferredEdges(int count, int[] indexes) {
    int deferredCount = 0;
    for (int index = 0; index < count; index++) {
      indexes[deferredCount] = index;
      deferredCount += 1 - (firstValues[index] | secondValues[index]);
    }
    return deferredCount;
  }
}
