package com.bilwater.winnow.formats.parquet;

import static com.bilwater.winnow.formats.parquet.ParquetException.checkFormat;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.apache.parquet.format.ColumnMetaData._Fields;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;
import shaded.parquet.org.apache.thrift.protocol.TProtocolUtil;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/**
 * Reads the Thrift structures of Parquet one at a time. Unlike the library's entry points, it
 * bounds lengths, so a corrupt file cannot exhaust a worker's heap.
 */
final class ThriftReader {
  private static final int MAX_BINARY_BYTES = 1 << 20;
  private static final int MAX_SKIP_DEPTH = 64;

  /** No list is held on the heap. */
  private static final int MAX_LIST_SIZE = Integer.MAX_VALUE;

  private static final byte STOP_TYPE = 0;
  private static final byte INT_TYPE = 8;
  private static final byte LONG_TYPE = 10;
  private static final byte BINARY_TYPE = 11;
  private static final byte STRUCT_TYPE = 12;
  private static final byte LIST_TYPE = 15;

  private final InputStream input;
  private final TProtocol protocol;

  private interface ThriftCall<T> {
    T call() throws TException, IOException;
  }

  /** Consumes or skips exactly {@code byteCount} bytes of {@code value}. */
  interface ValueConsumer {
    void consumeValue(String key, long byteCount, InputStream value) throws IOException;
  }

  ThriftReader(InputStream input) {
    this.input = input;
    protocol =
        callThrift(
            () ->
                new TCompactProtocol(
                    new TIOStreamTransport(input), MAX_BINARY_BYTES, MAX_LIST_SIZE));
  }

  /**
   * Skips to the list in field {@code fieldId} of the outermost structure, and returns its size.
   */
  int openList(int fieldId) {
    return findList(fieldId)
        .orElseThrow(() -> new ParquetException("the footer lacks field " + fieldId));
  }

  /** As {@link #openList}, for an optional field. */
  OptionalInt findList(int fieldId) {
    return callThrift(
        () -> {
          for (TField field = protocol.readFieldBegin();
              field.type != STOP_TYPE;
              field = protocol.readFieldBegin()) {
            if (field.id == fieldId && field.type == LIST_TYPE) {
              return OptionalInt.of(protocol.readListBegin().size);
            }
            skipField(field);
          }
          return OptionalInt.empty();
        });
  }

  SchemaElement readSchemaElement() {
    SchemaElement element = readStructure(new SchemaElement());
    // A coordinate reference system is free text, which would be held for each column.
    LogicalType type = element.getLogicalType();
    if (type != null && type.isSetGEOMETRY()) {
      type.getGEOMETRY().unsetCrs();
    } else if (type != null && type.isSetGEOGRAPHY()) {
      type.getGEOGRAPHY().unsetCrs();
    }
    return element;
  }

  /** Reads a {@code RowGroup} of {@code columnCount} columns, and skips what no reader needs. */
  ParquetFooter.RowGroupMetadata readRowGroup(long firstRow, int columnCount) {
    return callThrift(
        () -> {
          List<ChunkMetadata> chunks = new ArrayList<>();
          long rowCount = -1;
          protocol.readStructBegin();
          for (TField field = protocol.readFieldBegin();
              field.type != STOP_TYPE;
              field = protocol.readFieldBegin()) {
            if (field.id == 1 && field.type == LIST_TYPE) {
              checkFormat(
                  chunks.isEmpty() && protocol.readListBegin().size == columnCount,
                  "a row group does not match the schema");
              while (chunks.size() < columnCount) {
                chunks.add(readColumnChunk());
              }
            } else if (field.id == 3 && field.type == LONG_TYPE) {
              rowCount = protocol.readI64();
            } else {
              skipField(field);
            }
          }
          protocol.readStructEnd();
          checkFormat(
              chunks.size() == columnCount && rowCount >= 0,
              "a row group does not match the schema");
          return new ParquetFooter.RowGroupMetadata(firstRow, rowCount, chunks);
        });
  }

  private ChunkMetadata readColumnChunk() throws TException {
    ChunkMetadata metadata = null;
    String filePath = "";
    protocol.readStructBegin();
    for (TField field = protocol.readFieldBegin();
        field.type != STOP_TYPE;
        field = protocol.readFieldBegin()) {
      if (field.id == 1 && field.type == BINARY_TYPE) {
        filePath = protocol.readString();
      } else if (field.id == 3 && field.type == STRUCT_TYPE) {
        metadata = readColumnMetadata();
      } else {
        skipField(field);
      }
    }
    protocol.readStructEnd();
    if (metadata == null || !filePath.isEmpty()) {
      throw new ParquetException("a column is encrypted or in another file");
    }
    return metadata;
  }

  private ChunkMetadata readColumnMetadata() throws TException {
    CompressionCodec codec = null;
    Map<_Fields, Long> numbers = new EnumMap<>(_Fields.class);
    Statistics statistics = new Statistics();
    protocol.readStructBegin();
    for (TField field = protocol.readFieldBegin();
        field.type != STOP_TYPE;
        field = protocol.readFieldBegin()) {
      _Fields name = _Fields.findByThriftId(field.id);
      if (name == _Fields.CODEC && field.type == INT_TYPE) {
        codec = CompressionCodec.findByValue(protocol.readI32());
      } else if (name == _Fields.STATISTICS && field.type == STRUCT_TYPE) {
        statistics = readStructure(new Statistics());
      } else if (name != null && field.type == LONG_TYPE) {
        numbers.put(name, protocol.readI64());
      } else {
        skipField(field);
      }
    }
    protocol.readStructEnd();
    if (codec == null) {
      throw new ParquetException("a column chunk has no known codec");
    }
    long dataOffset = requireNumber(numbers, _Fields.DATA_PAGE_OFFSET);
    long dictionaryOffset = numbers.getOrDefault(_Fields.DICTIONARY_PAGE_OFFSET, 0L);
    return new ChunkMetadata(
        codec,
        requireNumber(numbers, _Fields.NUM_VALUES),
        requireNumber(numbers, _Fields.TOTAL_UNCOMPRESSED_SIZE),
        requireNumber(numbers, _Fields.TOTAL_COMPRESSED_SIZE),
        dictionaryOffset > 0 ? Math.min(dictionaryOffset, dataOffset) : dataOffset,
        retainIfShort(statistics.getMin_value()),
        retainIfShort(statistics.getMax_value()));
  }

  private static byte[] retainIfShort(byte @Nullable [] value) {
    return value == null || value.length > 2 * Long.BYTES ? new byte[0] : value;
  }

  private static long requireNumber(Map<_Fields, Long> numbers, _Fields name) {
    Long number = numbers.get(name);
    if (number == null) {
      throw new ParquetException("a column chunk lacks " + name.getFieldName());
    }
    return number;
  }

  private void skipField(TField field) throws TException {
    TProtocolUtil.skip(protocol, field.type, MAX_SKIP_DEPTH);
  }

  /** Reads a {@code KeyValue} without holding its value, which may have any size. */
  void readKeyValue(ValueConsumer consumer) {
    var _ =
        callThrift(
            () -> {
              String key = "";
              protocol.readStructBegin();
              for (TField field = protocol.readFieldBegin();
                  field.type != STOP_TYPE;
                  field = protocol.readFieldBegin()) {
                if (field.type != BINARY_TYPE) {
                  skipField(field);
                } else if (field.id == 1) {
                  key = protocol.readString();
                } else {
                  // A length is a plain varint, so the zigzag decoding is undone.
                  long zigzag = protocol.readI64();
                  consumer.consumeValue(key, (zigzag << 1) ^ (zigzag >> (Long.SIZE - 1)), input);
                }
              }
              protocol.readStructEnd();
              return key;
            });
  }

  PageHeader readPageHeader() {
    return readStructure(new PageHeader());
  }

  private <T extends TBase<?, ?>> T readStructure(T structure) {
    return callThrift(
        () -> {
          structure.read(protocol);
          return structure;
        });
  }

  private static <T> T callThrift(ThriftCall<T> call) {
    try {
      return call.call();
    } catch (TException | IOException e) {
      throw new ParquetException(e);
    }
  }
}
