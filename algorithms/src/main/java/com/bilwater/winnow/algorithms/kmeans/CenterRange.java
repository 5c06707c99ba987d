package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.points.CenterRuns;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.totals.CellTotals;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskSplits;

/**
 * The centers [{@code start}, {@code end}) whose shuffled totals one reduce task merges.
 *
 * @param splits the inputs with totals. Any inputs before them have the centers, which are
 *     otherwise the broadcast
 * @param bufferBytes the reader buffer of each split
 */
record CenterRange(
    CellTotals.Format format, int start, int end, TaskSplits splits, int bufferBytes) {
  PointSet readCenters(TaskContext context) {
    return splits.firstInput() == 0
        ? CenterRuns.readBroadcast(context, format.space(), 0)
        : CenterRuns.readInputs(context, format.space(), splits.firstInput());
  }

  CellTotals mergeTotals(TaskContext context) {
    long splitBytes = format.getMergeBytes(end - start, bufferBytes);
    return CellTotals.combineTotals(
        context, splits.runSplits(context, splitBytes, this::readSplit));
  }

  private CellTotals readSplit(TaskContext split) {
    CellTotals totals = new CellTotals(split.getMemory(), format, start, end - start);
    totals.mergeInputs(split, bufferBytes);
    return totals;
  }
}
