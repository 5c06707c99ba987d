package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.statistics.InputStatistics;
import org.jspecify.annotations.Nullable;

/**
 * The statistics that define the {@link WeightWindows}, and so the edge at which a matching falls
 * back to ranks.
 *
 * @param vertexCount an upper bound that depends on the seed
 * @param unseededVertexCount see {@link InputStatistics#unseededVertexCount}
 */
record GraphCounts(long rowCount, long vertexCount, long unseededVertexCount) {
  static final int LOAD_EDGES_PER_VERTEX = 4;
  private static final long MIN_LIGHT_EDGE_LIMIT = 65_536;

  /**
   * The unseeded vertex count defines the weight order, unless it is below this fraction of the
   * seeded bound. That is 7 standard errors, so the ids were selected by the fixed hash key.
   */
  private static final double MIN_UNSEEDED_COUNT_RATIO = 0.92;

  static GraphCounts create(InputStatistics statistics) {
    return new GraphCounts(
        statistics.recordCount(),
        VertexDomain.create(statistics).maxVertexCount(),
        statistics.unseededVertexCount());
  }

  long getOrderVertexCount() {
    return unseededVertexCount < MIN_UNSEEDED_COUNT_RATIO * vertexCount
        ? vertexCount
        : unseededVertexCount;
  }

  long boundDistinctEdges() {
    return boundDistinctEdges(vertexCount);
  }

  private long boundDistinctEdges(long maxVertexCount) {
    return (long) Math.min((double) rowCount, maxVertexCount * (maxVertexCount - 1.0) / 2);
  }

  /** Returns the most distinct edges that a task of a weight round reads, on any cluster. */
  long getLightEdgeLimit() {
    return Math.max(MIN_LIGHT_EDGE_LIMIT, LOAD_EDGES_PER_VERTEX * getOrderVertexCount());
  }

  /** Returns null if one window holds all edges. */
  @Nullable WeightWindows findWeightWindows() {
    return boundDistinctEdges(getOrderVertexCount()) > getLightEdgeLimit()
        ? WeightWindows.create(getLightEdgeLimit(), boundDistinctEdges(), rowCount)
        : null;
  }

  /** Returns windows whose sample contains that of any subset of the rows. */
  WeightWindows createDensestWindows() {
    return WeightWindows.create(MIN_LIGHT_EDGE_LIMIT, 0, rowCount);
  }
}
