package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;

/** Access to a {@link NeighborTable} through batches of edges. */
final class PairEditor {
  /**
   * The records of a batch of this many edges stay in the TLB between their prefetch and their use.
   */
  static final int BATCH_EDGES = 512;

  private final VertexNumbering numbering;
  private final NeighborTable table;
  private final LinkCodec codec;
  private final int[] lowerNumbers = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] higherNumbers = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] links = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] keptRows = new int[EdgeBatch.MAX_CAPACITY];

  private final EdgeBatch listedPairs = new EdgeBatch(BATCH_EDGES);
  private final int[] lowerLinks = new int[BATCH_EDGES];
  private final int[] higherLinks = new int[BATCH_EDGES];

  PairEditor(VertexNumbering numbering, NeighborTable table) {
    this.numbering = numbering;
    this.table = table;
    codec = table.getCodec();
  }

  void addIds(EdgeBatch edges) {
    numbering.addIds(edges.getLowerIds(), edges.getSize(), lowerNumbers);
    numbering.addIds(edges.getHigherIds(), edges.getSize(), higherNumbers);
  }

  private void findEndpoints(EdgeBatch edges) {
    numbering.findNumbers(edges.getLowerIds(), edges.getSize(), lowerNumbers);
    numbering.findNumbers(edges.getHigherIds(), edges.getSize(), higherNumbers);
  }

  void addPairs(EdgeBatch pairs) {
    findEndpoints(pairs);
    for (int row = 0; row < pairs.getSize(); row++) {
      int cost = codec.encodeCost(pairs.getKeys()[row]);
      table.setMateLink(lowerNumbers[row], cost + higherNumbers[row]);
      table.setMateLink(higherNumbers[row], cost + lowerNumbers[row]);
    }
  }

  void addNeighbors(EdgeBatch edges) {
    findEndpoints(edges);
    long[] keys = edges.getKeys();
    for (int row = 0; row < edges.getSize(); row++) {
      int cost = codec.encodeCost(keys[row]);
      lowerLinks[row] = cost + higherNumbers[row];
      higherLinks[row] = cost + lowerNumbers[row];
    }
    offerLinks(lowerNumbers, lowerLinks, edges.getSize());
    offerLinks(higherNumbers, higherLinks, edges.getSize());
  }

  private void offerLinks(int[] vertices, int[] offeredLinks, int count) {
    // Only fills the cache.
    table.readMateLinks(vertices, 0, count, links);
    table.addNeighbors(vertices, offeredLinks, count);
  }

  void flagUnmatchedIds(long[] ids, int count, byte[] flags) {
    numbering.findNumbers(ids, count, lowerNumbers);
    for (int row = 0; row < count; row++) {
      lowerNumbers[row] = numbering.isInRange(ids[row]) ? lowerNumbers[row] : 0;
    }
    table.readMateLinks(lowerNumbers, 0, count, links);
    for (int row = 0; row < count; row++) {
      flags[row] = (byte) (links[row] == NeighborTable.NONE ? 1 : 0);
    }
  }

  /** Records the weights of the edges that are pairs. */
  void addWeights(EdgeBatch edges) {
    findEndpoints(edges);
    table.readMateLinks(lowerNumbers, 0, edges.getSize(), links);
    int pairCount = 0;
    for (int row = 0; row < edges.getSize(); row++) {
      keptRows[pairCount] = row;
      pairCount += 1 - Integer.signum(codec.getNumber(links[row]) ^ higherNumbers[row]);
    }
    for (int index = 0; index < pairCount; index++) {
      table.offerWeight(lowerNumbers[keptRows[index]], edges.getKeys()[keptRows[index]]);
    }
  }

  /**
   * Returns the pairs with a recorded weight whose lower id has a number in a range of one batch.
   */
  EdgeBatch listPairs(int start, int end) {
    int pairCount = 0;
    for (int number = start; number < end; number++) {
      lowerNumbers[pairCount] = number;
      pairCount += EdgeBatch.countLess(table.getWeight(number), NeighborTable.NO_WEIGHT);
    }
    for (int row = 0; row < pairCount; row++) {
      int lower = lowerNumbers[row];
      listedPairs.getKeys()[row] = table.getWeight(lower);
      listedPairs.getLowerIds()[row] = numbering.getId(lower);
      listedPairs.getHigherIds()[row] = numbering.getId(codec.getNumber(table.getMateLink(lower)));
    }
    listedPairs.setSize(pairCount);
    return listedPairs;
  }
}
