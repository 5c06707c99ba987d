package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.stores.source.InputErrors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The fields of a file that a job reads.
 *
 * @param fieldIndexes the 0-based field of each column of {@code schema}, or {@link #NOT_STORED}; a
 *     list field occurs once for each of its values
 * @param fieldNames the names of all fields of the file; empty strings if it has no header
 * @param partitionKeys by column, the key of each column that is not stored
 */
public record ColumnSelection(
    InputSchema schema,
    List<Integer> fieldIndexes,
    List<String> fieldNames,
    Map<Integer, String> partitionKeys,
    Evidence evidence) {
  /** The field index of a column whose value is in the path of the file. */
  public static final int NOT_STORED = -1;

  static final int RULE_VERSION = 3;

  private static final String NULL_TYPE = "only nulls";

  /**
   * What the selection assumes about the other rows and parts.
   *
   * @param fieldTypes the type of each column's field; empty if any type is valid
   * @param indexFields the fields that are row indexes, which a part may lack
   * @param columnsInferred whether the names chose the columns, so that a further name could too
   * @param idTypeInferred whether the first records chose the id type, which later ones must fit
   * @param ruleVersion the version of the rules for names and types; 0 in the layouts of releases
   *     before 3.0.0, 1 in those of 3.0.0, and 2 in those of 4.0.0
   */
  public record Evidence(
      List<String> fieldTypes,
      Set<Integer> indexFields,
      boolean columnsInferred,
      boolean idTypeInferred,
      int ruleVersion) {}

  /** Selects stored fields of any type. */
  public ColumnSelection(InputSchema schema, List<Integer> fieldIndexes, List<String> fieldNames) {
    this(
        schema,
        fieldIndexes,
        fieldNames,
        Map.of(),
        new Evidence(List.of(), Set.of(), false, false, RULE_VERSION));
  }

  public ColumnSelection withSchema(InputSchema newSchema) {
    return new ColumnSelection(newSchema, fieldIndexes, fieldNames, partitionKeys, evidence);
  }

  /**
   * Returns whether a release before 3.0.0 accepted the input. A reload must then match columns and
   * convert values as that release did, to reproduce the accepted digest.
   */
  public boolean hasLegacyRules() {
    return evidence.ruleVersion() == 0;
  }

  /**
   * Returns false if a release before 4.0.0 accepted the input, and read a vector as four fields.
   */
  public boolean expandsVectors() {
    return evidence.ruleVersion() >= 2;
  }

  /** Returns false if a release before 5.0.0 accepted the input, whatever its parts' precision. */
  public boolean checksWeightLimits() {
    return evidence.ruleVersion() >= 3;
  }

  /**
   * Returns the selection of only {@code fields}, which are stored coordinates of single values.
   */
  public ColumnSelection selectCoordinates(List<Integer> fields) {
    List<Integer> columns = fields.stream().map(fieldIndexes::indexOf).toList();
    return new ColumnSelection(
        new InputSchema(columns.stream().map(schema.columns()::get).toList(), false, false, 0),
        fields,
        fieldNames,
        Map.of(),
        new Evidence(List.of(), Set.of(), false, false, evidence.ruleVersion()));
  }

  public boolean isStored(int column) {
    return fieldIndexes.get(column) != NOT_STORED;
  }

  /** Returns the field indexes of the stored columns. */
  public List<Integer> getStoredFields() {
    return fieldIndexes.stream().filter(field -> field != NOT_STORED).toList();
  }

  /** Returns the name in the file or its path of {@code column}, or else its 1-based index. */
  public String describeColumn(int column) {
    int field = fieldIndexes.get(column);
    String name = partitionKeys.get(column);
    if (name != null) {
      return name;
    }
    return fieldNames.get(field).isEmpty() ? Integer.toString(field + 1) : fieldNames.get(field);
  }

  /**
   * Returns the same columns in a part with typed {@code fields}, which may have another order.
   *
   * @param untypedFields the fields that have only nulls, and so fit any type
   */
  public ColumnSelection matchPart(
      String location, List<SourceField> fields, IntPredicate untypedFields) {
    ColumnSelection part;
    try {
      part = matchNames(fields);
    } catch (ColumnMismatchException e) {
      throw e.toRefusal(location);
    }
    for (int column = 0; column < evidence.fieldTypes().size(); column++) {
      String expectedType = evidence.fieldTypes().get(column);
      String type =
          isStored(column) && !untypedFields.test(part.fieldIndexes.get(column))
              ? fields.get(part.fieldIndexes.get(column)).describeType()
              : expectedType;
      if (!normalizeType(type).equals(normalizeType(expectedType))) {
        throw InputErrors.createMalformed(
            location,
            "column %s has %s, but in the first part it has %s; export all parts with the same types and units"
                .formatted(InputErrors.quoteText(describeColumn(column)), type, expectedType));
      }
    }
    return part;
  }

  /**
   * Returns the selection for a part that has other optional columns than the first, as after a
   * table's schema has changed. It still has to be matched with the part's {@code fields}.
   */
  public ColumnSelection adaptOptionalColumns(List<SourceField> fields) {
    List<Integer> indexes = new ArrayList<>(fieldIndexes);
    List<String> names = new ArrayList<>(fieldNames);
    List<String> types = new ArrayList<>(evidence.fieldTypes());
    Map<Integer, String> keys = new HashMap<>(partitionKeys);
    for (int column = 0; column < indexes.size(); column++) {
      if (!schema.isOptional(column)) {
        continue;
      }
      String name = describeColumn(column).strip();
      List<SourceField> matches =
          fields.stream().filter(field -> field.name().strip().equalsIgnoreCase(name)).toList();
      if (matches.isEmpty() && isStored(column)) {
        indexes.set(column, NOT_STORED);
        keys.put(column, name);
      } else if (matches.size() == 1 && matches.getFirst().valueCount() == 1 && !isStored(column)) {
        indexes.set(column, names.size());
        names.add(matches.getFirst().name());
        types.set(column, matches.getFirst().describeType());
        keys.remove(column);
      } else if (matches.size() == 1 && types.get(column).equals(NULL_TYPE)) {
        types.set(column, matches.getFirst().describeType());
      }
    }
    return new ColumnSelection(
        schema,
        indexes,
        names,
        keys,
        new Evidence(
            types,
            evidence.indexFields(),
            false,
            evidence.idTypeInferred(),
            evidence.ruleVersion()));
  }

  /** Returns the selection that accepts any type for the optional ones of {@code untypedFields}. */
  public ColumnSelection withUntypedOptionalColumns(IntPredicate untypedFields) {
    return withEvidence(
        IntStream.range(0, fieldIndexes.size())
            .mapToObj(
                column ->
                    isStored(column)
                            && schema.isOptional(column)
                            && untypedFields.test(fieldIndexes.get(column))
                        ? NULL_TYPE
                        : evidence.fieldTypes().get(column))
            .toList(),
        evidence.columnsInferred());
  }

  /** Returns the selection for a part whose further or absent columns can have no role. */
  public ColumnSelection withFixedColumns() {
    return withEvidence(evidence.fieldTypes(), false);
  }

  private ColumnSelection withEvidence(List<String> fieldTypes, boolean columnsInferred) {
    return new ColumnSelection(
        schema,
        fieldIndexes,
        fieldNames,
        partitionKeys,
        new Evidence(
            fieldTypes,
            evidence.indexFields(),
            columnsInferred,
            evidence.idTypeInferred(),
            evidence.ruleVersion()));
  }

  /** Returns the selection in which only the first {@code fieldCount} fields are stored. */
  public ColumnSelection withStoredFieldCount(int fieldCount) {
    List<Integer> indexes = new ArrayList<>(fieldIndexes);
    Map<Integer, String> keys = new HashMap<>(partitionKeys);
    for (int column = 0; column < indexes.size(); column++) {
      if (indexes.get(column) >= fieldCount) {
        keys.put(column, describeColumn(column));
        indexes.set(column, NOT_STORED);
      }
    }
    return new ColumnSelection(schema, indexes, fieldNames.subList(0, fieldCount), keys, evidence);
  }

  private String normalizeType(String type) {
    if (evidence.ruleVersion() < 3 && type.contains(SourceField.SYSTEM_UNIT)) {
      return "numbers";
    }
    return hasLegacyRules() ? type.replace(SourceField.UUID_TYPE, SourceField.STRING_TYPE) : type;
  }

  /** As {@link #matchPart}, but without regard to the types of {@code fields}. */
  public ColumnSelection matchNames(List<SourceField> fields) throws ColumnMismatchException {
    List<String> names = fields.stream().map(SourceField::name).toList();
    NameKeys nameKeys = new NameKeys(hasLegacyRules() ? List.of() : List.of(fieldNames, names));
    List<String> expectedKeys = nameKeys.listKeys(fieldNames);
    List<String> keys = nameKeys.listKeys(names);
    if (keys.equals(expectedKeys)) {
      return this;
    }
    for (Map.Entry<Integer, String> entry : partitionKeys.entrySet()) {
      String key = entry.getValue();
      if (!hasLegacyRules() && names.stream().map(String::strip).anyMatch(key::equalsIgnoreCase)) {
        throw createMismatch(
            names,
            "the first part %s, so store that column in all parts or in none"
                .formatted(
                    schema.isOptional(entry.getKey())
                        ? "does not store " + InputErrors.quoteText(key)
                        : "has " + InputErrors.quoteText(key) + " only as a partition directory"));
      }
    }
    Map<String, Integer> uniqueFields = indexUniqueKeys(keys);
    Map<String, Integer> expectedUniqueFields = indexUniqueKeys(expectedKeys);
    List<Integer> indexes = new ArrayList<>();
    for (int field : fieldIndexes) {
      String key = field == NOT_STORED ? null : expectedKeys.get(field);
      Integer partField = uniqueFields.get(key);
      if (key != null && (partField == null || !expectedUniqueFields.containsKey(key))) {
        throw createMismatch(
            names, "every part needs a header with one column " + InputErrors.quoteText(key));
      }
      indexes.add(partField == null ? NOT_STORED : partField);
    }
    // No further column of a side input can have a role, except an optional one.
    if (evidence.columnsInferred() && schema.side() == null) {
      Set<String> expectedDataKeys = new HashSet<>(expectedKeys);
      Set<String> dataKeys = new HashSet<>(keys);
      IntStream.range(0, keys.size())
          .filter(field -> fields.get(field).isUnnamedIndex())
          .forEach(field -> dataKeys.remove(keys.get(field)));
      evidence.indexFields().forEach(field -> expectedDataKeys.remove(expectedKeys.get(field)));
      if (!dataKeys.equals(expectedDataKeys)) {
        throw createMismatch(
            names, "give all parts the same columns, or select some with --columns");
      }
    }
    return new ColumnSelection(schema, List.copyOf(indexes), names, partitionKeys, evidence);
  }

  private static Map<String, Integer> indexUniqueKeys(List<String> keys) {
    Map<String, Integer> fields = new HashMap<>();
    for (int field = 0; field < keys.size(); field++) {
      fields.merge(keys.get(field), field, (_, _) -> NOT_STORED);
    }
    fields.values().removeAll(Collections.singleton(NOT_STORED));
    return fields;
  }

  private ColumnMismatchException createMismatch(List<String> names, String remedy) {
    return new ColumnMismatchException(
        "the columns %s differ from the columns %s of the first part; %s"
            .formatted(
                InputErrors.quoteText(String.join(",", names)),
                InputErrors.quoteText(String.join(",", fieldNames)),
                remedy));
  }
}
