package com.bilwater.winnow.core.round;

import com.bilwater.winnow.core.data.Column;
import java.util.List;

/**
 * A downloadable table: the concatenation of {@code runs}, which are round outputs.
 *
 * @param name {@link #PRIMARY_NAME} for a job's first table
 */
public record ResultTable(String name, List<Column> columns, List<Run> runs) {
  public static final String PRIMARY_NAME = "result";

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

  private static int findExtensionIndex(String location) {
    int dotIndex = location.lastIndexOf('.');
    return dotIndex > location.lastIndexOf('/') + 1 ? dotIndex : location.length();
  }
}
