package com.bilwater.winnow.algorithms.graph;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;

/** Converts stored records to edges keyed by weight. One instance can serve many streams. */
public final class EdgeReader {
  private static final long UNIT_WEIGHT_KEY = WeightKeys.encodeWeight(1);

  private final boolean weighted;
  private final boolean directed;
  private final RecordBatch records;
  private final EdgeBatch edges;

  /** Creates a reader. Records that are not {@code weighted} have two columns and weight 1. */
  public EdgeReader(boolean weighted, int batchCapacity) {
    this(weighted, false, batchCapacity);
  }

  /**
   * Creates a reader of weighted records whose lower id is the source, and higher id the target.
   */
  public static EdgeReader createDirectedReader(int batchCapacity) {
    return new EdgeReader(true, true, batchCapacity);
  }

  private EdgeReader(boolean weighted, boolean directed, int batchCapacity) {
    this.weighted = weighted;
    this.directed = directed;
    records = new RecordBatch(getColumnTypes(weighted), batchCapacity);
    edges = new EdgeBatch(batchCapacity);
  }

  static List<ColumnType> getColumnTypes(boolean weighted) {
    return List.of(ColumnType.INT64, ColumnType.INT64, ColumnType.FLOAT64)
        .subList(0, weighted ? 3 : 2);
  }

  /** Returns the batch that {@link #readEdges} fills. The caller may modify it. */
  public EdgeBatch getEdges() {
    return edges;
  }

  /** Reads the next batch of {@code source}, self-loops included; returns false at its end. */
  public boolean readEdges(RecordReader source) {
    if (!source.readBatch(records)) {
      return false;
    }
    int count = records.getRowCount();
    if (directed) {
      System.arraycopy(records.getLongs(0), 0, edges.getLowerIds(), 0, count);
      System.arraycopy(records.getLongs(1), 0, edges.getHigherIds(), 0, count);
    } else {
      orderEndpoints(records.getLongs(0), records.getLongs(1), count);
    }
    if (weighted) {
      encodeWeights(records.getDoubles(2), count);
    } else {
      Arrays.fill(edges.getKeys(), 0, count, UNIT_WEIGHT_KEY);
    }
    edges.setSize(count);
    return true;
  }

  private void orderEndpoints(long[] sources, long[] targets, int count) {
    long[] lowerIds = edges.getLowerIds();
    long[] higherIds = edges.getHigherIds();
    for (int index = 0; index < count; index++) {
      long source = sources[index];
      long target = targets[index];
      lowerIds[index] = Math.min(source, target);
      higherIds[index] = Math.max(source, target);
    }
  }

  private void encodeWeights(double[] weights, int count) {
    long[] keys = edges.getKeys();
    // C2 does not vectorize the conversion of a double to bits.
    MemorySegment.copy(MemorySegment.ofArray(weights), ValueLayout.JAVA_LONG, 0, keys, 0, count);
    WeightKeys.encodeBits(keys, count);
  }
}
