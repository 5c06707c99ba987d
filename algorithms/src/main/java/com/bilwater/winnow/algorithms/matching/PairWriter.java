package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.graph.WeightKeys;
import com.bilwater.winnow.algorithms.graph.WeightSum;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;
import java.math.BigInteger;

/** Commits pairs as one run, and sums their weights. */
final class PairWriter {
  private final boolean weighted;
  private final EdgeWriter writer;
  private final RecordWriter run;
  private final WeightSum weightSum = new WeightSum();

  PairWriter(TaskContext context, boolean weighted, int pageRows) {
    this.weighted = weighted;
    writer = new EdgeWriter(weighted, pageRows);
    run = context.startRun(OutputKind.ROUND_RECORDS, 0);
  }

  void writePairs(EdgeBatch pairs) {
    if (weighted) {
      for (int index = 0; index < pairs.getSize(); index++) {
        weightSum.addWeight(WeightKeys.decodeWeight(pairs.getKeys()[index]));
      }
    }
    writer.writeEdges(pairs, run);
  }

  /** Writes the last pairs, and returns the {@linkplain WeightSum#getExactSum sum} of all. */
  BigInteger finishRun() {
    writer.flushPage(run);
    return weightSum.getExactSum();
  }
}
