package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.stores.source.MetadataPermit;
import com.bilwater.winnow.stores.source.OpenFile;
import java.lang.foreign.Arena;
import java.nio.charset.StandardCharsets;
import java.util.function.ObjLongConsumer;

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

  public StringLeafReader(OpenFile file) {
    this.file = file;
    try (MetadataPermit permit = new MetadataPermit()) {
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
          new ColumnReader.SplitState(
              file, Math.clamp(chunk.uncompressedBytes(), 1, MAX_VALUE_BYTES)),
          group.chunks().get(field).valueCount(),
          new Sink(group.firstRow(), visitor),
          arena.allocate(
              Math.min(MAX_WORKSPACE_BYTES, chunk.getSufficientBytes(group.rowCount())),
              Long.BYTES));
    }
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
