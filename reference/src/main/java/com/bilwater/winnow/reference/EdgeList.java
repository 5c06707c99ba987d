package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Edges in primitive arrays, with their endpoints in the order in which they were given. */
final class EdgeList {
  long[] sources = new long[0];
  long[] targets = new long[0];
  double[] weights = new double[0];
  int size;

  /** Empties {@code parts} one column at a time, so that only one column exists twice. */
  static EdgeList concatenateLists(List<EdgeList> parts) {
    int[] offsets = new int[parts.size() + 1];
    for (int index = 0; index < parts.size(); index++) {
      offsets[index + 1] = Math.addExact(offsets[index], parts.get(index).size);
    }
    EdgeList edges = new EdgeList();
    edges.size = offsets[parts.size()];
    edges.sources = new long[edges.size];
    moveColumn(parts, offsets, part -> part.sources, edges.sources);
    parts.forEach(part -> part.sources = new long[0]);
    edges.targets = new long[edges.size];
    moveColumn(parts, offsets, part -> part.targets, edges.targets);
    parts.forEach(part -> part.targets = new long[0]);
    edges.weights = new double[edges.size];
    moveColumn(parts, offsets, part -> part.weights, edges.weights);
    return edges;
  }

  private static <T> void moveColumn(
      List<EdgeList> parts, int[] offsets, Function<EdgeList, T> column, T target) {
    IntStream.range(0, parts.size())
        .parallel()
        .forEach(
            index ->
                System.arraycopy(
                    column.apply(parts.get(index)),
                    0,
                    target,
                    offsets[index],
                    parts.get(index).size));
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

  double sumWeights() {
    return Arrays.stream(weights, 0, size).sum();
  }
}
