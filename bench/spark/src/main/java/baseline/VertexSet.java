package baseline;

import java.util.BitSet;

/**
 * Set of non-negative vertex ids: a bitmap (at most 32 MiB) for ids below 2^28, a hash table for
 * the rest.
 */
final class VertexSet {
  private static final long BITMAP_LIMIT = 1 << 28;

  private final BitSet smallIds = new BitSet();
  private final VertexIndex largeIds = new VertexIndex();

  boolean contains(long id) {
    return id < BITMAP_LIMIT ? smallIds.get((int) id) : largeIds.contains(id);
  }

  void addVertex(long id) {
    if (id < BITMAP_LIMIT) {
      smallIds.set((int) id);
    } else {
      largeIds.addVertex(id);
    }
  }
}
