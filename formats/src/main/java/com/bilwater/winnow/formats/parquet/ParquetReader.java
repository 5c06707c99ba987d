package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.formats.schema.ColumnResolver;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.formats.schema.SourceField;
import com.bilwater.winnow.formats.source.InputErrors;
import com.bilwater.winnow.formats.source.OpenFile;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Reads Parquet one page per column at a time, so memory is independent of the row group size. The
 * selected columns share an off-heap workspace; the heap holds one batch and the metadata of one
 * row group.
 */
public final class ParquetReader {
  /** The workspace that a split should have. Less is valid, and lowers the page limits. */
  public static final long WORKSPACE_BYTES = 64L << 20;

  private final OpenFile file;

  /** What a file shows about its input. */
  public record Inspection(ColumnSelection selection, boolean hasRecords) {}

  public ParquetReader(OpenFile file) {
    this.file = file;
  }

  /** Returns no inspection for a file without columns, which an empty data frame produces. */
  public Optional<Inspection> inspectFile(InputRequest request) {
    try {
      ParquetFooter footer = new ParquetFooter(file);
      if (footer.getColumns().isEmpty()) {
        return Optional.empty();
      }
      List<SourceField> fields =
          footer.getColumns().stream().map(ParquetColumn::toSourceField).toList();
      ColumnSelection selection =
          new ColumnResolver(file.getLocation(), request, fields).resolveColumns();
      checkColumns(footer, selection);
      boolean hasRecords = false;
      // Arrow writes an empty table as one empty row group, and may not know its column types.
      for (int index = 0; index < footer.getRowGroupCount() && !hasRecords; index++) {
        hasRecords = footer.readRowGroup().rowCount() > 0;
      }
      return Optional.of(new Inspection(selection, hasRecords));
    } catch (ParquetException e) {
      throw e.toRefusal(file.getLocation());
    }
  }

  /** Writes the row groups that start in [startByte, endByte), and returns their record count. */
  public long readSplit(
      ColumnSelection selection,
      long startByte,
      long endByte,
      Supplier<MemorySegment> workspace,
      RecordWriter writer) {
    try {
      ParquetFooter footer = new ParquetFooter(file);
      if (footer.getColumns().isEmpty()) {
        return 0;
      }
      RowGroupReader reader = null;
      long rowIndex = 0;
      long recordCount = 0;
      for (int index = 0; index < footer.getRowGroupCount(); index++) {
        ParquetFooter.RowGroupMetadata group = footer.readRowGroup();
        // Clamping gives a row group with a corrupt offset an owner, which reports it.
        long groupStart =
            Math.clamp(
                ColumnReader.getStartByte(group.chunks().getFirst()), 0, file.getSizeBytes() - 1);
        if (groupStart >= startByte && groupStart < endByte && group.rowCount() > 0) {
          if (reader == null) {
            ColumnSelection part =
                selection.matchPart(
                    file.getLocation(),
                    footer.getColumns().stream().map(ParquetColumn::toSourceField).toList());
            checkColumns(footer, part);
            reader = new RowGroupReader(file, footer.getColumns(), part, writer);
          }
          reader.readRowGroup(group, rowIndex, workspace.get());
          recordCount += group.rowCount();
        }
        rowIndex += group.rowCount();
      }
      if (reader != null) {
        reader.flushBatch();
      }
      return recordCount;
    } catch (ParquetException e) {
      throw e.toRefusal(file.getLocation());
    }
  }

  private void checkColumns(ParquetFooter footer, ColumnSelection selection) {
    for (int field : selection.getStoredFields()) {
      ParquetColumn column = footer.getColumns().get(field);
      if (!column.isReadable()) {
        throw InputErrors.createMalformed(
            file.getLocation(),
            "column %s cannot be read, because %s; export it as one column of numbers or strings"
                .formatted(InputErrors.quoteText(column.name()), column.describeType()));
      }
    }
  }
}
