package com.bilwater.winnow.algorithms.msf;

/** A map from vertex id to a value, initially 0. A vertex has a stable slot. */
sealed interface VertexValues
    permits VertexTable, NarrowVertexTable, PackedVertexTable, RankedVertexTable {
  /** Returns a view for another thread. Threads may find and add ids at once, each in its view. */
  VertexValues createView();

  /** Finds the slots and the values of {@code count} ids, adding those that are absent. */
  void findValues(long[] ids, int count, int[] slots, int[] target);

  int getValue(int slot);

  void setValue(int slot, int value);
}
