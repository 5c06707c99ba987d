package com.bilwater.winnow.server.driver.input;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.server.driver.schedule.RowRange;
import com.bilwater.winnow.server.driver.schedule.Task;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers the rows of whole parts in the input's order, whichever tasks have loaded them. */
final class RowNumbering {
  private final SourceSet sources;
  private final Map<String, Long> rowCountsByPartKey = new HashMap<>();

  RowNumbering(SourceSet sources) {
    this.sources = sources;
  }

  /** Adds the {@code rowCounts} that the load task of {@code ranges} has reported. */
  void addRowCounts(List<SourceSet.FileRange> ranges, List<Long> rowCounts) {
    for (int index = 0; index < ranges.size(); index++) {
      rowCountsByPartKey.put(sources.getPartKey(ranges.get(index).part()), rowCounts.get(index));
    }
  }

  /**
   * Numbers the rows of the finished {@code tasks}, each of which has read one of {@code groups}.
   */
  void assignRowRanges(List<List<SourceSet.FileRange>> groups, List<Task> tasks) {
    Map<String, RowRange> rangesByPartKey = new HashMap<>();
    long firstRow = 0;
    for (SourcePart part : sources.parts()) {
      String key = sources.getPartKey(part);
      long rowCount = requireNonNull(rowCountsByPartKey.get(key));
      rangesByPartKey.put(key, new RowRange(firstRow, rowCount));
      firstRow += rowCount;
    }
    for (int index = 0; index < tasks.size(); index++) {
      Task task = tasks.get(index);
      task.stage.setRowRanges(
          task,
          groups.get(index).stream()
              .map(range -> requireNonNull(rangesByPartKey.get(sources.getPartKey(range.part()))))
              .filter(range -> range.rowCount() > 0)
              .toList());
    }
  }
}
