package com.bilwater.winnow.core.job;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The options that decide which files of a location are read.
 *
 * @param snapshotId null for the current snapshot of a table, and for other inputs
 * @param nullMarkers see {@link InputOptions}
 * @param schemaUnknown whether {@code snapshotId} is from release 4.0.0, which read it with the
 *     table's schema for as long as it was current
 */
public record FileSelection(
    @Nullable String snapshotId,
    List<RowCondition> conditions,
    @Nullable String nullMarkers,
    boolean schemaUnknown) {
  public static final FileSelection ALL = new FileSelection(null, List.of(), null);

  public FileSelection(
      @Nullable String snapshotId, List<RowCondition> conditions, @Nullable String nullMarkers) {
    this(snapshotId, conditions, nullMarkers, false);
  }

  public FileSelection withSnapshot(@Nullable String id) {
    return withSnapshot(id, true);
  }

  public FileSelection withSnapshot(@Nullable String id, boolean selectsSchema) {
    return new FileSelection(id, conditions, nullMarkers, id != null && !selectsSchema);
  }
}
