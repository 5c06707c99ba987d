package com.bilwater.winnow.server.worker.result;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.MappedList;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** The rows of a result table, as the block slices that hold them in order. */
public final class TableRows {
  private final List<BlockSlice> slices;

  /** The index of each slice's first row, and then the row count. */
  private final long[] firstRows;

  public TableRows(List<BlockSlice> slices) {
    this.slices = slices;
    firstRows = new long[this.slices.size() + 1];
    for (int index = 0; index < this.slices.size(); index++) {
      firstRows[index + 1] = firstRows[index] + this.slices.get(index).recordCount();
    }
  }

  public long getRowCount() {
    return firstRows[slices.size()];
  }

  /**
   * Returns a row range for {@code ReadSession.openRuns}.
   *
   * @param holderIndex selects the holder of each slice that is asked first, modulo their number
   */
  public List<TaskWork.LocatedRun> selectRows(long firstRow, long rowCount, int holderIndex) {
    long endRow = firstRow + rowCount;
    int firstIndex = findSliceIndex(firstRow);
    List<BlockSlice> selected =
        new MappedList<>(
            rowCount == 0 ? 0 : findSliceIndex(endRow - 1) - firstIndex + 1,
            index -> trimSlice(firstIndex + index, firstRow, endRow, holderIndex));
    Run run = new Run(0, 0, OutputKind.ROUND_RECORDS, firstRow, rowCount, 0, 0);
    return selected.isEmpty() ? List.of() : List.of(new TaskWork.LocatedRun(run, selected));
  }

  private BlockSlice trimSlice(int index, long firstRow, long endRow, int holderIndex) {
    BlockSlice slice = slices.get(index);
    long row = Math.max(firstRow, firstRows[index]);
    List<String> addresses = new ArrayList<>(slice.addresses());
    Collections.rotate(addresses, -holderIndex);
    return new BlockSlice(
        slice.blockId(),
        slice.firstRecord() + row - firstRows[index],
        Math.min(endRow, firstRows[index + 1]) - row,
        addresses,
        slice.checksum());
  }

  /**
   * Returns the index of the slice with {@code row}, which follows any empty slices at that row.
   */
  private int findSliceIndex(long row) {
    int position = Arrays.binarySearch(firstRows, row);
    int index = position >= 0 ? position : -position - 2;
    while (index < slices.size() && firstRows[index + 1] == row) {
      index++;
    }
    return index;
  }
}
