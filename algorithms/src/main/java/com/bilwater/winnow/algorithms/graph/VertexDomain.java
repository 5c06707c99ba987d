package com.bilwater.winnow.algorithms.graph;

import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.statistics.InputStatistics;

/** The vertices that a task can see: at most {@code maxVertexCount} ids in an inclusive range. */
public record VertexDomain(long minId, long maxId, long maxVertexCount) {
  /** Returns the domain of a whole input, with the tightest vertex bound that is known. */
  public static VertexDomain create(InputStatistics statistics) {
    long vertexCount = Math.min(statistics.maxVertexCount(), 2 * statistics.recordCount());
    long idCount = countIds(statistics.minId(), statistics.maxId());
    return new VertexDomain(
        statistics.minId(), statistics.maxId(), Math.clamp(vertexCount, 1, idCount));
  }

  private static long countIds(long minId, long maxId) {
    long idCount = maxId - minId + 1;
    return idCount > 0 ? idCount : Long.MAX_VALUE;
  }

  /** Returns the domain of a subset of at most {@code vertexCount} vertices. */
  public VertexDomain limitVertexCount(long vertexCount) {
    return new VertexDomain(minId, maxId, Math.min(maxVertexCount, vertexCount));
  }

  /** Returns the size of the id range, or {@link Long#MAX_VALUE} if it is larger. */
  public long getIdCount() {
    return countIds(minId, maxId);
  }

  /** Returns the most bytes that an id takes in a page. */
  public int getPackedIdBytes() {
    return TaskContext.getPackedBytes(maxId - minId);
  }

  /** Returns whether 33 bits per id of the range are no more than 16 bytes per vertex. */
  public boolean isDense() {
    return getIdCount() <= Math.min(128 * maxVertexCount / 33, Integer.MAX_VALUE);
  }

  /** Returns whether every id's offset from {@code minId} fits in 32 bits. */
  public boolean hasNarrowIds() {
    return getIdCount() <= 1L << Integer.SIZE;
  }
}
