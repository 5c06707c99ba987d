package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.input.TableSnapshot.ValueType;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.MissingValues;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.formats.schema.SourceField;
import com.bilwater.winnow.stores.source.InputErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a file that have only nulls and no type: those of the Null type, and those that
 * its table added after the file was written. The latter are fields after the stored ones.
 */
record NullColumns(String location, List<ParquetColumn> columns, RowSelection rows) {
  boolean isNull(int field) {
    return field >= columns.size() || columns.get(field).hasNullType();
  }

  List<String> listStoredNames() {
    return columns.stream().map(ParquetColumn::name).toList();
  }

  /**
   * Returns {@code storedFields}, followed by those of {@code names} that the table added later.
   */
  List<SourceField> addOmittedFields(List<SourceField> storedFields, Stream<String> names) {
    TableSnapshot table = rows.table();
    if (table == null) {
      return storedFields;
    }
    Set<String> storedNames = Set.copyOf(listStoredNames());
    List<SourceField> fields = new ArrayList<>(storedFields);
    names
        .filter(name -> !storedNames.contains(name) && table.isNullIfOmitted(name))
        .forEach(name -> fields.add(describeOmittedField(name, table.typesByName().get(name))));
    return fields;
  }

  private static SourceField describeOmittedField(String name, @Nullable ValueType type) {
    return new SourceField(
        name,
        type == null || type == ValueType.FLOAT ? SourceField.Kind.NUMBER : SourceField.Kind.TEXT,
        "",
        type == ValueType.UUID,
        false,
        1,
        SourceField.Structure.NONE,
        () -> "the file lacks it");
  }

  /** As {@link RowSelection#bindConditions}. No condition selects a null. */
  Optional<List<RowSelection.FieldCondition>> bindConditions(List<String> fieldNames) {
    return rows.bindConditions(location, fieldNames)
        .filter(conditions -> conditions.stream().noneMatch(entry -> isNull(entry.field())));
  }

  /**
   * Returns a writer that marks the omitted columns of {@code part} as missing, or refuses them.
   */
  RecordWriter wrapWriter(ColumnSelection part, RecordWriter writer) {
    int[] omittedColumns =
        IntStream.range(0, part.fieldIndexes().size())
            .filter(column -> part.fieldIndexes().get(column) >= columns.size())
            .toArray();
    if (omittedColumns.length == 0) {
      return writer;
    }
    return batch -> {
      for (int column : omittedColumns) {
        if (!part.schema().skipsInvalidRows() && !part.schema().isOptional(column)) {
          throw InputErrors.createMalformed(
              location,
              "the file lacks the table's column %s, so its values are null; %s"
                  .formatted(
                      InputErrors.quoteText(part.describeColumn(column)),
                      part.schema().side() == null
                          ? "reject these rows with --where" + MissingValues.REMEDY
                          : "fill them in"));
        }
        for (int row = 0; row < batch.getRowCount(); row++) {
          MissingValues.storeMissing(batch, column, row);
        }
      }
      writer.writeBatch(batch);
    };
  }
}
