package com.bilwater.winnow.server.worker.result;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** The rows of a result table, as the block slices that hold them in order. */
final class TableRows {
  private final List<BlockSlice> slices;

  /** The index of each slice's first row, and then the row count. */
  private final long[] firstRows;

  TableRows(List<BlockSlice> slices) {
    this.slices = slices.stream().filter(slice -> slice.recordCount() > 0).toList();
    firstRows = new long[this.slices.size() + 1];
    for (int index = 0; index < this.slices.size(); index++) {
      firstRows[index + 1] = firstRows[index] + this.slices.get(index).recordCount();
    }
  }

  long getRowCount() {
    return firstRows[slices.size()];
  }

  /**
   * Returns a row range for {@code ReadSession.openRuns}.
   *
   * @param holderIndex selects the holder of each slice that is asked first, modulo their number
   */
  List<TaskWork.LocatedRun> selectRows(long firstRow, long rowCount, int holderIndex) {
    List<BlockSlice> selected = new ArrayList<>();
    long endRow = firstRow + rowCount;
    int position = Arrays.binarySearch(firstRows, firstRow);
    int index = position >= 0 ? position : -position - 2;
    for (long row = firstRow; row < endRow; row = firstRows[++index]) {
      BlockSlice slice = slices.get(index);
      List<String> addresses = new ArrayList<>(slice.addresses());
      Collections.rotate(addresses, -holderIndex);
      selected.add(
          new BlockSlice(
              slice.blockId(),
              slice.firstRecord() + row - firstRows[index],
              Math.min(endRow, firstRows[index + 1]) - row,
              addresses));
    }
    Run run = new Run(0, 0, OutputKind.ROUND_RECORDS, firstRow, rowCount, 0, 0);
    return selected.isEmpty() ? List.of() : List.of(new TaskWork.LocatedRun(run, selected));
  }
}
