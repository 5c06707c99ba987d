package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.List;
import java.util.function.Consumer;

/**
 * The reduce task that enlarges a maximal matching. Its inputs are the sorted runs of an edge
 * sample, {@code pairRunCount} runs of pairs, and then any runs of unmatched ids.
 *
 * <p>It reads the edges once to fill a {@link NeighborTable}, and again after the {@link
 * PathSearch} for the weights of the new pairs. It commits the remaining pairs and then the new
 * ones, and as state the ids that are still unmatched.
 *
 * @param unitWeight the weight whose {@link LinkCodec} cost is 1
 * @param unmatchedCount the vertices of the input's rows that are in none of the pairs
 */
record AugmentTask(
    WindowMerge merge,
    int pairRunCount,
    double unitWeight,
    long unmatchedCount,
    ScanBuffer scanBuffer,
    int resultPageRows)
    implements MatchingTask {
  /** Returns the memory of a task besides its readers. */
  static long getStateBytes(VertexDomain domain) {
    long numberCount = VertexNumbering.countNumbers(domain);
    return VertexNumbering.getRequiredBytes(domain)
        + NeighborTable.getRequiredBytes(numberCount)
        + PathSearch.getRequiredBytes(numberCount);
  }

  TaskPlan createPlan(List<Run> inputs) {
    return createPlan(
        inputs,
        getStateBytes(merge.graph().domain())
            + Math.max(scanBuffer.byteCount(), merge.getRequiredBytes()),
        Math.max(scanBuffer.recordCount(), merge.getBufferedRecords()) + resultPageRows,
        merge.threadCount());
  }

  /** Returns the {@linkplain WeightSum#getExactSum exact sum} of all pairs' weights. */
  @Override
  public byte[] runTask(TaskContext context) {
    MatchingGraph graph = merge.graph();
    int numberCount = Math.toIntExact(VertexNumbering.countNumbers(graph.domain()));
    VertexNumbering numbering = new VertexNumbering(context.getMemory(), graph);
    NeighborTable table =
        new NeighborTable(context.getMemory(), numberCount, new LinkCodec(numberCount, unitWeight));
    PairEditor editor = new PairEditor(numbering, table);
    readPairs(context, editor::addPairs);
    merge.mergeRuns(context, true, editor::addNeighbors);
    new PathSearch(context, table, numberCount)
        .augmentMatching(
            Runs.countRecords(
                context
                    .getInputs()
                    .subList(merge.getRunCount(), merge.getRunCount() + pairRunCount)),
            unmatchedCount);
    UnmatchedIds.copyAbsentIds(
        context, scanBuffer, merge.getRunCount() + pairRunCount, editor::flagUnmatchedIds);

    PairWriter writer = new PairWriter(context, graph.weighted(), resultPageRows);
    WindowSink output =
        new WindowSink() {
          @Override
          public Consumer<EdgeBatch> createPruner() {
            return new PairEditor(numbering, table)::keepPairs;
          }

          @Override
          public void selectEdges(EdgeBatch edges) {
            editor.takePairs(edges);
          }

          @Override
          public void writeEdges(EdgeBatch edges) {
            writer.writePairs(edges);
          }
        };
    readPairs(
        context,
        pairs -> {
          output.selectEdges(pairs);
          output.writeEdges(pairs);
        });
    merge.mergeRuns(context, true, output);
    return writer.finishRun().toByteArray();
  }

  private void readPairs(TaskContext context, Consumer<EdgeBatch> consumer) {
    EdgeReader edgeReader = new EdgeReader(merge.graph().weighted(), EdgeBatch.MAX_CAPACITY);
    scanBuffer.readInputs(
        context,
        merge.getRunCount(),
        merge.getRunCount() + pairRunCount,
        reader -> {
          while (edgeReader.readEdges(reader)) {
            consumer.accept(edgeReader.getEdges());
          }
        });
  }
}
