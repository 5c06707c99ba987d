package com.bilwater.winnow.reference;

import java.util.List;

/** Counts edges and forwards all but self-loops, which constrain neither forests nor matchings. */
final class EdgeScan implements EdgeConsumer {
  private final EdgeConsumer delegate;
  private long edgeCount;

  private EdgeScan(EdgeConsumer delegate) {
    this.delegate = delegate;
  }

  /** Calls the thread-safe {@code consumer} in parallel; returns the number of input edges. */
  static long scanEdges(RecordSource<EdgeConsumer> input, EdgeConsumer consumer) {
    List<EdgeScan> scans = ParallelScan.scanRecords(input, () -> new EdgeScan(consumer));
    return scans.stream().mapToLong(scan -> scan.edgeCount).sum();
  }

  @Override
  public void acceptEdge(long source, long target, double weight) {
    edgeCount++;
    if (source != target) {
      delegate.acceptEdge(source, target, weight);
    }
  }
}
