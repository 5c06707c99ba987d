package com.bilwater.winnow.core.input;

import com.bilwater.winnow.core.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The version of a Delta or Iceberg table that a listing has selected, and the current names of its
 * columns. A stored column that neither map has was dropped.
 *
 * @param namesByFieldId by the field id in the data files; empty if the table does not use them
 * @param namesByStoredName by the lower-case name in the data files, for columns without a field id
 * @param columnNames the leaves in the order of the schema; empty before release 5.0.0
 * @param doubleColumns the columns of type DOUBLE, which older files may store as FLOAT
 * @param partitionsByName the columns that a data file may omit although they are not null
 * @param columnsWithDefaults the columns that have a default value in the files that omit them
 * @param typesByName the types of the columns that are not read as 64-bit numbers
 */
public record TableSnapshot(
    String id,
    Map<Integer, String> namesByFieldId,
    Map<String, String> namesByStoredName,
    List<String> columnNames,
    Set<String> doubleColumns,
    Map<String, Partition> partitionsByName,
    Set<String> columnsWithDefaults,
    Map<String, ValueType> typesByName) {
  /** A type that decides the layout of an input even if no inspected file stores its column. */
  public enum ValueType {
    STRING,
    UUID,
    FLOAT
  }

  /**
   * What the metadata says about a partition column of the listed files.
   *
   * @param known whether it has every file's value, which the listing has then tested
   * @param inDirectories whether every file's path has that value as {@code KEY=VALUE}
   */
  public record Partition(boolean known, boolean inDirectories) {}

  /** Returns false for a snapshot of release 4.0.0, which took partition values from paths. */
  public boolean describesPartitions() {
    return !columnNames.isEmpty();
  }

  /** Returns whether the column {@code name} is null in a data file that omits it. */
  public boolean isNullIfOmitted(String name) {
    return columnNames.contains(name)
        && !partitionsByName.containsKey(name)
        && !columnsWithDefaults.contains(name);
  }

  /**
   * Hashes all that decides how the data files are read, which excludes {@code id}. Returns 0
   * without a table. The value is stored with each accepted job.
   */
  public static long computeSchemaDigest(@Nullable TableSnapshot table) {
    if (table == null) {
      return 0;
    }
    byte[] bytes =
        List.of(
                new TreeMap<>(table.namesByFieldId),
                new TreeMap<>(table.namesByStoredName),
                table.columnNames,
                new TreeSet<>(table.doubleColumns))
            .toString()
            .getBytes(StandardCharsets.UTF_8);
    return Hashing.hashBytes(0, bytes, 0, bytes.length);
  }

  /** Returns the name of a stored column in the table, or the empty string if it was dropped. */
  public String getColumnName(@Nullable Integer fieldId, String storedName) {
    return fieldId == null || namesByFieldId.isEmpty()
        ? namesByStoredName.getOrDefault(storedName.toLowerCase(Locale.ROOT), "")
        : namesByFieldId.getOrDefault(fieldId, "");
  }
}
