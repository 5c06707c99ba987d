package com.bilwater.winnow.reference;

/** Receives weighted points. */
@FunctionalInterface
public interface PointConsumer {
  /** The caller may reuse {@code coordinates} after the call returns. */
  void acceptPoint(double[] coordinates, double weight);
}
