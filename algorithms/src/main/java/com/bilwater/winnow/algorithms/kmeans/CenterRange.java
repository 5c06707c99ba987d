package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.round.TaskContext;

/** The centers [{@code start}, {@code end}) whose shuffled totals one reduce task merges. */
record CenterRange(CellTotals.Format format, int start, int end, int bufferBytes) {
  CellTotals mergeTotals(TaskContext context) {
    CellTotals totals = new CellTotals(context.getMemory(), format, start, end - start);
    totals.mergeInputs(context, bufferBytes);
    return totals;
  }
}
