package com.bilwater.winnow.formats;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.compression.ZstdInputStream;
import com.bilwater.winnow.formats.parquet.ParquetReader;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputFormat;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.formats.text.TextLayout;
import com.bilwater.winnow.stores.source.FileSignature;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How the parts of an input are read. Inspection creates it, and every split receives it.
 *
 * @param text the layout of a text input; null for Parquet
 * @param signature the container of the inspected part; text parts may differ in compression
 * @param hasRecords false if every inspected part was empty, so that the id type is a default
 * @param rows the conditions of {@code --where}, and the table
 */
public record InputLayout(
    ColumnSelection selection,
    @Nullable TextLayout text,
    FileSignature signature,
    boolean hasRecords,
    RowSelection rows) {
  public InputLayout {
    // The layouts of releases before 4.0.0 lack this component.
    rows = Objects.requireNonNullElse(rows, RowSelection.ALL);
  }

  public InputLayout(
      ColumnSelection selection,
      @Nullable TextLayout text,
      FileSignature signature,
      boolean hasRecords) {
    this(selection, text, signature, hasRecords, RowSelection.ALL);
  }

  InputLayout withRows(RowSelection newRows) {
    return new InputLayout(selection, text, signature, hasRecords, newRows);
  }

  /**
   * Returns whether the records of a split are counted from a Parquet footer, without a workspace.
   */
  public boolean isCountedByFooter() {
    return text == null && !schema().skipsInvalidRows() && rows.conditions().isEmpty();
  }

  public InputSchema schema() {
    return selection.schema();
  }

  InputLayout withSkipping(boolean skips) {
    return new InputLayout(
        selection.withSchema(schema().withSkipping(skips)), text, signature, hasRecords, rows);
  }

  /** Returns, for each column of the schema, its name in the files or else its 1-based index. */
  public List<String> sourceColumns() {
    return IntStream.range(0, selection.fieldIndexes().size())
        .mapToObj(selection::describeColumn)
        .toList();
  }

  /** Returns whether only {@code --header} or a heuristic shows that the first row is a header. */
  public boolean isHeaderOptional() {
    return text != null && !getFormat().hasCountLines() && getFormat() != InputFormat.JSON_LINES;
  }

  public InputFormat getFormat() {
    return text == null ? InputFormat.PARQUET : text.dialect().format();
  }

  /** Returns the detected settings by snake-case name, in display order. */
  public Map<String, String> describeSettings() {
    Map<String, String> settings = new LinkedHashMap<>();
    settings.put("format", getFormat().getOptionValue());
    if (text != null) {
      settings.put(
          "compression",
          signature == FileSignature.PLAIN ? "none" : signature.name().toLowerCase(Locale.ROOT));
    }
    if (text != null && getFormat() != InputFormat.JSON_LINES) {
      settings.put("delimiter", text.dialect().describeDelimiter());
      settings.put("quoting", text.dialect().quoting().name().toLowerCase(Locale.ROOT));
      settings.put("decimal_mark", text.dialect().decimalComma() ? "," : ".");
      settings.put("header", text.headerStyle().name().toLowerCase(Locale.ROOT));
      settings.put(
          getFormat().hasCountLines() ? "count_lines" : "title_lines",
          Integer.toString(text.titleLineCount()));
    }
    if (rows.table() != null) {
      settings.put("snapshot_id", rows.table().id());
    }
    if (schema().declaredVertexCount() > 0) {
      settings.put("declared_vertex_count", Long.toString(schema().declaredVertexCount()));
    }
    String metric = schema().getMetricName();
    if (metric != null) {
      settings.put("metric", metric);
    }
    settings.put("weighted", Boolean.toString(schema().weighted()));
    return settings;
  }

  /** Returns the task memory to reserve for a split of {@code file}; 0 for plain and gzip text. */
  public long getNativeMemoryBytes(InputFile file) {
    if (text == null) {
      return ParquetReader.WORKSPACE_BYTES;
    }
    return signature == FileSignature.ZSTD
        ? ZstdInputStream.MAX_WORKSPACE_BYTES
        : InputReader.getInspectionMemoryBytes(file);
  }
}
