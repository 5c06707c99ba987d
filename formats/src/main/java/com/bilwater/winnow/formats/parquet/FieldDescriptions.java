package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.formats.schema.ColumnResolver;
import com.bilwater.winnow.formats.schema.ColumnRole;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.formats.schema.SourceField;
import com.bilwater.winnow.formats.schema.SourceField.Structure;
import com.bilwater.winnow.stores.source.InputErrors;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the metadata of a Parquet file says about its columns, beyond their stored types. */
final class FieldDescriptions {
  private static final String PANDAS_KEY = "pandas";
  private static final String RANGE_INDEX =
      "a pandas range index, whose values are stored only by to_parquet(index=True)";

  private final ParquetFooter footer;
  private final List<ParquetColumn> columns;

  /** The values per row in the first row group, or 0 if that is not a whole number. */
  private final int[] valueCounts;

  private final boolean[] largeIntegers;
  private final Set<String> indexNames = new HashSet<>();
  private Map<String, String> unitsByName = Map.of();
  private ParquetFooter.@Nullable RowGroupMetadata firstGroup;
  private @Nullable String rangeIndexName;
  private boolean hasRecords;

  FieldDescriptions(ParquetFooter footer, Supplier<MemorySegment> workspace) {
    this.footer = footer;
    columns = footer.getColumns();
    valueCounts = new int[columns.size()];
    Arrays.fill(valueCounts, 1);
    largeIntegers = new boolean[columns.size()];
    footer.readMetadata(
        this::addRowGroup, Set.of(ArrowSchema.METADATA_KEY, PANDAS_KEY), this::addEntry, workspace);
  }

  private void addRowGroup(ParquetFooter.RowGroupMetadata group) {
    for (int field = 0; field < columns.size(); field++) {
      largeIntegers[field] |= columns.get(field).exceedsSignedRange(group.chunks().get(field));
      long valueCount = group.chunks().get(field).valueCount();
      if (!hasRecords && columns.get(field).isList()) {
        valueCounts[field] =
            valueCount % group.rowCount() == 0
                ? Math.clamp(valueCount / group.rowCount(), 0, Integer.MAX_VALUE)
                : 0;
      }
    }
    if (!hasRecords) {
      firstGroup = group;
    }
    hasRecords = true;
  }

  private void addEntry(String key, long byteCount, InputStream value) {
    if (key.equals(ArrowSchema.METADATA_KEY)) {
      unitsByName = ArrowSchema.readUnits(value, (int) byteCount);
    } else {
      try {
        readIndexNames(new JsonReader(new InputStreamReader(value, StandardCharsets.UTF_8)));
      } catch (IOException | IllegalStateException _) {
        throw new ParquetException("its pandas metadata is invalid");
      }
    }
  }

  /** A range index is an object instead of a name, and has no column. */
  private void readIndexNames(JsonReader json) throws IOException {
    json.setStrictness(Strictness.LENIENT);
    for (json.beginObject(); json.hasNext(); json.skipValue()) {
      if (json.nextName().equals("index_columns")) {
        for (json.beginArray(); json.hasNext(); ) {
          if (json.peek() == JsonToken.STRING && indexNames.size() < InputLimits.MAX_FIELD_COUNT) {
            indexNames.add(json.nextString());
          } else if (json.peek() == JsonToken.BEGIN_OBJECT) {
            readRangeIndex(json);
          } else {
            json.skipValue();
          }
        }
        return;
      }
    }
  }

  private void readRangeIndex(JsonReader json) throws IOException {
    for (json.beginObject(); json.hasNext(); ) {
      if (json.nextName().equals("name") && json.peek() == JsonToken.STRING) {
        rangeIndexName = json.nextString();
      } else {
        json.skipValue();
      }
    }
    json.endObject();
  }

  /** Refuses a named range index that would have a role among {@code fields} if it were stored. */
  void checkRangeIndex(String location, InputRequest request, List<SourceField> fields) {
    String name = rangeIndexName;
    if (name == null
        || request.table() != null
        || fields.stream().anyMatch(field -> field.name().equals(name))) {
      return;
    }
    List<SourceField> allFields = new ArrayList<>(fields);
    allFields.add(new SourceField(name, SourceField.Kind.NUMBER, true, () -> RANGE_INDEX));
    List<Integer> selectedFields;
    try {
      selectedFields =
          new ColumnResolver(location, request, allFields, ", of which the last is " + RANGE_INDEX)
              .resolveColumns()
              .fieldIndexes();
    } catch (WinnowException ambiguity) {
      if (ColumnRole.isEdgeRoleName(name)) {
        throw ambiguity;
      }
      return;
    }
    if (selectedFields.contains(fields.size())) {
      throw InputErrors.createMalformed(
          location, "column %s is %s".formatted(InputErrors.quoteText(name), RANGE_INDEX));
    }
  }

  /** Replaces the length that the value count of a list suggests, which rejected rows may alter. */
  void setListLength(int field, int length) {
    valueCounts[field] = length;
  }

  /** Declares that only rejected rows exceed the signed 64-bit range in {@code field}. */
  void clearLargeIntegers(int field) {
    largeIntegers[field] = false;
  }

  boolean hasRecords() {
    return hasRecords;
  }

  /** Returns the first row group, or null if the file has no record. */
  ParquetFooter.@Nullable RowGroupMetadata getFirstGroup() {
    return firstGroup;
  }

  /**
   * Describes the columns.
   *
   * @param vectorSizes returns the size of the vectors whose values are a field, or 0 if that is
   *     unknown; null to describe their four fields as any others
   */
  List<SourceField> listFields(@Nullable IntUnaryOperator vectorSizes) {
    List<SourceField> fields = new ArrayList<>();
    for (ParquetColumn column : columns) {
      Structure structure = vectorSizes == null ? Structure.NONE : column.structure();
      int valueCount =
          vectorSizes != null && structure == Structure.VECTOR
              ? vectorSizes.applyAsInt(fields.size())
              : valueCounts[fields.size()];
      String lengthProblem =
          structure == Structure.VECTOR
              ? ", and the first row group has no vector with a value"
              : ", and the lengths differ";
      String system = footer.getReferenceSystem(fields.size());
      boolean numeric = column.isNumeric() && valueCount > 0;
      SourceField.Kind numberKind =
          largeIntegers[fields.size()] ? SourceField.Kind.LARGE_INTEGER : SourceField.Kind.NUMBER;
      fields.add(
          new SourceField(
              column.name(),
              numeric ? numberKind : SourceField.Kind.TEXT,
              system.isEmpty()
                  ? unitsByName.getOrDefault(column.name(), "")
                  : SourceField.SYSTEM_UNIT + system,
              column.isUuid(),
              indexNames.contains(column.name()) || footer.isDropped(column),
              numeric ? valueCount : 1,
              structure,
              () -> column.describeType() + (valueCount > 0 ? "" : lengthProblem)));
    }
    return fields;
  }
}
