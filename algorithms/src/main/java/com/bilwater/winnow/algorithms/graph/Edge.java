package com.bilwater.winnow.algorithms.graph;

/** A position in the edge order of {@link EdgeBatch}. */
public record Edge(long key, long lowerId, long higherId) implements Comparable<Edge> {
  @Override
  public int compareTo(Edge other) {
    if (key != other.key) {
      return Long.compare(key, other.key);
    }
    return lowerId != other.lowerId
        ? Long.compare(lowerId, other.lowerId)
        : Long.compare(higherId, other.higherId);
  }
}
