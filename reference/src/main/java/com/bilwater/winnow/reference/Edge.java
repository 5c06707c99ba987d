package com.bilwater.winnow.reference;

/** An undirected edge, ordered by (weight, lower id, higher id) with ids compared as signed. */
public record Edge(long lowerId, long higherId, double weight) implements Comparable<Edge> {
  /** Accepts the endpoints in either order, and replaces a weight of -0.0 with 0.0. */
  public Edge {
    long minimumId = Math.min(lowerId, higherId);
    higherId = Math.max(lowerId, higherId);
    lowerId = minimumId;
    weight += 0.0;
  }

  @Override
  public int compareTo(Edge other) {
    int order = Double.compare(weight, other.weight);
    if (order == 0) {
      order = Long.compare(lowerId, other.lowerId);
    }
    return order != 0 ? order : Long.compare(higherId, other.higherId);
  }
}
