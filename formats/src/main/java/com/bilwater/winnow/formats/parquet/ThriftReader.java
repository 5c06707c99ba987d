package com.bilwater.winnow.formats.parquet;

import java.io.IOException;
import java.io.InputStream;
import java.util.OptionalInt;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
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
  private static final int MAX_LIST_SIZE = 1 << 17;
  private static final byte STOP_TYPE = 0;
  private static final byte BINARY_TYPE = 11;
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
            TProtocolUtil.skip(protocol, field.type);
          }
          return OptionalInt.empty();
        });
  }

  SchemaElement readSchemaElement() {
    return readStructure(new SchemaElement());
  }

  RowGroup readRowGroup() {
    return readStructure(new RowGroup());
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
                  TProtocolUtil.skip(protocol, field.type);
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
