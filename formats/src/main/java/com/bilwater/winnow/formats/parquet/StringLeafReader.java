package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.stores.source.MetadataPermit;
import com.bilwater.winnow.stores.source.OpenFile;
import java.lang.foreign.Arena;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/**
 * Reads the strings or 64-bit integers of single leaves of a Parquet file, such as a checkpoint of
 * a Delta table.
 */
public final class StringLeafReader {
  private static final int MAX_VALUE_BYTES = InputLimits.MAX_SCHEMA_BYTES;

  /** Larger pages are streamed. */
  private static final long MAX_WORKSPACE_BYTES = 6 << 20;

  private final OpenFile file;
  private final ParquetFooter footer;

  private final LongConsumer sizeCheck;

  /** {@code sizeCheck} gets the size of a wide footer and of each chunk, before it is decoded. */
  public StringLeafReader(OpenFile file, LongConsumer sizeCheck) {
    this.sizeCheck = sizeCheck;
    this.file = file;
    try (MetadataPermit permit = new MetadataPermit(sizeCheck)) {
      footer = new ParquetFooter(file, permit);
    } catch (ParquetException e) {
      throw e.toRefusal(file.getLocation());
    }
  }

  /**
   * Passes each value of the leaf with the dotted {@code name} that is not null, with its 0-based
   * row unless the leaf is a list. An absent leaf has no value.
   */
  public void visitValues(String name, ObjLongConsumer<String> visitor) {
    int field = footer.getColumns().stream().map(ParquetColumn::name).toList().indexOf(name);
    if (field < 0) {
      return;
    }
    try {
      footer.streamRowGroups().forEach(group -> visitGroup(group, field, visitor));
    } catch (ParquetException e) {
      throw e.toRefusal(file.getLocation());
    }
  }

  private void visitGroup(
      ParquetFooter.RowGroupMetadata group, int field, ObjLongConsumer<String> visitor) {
    SelectedChunk chunk = SelectedChunk.selectLeaf(file, footer.getColumns(), field, group);
    ParquetException.checkFormat(
        chunk.column().nesting() != ParquetColumn.Nesting.OTHER, "a column of strings is a map");
    try (Arena arena = Arena.ofConfined()) {
      chunk.readValues(
          createSplitState(chunk),
          group.chunks().get(field).valueCount(),
          new Sink(group.firstRow(), visitor),
          arena.allocate(
              Math.min(MAX_WORKSPACE_BYTES, chunk.getSufficientBytes(group.rowCount())),
              Long.BYTES));
    }
  }

  public boolean hasGroup(String name) {
    return footer.getColumns().stream().anyMatch(column -> column.name().startsWith(name + "."));
  }

  /**
   * Passes the map of strings with the dotted {@code name} of every row, with the 0-based row. A
   * null map is empty, and so is a null value.
   */
  public void visitMaps(String name, ObjLongConsumer<Map<String, String>> visitor) {
    // The keys and the values have the levels of two lists.
    List<ParquetColumn> columns = new ArrayList<>(footer.getColumns());
    int[] fields =
        IntStream.range(0, columns.size())
            .filter(field -> columns.get(field).name().startsWith(name + "."))
            .toArray();
    try {
      ParquetException.checkFormat(fields.length == 2, name + " is not a map of strings");
      for (int field : fields) {
        columns.set(field, columns.get(field).withNesting(ParquetColumn.Nesting.LIST));
      }
      footer.streamRowGroups().forEach(group -> visitMapGroup(group, columns, fields, visitor));
    } catch (ParquetException e) {
      throw e.toRefusal(file.getLocation());
    }
  }

  private void visitMapGroup(
      ParquetFooter.RowGroupMetadata group,
      List<ParquetColumn> columns,
      int[] fields,
      ObjLongConsumer<Map<String, String>> visitor) {
    Map<Long, String> keys = new HashMap<>();
    Map<Long, String> values = new HashMap<>();
    try (Arena arena = Arena.ofConfined();
        ColumnReader keyReader = openList(group, columns, fields[0], keys, arena);
        ColumnReader valueReader = openList(group, columns, fields[1], values, arena)) {
      for (long row = 0; row < group.rowCount(); row++) {
        keys.clear();
        values.clear();
        int length = keyReader.readList(InputLimits.MAX_FIELD_COUNT);
        ParquetException.checkFormat(
            length <= InputLimits.MAX_FIELD_COUNT && valueReader.readList(length) == length,
            "a map is too long, or has other numbers of keys and values");
        Map<String, String> entries = new HashMap<>();
        keys.forEach((index, key) -> entries.put(key, values.getOrDefault(index, "")));
        visitor.accept(entries, group.firstRow() + row);
      }
    }
  }

  private ColumnReader openList(
      ParquetFooter.RowGroupMetadata group,
      List<ParquetColumn> columns,
      int field,
      Map<Long, String> valuesByIndex,
      Arena arena) {
    SelectedChunk chunk = SelectedChunk.selectLeaf(file, columns, field, group);
    return new ColumnReader(
        createSplitState(chunk),
        chunk,
        ColumnReader.Position.createStart(chunk),
        new Sink(0, (value, index) -> valuesByIndex.put(index, value)),
        arena.allocate(
            Math.min(MAX_WORKSPACE_BYTES / 2, chunk.getSufficientBytes(group.rowCount())),
            Long.BYTES));
  }

  private ColumnReader.SplitState createSplitState(SelectedChunk chunk) {
    sizeCheck.accept(chunk.uncompressedBytes());
    return new ColumnReader.SplitState(
        file, Math.clamp(chunk.uncompressedBytes(), 1, MAX_VALUE_BYTES));
  }

  private record Sink(long firstRow, ObjLongConsumer<String> visitor) implements ValueSink {
    @Override
    public boolean acceptsNulls() {
      return true;
    }

    @Override
    public void storeNull(int row) {}

    @Override
    public int storeWords(long[] words, int count, int startRow) {
      for (int index = 0; index < count; index++) {
        visitor.accept(Long.toString(words[index]), firstRow + startRow + index);
      }
      return count;
    }

    @Override
    public boolean storeBinary(byte[] bytes, int length, int row) {
      visitor.accept(new String(bytes, 0, length, StandardCharsets.UTF_8), firstRow + row);
      return true;
    }
  }
}
