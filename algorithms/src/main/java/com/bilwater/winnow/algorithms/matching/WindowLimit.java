package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds, writes and reads the last edge of a {@linkplain WeightWindows weight window}. It is a
 * state run of three values, which follows the matched sets in a round's broadcast.
 */
final class WindowLimit {
  static final int PARTITION = 1;

  static final int VALUE_COUNT = 3;

  private final int windowSampleCount;
  private final TreeSet<Edge> lightestEdges = new TreeSet<>();
  private final Map<Endpoints, Edge> edgesByEndpoints = new HashMap<>();

  private record Endpoints(long lowerId, long higherId) {
    Endpoints(Edge edge) {
      this(edge.lowerId(), edge.higherId());
    }
  }

  WindowLimit(int windowSampleCount) {
    this.windowSampleCount = windowSampleCount;
  }

  /**
   * Reads sampled edges from the inputs that start at {@code firstInput}, and writes the limit
   * unless too few distinct ones pass {@code filter}. Returns the rows that pass it.
   */
  long writeLimit(
      TaskContext context, ScanBuffer scanBuffer, int firstInput, Consumer<EdgeBatch> filter) {
    EdgeReader edgeReader = new EdgeReader(true, EdgeBatch.MAX_CAPACITY);
    EdgeBatch edges = edgeReader.getEdges();
    long rowCount = 0;
    try (RecordReader reader = scanBuffer.openInputs(context, firstInput)) {
      while (edgeReader.readEdges(reader)) {
        filter.accept(edges);
        rowCount += edges.getSize();
        offerEdges(edges);
      }
    }
    writeLimit(context);
    return rowCount;
  }

  void offerEdges(EdgeBatch edges) {
    for (int index = 0; index < edges.getSize(); index++) {
      if (!isFull() || edges.getKeys()[index] <= lightestEdges.last().key()) {
        offerEdge(edges.getEdge(index));
      }
    }
  }

  /** Writes the limit unless too few distinct edges were offered. */
  void writeLimit(TaskContext context) {
    if (isFull()) {
      Edge limit = lightestEdges.last();
      RecordBatch page = new RecordBatch(VertexSet.ID_TYPES, VALUE_COUNT);
      long[] values = {limit.key(), limit.lowerId(), limit.higherId()};
      System.arraycopy(values, 0, page.getLongs(0), 0, VALUE_COUNT);
      page.setRowCount(VALUE_COUNT);
      context.startRun(OutputKind.ROUND_STATE, PARTITION).writeBatch(page);
    }
  }

  private boolean isFull() {
    return lightestEdges.size() == windowSampleCount;
  }

  private void offerEdge(Edge edge) {
    Edge replaced = edgesByEndpoints.get(new Endpoints(edge));
    if (replaced == null && isFull()) {
      replaced = lightestEdges.last();
    }
    if (replaced != null) {
      if (replaced.compareTo(edge) <= 0) {
        return;
      }
      lightestEdges.remove(replaced);
      edgesByEndpoints.remove(new Endpoints(replaced));
    }
    lightestEdges.add(edge);
    edgesByEndpoints.put(new Endpoints(edge), edge);
  }

  /** Returns how many of the first runs of {@code broadcast} are matched sets. */
  static int countMatchedSets(List<Run> broadcast) {
    return (int) broadcast.stream().filter(run -> run.partition() != PARTITION).count();
  }

  /** Returns the limit in the round's broadcast, if it has one. */
  static @Nullable Edge readLimit(TaskContext context, int readerBytes) {
    int runIndex = countMatchedSets(context.getBroadcast());
    if (runIndex == context.getBroadcast().size()) {
      return null;
    }
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    RecordBatch page = new RecordBatch(VertexSet.ID_TYPES, 1);
    long[] values = new long[VALUE_COUNT];
    try (RecordReader reader = context.openBroadcast(runIndex, runIndex + 1, readerBytes)) {
      for (int index = 0; reader.readBatch(page); index++) {
        values[index] = page.getLongs(0)[0];
      }
    }
    context.getMemory().releaseTo(allocatedBytes);
    return new Edge(values[0], values[1], values[2]);
  }
}
