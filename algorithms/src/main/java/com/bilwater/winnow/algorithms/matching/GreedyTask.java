package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reduce task that merges a round's sorted runs and extends the matching. It commits the new
 * pairs, and as state their vertices. Its edges are live, so it needs no earlier round's vertices.
 * In the {@code last} round its state is instead the unmatched ones of the vertex ids in its inputs
 * after the sorted runs.
 *
 * @param windowSampleCount if positive, the input after the sorted runs is the sample of the {@link
 *     WeightWindows}, and the task writes the next {@link WindowLimit}
 * @param previous null without previous pairs. With them, the state has the vertices of all rounds
 */
record GreedyTask(
    MatchingGraph graph,
    EdgeWindow window,
    long matchedCount,
    boolean last,
    int windowSampleCount,
    WindowMerge merge,
    ScanBuffer scanBuffer,
    int resultPageRows,
    StableMatcher.@Nullable Options previous)
    implements MatchingTask {
  /**
   * What the task reports.
   *
   * @param weightSum the {@linkplain WeightSum#getExactSum exact sum} of the new pairs' weights
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Summary(
      byte[] weightSum, long liveSampleCount, StableMatcher.@Nullable Progress progress) {}

  /** Returns the index of the first input with sampled edges or vertex ids. */
  private int getFirstStateInput() {
    return merge.getRunCount() + (previous == null ? 0 : previous.inputCount());
  }

  private boolean readsBroadcast(List<Run> inputs) {
    return previous != null || inputs.size() > getFirstStateInput();
  }

  private long getSetCapacity(List<Run> inputs) {
    return Math.max(
        0, graph.domain().maxVertexCount() - (readsBroadcast(inputs) ? 0 : matchedCount));
  }

  TaskPlan createPlan(List<Run> inputs) {
    return createPlan(
        inputs,
        graph.getVertexSetBytes(getSetCapacity(inputs))
            + (previous == null ? 0 : StableMatcher.READER_BYTES)
            + Math.max(scanBuffer.byteCount(), merge.getRequiredBytes()),
        Math.max(
                merge.getBufferedRecords(),
                windowSampleCount == 0 ? 0 : scanBuffer.recordCount() + windowSampleCount)
            + resultPageRows,
        merge.threadCount());
  }

  @Override
  public byte[] runTask(TaskContext context) {
    VertexSet matched =
        graph.createVertexSet(context.getMemory(), getSetCapacity(context.getInputs()));
    boolean mergesSets = matchedCount > 0 && readsBroadcast(context.getInputs());
    if (mergesSets && previous != null) {
      matched.mergeBroadcast(context, scanBuffer.byteCount());
    }
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    PairWriter writer = new PairWriter(context, graph.weighted(), resultPageRows);
    boolean ranked = window instanceof EdgeWindow.RankRange;
    StableMatcher.Progress progress = null;
    if (previous == null) {
      merge.mergeRuns(context, ranked, new GreedyMatcher(matched, writer));
    } else {
      progress = StableMatcher.matchWindow(context, previous, merge, ranked, matched, writer);
    }
    BigInteger weightSum = writer.finishRun();
    context.getMemory().releaseTo(allocatedBytes);
    if (!last) {
      matched.writeState(0, 1, context.startRun(OutputKind.ROUND_STATE, 0));
    }
    if (mergesSets && previous == null) {
      matched.mergeBroadcast(context, scanBuffer.byteCount());
    }
    long liveSampleCount = 0;
    if (last) {
      UnmatchedIds.copyAbsentIds(context, scanBuffer, getFirstStateInput(), matched);
    } else if (windowSampleCount > 0) {
      EdgeSelector selector = new EdgeSelector();
      liveSampleCount =
          new WindowLimit(windowSampleCount)
              .writeLimit(
                  context,
                  scanBuffer,
                  getFirstStateInput(),
                  edges -> selector.keepLiveEdges(edges, matched));
    }
    return RecordCodec.encode(
        Summary.class, new Summary(weightSum.toByteArray(), liveSampleCount, progress));
  }
}
