package com.bilwater.winnow.core.job;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The options that decide which files of a location are read.
 *
 * @param snapshotId null for the current snapshot of a table, and for other inputs
 * @param nullMarkers see {@link InputOptions}
 * @param schemaUnknown whether {@code snapshotId} was current at an earlier listing, and does not
 *     name the schema of that listing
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
    return new FileSelection(id, conditions, nullMarkers);
  }
}
