package com.bilwater.winnow.generator;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/** Encodes a dataset as Parquet, with one row group per chunk. */
final class ParquetEncoder implements FileEncoder {
  /** Bounds the heap for a row group of wide points. */
  static final int MAX_GROUP_VALUES = 4 << 20;

  private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

  private final Dataset dataset;
  private final List<Dataset.Field> fields;
  private final FileFormat.Codec codec;
  private final int groupRowCount;
  private final List<RowGroup> rowGroups = new ArrayList<>();
  private long fileOffset = MAGIC.length;

  ParquetEncoder(Dataset dataset, FileFormat.Codec codec, int maxGroupRowCount) {
    this.dataset = dataset;
    this.codec = codec;
    fields = dataset.getFields();
    groupRowCount = Math.min(maxGroupRowCount, MAX_GROUP_VALUES / fields.size());
  }

  @Override
  public int getChunkRowCount() {
    return groupRowCount;
  }

  @Override
  public void writeHeader(OutputStream output) throws IOException {
    output.write(MAGIC);
  }

  @Override
  public Chunk encodeChunk(long fromRow, long toRow) {
    int rowCount = (int) (toRow - fromRow);
    long[][] columns = new long[fields.size()][rowCount];
    long[] values = new long[fields.size()];
    for (int row = 0; row < rowCount; row++) {
      dataset.generateRecord(fromRow + row, values);
      for (int column = 0; column < values.length; column++) {
        columns[column][row] = values[column];
      }
    }
    List<ColumnChunkEncoder> chunks =
        IntStream.range(0, columns.length)
            .mapToObj(column -> new ColumnChunkEncoder(fields.get(column), codec, columns[column]))
            .toList();
    return output -> writeRowGroup(chunks, rowCount, output);
  }

  private void writeRowGroup(List<ColumnChunkEncoder> chunks, int rowCount, OutputStream output)
      throws IOException {
    RowGroup group = new RowGroup(new ArrayList<>(), 0, rowCount);
    for (ColumnChunkEncoder chunk : chunks) {
      ColumnMetaData metadata = chunk.writeChunk(output, fileOffset);
      fileOffset += metadata.getTotal_compressed_size();
      group.addToColumns(new ColumnChunk(0).setMeta_data(metadata));
      group.setTotal_byte_size(group.getTotal_byte_size() + metadata.getTotal_uncompressed_size());
    }
    rowGroups.add(group);
  }

  @Override
  public void writeFooter(OutputStream output) throws IOException {
    List<SchemaElement> schema = new ArrayList<>();
    schema.add(new SchemaElement("schema").setNum_children(fields.size()));
    fields.forEach(field -> schema.add(ColumnChunkEncoder.createSchemaElement(field)));
    long rowCount = rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum();
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    Util.writeFileMetaData(
        new FileMetaData(1, schema, rowCount, rowGroups)
            .setCreated_by("winnow")
            .setColumn_orders(
                Collections.nCopies(fields.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()))),
        footer);
    footer.writeTo(output);
    output.write(
        ByteBuffer.allocate(Integer.BYTES + MAGIC.length)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(footer.size())
            .put(MAGIC)
            .array());
  }
}
