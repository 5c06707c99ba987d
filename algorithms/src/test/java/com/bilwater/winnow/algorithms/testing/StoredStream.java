package com.bilwater.winnow.algorithms.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.names.VertexIdEncoder;
import com.bilwater.winnow.core.page.PageEncoder;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** One output stream of a task attempt, or a loaded input: pages addressed by record offset. */
final class StoredStream {
  /** The identity of a stream. */
  record Key(int stage, int task, OutputKind kind) {
    static Key fromRun(Run run) {
      return new Key(run.stage(), run.task(), run.kind());
    }
  }

  /** {@code rowCount} rows of {@code table} from {@code firstRow}, at {@code offset}. */
  record Page(long offset, RecordTable table, int firstRow, int rowCount) {
    /** Returns the size of the page on disk and on the network. */
    int computeEncodedBytes() {
      RecordBatch batch = new RecordBatch(table.getTypes(), rowCount);
      table.copyRows(firstRow, rowCount, batch);
      try (Arena arena = Arena.ofConfined()) {
        return new PageEncoder()
            .encodePage(batch, 0, rowCount, arena.allocate(PageFormat.MAX_PAGE_BYTES), 0);
      }
    }

    int getMaxBytes() {
      return Math.min(
              PageFormat.MAX_PAGE_BYTES,
              TaskContext.getMaxPageBytes(rowCount, table.getTypes().size()))
          + table.countStringBytes(firstRow, rowCount);
    }
  }

  /** The records of one non-empty run. */
  record WrittenRun(long offset, int partition, RecordTable records) {}

  private final NavigableMap<Long, Page> pages = new TreeMap<>();
  private final List<WrittenRun> runs = new ArrayList<>();
  private final long maxPageRows;
  private long recordCount;
  private int startedRunCount;

  StoredStream(OutputKind kind, RecordCap cap) {
    maxPageRows = kind.isCapped() ? cap.getMaxPageRecords() : Long.MAX_VALUE;
  }

  /** Stores {@code table} as a loaded input from {@code firstRow} on. */
  void loadTable(RecordTable table, long firstRow) {
    recordCount = firstRow;
    addPages(table, 0, table.getRowCount());
  }

  RecordWriter startRun(int partition) {
    int runNumber = ++startedRunCount;
    long offset = recordCount;
    return batch -> {
      assertEquals(startedRunCount, runNumber, "a later run of the same kind has ended this run");
      if (batch.getRowCount() > 0) {
        assertEquals(1, PageEncoder.getPageRowCount(batch, 0, 1), "rows that fit a page");
        if (recordCount == offset) {
          runs.add(new WrittenRun(offset, partition, new RecordTable(batch.getTypes())));
        }
        RecordTable table = runs.getLast().records();
        table.appendBatch(batch);
        addPages(table, table.getRowCount() - batch.getRowCount(), table.getRowCount());
      }
    };
  }

  private void addPages(RecordTable table, int fromRow, int toRow) {
    int pageRows = (int) Math.min(maxPageRows, RecordBatch.getMaxCapacity(table.getTypes().size()));
    // A binding has one string column, and an edge two.
    long maxStringBytes =
        (table.getTypes().equals(VertexIdEncoder.BINDING_TYPES) ? 1L : 2L)
            * RecordBatch.MAX_STRING_BYTES;
    int row = fromRow;
    while (row < toRow) {
      int rowCount = Math.min(pageRows, toRow - row);
      while (table.countStringBytes(row, rowCount - 1) > maxStringBytes) {
        rowCount = Math.ceilDiv(rowCount, 2);
      }
      pages.put(recordCount, new Page(recordCount, table, row, rowCount));
      recordCount += rowCount;
      row += rowCount;
    }
  }

  /** Returns the page that holds the record at {@code offset}. */
  Page findPage(long offset) {
    return Objects.requireNonNull(pages.floorEntry(Objects.checkIndex(offset, recordCount)))
        .getValue();
  }

  long computeEncodedBytes() {
    return pages.values().stream().mapToLong(Page::computeEncodedBytes).sum();
  }

  List<WrittenRun> getRuns() {
    return runs;
  }
}
