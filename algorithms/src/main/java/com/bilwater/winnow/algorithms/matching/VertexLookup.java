package com.bilwater.winnow.algorithms.matching;

/** One thread's access to the members of a {@link VertexSet}. */
@FunctionalInterface
interface VertexLookup {
  /** Sets the lowest bit of each of {@code count} flags to whether its id is not a member. */
  void flagAbsentIds(long[] ids, int count, byte[] flags);
}
