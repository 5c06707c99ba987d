package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.RoleChecks;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.stores.source.OpenFile;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the first values of a file for an inspection, one column chunk at a time. */
record ColumnSampler(
    OpenFile file,
    ParquetFooter footer,
    ParquetFooter.RowGroupMetadata firstGroup,
    Supplier<MemorySegment> workspace) {
  /** Uniform integers below 2^20 have a duplicate in this many rows with probability 0.9996. */
  private static final int MAX_DISTINCT_SAMPLE_ROWS = 4096;

  /** The number of ascending values so far, and the last one, or none. */
  private record AscendingRun(int valueCount, List<String> tail) {}

  /** Returns whether the first values of {@code field} in the first row group have no duplicate. */
  boolean hasDistinctValues(int field) {
    List<String> values =
        readValues(
            firstGroup, field, (int) Math.min(firstGroup.rowCount(), MAX_DISTINCT_SAMPLE_ROWS));
    return values.stream().distinct().count() == values.size();
  }

  /** Returns the values of {@code field} if the file has under ten rows, or else none. */
  List<String> listShortPartValues(int field) {
    if (firstGroup.rowCount() >= RoleChecks.MIN_NUMBERED_ROWS) {
      return List.of();
    }
    List<String> values = new ArrayList<>();
    for (var groups = footer.streamRowGroups().iterator(); groups.hasNext(); ) {
      ParquetFooter.RowGroupMetadata group = groups.next();
      if (group.firstRow() + group.rowCount() >= RoleChecks.MIN_NUMBERED_ROWS) {
        return List.of();
      }
      values.addAll(readValues(group, field, (int) group.rowCount()));
    }
    return values;
  }

  /**
   * Returns the first of {@code fields} whose sample satisfies {@link
   * RoleChecks#hasAscendingIntegers}. A further row group is read only for the fields that still
   * ascend.
   */
  Optional<Integer> findAscendingField(List<Integer> fields) {
    Map<Integer, AscendingRun> runs = new LinkedHashMap<>();
    fields.forEach(field -> runs.put(field, new AscendingRun(0, List.of())));
    if (extendRuns(runs, firstGroup)) {
      Iterator<ParquetFooter.RowGroupMetadata> groups = footer.streamRowGroups().skip(1).iterator();
      boolean undecided = true;
      while (undecided && groups.hasNext()) {
        undecided = extendRuns(runs, groups.next());
      }
    }
    return runs.entrySet().stream()
        .filter(entry -> entry.getValue().valueCount() >= RoleChecks.MIN_NUMBERED_ROWS)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Removes the runs that end in {@code group}, and returns whether the next group is needed. */
  private boolean extendRuns(
      Map<Integer, AscendingRun> runs, ParquetFooter.RowGroupMetadata group) {
    int remainingRows = (int) (RoleChecks.MAX_SAMPLED_ROWS - group.firstRow());
    int rowCount = (int) Math.min(group.rowCount(), remainingRows);
    for (var entries = runs.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Integer, AscendingRun> entry = entries.next();
      AscendingRun run = entry.getValue();
      List<String> values = readValues(group, entry.getKey(), rowCount);
      if (!RoleChecks.isAscending(Stream.concat(run.tail().stream(), values.stream()).toList())) {
        entries.remove();
      } else if (!values.isEmpty()) {
        entry.setValue(
            new AscendingRun(run.valueCount() + values.size(), List.of(values.getLast())));
      }
    }
    return rowCount < remainingRows && !runs.isEmpty();
  }

  /** Returns the size of the first vector whose values are {@code field}, or 0 if all are null. */
  int readVectorSize(int field) {
    return readVectorSize(field, firstGroup, _ -> false, workspace.get());
  }

  /** As {@link #readVectorSize(int)}, for the selected rows of all groups, and also for a list. */
  int readSelectedSize(int field, List<RowSelection.FieldCondition> conditions) {
    RowSelector selector = new RowSelector(file, footer.getColumns(), conditions);
    return footer
        .streamRowGroups()
        .mapToInt(
            group ->
                selectRows(selector, group)
                    .map(memory -> readVectorSize(field, group, selector::isRejected, memory))
                    .orElse(0))
        .filter(size -> size > 0)
        .findFirst()
        .orElse(0);
  }

  /** Returns whether a row of the groups that {@code groupFilter} accepts meets the conditions. */
  boolean hasSelectedRow(
      List<RowSelection.FieldCondition> conditions,
      Predicate<ParquetFooter.RowGroupMetadata> groupFilter) {
    RowSelector selector = new RowSelector(file, footer.getColumns(), conditions);
    return footer
        .streamRowGroups()
        .filter(groupFilter)
        .anyMatch(group -> selectRows(selector, group).isPresent());
  }

  private Optional<MemorySegment> selectRows(
      RowSelector selector, ParquetFooter.RowGroupMetadata group) {
    try {
      return selector.selectRows(group, workspace.get());
    } catch (WinnowException e) {
      throw WorkspaceExceededException.convertFailure(e, workspace.get().byteSize());
    }
  }

  private int readVectorSize(
      int field,
      ParquetFooter.RowGroupMetadata group,
      LongPredicate rejectedRows,
      MemorySegment memory) {
    InputSchema schema =
        new InputSchema(List.of(new Column("", ColumnType.FLOAT64)), false, false, 0);
    List<SelectedChunk> chunks =
        SelectedChunk.selectChunks(
            file,
            footer.getColumns(),
            new ColumnSelection(schema, List.of(field), List.of()),
            group,
            true);
    long shareBytes = (memory.byteSize() / chunks.size()) & -Long.BYTES;
    try (VectorReader reader = new VectorReader(new ColumnReader.SplitState(file, rejectedRows))) {
      for (int index = 0; index < chunks.size(); index++) {
        reader.openChunk(chunks.get(index), memory.asSlice(index * shareBytes, shareBytes));
      }
      return reader.readFirstSize(group.rowCount());
    } catch (WinnowException e) {
      throw WorkspaceExceededException.convertFailure(e, workspace.get().byteSize());
    }
  }

  /**
   * Returns {@code field} in the first {@code rowCount} rows of {@code group} as text, without
   * nulls.
   */
  private List<String> readValues(ParquetFooter.RowGroupMetadata group, int field, int rowCount) {
    List<ParquetColumn> columns = footer.getColumns();
    String name = columns.get(field).name();
    InputSchema schema =
        new InputSchema(List.of(new Column(name, ColumnType.STRING)), false, false, 0)
            .withSkipping(true);
    ColumnSelection selection = new ColumnSelection(schema, List.of(field), List.of(name));
    SelectedChunk chunk = SelectedChunk.selectChunks(file, columns, selection, group).getFirst();
    RecordBatch batch = new RecordBatch(schema.getTypes(), rowCount);
    try (ColumnReader reader =
        new ColumnReader(
            new ColumnReader.SplitState(file),
            chunk,
            ColumnReader.Position.createStart(chunk),
            new ValueConverter(chunk, schema, batch, 0),
            workspace.get())) {
      reader.readRows(0, rowCount);
    } catch (WinnowException e) {
      throw WorkspaceExceededException.convertFailure(e, workspace.get().byteSize());
    }
    StringColumn values = batch.getStrings(0);
    return IntStream.range(0, rowCount)
        .filter(row -> !values.isEmpty(row))
        .mapToObj(
            row ->
                new String(
                    values.getBytes(),
                    values.getOffset(row),
                    values.getLength(row),
                    StandardCharsets.UTF_8))
        .toList();
  }
}
