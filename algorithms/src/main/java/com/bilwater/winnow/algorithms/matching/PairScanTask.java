package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.changes.LinkSearch;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskSplits;

/** A map task of the {@link LinkSearch} for the previous pairs. */
record PairScanTask(LinkSearch search, TaskSplits splits) implements MatchingTask {
  @Override
  public byte[] runTask(TaskContext context) {
    return search.scanInput(context, splits);
  }
}
