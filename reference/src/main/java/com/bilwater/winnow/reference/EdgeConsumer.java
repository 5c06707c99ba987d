package com.bilwater.winnow.reference;

/** Receives undirected edges. */
@FunctionalInterface
public interface EdgeConsumer {
  void acceptEdge(long source, long target, double weight);
}
