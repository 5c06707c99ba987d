package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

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
    NameIds ids = new NameIds(plan.hash(), context, 0);
    NameTable table = new NameTable(context.getMemory(), plan.tableSize());
    RecordBatch rows = new RecordBatch(types);
    PrefetchedIds[] idKeys =
        IntStream.range(0, types.size())
            .filter(column -> types.get(column) == ColumnType.INT64)
            .mapToObj(
                column ->
                    new PrefetchedIds(
                        table, rows, row -> NameTable.getIdKey(rows.getLongs(column)[row])))
            .toArray(PrefetchedIds[]::new);
    int pageRows = (int) Math.min(rows.getCapacity(), plan.readerRecords());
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
      if (scanSlice(context, start, end, rows, idKeys, row -> addIds(rows, row, table))
          && resolveIds(context, ids, table)) {
        scanSlice(
            context,
            start,
            end,
            rows,
            idKeys,
            row -> {
              copyRow(rows, row, writer);
              writer.finishRow(run);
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
  private boolean scanSlice(
      TaskContext context,
      long start,
      long end,
      RecordBatch rows,
      PrefetchedIds[] idKeys,
      IntPredicate visitor) {
    long[] position = {0};
    plan.scanRows(
        context,
        0,
        sliceRunCount,
        rows,
        row -> {
          for (PrefetchedIds keys : idKeys) {
            keys.prefetchGroup(row);
          }
          return (position[0] < start || visitor.test(row)) && ++position[0] < end;
        });
    return position[0] == end;
  }

  private boolean addIds(RecordBatch rows, int row, NameTable table) {
    for (int column = 0; column < types.size(); column++) {
      if (types.get(column) == ColumnType.INT64 && !table.addId(rows.getLongs(column)[row])) {
        return false;
      }
    }
    return true;
  }

  private boolean resolveIds(TaskContext context, NameIds ids, NameTable table) {
    RecordBatch batch = new RecordBatch(NameIds.NAME_TYPES);
    StringColumn names = batch.getStrings(0);
    PrefetchedIds idKeys =
        new PrefetchedIds(table, batch, row -> NameTable.getIdKey(ids.getId(names, row)));
    return plan.scanRows(
        context,
        sliceRunCount,
        context.getInputs().size(),
        batch,
        row -> table.resolveId(idKeys.getId(row), names, row));
  }

  private void copyRow(RecordBatch rows, int row, NamePageWriter writer) {
    for (int column = 0; column < types.size(); column++) {
      if (types.get(column) == ColumnType.INT64) {
        writer.setVertex(column, rows.getLongs(column)[row]);
      } else {
        writer.setNumber(column, rows.getDoubles(column)[row]);
      }
    }
  }
}
