package com.bilwater.winnow.formats.parquet;

import static com.bilwater.winnow.formats.parquet.ParquetException.checkFormat;

import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.formats.schema.SourceField.Structure;
import com.bilwater.winnow.stores.source.BufferSource;
import com.bilwater.winnow.stores.source.ByteRange;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.MetadataPermit;
import com.bilwater.winnow.stores.source.OpenFile;
import com.bilwater.winnow.stores.source.SourceInputStream;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** The schema of a Parquet file, and passes over its metadata that hold one row group at a time. */
final class ParquetFooter {
  private static final int MAGIC = 0x31524150;
  private static final int TRAILER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_FOOTER_BYTES = 64 << 20;
  private static final int MAX_VALUE_BYTES = 4 << 20;
  private static final int MAX_SCHEMA_DEPTH = 32;
  private static final int SCHEMA_FIELD_ID = 2;
  private static final int ROW_GROUPS_FIELD_ID = 4;
  private static final int KEY_VALUES_FIELD_ID = 5;

  /** The first request, which covers most footers. */
  static final int TAIL_BYTES = 64 * 1024;

  /** A footer of up to this size is fetched once for all passes. */
  private static final int MAX_BUFFERED_BYTES = 1 << 20;

  /** Beyond either limit, the schema or a metadata value needs the {@link MetadataPermit}. */
  private static final int MAX_NARROW_COLUMN_COUNT = 512;

  private static final int MAX_SMALL_METADATA_BYTES = 128 << 10;

  /** The heap of a schema element with its chunks and descriptions, apart from its name. */
  private static final long ELEMENT_HEAP_BYTES = 448;

  /** The detection of column roles normalizes each name. */
  private static final long NAME_COPY_COUNT = 2;

  private final OpenFile file;
  private final MetadataPermit permit;
  private final ByteRange range;
  private final byte @Nullable [] bytes;
  private final List<ParquetColumn> columns = new ArrayList<>();
  private final boolean hasTableNames;

  /** The leaves with WKB points. Each is a column of x, and has a column of y after all leaves. */
  private final List<Integer> pointLeaves = new ArrayList<>();

  private final long heapBytes;
  private final Map<Integer, String> systemsByField = new HashMap<>();

  private int remainingElements;
  private int nameLength;

  ParquetFooter(OpenFile file, MetadataPermit permit) {
    this(file, permit, null);
  }

  /**
   * Reads the footer of a file of {@code table}, whose columns get their current names. A dropped
   * one has the empty name.
   */
  ParquetFooter(OpenFile file, MetadataPermit permit, @Nullable TableSnapshot table) {
    this.hasTableNames = table != null;
    this.file = permit.wrapFile(file);
    this.permit = permit;
    long trailerOffset = file.getSizeBytes() - TRAILER_BYTES;
    ByteBuffer tail =
        ByteBuffer.allocate(Math.clamp(file.getSizeBytes(), TRAILER_BYTES, TAIL_BYTES))
            .order(ByteOrder.LITTLE_ENDIAN);
    long tailOffset = Math.max(0, file.getSizeBytes() - tail.capacity());
    file.openRange(tailOffset, file.getSizeBytes()).fillSegment(MemorySegment.ofBuffer(tail));
    int trailerIndex = tail.capacity() - TRAILER_BYTES;
    long footerBytes = Integer.toUnsignedLong(tail.getInt(trailerIndex));
    checkFormat(
        tail.getInt(trailerIndex + Integer.BYTES) == MAGIC && footerBytes < trailerOffset,
        "it has no footer, so it is truncated");
    if (footerBytes > MAX_FOOTER_BYTES) {
      throw InputErrors.createLimitExceeded(
          file.getLocation(),
          "the footer has %d bytes, but the limit is %d; write larger row groups or smaller files"
              .formatted(footerBytes, MAX_FOOTER_BYTES));
    }
    range = new ByteRange(trailerOffset - footerBytes, trailerOffset);
    bytes = footerBytes <= MAX_BUFFERED_BYTES ? new byte[(int) footerBytes] : null;
    if (bytes != null) {
      int tailBytes = Math.min(bytes.length, trailerIndex);
      file.openRange(range.startByte(), range.endByte() - tailBytes)
          .fillSegment(MemorySegment.ofArray(bytes));
      tail.get(trailerIndex - tailBytes, bytes, bytes.length - tailBytes, tailBytes);
    }
    ThriftReader thrift = startPass();
    remainingElements = thrift.openList(SCHEMA_FIELD_ID) - 1;
    SchemaElement root = thrift.readSchemaElement();
    heapBytes = estimateHeapBytes(footerBytes, root.getNum_children() == remainingElements);
    readChildren(
        thrift,
        new ParquetColumn(
            "", root, 0, ParquetColumn.Nesting.NONE, Structure.NONE, ParquetColumn.NO_AXIS),
        0,
        false);
    checkFormat(remainingElements == 0, "the schema is not a tree");
    List<String> storedNames = columns.stream().map(ParquetColumn::name).toList();
    if (table != null) {
      columns.replaceAll(
          column ->
              column.withName(
                  table.getColumnName(
                      column.element().isSetField_id() ? column.element().getField_id() : null,
                      column.name()),
                  ParquetColumn.NO_AXIS));
    }
    VectorReader.markVectors(columns);
    if (columns.stream()
        .anyMatch(column -> column.mayBeGeometry() || column.name().endsWith(".x"))) {
      expandPoints(storedNames);
    }
  }

  /** The names of a nested schema repeat their prefixes, and so can exceed {@code footerBytes}. */
  private long estimateHeapBytes(long footerBytes, boolean flat) {
    return ELEMENT_HEAP_BYTES * Math.min(remainingElements, InputLimits.MAX_FIELD_COUNT)
        + NAME_COPY_COUNT
            * Math.min(InputLimits.MAX_SCHEMA_BYTES, flat ? footerBytes : Long.MAX_VALUE);
  }

  private void expandPoints(List<String> storedNames) {
    Map<String, GeoMetadata.Geometry> geometries = new HashMap<>();
    readMetadata(
        _ -> {},
        Set.of(GeoMetadata.METADATA_KEY),
        (_, _, value) -> geometries.putAll(GeoMetadata.readGeometries(value)),
        () -> {
          throw new ParquetException(
              "its geo metadata exceeds %d bytes".formatted(MAX_SMALL_METADATA_BYTES));
        });
    for (int leaf = 0, leafCount = columns.size(); leaf < leafCount; leaf++) {
      ParquetColumn column = columns.get(leaf);
      String storedName = storedNames.get(leaf);
      boolean axis =
          !column.mayBeGeometry() && (storedName.endsWith(".x") || storedName.endsWith(".y"));
      GeoMetadata.Geometry geometry =
          geometries.get(axis ? storedName.substring(0, storedName.length() - 2) : storedName);
      if (geometry == null || isDropped(column)) {
        continue;
      }
      List<String> names = geometry.axisNames();
      if (axis && !geometry.binary()) {
        String prefix = column.name().substring(0, column.name().lastIndexOf('.') + 1);
        columns.set(
            leaf,
            column.withName(
                prefix + names.get(storedName.endsWith("x") ? 0 : 1), ParquetColumn.NO_AXIS));
      } else if (column.mayBeGeometry() && geometry.binary()) {
        columns.set(leaf, column.withName(column.name() + "." + names.getFirst(), 0));
        systemsByField.put(columns.size(), geometry.system());
        columns.add(column.withName(column.name() + "." + names.getLast(), 1));
        pointLeaves.add(leaf);
      }
      systemsByField.put(leaf, geometry.system());
    }
  }

  /** Returns the {@linkplain GeoMetadata.Geometry#system reference system} of a field. */
  String getReferenceSystem(int field) {
    return systemsByField.getOrDefault(field, "");
  }

  /** Returns whether {@code column} is stored although its table no longer has it. */
  boolean isDropped(ParquetColumn column) {
    return hasTableNames && column.name().isEmpty();
  }

  boolean hasPoints() {
    return !pointLeaves.isEmpty();
  }

  private ThriftReader startPass() {
    return new ThriftReader(
        bytes != null
            ? new ByteArrayInputStream(bytes)
            : new BufferedInputStream(
                file.openRange(range.startByte(), range.endByte()), TAIL_BYTES));
  }

  /**
   * Reads a subtree of the schema.
   *
   * @param listWrapper whether {@code parent} is the repeated group of a standard list
   */
  private void readChildren(
      ThriftReader thrift, ParquetColumn parent, int depth, boolean listWrapper) {
    ConvertedType parentType = parent.element().getConverted_type();
    for (int index = 0; index < parent.element().getNum_children(); index++) {
      checkFormat(
          remainingElements-- > 0 && depth < MAX_SCHEMA_DEPTH,
          "the schema is not a tree of at most 32 levels");
      SchemaElement element = thrift.readSchemaElement();
      FieldRepetitionType repetition = element.getRepetition_type();
      ParquetColumn.Nesting nesting = parent.nesting();
      if (repetition == FieldRepetitionType.REPEATED) {
        boolean inMap =
            parentType == ConvertedType.MAP || parentType == ConvertedType.MAP_KEY_VALUE;
        nesting =
            nesting == ParquetColumn.Nesting.NONE && !inMap
                ? ParquetColumn.Nesting.LIST
                : ParquetColumn.Nesting.OTHER;
      }
      boolean wrapper = parentType == ConvertedType.LIST;
      boolean listLevel = wrapper || (listWrapper && parent.element().getNum_children() == 1);
      ParquetColumn child =
          new ParquetColumn(
              listLevel
                  ? parent.name()
                  : depth == 0
                      ? String.valueOf(element.getName())
                      : parent.name() + "." + element.getName(),
              element,
              parent.maxDefinitionLevel() + (repetition == FieldRepetitionType.REQUIRED ? 0 : 1),
              nesting,
              listLevel || depth == 0 ? parent.structure() : Structure.STRUCT_FIELD,
              ParquetColumn.NO_AXIS);
      boolean leaf = element.isSetType() && element.getNum_children() == 0;
      nameLength +=
          Math.max(
              InputLimits.countNameBytes(child.name()),
              InputLimits.countNameBytes(String.valueOf(element.getName())));
      if (columns.size() == InputLimits.MAX_FIELD_COUNT
          || nameLength > InputLimits.MAX_SCHEMA_BYTES) {
        throw InputErrors.createLimitExceeded(
            file.getLocation(),
            "the schema exceeds the limit of %d columns or %d bytes of names; export only the required columns"
                .formatted(InputLimits.MAX_FIELD_COUNT, InputLimits.MAX_SCHEMA_BYTES));
      }
      if (columns.size() >= MAX_NARROW_COLUMN_COUNT || nameLength > MAX_SMALL_METADATA_BYTES) {
        permit.reserveFooter(heapBytes);
      }
      if (leaf) {
        columns.add(child);
      } else {
        readChildren(thrift, child, depth + 1, wrapper);
      }
    }
  }

  List<ParquetColumn> getColumns() {
    return columns;
  }

  /** Returns the row groups that have rows, and reads each only when it is consumed. */
  Stream<RowGroupMetadata> streamRowGroups() {
    return streamRowGroups(startPass());
  }

  private Stream<RowGroupMetadata> streamRowGroups(ThriftReader thrift) {
    LongAdder firstRow = new LongAdder();
    return IntStream.range(0, thrift.openList(ROW_GROUPS_FIELD_ID))
        .mapToObj(
            _ -> {
              RowGroupMetadata group =
                  thrift.readRowGroup(firstRow.sum(), columns.size() - pointLeaves.size());
              pointLeaves.forEach(leaf -> group.chunks().add(group.chunks().get(leaf)));
              firstRow.add(group.rowCount());
              return group;
            })
        // Arrow writes an empty table as one empty row group, and may not know its column types.
        .filter(group -> group.rowCount() > 0);
  }

  /**
   * Passes each row group that has rows, and then the key-value entries with {@code keys}. {@code
   * entryConsumer} need not read a value to its end.
   */
  void readMetadata(
      Consumer<RowGroupMetadata> groupConsumer,
      Set<String> keys,
      ThriftReader.ValueConsumer entryConsumer,
      Supplier<MemorySegment> workspace) {
    ThriftReader thrift = startPass();
    streamRowGroups(thrift).forEach(groupConsumer);
    for (int count = thrift.findList(KEY_VALUES_FIELD_ID).orElse(0); count > 0; count--) {
      thrift.readKeyValue(
          (key, byteCount, value) -> {
            checkFormat(
                byteCount >= 0 && byteCount <= MAX_FOOTER_BYTES,
                "a metadata value exceeds the footer");
            if (!keys.contains(key)) {
              value.skipNBytes(byteCount);
            } else if (byteCount <= MAX_VALUE_BYTES) {
              BoundedInputStream bounded =
                  BoundedInputStream.builder().setInputStream(value).setMaxCount(byteCount).get();
              entryConsumer.consumeValue(
                  key,
                  byteCount,
                  byteCount > MAX_SMALL_METADATA_BYTES
                      ? prefetchValue(bounded, workspace.get())
                      : bounded);
              value.skipNBytes(bounded.getRemaining());
            } else {
              throw InputErrors.createLimitExceeded(
                  file.getLocation(),
                  "the metadata %s has %d bytes, but the limit is %d; export only the required columns"
                      .formatted(key, byteCount, MAX_VALUE_BYTES));
            }
          });
    }
  }

  /** Copies {@code value} off the heap, so that no read releases the permit while it is decoded. */
  private InputStream prefetchValue(InputStream value, MemorySegment workspace) throws IOException {
    ByteBuffer buffer = workspace.asSlice(0, MAX_VALUE_BYTES).asByteBuffer();
    byte[] chunk = new byte[TAIL_BYTES];
    for (int byteCount = value.read(chunk); byteCount > 0; byteCount = value.read(chunk)) {
      buffer.put(chunk, 0, byteCount);
    }
    permit.ensureAcquired();
    return new SourceInputStream(file.file(), new BufferSource(buffer.flip()), 0, buffer.limit());
  }

  /**
   * The rows of a row group, from the 0-based {@code firstRow} of the file, and each column's
   * chunk.
   */
  record RowGroupMetadata(long firstRow, long rowCount, List<ChunkMetadata> chunks) {}
}
