package com.bilwater.winnow.core.job;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The options that decide which files of a location are read.
 *
 * @param snapshotId null for the current snapshot of a table, and for other inputs
 * @param nullMarkers see {@link InputOptions}
 */
public record FileSelection(
    @Nullable String snapshotId, List<RowCondition> conditions, @Nullable String nullMarkers) {
  public static final FileSelection ALL = new FileSelection(null, List.of(), null);

  public FileSelection withSnapshot(@Nullable String id) {
    return new FileSelection(id, conditions, nullMarkers);
  }
}
