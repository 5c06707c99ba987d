package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.changes.ChangeWriter;
import com.bilwater.winnow.algorithms.changes.EdgeCursor;
import com.bilwater.winnow.algorithms.changes.LinkSearch;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;

/**
 * The reduce task of the {@link LinkSearch} for the previous pairs. It lists those that are no
 * longer edges as changes, and commits the others as one run of state, with their weights, in the
 * edge order.
 */
record ValidPairsTask(LinkSearch search) implements MatchingTask {
  static final int PARTITION = 0;

  @Override
  public byte[] runTask(TaskContext context) {
    ChangeWriter changes = new ChangeWriter(context);
    EdgeCursor pairs = search.mergeLinks(context, context.getInputs().size(), changes).get();
    changes.finishRun();
    RecordWriter run = context.startRun(OutputKind.ROUND_STATE, PARTITION);
    EdgeWriter writer = new EdgeWriter(true, LinkSearch.STATE_PAGE_ROWS);
    EdgeBatch batch = new EdgeBatch(1);
    for (; pairs.hasEdge(); pairs.skipEdge()) {
      batch.setSingleEdge(pairs.getEdge());
      writer.writeEdges(batch, run);
    }
    writer.flushPage(run);
    return new byte[0];
  }
}
