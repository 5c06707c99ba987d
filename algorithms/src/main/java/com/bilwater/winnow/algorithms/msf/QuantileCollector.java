package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the edges at the multiples of a step in a stream. The step doubles as the stream grows.
 *
 * <p>A summary can reach the coordinators, which must not receive records. So a position keeps only
 * about the upper 8 bits of its higher id. Rounded positions compare with each other as they do
 * with the edges.
 */
final class QuantileCollector {
  private static final int BASE_QUANTILE_COUNT = 32;

  /** Each range of a merge also reads about one step of every run that is not its own. */
  private static final int MAX_QUANTILE_COUNT = 128;

  private static final int MIN_STEP_OF_FURTHER_QUANTILES = 32 * 1024;
  private static final int MAX_KEPT_ID_BITS = 8;

  private final long higherIdMask;
  private final List<Edge> quantiles = new ArrayList<>();
  private int maxCount = BASE_QUANTILE_COUNT;
  private long step = 1;
  private long edgeCount;

  QuantileCollector(VertexDomain domain) {
    int idBits = Long.SIZE - Long.numberOfLeadingZeros(domain.maxId() - domain.minId());
    higherIdMask = -1L << (idBits - Math.min(MAX_KEPT_ID_BITS, idBits / 2));
  }

  /** Returns the most quantiles after {@link #expectEdges} of up to {@code edgeCount} edges. */
  static int getMaxCount(long edgeCount) {
    return Math.clamp(
        edgeCount / MIN_STEP_OF_FURTHER_QUANTILES, BASE_QUANTILE_COUNT, MAX_QUANTILE_COUNT);
  }

  /** Chooses the smallest step for a stream of {@code count} edges, before its first edge. */
  void expectEdges(long count) {
    maxCount = getMaxCount(count);
    step = Math.max(1, Math.ceilDiv(count, maxCount));
  }

  void addEdges(EdgeBatch edges) {
    long start = edgeCount;
    edgeCount += edges.getSize();
    for (; edgeCount > maxCount * step; step *= 2) {
      for (int index = 1; index < quantiles.size(); index++) {
        quantiles.remove(index);
      }
    }
    while (quantiles.size() * step < edgeCount) {
      quantiles.add(edges.getEdge((int) (quantiles.size() * step - start)));
    }
  }

  long getStep() {
    return step;
  }

  SortedRuns.Summary createSummary(Edge limit, List<Long> inputKeys) {
    return new SortedRuns.Summary(
        roundDown(limit), step, quantiles.stream().map(this::roundDown).toList(), inputKeys);
  }

  private Edge roundDown(Edge edge) {
    return new Edge(edge.key(), edge.lowerId(), edge.higherId() & higherIdMask);
  }
}
