package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.ParallelEdgeSink;
import com.bilwater.winnow.algorithms.graph.ParallelMerge;
import com.bilwater.winnow.algorithms.graph.RunMerger;
import com.bilwater.winnow.algorithms.graph.SortedEdgeSink;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Merges a window's sorted runs, which are a task's first inputs, on {@code threadCount} threads.
 */
record WindowMerge(MatchingGraph graph, RunMerger merger, int threadCount) {
  /** Returns the memory that merging on several threads adds. */
  static long getParallelBytes(MatchingGraph graph, int runCount, int threadCount) {
    return threadCount == 1
        ? 0
        : ParallelMerge.getRequiredBytes(graph.getBufferDomain(), runCount, threadCount)
            + TaskMemory.ALIGNMENT_BYTES;
  }

  /** Returns the buffered records that merging on several threads adds. */
  static long getParallelRecords(int runCount, int threadCount) {
    return threadCount == 1 ? 0 : ParallelMerge.getBufferedRecords(runCount, threadCount);
  }

  int getRunCount() {
    return merger.runCount();
  }

  long getRequiredBytes() {
    return merger.getRequiredBytes(graph.getBufferDomain())
        + getParallelBytes(graph, getRunCount(), threadCount);
  }

  long getBufferedRecords() {
    return merger.getBufferedRecords() + getParallelRecords(getRunCount(), threadCount);
  }

  /** Passes all edges to {@code sink}. The runs are sorted by weight unless {@code ranked}. */
  void mergeRuns(TaskContext context, boolean ranked, WindowSink sink) {
    VertexDomain domain = ranked ? graph.getBufferDomain() : graph.domain();
    // Each thread reads into its own batch.
    Map<EdgeBatch, RankOrder> orders = new ConcurrentHashMap<>();
    Consumer<EdgeBatch> assignKeys =
        ranked
            ? edges -> orders.computeIfAbsent(edges, _ -> graph.getRankOrder()).assignRanks(edges)
            : _ -> {};
    SinkAdapter adapter = new SinkAdapter(this, ranked && graph.weighted(), sink);
    if (threadCount == 1) {
      merger.mergeRuns(context, 0, domain, graph.weighted(), assignKeys, adapter);
    } else {
      merger.mergeRunsInParallel(
          context,
          0,
          domain,
          graph.weighted(),
          (edges, _) -> assignKeys.accept(edges),
          threadCount,
          adapter);
    }
  }

  /** Restores the ids and weights that ranks have replaced, before the sink sees an edge. */
  private static final class SinkAdapter implements SortedEdgeSink, ParallelEdgeSink {
    private final boolean restoresEdges;
    private final WindowSink sink;
    private final List<RankOrder> orders;
    private final List<Consumer<EdgeBatch>> pruners;

    SinkAdapter(WindowMerge merge, boolean restoresEdges, WindowSink sink) {
      this.restoresEdges = restoresEdges;
      this.sink = sink;
      orders = Stream.generate(merge.graph::getRankOrder).limit(merge.threadCount).toList();
      pruners = Stream.generate(sink::createPruner).limit(merge.threadCount).toList();
    }

    private void restoreEdges(int thread, EdgeBatch edges) {
      if (restoresEdges) {
        orders.get(thread).restoreEdges(edges);
      }
    }

    @Override
    public void pruneEdges(EdgeBatch edges) {
      pruneEdges(0, edges);
    }

    @Override
    public void pruneEdges(int thread, EdgeBatch edges) {
      restoreEdges(thread, edges);
      pruners.get(thread).accept(edges);
      if (restoresEdges) {
        orders.get(thread).assignRanks(edges);
      }
    }

    @Override
    public void acceptEdges(EdgeBatch edges) {
      restoreEdges(0, edges);
      sink.selectEdges(edges);
      sink.writeEdges(edges);
    }

    @Override
    public void prepareBlock(int thread, int block, EdgeBatch edges) {
      restoreEdges(thread, edges);
    }

    @Override
    public void finishBlock(int block, EdgeBatch edges) {
      sink.selectEdges(edges);
    }

    @Override
    public void writeEdges(EdgeBatch edges) {
      sink.writeEdges(edges);
    }
  }
}
