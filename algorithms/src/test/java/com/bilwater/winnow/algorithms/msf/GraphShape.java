package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.core.hash.Hashing;
import java.util.SplittableRandom;

/** Seeded graphs that stress partitioning, sorting and the vertex tables. */
enum GraphShape {
  RANDOM,
  HUB,
  CLIQUES,
  PATH,
  STAR,
  DISJOINT_EDGES,
  DUPLICATES,
  SELF_LOOPS,
  ONE_PARTITION;

  enum Weights {
    ABSENT,
    EQUAL,
    ASCENDING,
    DESCENDING,
    FEW_VALUES,
    UNIFORM,
    ALL_MAGNITUDES
  }

  enum Ids {
    DENSE,
    NEGATIVE_EVEN,
    MULTIPLES_OF_1024,
    EQUAL_HALVES,
    HIGH_BITS,
    RANDOM
  }

  /** Paths, stars and disjoint edges ignore {@code vertexCount}. */
  JobInput createGraph(int edgeCount, int vertexCount, Weights weights, Ids ids, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] sources = new long[edgeCount];
    long[] targets = new long[edgeCount];
    double[] values = new double[edgeCount];
    for (int row = 0; row < edgeCount; row++) {
      int[] endpoints = drawEndpoints(row, vertexCount, random);
      int first = random.nextInt(2);
      sources[row] = getId(ids, endpoints[first]);
      targets[row] = getId(ids, endpoints[1 - first]);
      values[row] = drawWeight(weights, row, random);
    }
    return JobInput.createEdges(sources, targets, weights == Weights.ABSENT ? null : values);
  }

  private int[] drawEndpoints(int row, int vertexCount, SplittableRandom random) {
    int first = random.nextInt(vertexCount);
    int second = random.nextInt(vertexCount);
    return switch (this) {
      case RANDOM -> new int[] {first, second};
      case HUB -> new int[] {row % 2 == 0 ? 0 : first, second};
      case CLIQUES -> {
        int size = Math.max(1, Integer.highestOneBit(vertexCount) >> (1 + 2 * random.nextInt(6)));
        yield new int[] {size + first % size, size + second % size};
      }
      case PATH -> new int[] {row, row + 1};
      case STAR -> new int[] {0, row + 1};
      case DISJOINT_EDGES -> new int[] {2 * row, 2 * row + 1};
      case DUPLICATES -> row % 10 == 0 ? new int[] {first, second} : new int[] {first % 3, 3};
      case SELF_LOOPS -> new int[] {first, row % 50 == 0 ? second : first};
      case ONE_PARTITION ->
          row % 8 == 0 ? new int[] {first, second} : new int[] {first & -64, (second & -64) + 1};
    };
  }

  private static long getId(Ids ids, long vertex) {
    return switch (ids) {
      case DENSE -> vertex;
      case NEGATIVE_EVEN -> 2 * vertex - 1000;
      case MULTIPLES_OF_1024 -> vertex << 10;
      case EQUAL_HALVES -> (vertex << 32) | vertex;
      case HIGH_BITS -> vertex == 2 ? Long.MAX_VALUE : Long.reverse(vertex);
      case RANDOM -> Hashing.mixBits(vertex);
    };
  }

  private static double drawWeight(Weights weights, int row, SplittableRandom random) {
    return switch (weights) {
      case ABSENT, EQUAL -> -1;
      case ASCENDING -> row;
      case DESCENDING -> -row;
      case FEW_VALUES -> random.nextInt(-3, 4);
      case UNIFORM -> random.nextDouble();
      case ALL_MAGNITUDES -> Math.scalb(random.nextDouble(-1, 1), random.nextInt(-1070, 990)) + 0.0;
    };
  }
}
