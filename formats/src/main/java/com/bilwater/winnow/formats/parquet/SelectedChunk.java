package com.bilwater.winnow.formats.parquet;

import static com.bilwater.winnow.formats.parquet.ParquetException.checkFormat;

import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.SourceField.Structure;
import com.bilwater.winnow.stores.source.ByteRange;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.OpenFile;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.apache.parquet.format.CompressionCodec;

/**
 * The values of a selected column in one row group.
 *
 * @param firstRow the 0-based index in the file of the row group's first row
 * @param valuesPerRow the length of each list, or 1
 * @param batchColumn the column of the batch that receives the first value of each row
 * @param variableValueCount the values of a list column that {@link VectorReader} reads; else 0
 * @param hasLegacyRules see {@link ColumnSelection#hasLegacyRules}
 */
record SelectedChunk(
    ParquetColumn column,
    CompressionCodec codec,
    ByteRange range,
    long uncompressedBytes,
    long firstRow,
    int valuesPerRow,
    int batchColumn,
    long variableValueCount,
    boolean hasLegacyRules) {
  /** Keeps sums of corrupt sizes from overflowing. */
  private static final long MAX_COUNTED_BYTES = 1L << 40;

  private static final int STREAM_BUFFER_BYTES = 64 << 10;

  /** Returns the chunks of the stored columns of {@code selection}, in file order. */
  static List<SelectedChunk> selectChunks(
      OpenFile file,
      List<ParquetColumn> columns,
      ColumnSelection selection,
      ParquetFooter.RowGroupMetadata group) {
    return selectChunks(file, columns, selection, group, hasVectors(columns, selection));
  }

  /** As above. If {@code hasVectors}, then all lists may differ in length. */
  static List<SelectedChunk> selectChunks(
      OpenFile file,
      List<ParquetColumn> columns,
      ColumnSelection selection,
      ParquetFooter.RowGroupMetadata group,
      boolean hasVectors) {
    List<SelectedChunk> chunks = new ArrayList<>();
    List<Integer> fields = selection.fieldIndexes();
    int endColumn;
    for (int batchColumn = 0; batchColumn < fields.size(); batchColumn = endColumn) {
      int field = fields.get(batchColumn);
      endColumn = batchColumn + 1;
      while (endColumn < fields.size() && fields.get(endColumn) == field) {
        endColumn++;
      }
      if (!selection.isStored(batchColumn)) {
        continue;
      }
      boolean vector = hasVectors && columns.get(field).structure() == Structure.VECTOR;
      for (int leaf : vector ? VectorReader.listFields(columns, field) : List.of(field)) {
        ChunkMetadata metadata = group.chunks().get(leaf);
        boolean variableLength = hasVectors && columns.get(leaf).isList();
        SelectedChunk chunk =
            new SelectedChunk(
                columns.get(leaf),
                metadata.codec(),
                getRange(file, metadata),
                metadata.uncompressedBytes(),
                group.firstRow(),
                leaf == field ? endColumn - batchColumn : 1,
                batchColumn,
                variableLength ? metadata.valueCount() : 0,
                selection.hasLegacyRules());
        if (variableLength) {
          checkFormat(metadata.valueCount() >= group.rowCount(), "a list column lacks rows");
        } else {
          chunk.checkValueCount(file, group.rowCount(), metadata.valueCount());
        }
        chunks.add(chunk);
      }
    }
    chunks.sort(Comparator.comparingLong(chunk -> chunk.range.startByte()));
    return chunks;
  }

  /**
   * Returns the chunk of the leaf {@code field}, whose values are read in order without regard to
   * lists.
   */
  static SelectedChunk selectLeaf(
      OpenFile file, List<ParquetColumn> columns, int field, ParquetFooter.RowGroupMetadata group) {
    ChunkMetadata metadata = group.chunks().get(field);
    boolean flat = columns.get(field).nesting() == ParquetColumn.Nesting.NONE;
    SelectedChunk chunk =
        new SelectedChunk(
            columns.get(field),
            metadata.codec(),
            getRange(file, metadata),
            metadata.uncompressedBytes(),
            group.firstRow(),
            1,
            0,
            flat ? 0 : metadata.valueCount(),
            false);
    if (flat) {
      chunk.checkValueCount(file, group.rowCount(), metadata.valueCount());
    }
    return chunk;
  }

  /**
   * Passes all {@code valueCount} values of the chunk to {@code sink}, each with its index as the
   * row.
   */
  void readValues(
      ColumnReader.SplitState split, long valueCount, ValueSink sink, MemorySegment workspace) {
    checkFormat(valueCount <= Integer.MAX_VALUE, "a column chunk has more than 2^31 values");
    split.file().source().announceRanges(List.of(range));
    try (ColumnReader reader =
        new ColumnReader(split, this, ColumnReader.Position.createStart(this), sink, workspace)) {
      reader.readRows(0, (int) valueCount);
    }
  }

  static boolean hasVectors(List<ParquetColumn> columns, ColumnSelection selection) {
    return selection.expandsVectors()
        && selection.getStoredFields().stream()
            .anyMatch(field -> columns.get(field).structure() == Structure.VECTOR);
  }

  /** Returns whether the value count of a selected list shows lists of another length. */
  static boolean hasIrregularLists(
      List<ParquetColumn> columns,
      ColumnSelection selection,
      ParquetFooter.RowGroupMetadata group) {
    return selection.getStoredFields().stream()
        .distinct()
        .filter(field -> columns.get(field).isList())
        .anyMatch(
            field ->
                group.chunks().get(field).valueCount()
                    != group.rowCount() * Collections.frequency(selection.fieldIndexes(), field));
  }

  private static ByteRange getRange(OpenFile file, ChunkMetadata chunk) {
    long startByte = chunk.startByte();
    long byteCount = chunk.compressedBytes();
    checkFormat(
        startByte > 0 && byteCount >= 0 && byteCount <= file.getSizeBytes() - startByte,
        "a column chunk exceeds the file");
    return new ByteRange(startByte, startByte + byteCount);
  }

  /**
   * Returns a workspace with which a {@link ColumnReader} streams no page. It holds the dictionary
   * with its offsets, a page before and after decompression, and two bit masks.
   */
  long getSufficientBytes(long rowCount) {
    long valueCount =
        Math.clamp(Math.max(variableValueCount, rowCount * valuesPerRow), 0, MAX_COUNTED_BYTES);
    long pageBytes = Math.clamp(uncompressedBytes, 0, MAX_COUNTED_BYTES);
    long offsetBytes =
        column.getValueBytes() == 0 ? Math.min(pageBytes, Integer.BYTES * valueCount) : 0;
    return (pageBytes
            + offsetBytes
            + range.getByteCount()
            + 2 * valueCount / Byte.SIZE
            + STREAM_BUFFER_BYTES)
        & -Long.BYTES;
  }

  private void checkValueCount(OpenFile file, long rowCount, long valueCount) {
    if (valueCount % valuesPerRow == 0 && valueCount / valuesPerRow == rowCount) {
      return;
    }
    if (column.isList()) {
      throw InputErrors.createMalformed(
          "%s, rows %d to %d, column %s"
              .formatted(file.getLocation(), firstRow + 1, firstRow + rowCount, column.name()),
          describeLengthMismatch());
    }
    throw new ParquetException(
        "a row group has %d rows, but column %s has %d values"
            .formatted(rowCount, column.name(), valueCount));
  }

  /** Names the 0-based {@code row} of the row group for a message. */
  String describeRow(OpenFile file, long row) {
    return "%s, row %d, column %s".formatted(file.getLocation(), firstRow + row + 1, column.name());
  }

  String describeLengthMismatch() {
    return "a list is null or does not have %d values; give all lists the same length"
        .formatted(valuesPerRow);
  }
}
