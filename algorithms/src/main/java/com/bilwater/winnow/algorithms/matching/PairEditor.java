package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;

/** One thread's access to a {@link NeighborTable} through batches of edges. */
final class PairEditor {
  /** The records of this many edges stay in the TLB between their prefetch and their use. */
  private static final int PREFETCH_EDGES = 256;

  private final VertexNumbering numbering;
  private final NeighborTable table;
  private final LinkCodec codec;
  private final int[] lowerNumbers = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] higherNumbers = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] links = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] keptRows = new int[EdgeBatch.MAX_CAPACITY];

  /** Both directions of each edge, in the order of the edges. */
  private final int[] arcVertices = new int[2 * PREFETCH_EDGES];

  private final int[] arcLinks = new int[2 * PREFETCH_EDGES];
  private int previousLower;
  private int previousHigher;

  PairEditor(VertexNumbering numbering, NeighborTable table) {
    this.numbering = numbering;
    this.table = table;
    codec = table.getCodec();
  }

  private void findEndpoints(EdgeBatch edges) {
    numbering.findNumbers(
        edges.getLowerIds(), edges.getHigherIds(), edges.getSize(), lowerNumbers, higherNumbers);
  }

  void addPairs(EdgeBatch pairs) {
    findEndpoints(pairs);
    for (int row = 0; row < pairs.getSize(); row++) {
      int cost = codec.encodeCost(pairs.getKeys()[row]);
      table.setMateLink(lowerNumbers[row], cost + higherNumbers[row]);
      table.setMateLink(higherNumbers[row], cost + lowerNumbers[row]);
    }
  }

  /** Adds the next edges of a stream in which an edge's duplicates directly follow it. */
  void addNeighbors(EdgeBatch edges) {
    findEndpoints(edges);
    for (int start = 0; start < edges.getSize(); start += PREFETCH_EDGES) {
      int arcCount =
          listArcs(edges.getKeys(), start, Math.min(edges.getSize(), start + PREFETCH_EDGES));
      // Only fills the cache.
      table.readMateLinks(arcVertices, 0, arcCount, links);
      table.addNeighbors(arcVertices, arcLinks, arcCount);
    }
  }

  private int listArcs(long[] keys, int start, int end) {
    int arcCount = 0;
    for (int row = start; row < end; row++) {
      int lower = lowerNumbers[row];
      int higher = higherNumbers[row];
      int cost = codec.encodeCost(keys[row]);
      arcVertices[arcCount] = lower;
      arcLinks[arcCount] = cost + higher;
      arcVertices[arcCount + 1] = higher;
      arcLinks[arcCount + 1] = cost + lower;
      arcCount += 2 * Integer.signum((lower ^ previousLower) | (higher ^ previousHigher));
      previousLower = lower;
      previousHigher = higher;
    }
    return arcCount;
  }

  void flagUnmatchedIds(long[] ids, int count, byte[] flags) {
    numbering.findNumbers(ids, ids, count, lowerNumbers, higherNumbers);
    table.readMateLinks(lowerNumbers, 0, count, links);
    for (int row = 0; row < count; row++) {
      flags[row] = (byte) (links[row] == NeighborTable.NONE ? 1 : 0);
    }
  }

  /** Keeps the edges that are pairs. */
  void keepPairs(EdgeBatch edges) {
    edges.keepEdges(keptRows, selectPairs(edges));
  }

  private int selectPairs(EdgeBatch edges) {
    findEndpoints(edges);
    table.readMateLinks(lowerNumbers, 0, edges.getSize(), links);
    int pairCount = 0;
    for (int row = 0; row < edges.getSize(); row++) {
      keptRows[pairCount] = row;
      pairCount += 1 - Integer.signum(codec.getNumber(links[row]) ^ higherNumbers[row]);
    }
    return pairCount;
  }

  /** Keeps the first edge of each pair, and removes that pair from the table. */
  void takePairs(EdgeBatch edges) {
    int pairCount = selectPairs(edges);
    int keptCount = 0;
    for (int index = 0; index < pairCount; index++) {
      int row = keptRows[index];
      if (table.getMateLink(lowerNumbers[row]) != NeighborTable.NONE) {
        table.setMateLink(lowerNumbers[row], NeighborTable.NONE);
        keptRows[keptCount++] = row;
      }
    }
    edges.keepEdges(keptRows, keptCount);
  }
}
