package com.bilwater.winnow.formats.result;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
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

  /** A row group; {@code chunkSizes} has the bytes of each column. */
  @SuppressWarnings("ArrayRecordComponent")
  record Group(int rowCount, long[] chunkSizes) {}

  /** Appends the footer of a file that consists of {@code parts} to the empty {@code output}. */
  static void writeFooter(
      List<Column> columns, List<ParquetLayout> parts, ByteArrayOutputStream output)
      throws IOException {
    List<RowGroup> rowGroups = new ArrayList<>();
    long offset = MAGIC.length;
    long rowCount = 0;
    for (ParquetLayout part : parts) {
      for (Group group : part.groups()) {
        rowGroups.add(createRowGroup(columns, group, offset));
        offset += rowGroups.getLast().getTotal_byte_size();
        rowCount += group.rowCount();
      }
    }
    List<SchemaElement> schema =
        createSchema(columns, parts.stream().anyMatch(ParquetLayout::hasBinaryValues));
    Util.writeFileMetaData(
        new FileMetaData(1, schema, rowCount, rowGroups).setCreated_by("winnow"), output);
    output.write(
        ByteBuffer.allocate(Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(output.size())
            .array());
    output.write(MAGIC);
  }

  private static RowGroup createRowGroup(List<Column> columns, Group group, long startOffset) {
    List<ColumnChunk> chunks = new ArrayList<>(columns.size());
    long offset = startOffset;
    for (Column column : columns) {
      long chunkBytes = group.chunkSizes()[chunks.size()];
      ColumnMetaData metadata =
          new ColumnMetaData(
              getPhysicalType(column),
              List.of(Encoding.PLAIN),
              List.of(column.name()),
              CompressionCodec.UNCOMPRESSED,
              group.rowCount(),
              chunkBytes,
              chunkBytes,
              offset);
      chunks.add(new ColumnChunk(0).setMeta_data(metadata));
      offset += chunkBytes;
    }
    return new RowGroup(chunks, offset - startOffset, group.rowCount());
  }

  private static List<SchemaElement> createSchema(List<Column> columns, boolean hasBinaryValues) {
    List<SchemaElement> schema = new ArrayList<>();
    schema.add(new SchemaElement("schema").setNum_children(columns.size()));
    for (Column column : columns) {
      SchemaElement element =
          new SchemaElement(column.name())
              .setType(getPhysicalType(column))
              .setRepetition_type(FieldRepetitionType.REQUIRED);
      schema.add(
          column.type() == ColumnType.STRING && !hasBinaryValues
              ? element.setConverted_type(ConvertedType.UTF8)
              : element);
    }
    return schema;
  }

  private static Type getPhysicalType(Column column) {
    return switch (column.type()) {
      case INT64 -> Type.INT64;
      case FLOAT64 -> Type.DOUBLE;
      case STRING -> Type.BYTE_ARRAY;
    };
  }
}
