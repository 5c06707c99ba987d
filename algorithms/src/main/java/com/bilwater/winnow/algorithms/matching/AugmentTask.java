package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.round.TaskSplits;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The reduce task that enlarges a maximal matching. Its inputs are the {@code splits} of an edge
 * sample, {@code pairRunCount} runs of pairs, and then any runs of unmatched ids.
 *
 * <p>It reads the edges once to fill a {@link NeighborTable}, and again after the {@link
 * PathSearch} for the weights of the pairs. Neither pass depends on the order of the edges, so the
 * runs need no merge, and threads read the splits at once. It commits the pairs, and as state the
 * ids that are still unmatched.
 *
 * @param unitWeight the weight whose {@link LinkCodec} cost is 1
 * @param unmatchedCount the vertices of the input's rows that are in none of the pairs
 */
record AugmentTask(
    MatchingGraph graph,
    TaskSplits splits,
    int pairRunCount,
    double unitWeight,
    long unmatchedCount,
    ScanBuffer scanBuffer,
    int resultPageRows)
    implements MatchingTask {
  /** Returns the memory of a task besides its readers. */
  static long getStateBytes(VertexDomain domain) {
    long numberCount = VertexNumbering.countNumbers(domain);
    return VertexNumbering.getRequiredBytes(domain) + NeighborTable.getRequiredBytes(numberCount);
  }

  TaskPlan createPlan(List<Run> inputs) {
    return createPlan(
        inputs,
        getStateBytes(graph.domain()) + scanBuffer.byteCount(),
        splits.getSplitCount() * (scanBuffer.recordCount() + getBatchEdges()) + resultPageRows,
        splits.getSplitCount());
  }

  /** Returns the {@linkplain WeightSum#getExactSum exact sum} of all pairs' weights. */
  @Override
  public byte[] runTask(TaskContext context) {

    int numberCount = Math.toIntExact(VertexNumbering.countNumbers(graph.domain()));
    VertexNumbering numbering = new VertexNumbering(context.getMemory(), graph);
    NeighborTable table =
        new NeighborTable(context.getMemory(), numberCount, new LinkCodec(numberCount, unitWeight));
    PairEditor editor = new PairEditor(numbering, table, false);
    int sampleRunCount = splits.inputCounts().stream().mapToInt(Integer::intValue).sum();
    Supplier<PairEditor> editorFactory =
        () -> new PairEditor(numbering, table, splits.getSplitCount() > 1);
    int edgeRunCount = sampleRunCount + pairRunCount;
    if (numbering.needsIds()) {
      readEdges(context, scanBuffer, 0, edgeRunCount, editor::addIds);
    }
    readEdges(context, scanBuffer, sampleRunCount, edgeRunCount, editor::addPairs);
    readSplits(context, () -> editorFactory.get()::addNeighbors);
    new PathSearch(context, table, numberCount)
        .augmentMatching(
            Runs.countRecords(context.getInputs().subList(sampleRunCount, edgeRunCount)),
            unmatchedCount);
    UnmatchedIds.copyAbsentIds(context, scanBuffer, edgeRunCount, editor::flagUnmatchedIds);
    forEachRange(numberCount, table::clearWeights);
    readEdges(context, scanBuffer, sampleRunCount, edgeRunCount, editor::addWeights);
    readSplits(context, () -> editorFactory.get()::addWeights);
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

  private int getBatchEdges() {
    return Math.min(PairEditor.BATCH_EDGES, resultPageRows);
  }

  /** The splits divide the memory of the scan buffer. */
  private void readSplits(TaskContext context, Supplier<Consumer<EdgeBatch>> consumerFactory) {
    ScanBuffer buffer =
        new ScanBuffer(
            Integer.highestOneBit(scanBuffer.byteCount() / splits.getSplitCount()),
            scanBuffer.recordCount());
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    splits.forEachSplit(
        context,
        buffer.byteCount(),
        (split, _) -> readEdges(split, buffer, 0, split.getInputs().size(), consumerFactory.get()));
    context.getMemory().releaseTo(allocatedBytes);
  }

  private void readEdges(
      TaskContext context,
      ScanBuffer buffer,
      int fromInput,
      int toInput,
      Consumer<EdgeBatch> consumer) {
    EdgeReader edgeReader = new EdgeReader(graph.weighted(), getBatchEdges());
    buffer.readInputs(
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
