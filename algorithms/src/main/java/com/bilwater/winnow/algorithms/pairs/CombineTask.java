package com.bilwater.winnow.algorithms.pairs;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.graph.RunMerger;
import com.bilwater.winnow.algorithms.graph.SortedEdgeSink;
import com.bilwater.winnow.algorithms.graph.WeightKeys;
import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The reduce task: merges the runs of one partition, and commits one edge per pair. A pair without
 * a row in {@code weightRange} keeps one of its rows, which still names its vertices.
 *
 * <p>A median needs the count before the middle row passes. The task buffers {@code
 * bufferedWeightCount} weights per direction. It only counts the rows of a longer pair, and merges
 * its runs again for those.
 */
record CombineTask(
    PairOrder order,
    PairOptions options,
    WeightRange weightRange,
    RunMerger merger,
    int bufferedWeightCount,
    int pageRows)
    implements PairTask {
  /** The rows in each direction of the pair at {@code pairIndex} in the merged order. */
  private record LongPair(long pairIndex, long forwardCount, long reverseCount) {}

  long getMemoryBytes() {
    return merger.getRequiredBytes(PairOrder.WORD_DOMAIN);
  }

  long getBufferedRecords() {
    return merger.getBufferedRecords() + 2L * bufferedWeightCount + pageRows + 1;
  }

  TaskPlan createPlan(List<Run> inputs) {
    return new TaskPlan(encodeArguments(), inputs, getMemoryBytes(), getBufferedRecords(), 1);
  }

  void combinePairs(TaskContext context) {
    Combiner combiner = new Combiner(this, context.startRun(OutputKind.ROUND_RECORDS, 0));
    do {
      merger.mergeRuns(
          context,
          0,
          PairOrder.WORD_DOMAIN,
          EdgeReader::createDirectedReader,
          order::encodeEdges,
          combiner);
    } while (combiner.finishPass());
  }

  private static final class Combiner implements SortedEdgeSink {
    private final CombineTask task;
    private final RecordWriter run;
    private final EdgeWriter writer;
    private final EdgeBatch output = new EdgeBatch(1);
    private final WeightAccumulator forward;
    private final WeightAccumulator reverse;
    private final WeightAccumulator directions;
    private final Deque<LongPair> longPairs = new ArrayDeque<>();
    private boolean secondPass;
    private long pairIndex = -1;
    private boolean selected;

    Combiner(CombineTask task, RecordWriter run) {
      this.task = task;
      this.run = run;
      writer = new EdgeWriter(true, task.pageRows);
      forward = new WeightAccumulator(task.options.pairStatistic(), task.bufferedWeightCount);
      reverse = new WeightAccumulator(task.options.pairStatistic(), task.bufferedWeightCount);
      directions = new WeightAccumulator(task.options.directionStatistic(), 0);
      output.setSize(1);
    }

    @Override
    public void acceptEdges(EdgeBatch edges) {
      task.order.decodeEdges(edges);
      for (int row = 0; row < edges.getSize(); row++) {
        long source = edges.getLowerIds()[row];
        long target = edges.getHigherIds()[row];
        long key = edges.getKeys()[row];
        if (pairIndex < 0
            || Math.min(source, target) != output.getLowerIds()[0]
            || Math.max(source, target) != output.getHigherIds()[0]) {
          finishPair();
          startPair(Math.min(source, target), Math.max(source, target), key);
        }
        if (key >= task.weightRange.minKey() && key <= task.weightRange.maxKey()) {
          (source <= target ? forward : reverse).addWeight(WeightKeys.decodeWeight(key));
        }
      }
    }

    private void startPair(long lowerId, long higherId, long firstKey) {
      output.getLowerIds()[0] = lowerId;
      output.getHigherIds()[0] = higherId;
      output.getKeys()[0] = firstKey;
      pairIndex++;
      LongPair longPair =
          secondPass && !longPairs.isEmpty() && longPairs.getFirst().pairIndex() == pairIndex
              ? longPairs.removeFirst()
              : null;
      selected = !secondPass || longPair != null;
      forward.reset(longPair == null ? 0 : longPair.forwardCount());
      reverse.reset(longPair == null ? 0 : longPair.reverseCount());
    }

    private void finishPair() {
      if (!selected) {
        return;
      }
      if (!forward.hasValue() || !reverse.hasValue()) {
        longPairs.addLast(new LongPair(pairIndex, forward.getCount(), reverse.getCount()));
        return;
      }
      if (forward.getCount() + reverse.getCount() > 0) {
        double first = (forward.getCount() > 0 ? forward : reverse).computeValue();
        double second = reverse.getCount() > 0 ? reverse.computeValue() : first;
        directions.reset(0);
        directions.addWeight(Math.min(first, second));
        directions.addWeight(Math.max(first, second));
        output.getKeys()[0] = WeightKeys.encodeWeight(directions.computeValue());
      }
      writer.writeEdges(output, run);
    }

    /** Returns whether the runs must be merged again. */
    boolean finishPass() {
      finishPair();
      writer.flushPage(run);
      secondPass = true;
      selected = false;
      pairIndex = -1;
      return !longPairs.isEmpty();
    }
  }
}
