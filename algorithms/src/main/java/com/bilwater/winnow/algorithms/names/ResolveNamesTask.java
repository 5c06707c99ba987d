package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.names.StringIdHasher;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.List;

/**
 * A map task that replaces the ids in a slice of a result table with names, keeping the row order.
 *
 * <p>It collects the slice's ids, streams the dictionary to find their names, and reads the slice
 * again. So it holds vertex state but no more than a page of edges. If the names do not fit, it
 * works on half as many rows at a time.
 *
 * @param types the table's column types; every INT64 column holds vertex ids
 * @param sliceRunCount the inputs that form the slice; the dictionary follows them
 */
record ResolveNamesTask(DictionaryPlan plan, List<ColumnType> types, int sliceRunCount)
    implements NameTask {
  /** The slots and names of a batch stay in the CPU cache until they are copied. */
  private static final int BATCH_ROWS = 256;

  private interface RowVisitor {
    /** Visits a range of a batch, which it may modify; returns false to stop the scan. */
    boolean visitRows(RecordBatch rows, int fromRow, int toRow);
  }

  /** Returns {@code table} with string ids, which {@code runs} hold. */
  static ResultTable createNamedTable(ResultTable table, List<Run> runs) {
    return new ResultTable(
        table.name(),
        table.columns().stream()
            .map(column -> new Column(column.name(), getNamedType(column.type())))
            .toList(),
        runs);
  }

  private static ColumnType getNamedType(ColumnType type) {
    return type == ColumnType.INT64 ? ColumnType.STRING : type;
  }

  @Override
  public byte[] runTask(Algorithm graphAlgorithm, TaskContext context) {
    NameIds ids = new NameIds(plan.hash(), plan.collidingNames());
    NameTable table = new NameTable(context.getMemory(), plan.tableSize());
    long[][] slots = new long[types.size()][BATCH_ROWS];
    int pageRows = (int) Math.min(RecordBatch.getMaxCapacity(types.size()), plan.readerRecords());
    NamePageWriter writer =
        new NamePageWriter(
            new RecordBatch(types.stream().map(ResolveNamesTask::getNamedType).toList(), pageRows),
            table);
    RecordWriter run = context.startRun(context.getInputs().getFirst().kind(), 0);
    long rowCount = Runs.countRecords(context.getInputs().subList(0, sliceRunCount));
    long chunkRows = rowCount;
    long start = 0;
    while (start < rowCount) {
      long end = Math.min(rowCount, start + chunkRows);
      table.clearEntries(0);
      if (scanSlice(
              context, start, end, (rows, fromRow, toRow) -> addIds(rows, fromRow, toRow, table))
          && resolveIds(context, ids, table)) {
        scanSlice(
            context,
            start,
            end,
            (rows, fromRow, toRow) -> {
              findSlots(rows, toRow, table, slots);
              copyRows(rows, fromRow, toRow, slots, writer, run);
              return true;
            });
        start = end;
      } else if (chunkRows == 1) {
        throw new IllegalStateException("The names of one result row exceed " + plan.tableSize());
      } else {
        chunkRows = Math.ceilDiv(chunkRows, 2);
      }
    }
    writer.flushPage(run);
    return new byte[0];
  }

  /** Visits rows {@code start} to {@code end}, exclusive; returns whether all were accepted. */
  private boolean scanSlice(TaskContext context, long start, long end, RowVisitor visitor) {
    long[] position = {0};
    plan.scanBatches(
        context,
        0,
        sliceRunCount,
        new RecordBatch(types, BATCH_ROWS),
        rows -> {
          int fromRow = Math.clamp(start - position[0], 0, rows.getRowCount());
          int toRow = Math.clamp(end - position[0], 0, rows.getRowCount());
          if (fromRow < toRow && !visitor.visitRows(rows, fromRow, toRow)) {
            return false;
          }
          position[0] += toRow;
          return position[0] < end;
        });
    return position[0] == end;
  }

  private boolean addIds(RecordBatch rows, int fromRow, int toRow, NameTable table) {
    for (int column = 0; column < types.size(); column++) {
      if (types.get(column) == ColumnType.INT64) {
        long[] ids = rows.getLongs(column);
        System.arraycopy(ids, fromRow, ids, 0, toRow - fromRow);
        if (!table.addIds(ids, toRow - fromRow)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean resolveIds(TaskContext context, NameIds nameIds, NameTable table) {
    StringIdHasher hasher = new StringIdHasher(plan.hash());
    RecordBatch batch = new RecordBatch(NameIds.NAME_TYPES);
    long[] ids = new long[batch.getCapacity()];
    return plan.scanBatches(
        context,
        sliceRunCount,
        context.getInputs().size(),
        batch,
        names -> {
          nameIds.computeIds(hasher, names.getStrings(0), names.getRowCount(), ids);
          return table.resolveIds(ids, names.getStrings(0), names.getRowCount());
        });
  }

  private void findSlots(RecordBatch rows, int rowCount, NameTable table, long[][] slots) {
    for (int column = 0; column < types.size(); column++) {
      if (types.get(column) == ColumnType.INT64) {
        table.findIdSlots(rows.getLongs(column), rowCount, slots[column]);
      }
    }
  }

  private void copyRows(
      RecordBatch rows,
      int fromRow,
      int toRow,
      long[][] slots,
      NamePageWriter writer,
      RecordWriter run) {
    for (int row = fromRow; row < toRow; row++) {
      for (int column = 0; column < types.size(); column++) {
        if (types.get(column) == ColumnType.INT64) {
          writer.setVertex(column, rows.getLongs(column)[row], slots[column][row]);
        } else if (types.get(column) == ColumnType.STRING) {
          writer.copyText(column, rows.getStrings(column), row);
        } else {
          writer.setNumber(column, rows.getDoubles(column)[row]);
        }
      }
      writer.finishRow(run);
    }
  }
}
