package com.bilwater.winnow.core.round;

import com.bilwater.winnow.core.data.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A downloadable table: the concatenation of {@code runs}, which are round outputs.
 *
 * @param name {@link #PRIMARY_NAME} for a job's first table
 * @param expectedRowCount for the start of a table, the likely row count of the complete one, or 0.
 *     The digest's segments depend on it, so the engine hashes the start of a long table only if it
 *     is set. A wrong value costs only that work.
 */
public record ResultTable(
    String name, List<Column> columns, List<Run> runs, long expectedRowCount) {
  public static final String PRIMARY_NAME = "result";

  /** Creates a complete table, or the start of one whose row count is unknown. */
  public ResultTable(String name, List<Column> columns, List<Run> runs) {
    this(name, columns, runs, 0);
  }

  public ResultTable withExpectedRowCount(long rowCount) {
    return new ResultTable(name, columns, runs, rowCount);
  }

  /**
   * Returns the path or URL of a table, given that of the primary table: NAME.csv becomes
   * NAME.TABLE.csv.
   */
  public static String formatLocation(String primaryLocation, String tableName) {
    if (tableName.equals(PRIMARY_NAME)) {
      return primaryLocation;
    }
    int extensionIndex = findExtensionIndex(primaryLocation);
    return primaryLocation.substring(0, extensionIndex)
        + "."
        + tableName
        + primaryLocation.substring(extensionIndex);
  }

  /**
   * Returns the location that only the export {@code exportId} writes an extra table to: NAME.csv
   * becomes _winnow/NAME/EXPORT_ID/TABLE.csv.
   */
  public static String formatImmutableLocation(
      String primaryLocation, String exportId, String tableName) {
    int nameIndex = primaryLocation.lastIndexOf('/') + 1;
    int extensionIndex = findExtensionIndex(primaryLocation);
    return "%s_winnow/%s/%s/%s%s"
        .formatted(
            primaryLocation.substring(0, nameIndex),
            primaryLocation.substring(nameIndex, extensionIndex),
            exportId,
            tableName,
            primaryLocation.substring(extensionIndex));
  }

  /** Inverts {@link #formatLocation}. Returns null if {@code location} has no table name. */
  public static @Nullable String findPrimaryLocation(String location) {
    int extensionIndex = findExtensionIndex(location);
    if (extensionIndex == location.length()) {
      return null;
    }
    String stem = location.substring(0, extensionIndex);
    int nameIndex = findExtensionIndex(stem);
    // Without a second dot, the primary location has no extension.
    return nameIndex == stem.length()
        ? stem
        : stem.substring(0, nameIndex) + location.substring(extensionIndex);
  }

  private static int findExtensionIndex(String location) {
    int dotIndex = location.lastIndexOf('.');
    return dotIndex > location.lastIndexOf('/') + 1 ? dotIndex : location.length();
  }
}
