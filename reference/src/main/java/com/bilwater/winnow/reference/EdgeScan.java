package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;

/**
 * One thread's pass over a graph input. It drops rows outside the weight range and self-loops,
 * which constrain neither forests nor matchings, and looks up the state of the others' endpoints.
 * Each step is a loop over a whole batch, so that its cache misses overlap.
 */
abstract class EdgeScan implements RecordWriter {
  /** The index in {@link Evidence#counts} of the number of rows within the weight range. */
  static final int EDGE_COUNT_INDEX = 0;

  final EdgeList edges = new EdgeList();

  /** For each of {@link #edges}, the element of {@code vertexStates} of an endpoint. */
  int[] sourceStates = new int[0];

  int[] targetStates = new int[0];
  long recordCount;
  long edgeCount;

  private final GraphResult result;
  private final WeightRange range;
  private final VertexIndex vertices;
  private final int[] vertexStates;

  EdgeScan(GraphResult result, WeightRange range, VertexIndex vertices, int[] vertexStates) {
    this.result = result;
    this.range = range;
    this.vertices = vertices;
    this.vertexStates = vertexStates;
  }

  /** Checks the current {@link #edges}. */
  abstract void checkEdges();

  @Override
  public final void writeBatch(RecordBatch batch) {
    edges.size = 0;
    result.appendRows(batch, edges);
    recordCount += edges.size;
    removeIrrelevantRows();
    result.reduceWeights(edges);
    if (sourceStates.length < edges.size) {
      sourceStates = new int[edges.sources.length];
      targetStates = new int[edges.sources.length];
    }
    findStates(edges.sources, sourceStates);
    findStates(edges.targets, targetStates);
    checkEdges();
  }

  private void removeIrrelevantRows() {
    long[] sources = edges.sources;
    long[] targets = edges.targets;
    double[] weights = edges.weights;
    int keptCount = 0;
    int excludedCount = 0;
    for (int index = 0; index < edges.size; index++) {
      if (!range.containsWeight(weights[index])) {
        excludedCount++;
      } else if (sources[index] != targets[index]) {
        sources[keptCount] = sources[index];
        targets[keptCount] = targets[index];
        weights[keptCount++] = weights[index];
      }
    }
    edgeCount += edges.size - excludedCount;
    edges.size = keptCount;
  }

  private void findStates(long[] ids, int[] states) {
    vertices.findSlots(ids, 0, edges.size, states);
    for (int index = 0; index < edges.size; index++) {
      states[index] = vertexStates[states[index]];
    }
  }
}
