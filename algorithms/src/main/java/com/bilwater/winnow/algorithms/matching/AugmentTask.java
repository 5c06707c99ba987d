package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The reduce task that enlarges a maximal matching. Its inputs are {@code sampleRunCount} runs of
 * sampled edges, {@code pairRunCount} runs of pairs, and then any runs of unmatched ids.
 *
 * <p>It reads the edges once to fill a {@link NeighborTable}, and again after the {@link
 * PathSearch} for the weights of the pairs. Neither pass depends on the order of the edges, so the
 * runs need no merge. It commits the pairs, and as state the ids that are still unmatched.
 *
 * @param unitWeight the weight whose {@link LinkCodec} cost is 1
 * @param unmatchedCount the vertices of the input's rows that are in none of the pairs
 */
record AugmentTask(
    MatchingGraph graph,
    int sampleRunCount,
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
        getStateBytes(graph.domain()) + scanBuffer.byteCount(),
        scanBuffer.recordCount() + 2L * resultPageRows,
        1);
  }

  /** Returns the {@linkplain WeightSum#getExactSum exact sum} of all pairs' weights. */
  @Override
  public byte[] runTask(TaskContext context) {

    int numberCount = Math.toIntExact(VertexNumbering.countNumbers(graph.domain()));
    VertexNumbering numbering = new VertexNumbering(context.getMemory(), graph);
    NeighborTable table =
        new NeighborTable(context.getMemory(), numberCount, new LinkCodec(numberCount, unitWeight));
    PairEditor editor = new PairEditor(numbering, table);
    int edgeRunCount = sampleRunCount + pairRunCount;
    if (numbering.needsIds()) {
      readEdges(context, 0, edgeRunCount, editor::addIds);
    }
    readEdges(context, sampleRunCount, edgeRunCount, editor::addPairs);
    readEdges(context, 0, sampleRunCount, editor::addNeighbors);
    new PathSearch(context, table, numberCount)
        .augmentMatching(
            Runs.countRecords(context.getInputs().subList(sampleRunCount, edgeRunCount)),
            unmatchedCount);
    UnmatchedIds.copyAbsentIds(context, scanBuffer, edgeRunCount, editor::flagUnmatchedIds);
    forEachRange(numberCount, table::clearWeights);
    readEdges(context, 0, edgeRunCount, editor::addWeights);
    PairWriter writer = new PairWriter(context, graph.weighted(), resultPageRows);
    forEachRange(numberCount, (start, end) -> writer.writePairs(editor.listPairs(start, end)));
    return writer.finishRun().toByteArray();
  }

  /**
   * The JIT compiles a loop over short ranges during the warm-up, and a single long one only in its
   * job.
   */
  private static void forEachRange(int numberCount, BiConsumer<Integer, Integer> body) {
    for (int start = 1; start < numberCount; start += PairEditor.BATCH_EDGES) {
      body.accept(start, Math.min(numberCount, start + PairEditor.BATCH_EDGES));
    }
  }

  private void readEdges(
      TaskContext context, int fromInput, int toInput, Consumer<EdgeBatch> consumer) {
    EdgeReader edgeReader =
        new EdgeReader(graph.weighted(), Math.min(PairEditor.BATCH_EDGES, resultPageRows));
    scanBuffer.readInputs(
        context,
        fromInput,
        toInput,
        reader -> {
          while (edgeReader.readEdges(reader)) {
            consumer.accept(edgeReader.getEdges());
          }
        });
  }
}
