package com.bilwater.winnow.core.input;

import com.bilwater.winnow.core.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The version of a Delta or Iceberg table that a listing has selected, and the current names of its
 * columns. A stored column that neither map has was dropped.
 *
 * @param namesByFieldId for Iceberg, by the field id in the data files
 * @param namesByStoredName by the lower-case name in the data files; for Iceberg, it applies to
 *     files without field ids
 */
public record TableSnapshot(
    String id, Map<Integer, String> namesByFieldId, Map<String, String> namesByStoredName) {
  /**
   * Hashes all that decides how the data files are read, which excludes {@code id}. Returns 0
   * without a table. The value is stored with each accepted job.
   */
  public static long computeSchemaDigest(@Nullable TableSnapshot table) {
    if (table == null) {
      return 0;
    }
    byte[] bytes =
        List.of(new TreeMap<>(table.namesByFieldId), new TreeMap<>(table.namesByStoredName))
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
