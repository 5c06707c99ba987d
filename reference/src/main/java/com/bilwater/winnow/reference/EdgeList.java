package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Edges in primitive arrays, with their endpoints in the order in which they were given. */
final class EdgeList {
  long[] sources = new long[0];
  long[] targets = new long[0];
  double[] weights = new double[0];

  /**
   * Empty unless {@link #weights} are reduced for a previous result. Then it has the true weight of
   * each previous edge and infinity for the others, which decides between equal weights.
   */
  double[] tieWeights = new double[0];

  int size;

  /** Returns {@code size} edges whose values are 0. */
  static EdgeList allocateEdges(int size) {
    EdgeList edges = new EdgeList();
    edges.size = size;
    // The kernel takes long to supply the pages of each array.
    Stream.<Runnable>of(
            () -> edges.sources = new long[edges.size],
            () -> edges.targets = new long[edges.size],
            () -> edges.weights = new double[edges.size])
        .parallel()
        .forEach(Runnable::run);
    return edges;
  }

  void addEdge(long source, long target, double weight) {
    if (size == sources.length) {
      setCapacity(Math.max(1024, 2 * size));
    }
    sources[size] = source;
    targets[size] = target;
    weights[size++] = weight;
  }

  void setCapacity(int capacity) {
    sources = Arrays.copyOf(sources, capacity);
    targets = Arrays.copyOf(targets, capacity);
    weights = Arrays.copyOf(weights, capacity);
  }

  /** Sorts stably by reduced weight and {@link #tieWeights}. */
  void sortByWeight() {
    int[] order =
        IntStream.range(0, size)
            .boxed()
            .sorted(
                Comparator.<Integer>comparingDouble(index -> weights[index])
                    .thenComparingDouble(index -> tieWeights[index]))
            .mapToInt(index -> index)
            .toArray();
    sources = Arrays.stream(order).mapToLong(index -> sources[index]).toArray();
    targets = Arrays.stream(order).mapToLong(index -> targets[index]).toArray();
    weights = Arrays.stream(order).mapToDouble(index -> weights[index]).toArray();
    tieWeights = Arrays.stream(order).mapToDouble(index -> tieWeights[index]).toArray();
  }

  Edge getEdge(int index) {
    return new Edge(sources[index], targets[index], weights[index]);
  }

  /** Compares two edges in the order of {@link Edge}. Weights are never -0.0 or NaN. */
  int compareEdges(int index, EdgeList other, int otherIndex) {
    if (weights[index] != other.weights[otherIndex]) {
      return weights[index] < other.weights[otherIndex] ? -1 : 1;
    }
    long otherSource = other.sources[otherIndex];
    long otherTarget = other.targets[otherIndex];
    int order =
        Long.compare(Math.min(sources[index], targets[index]), Math.min(otherSource, otherTarget));
    return order != 0
        ? order
        : Long.compare(
            Math.max(sources[index], targets[index]), Math.max(otherSource, otherTarget));
  }

  /** Adds the rounding errors of the additions to their sum. */
  double sumWeights() {
    double sum = 0;
    double compensation = 0;
    for (int index = 0; index < size; index++) {
      double nextSum = sum + weights[index];
      double addedPart = nextSum - sum;
      compensation += (sum - (nextSum - addedPart)) + (weights[index] - addedPart);
      sum = nextSum;
    }
    return Double.isFinite(sum) ? sum + compensation : sum;
  }
}
