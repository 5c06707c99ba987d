package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reduce task that commits the sample of the {@link WeightWindows}, with the lightest of each
 * edge's duplicates, and the limit of the first window. Its runs are sorted by rank, and it reads
 * them only up to the sample's last rank. Its summary is the {@link GraphCounts} of the windows.
 *
 * @param recount if present, its states follow the sorted runs, and replace {@code loadedCounts}
 */
record WeightSampleTask(
    WindowMerge merge,
    GraphCounts loadedCounts,
    @Nullable EdgeRecount recount,
    ScanBuffer scanBuffer,
    int pageRows)
    implements MatchingTask {
  /** Ends the merge. */
  private static final class SampleEndException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  TaskPlan createPlan(List<Run> inputs, int maxWindowSampleCount) {
    return createPlan(
        inputs,
        Math.max(merge.getRequiredBytes(), scanBuffer.byteCount()),
        Math.max(merge.getBufferedRecords(), scanBuffer.recordCount() + maxWindowSampleCount)
            + pageRows,
        merge.threadCount());
  }

  @Override
  public byte[] runTask(TaskContext context) {
    GraphCounts counts =
        recount == null
            ? loadedCounts
            : recount.readCounts(context, scanBuffer, merge.getRunCount());
    WeightWindows windows = counts.findWeightWindows();
    if (windows != null) {
      long maxRank = RankOrder.getMaxRank(windows.getSampleRate());
      writeSample(context, maxRank);
      WindowLimit limit = new WindowLimit(windows.windowSampleCount());
      offerSample(context, maxRank, limit);
      limit.writeLimit(context);
    }
    return RecordCodec.encode(GraphCounts.class, counts);
  }

  private void writeSample(TaskContext context, long maxRank) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    RecordWriter run = context.startRun(OutputKind.ROUND_RECORDS, 0);
    EdgeWriter writer = new EdgeWriter(true, pageRows);
    DuplicateFilter filter = new DuplicateFilter();
    EdgeSelector selector = new EdgeSelector();
    RankOrder order = merge.graph().getRankOrder();
    try {
      merge.mergeRuns(
          context,
          true,
          (EdgeBatch edges) -> {
            order.assignRanks(edges);
            filter.removeDuplicates(edges);
            int edgeCount = edges.getSize();
            selector.keepKeysUpTo(edges, maxRank);
            order.restoreEdges(edges);
            writer.writeEdges(edges, run);
            if (edges.getSize() < edgeCount) {
              throw new SampleEndException();
            }
          });
    } catch (SampleEndException _) {
      // The remaining edges have higher ranks.
    }
    writer.flushPage(run);
    context.getMemory().releaseTo(allocatedBytes);
  }

  /** Without a recount, no run goes beyond {@code maxRank}, so one reader takes all of them. */
  private void offerSample(TaskContext context, long maxRank, WindowLimit limit) {
    EdgeReader edgeReader = new EdgeReader(true, EdgeBatch.MAX_CAPACITY);
    EdgeBatch edges = edgeReader.getEdges();
    EdgeSelector selector = new EdgeSelector();
    RankOrder order = merge.graph().getRankOrder();
    int runsPerReader = recount == null ? merge.getRunCount() : 1;
    for (int input = 0; input < merge.getRunCount(); input += runsPerReader) {
      scanBuffer.readInputs(
          context,
          input,
          input + runsPerReader,
          reader -> {
            boolean inSample = true;
            while (inSample && edgeReader.readEdges(reader)) {
              int edgeCount = edges.getSize();
              selector.keepRankRange(edges, order, Long.MIN_VALUE, maxRank);
              limit.offerEdges(edges);
              inSample = edges.getSize() == edgeCount;
            }
          });
    }
  }
}
