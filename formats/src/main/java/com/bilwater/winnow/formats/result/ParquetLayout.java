package com.bilwater.winnow.formats.result;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/**
 * What a Parquet footer needs to know of consecutive row groups. Only the footer has offsets, so
 * several writers can each produce some row groups of one file.
 *
 * @param hasBinaryValues whether a string is not UTF-8
 */
record ParquetLayout(List<Group> groups, boolean hasBinaryValues) {
  static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

  /** A row group, which takes about one byte for each numeric column. */
  @SuppressWarnings("ArrayRecordComponent")
  record Group(int rowCount, byte[] encodedSizeDeltas) {
    /** Creates a group whose columns have {@code chunkSizes} bytes. */
    static Group create(int rowCount, long[] chunkSizes) {
      long[] deltas = new long[chunkSizes.length];
      Arrays.setAll(deltas, index -> chunkSizes[index] - (index == 0 ? 0 : chunkSizes[index - 1]));
      return new Group(rowCount, RecordCodec.encode(SizeDeltas.class, new SizeDeltas(deltas)));
    }

    /** Returns the offset of each column's chunk in the group, and then the group's size. */
    long[] computeChunkOffsets() {
      long[] deltas = RecordCodec.decode(SizeDeltas.class, encodedSizeDeltas).values();
      long[] offsets = new long[deltas.length + 1];
      long chunkBytes = 0;
      for (int index = 0; index < deltas.length; index++) {
        chunkBytes += deltas[index];
        offsets[index + 1] = offsets[index] + chunkBytes;
      }
      return offsets;
    }
  }

  /** The size of each chunk minus that of the preceding one. */
  @SuppressWarnings("ArrayRecordComponent")
  record SizeDeltas(long[] values) {}

  /**
   * Writes the {@code FileMetaData} of a file that consists of {@code parts}. It has an entry for
   * each column of each row group, so entries are created only as Thrift serializes them.
   */
  static void writeMetadata(List<Column> columns, List<ParquetLayout> parts, OutputStream output)
      throws IOException {
    List<Group> groups = parts.stream().flatMap(part -> part.groups().stream()).toList();
    long[] groupOffsets = new long[groups.size() + 1];
    groupOffsets[0] = MAGIC.length;
    for (int index = 0; index < groups.size(); index++) {
      groupOffsets[index + 1] =
          groupOffsets[index] + groups.get(index).computeChunkOffsets()[columns.size()];
    }
    FileMetaData metadata =
        new FileMetaData(
            1,
            createSchema(columns, parts.stream().anyMatch(ParquetLayout::hasBinaryValues)),
            groups.stream().mapToLong(Group::rowCount).sum(),
            createLazyList(
                groups.size(),
                index -> createRowGroup(columns, groups.get(index), groupOffsets[index])));
    Util.writeFileMetaData(metadata.setCreated_by("winnow"), output);
  }

  private static RowGroup createRowGroup(List<Column> columns, Group group, long startOffset) {
    long[] offsets = group.computeChunkOffsets();
    IntFunction<ColumnChunk> chunkFactory =
        index -> {
          long chunkBytes = offsets[index + 1] - offsets[index];
          return new ColumnChunk(0)
              .setMeta_data(
                  new ColumnMetaData(
                      getPhysicalType(columns.get(index)),
                      List.of(Encoding.PLAIN),
                      List.of(columns.get(index).name()),
                      CompressionCodec.UNCOMPRESSED,
                      group.rowCount(),
                      chunkBytes,
                      chunkBytes,
                      startOffset + offsets[index]));
        };
    return new RowGroup(
        createLazyList(columns.size(), chunkFactory), offsets[columns.size()], group.rowCount());
  }

  private static List<SchemaElement> createSchema(List<Column> columns, boolean hasBinaryValues) {
    return createLazyList(
        columns.size() + 1,
        index ->
            index == 0
                ? new SchemaElement("schema").setNum_children(columns.size())
                : createElement(columns.get(index - 1), hasBinaryValues));
  }

  private static SchemaElement createElement(Column column, boolean hasBinaryValues) {
    SchemaElement element =
        new SchemaElement(column.name())
            .setType(getPhysicalType(column))
            .setRepetition_type(FieldRepetitionType.REQUIRED);
    return column.type() == ColumnType.STRING && !hasBinaryValues
        ? element.setConverted_type(ConvertedType.UTF8)
        : element;
  }

  private static <T> List<T> createLazyList(int elementCount, IntFunction<T> elementFactory) {
    return new AbstractList<>() {
      @Override
      public T get(int index) {
        return elementFactory.apply(index);
      }

      @Override
      public int size() {
        return elementCount;
      }
    };
  }

  private static Type getPhysicalType(Column column) {
    return switch (column.type()) {
      case INT64 -> Type.INT64;
      case FLOAT64 -> Type.DOUBLE;
      case STRING -> Type.BYTE_ARRAY;
    };
  }
}
