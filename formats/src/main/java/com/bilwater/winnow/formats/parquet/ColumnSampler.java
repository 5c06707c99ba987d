package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputSchema;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.RoleChecks;
import com.bilwater.winnow.formats.source.OpenFile;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Reads the first values of a row group for an inspection, one column at a time. */
record ColumnSampler(
    OpenFile file,
    List<ParquetColumn> columns,
    ParquetFooter.RowGroupMetadata group,
    Supplier<MemorySegment> workspace) {
  /**
   * Returns the values of {@code field} as text, without nulls. Returns none if its page exceeds
   * the workspace, which is smaller than that of a split.
   */
  List<String> readValues(int field) {
    String name = columns.get(field).name();
    InputSchema schema =
        new InputSchema(List.of(new Column(name, ColumnType.STRING)), false, false, 0)
            .withSkipping(true);
    ColumnSelection selection = new ColumnSelection(schema, List.of(field), List.of(name));
    SelectedChunk chunk = SelectedChunk.selectChunks(file, columns, selection, group).getFirst();
    int rowCount = (int) Math.min(group.rowCount(), RoleChecks.MAX_SAMPLED_ROWS);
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
      if (e.getCode() != ErrorCode.INPUT_LIMIT_EXCEEDED) {
        throw e;
      }
      return List.of();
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
