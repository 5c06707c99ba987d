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
    int dotIndex = primaryLocation.lastIndexOf('.');
    int extensionIndex =
        dotIndex > primaryLocation.lastIndexOf('/') + 1 ? dotIndex : primaryLocation.length();
    return primaryLocation.substring(0, extensionIndex)
        + "."
        + tableName
        + primaryLocation.substring(extensionIndex);
  }
}
