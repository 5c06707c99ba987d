package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.round.TaskSplits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Finds the limit edge of the weight phase: the {@value #SAMPLE_SIZE}th lightest of the distinct
 * edges whose sample rank is at most {@code maxRank}. It depends only on the set of edges and the
 * seed. A map task writes its lightest sampled edges. The reduce task writes the limit, or nothing
 * if the sample is smaller.
 */
record WeightSampleTask(
    MatchingGraph graph, long maxRank, boolean reduces, ScanBuffer scanBuffer, TaskSplits splits)
    implements MatchingTask {
  /** Twice the expected number of edges precede the limit with probability below 1e-17. */
  static final int SAMPLE_SIZE = 128;

  private record Endpoints(long lowerId, long higherId) {
    Endpoints(Edge edge) {
      this(edge.lowerId(), edge.higherId());
    }
  }

  TaskPlan createPlan(List<Run> inputs) {
    int splitCount = splits.getSplitCount();
    return createPlan(
        inputs,
        TaskSplits.getRequiredBytes(splitCount, scanBuffer.byteCount()),
        splitCount * (scanBuffer.recordCount() + 2 * SAMPLE_SIZE),
        splitCount);
  }

  @Override
  public byte[] runTask(TaskContext context) {
    TreeSet<Edge> sample = new TreeSet<>();
    Map<Endpoints, Edge> sampleByEndpoints = new HashMap<>();
    for (TreeSet<Edge> splitSample :
        splits.runSplits(context, scanBuffer.byteCount(), this::readSample)) {
      splitSample.forEach(edge -> offerEdge(edge, sample, sampleByEndpoints));
    }
    if (!reduces) {
      writeEdges(List.copyOf(sample), context.startRun(OutputKind.SHUFFLE_RECORDS, 0));
    } else if (sample.size() == SAMPLE_SIZE) {
      writeEdges(List.of(sample.last()), context.startRun(OutputKind.ROUND_STATE, 0));
    }
    return new byte[0];
  }

  private TreeSet<Edge> readSample(TaskContext context) {
    TreeSet<Edge> sample = new TreeSet<>();
    Map<Endpoints, Edge> sampleByEndpoints = new HashMap<>();
    EdgeReader edgeReader = new EdgeReader(true, EdgeBatch.MAX_CAPACITY);
    EdgeBatch edges = edgeReader.getEdges();
    EdgeSelector selector = new EdgeSelector();
    RankOrder order = graph.getSampleOrder();
    try (RecordReader reader = scanBuffer.openInputs(context, 0)) {
      while (edgeReader.readEdges(reader)) {
        selector.keepRankRange(edges, order, Long.MIN_VALUE, maxRank);
        graph.weightRange().removeExcludedEdges(edges);
        for (int index = 0; index < edges.getSize(); index++) {
          offerEdge(edges.getEdge(index), sample, sampleByEndpoints);
        }
      }
    }
    return sample;
  }

  private static void offerEdge(
      Edge edge, TreeSet<Edge> sample, Map<Endpoints, Edge> sampleByEndpoints) {
    Edge replaced = sampleByEndpoints.get(new Endpoints(edge));
    if (replaced == null && sample.size() == SAMPLE_SIZE) {
      replaced = sample.last();
    }
    if (replaced != null) {
      if (replaced.compareTo(edge) <= 0) {
        return;
      }
      sample.remove(replaced);
      sampleByEndpoints.remove(new Endpoints(replaced));
    }
    sample.add(edge);
    sampleByEndpoints.put(new Endpoints(edge), edge);
  }

  private static void writeEdges(List<Edge> sample, RecordWriter run) {
    EdgeBatch edges = new EdgeBatch(SAMPLE_SIZE);
    for (int index = 0; index < sample.size(); index++) {
      edges.getKeys()[index] = sample.get(index).key();
      edges.getLowerIds()[index] = sample.get(index).lowerId();
      edges.getHigherIds()[index] = sample.get(index).higherId();
    }
    edges.setSize(sample.size());
    EdgeWriter writer = new EdgeWriter(true, SAMPLE_SIZE);
    writer.writeEdges(edges, run);
    writer.flushPage(run);
  }
}
