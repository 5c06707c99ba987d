package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.core.hash.Hashing;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Seeded graphs, ordinary and adversarial. */
enum GraphShape {
  DENSE,
  SPARSE,
  HUB,
  STAR,
  PATH,
  CLIQUES,
  DISJOINT_PAIRS,
  HEAVY_DUPLICATES,
  LOPSIDED_BIPARTITE;

  enum Ids {
    DENSE,
    NEGATIVE,
    SPARSE,
    NARROW_SPARSE,
    STRIDED,
    EXTREME
  }

  enum Weights {
    NONE,
    RANDOM,
    EQUAL,
    SORTED
  }

  JobInput createInput(int edgeCount, Ids ids, Weights weights, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] sources = new long[edgeCount];
    long[] targets = new long[edgeCount];
    for (int row = 0; row < edgeCount; row++) {
      int[] endpoints = createEdge(row, edgeCount, random);
      int first = random.nextInt(2);
      sources[row] = getId(endpoints[first], ids);
      targets[row] = getId(endpoints[1 - first], ids);
    }
    double[] values = new double[edgeCount];
    Arrays.setAll(
        values,
        row ->
            switch (weights) {
              case NONE, EQUAL -> 1;
              case RANDOM -> random.nextInt(-1000, 100_000) / 1000.0;
              case SORTED -> row;
            });
    return JobInput.createEdges(sources, targets, weights == Weights.NONE ? null : values);
  }

  private int[] createEdge(int row, int edgeCount, SplittableRandom random) {
    int vertexCount = 2 + edgeCount / 100;
    return switch (this) {
      case DENSE -> new int[] {random.nextInt(vertexCount), random.nextInt(vertexCount)};
      case SPARSE -> new int[] {random.nextInt(edgeCount), random.nextInt(edgeCount)};
      case HUB ->
          new int[] {row % 2 * random.nextInt(10 * vertexCount), random.nextInt(10 * vertexCount)};
      case STAR -> new int[] {0, row + 1};
      case PATH -> new int[] {row, row + 1};
      case CLIQUES -> {
        int size = Integer.highestOneBit(1 + random.nextInt(vertexCount));
        yield new int[] {size + random.nextInt(size), size + random.nextInt(size)};
      }
      case DISJOINT_PAIRS -> new int[] {2 * row, 2 * row + 1};
      case HEAVY_DUPLICATES -> new int[] {row % vertexCount, row % vertexCount + random.nextInt(3)};
      case LOPSIDED_BIPARTITE ->
          new int[] {random.nextInt(20), 20 + random.nextInt(10 * vertexCount)};
    };
  }

  private static long getId(long vertex, Ids ids) {
    return switch (ids) {
      case DENSE -> vertex;
      case NEGATIVE -> 50 - 3 * vertex;
      case SPARSE -> Hashing.mixBits(vertex);
      case NARROW_SPARSE -> 1021 * vertex;
      case STRIDED -> vertex << 40;
      case EXTREME -> vertex % 2 == 0 ? Long.MIN_VALUE + vertex / 2 : Long.MAX_VALUE - vertex / 2;
    };
  }
}
