package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;

/** Writes the table of unmatched vertices. */
final class UnmatchedIds {
  private UnmatchedIds() {}

  /**
   * Commits the ids of a task's inputs, from {@code firstInput} on, that are not {@code matched}.
   */
  static void copyAbsentIds(
      TaskContext context, ScanBuffer scanBuffer, int firstInput, VertexLookup matched) {
    RecordWriter run = context.startRun(OutputKind.ROUND_STATE, 0);
    RecordBatch page = new RecordBatch(VertexSet.ID_TYPES);
    RecordBatch candidates = new RecordBatch(VertexSet.ID_TYPES, EdgeBatch.MAX_CAPACITY);
    byte[] unmatchedFlags = new byte[candidates.getCapacity()];
    scanBuffer.readInputs(
        context,
        firstInput,
        context.getInputs().size(),
        reader -> {
          while (reader.readBatch(candidates)) {
            matched.flagAbsentIds(candidates.getLongs(0), candidates.getRowCount(), unmatchedFlags);
            for (int row = 0; row < candidates.getRowCount(); row++) {
              if ((unmatchedFlags[row] & 1) != 0) {
                page.getLongs(0)[page.getRowCount()] = candidates.getLongs(0)[row];
                VertexSet.finishRow(page, run);
              }
            }
          }
        });
    run.writeBatch(page);
  }
}
