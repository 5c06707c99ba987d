package com.bilwater.winnow.core.result;

import java.util.ArrayList;
import java.util.List;

/**
 * The division of a long table into consecutive row ranges that are hashed independently. The limit
 * and the even division are part of the definition of a table's digest.
 */
public final class TableSegments {
  public static final long MAX_ROW_COUNT = 1 << 24;

  private TableSegments() {}

  public static int countSegments(long rowCount) {
    return Math.max(1, Math.toIntExact(Math.ceilDiv(rowCount, MAX_ROW_COUNT)));
  }

  /** Returns the rows of each segment. They differ by at most one, and the longer come first. */
  public static List<Long> listRowCounts(long rowCount, int segmentCount) {
    List<Long> rowCounts = new ArrayList<>();
    for (int index = 0; index < segmentCount; index++) {
      rowCounts.add(rowCount / segmentCount + (index < rowCount % segmentCount ? 1 : 0));
    }
    return rowCounts;
  }
}
