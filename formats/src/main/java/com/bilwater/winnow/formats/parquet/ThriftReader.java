package com.bilwater.winnow.formats.parquet;

import java.io.InputStream;
import java.util.OptionalInt;
import org.apache.parquet.format.KeyValue;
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
  private static final int MAX_BINARY_BYTES = 4 << 20;
  private static final int MAX_LIST_SIZE = 1 << 17;
  private static final byte STOP_TYPE = 0;
  private static final byte LIST_TYPE = 15;

  private final TProtocol protocol;

  private interface ThriftCall<T> {
    T call() throws TException;
  }

  ThriftReader(InputStream input) {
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

  KeyValue readKeyValue() {
    return readStructure(new KeyValue());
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
    } catch (TException e) {
      throw new ParquetException(e);
    }
  }
}
