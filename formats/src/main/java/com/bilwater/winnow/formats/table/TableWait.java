package com.bilwater.winnow.formats.table;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.stores.listing.ExportLister;
import com.bilwater.winnow.stores.listing.InputPattern;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import com.bilwater.winnow.stores.listing.TableFormats;
import com.bilwater.winnow.stores.source.InputStore;
import com.google.gson.JsonParseException;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link MarkerRequirement} to an input that may be a table. A named snapshot is complete
 * once it exists, whereas only a marker shows that the current one is the expected one.
 */
public final class TableWait {
  private TableWait() {}

  /** Like {@link ExportLister#listExport}. */
  public static ExportLister.Export listExport(
      TableStore store,
      String location,
      long maxListingBytes,
      @Nullable MarkerRequirement requirement) {
    if (requirement != null && requirement.snapshotId() != null) {
      requireSnapshot(new TableFiles(store, location, maxListingBytes), requirement.snapshotId());
      return ExportLister.listExport(
          store, location, maxListingBytes, new MarkerRequirement(false, null));
    }
    try {
      return ExportLister.listExport(store, location, maxListingBytes, requirement);
    } catch (WinnowException failure) {
      throw requirement == null ? failure : addRemedy(failure, store, location, requirement);
    }
  }

  /** Like {@link ExportLister#readMarker}. An awaited snapshot stands for the marker. */
  public static MarkerIdentity readMarker(
      InputStore store, String location, MarkerRequirement requirement) {
    String snapshotId = requirement.snapshotId();
    if (snapshotId == null) {
      try {
        return new ExportLister(store, location, requirement).readMarker();
      } catch (WinnowException failure) {
        throw addRemedy(failure, store, location, requirement);
      }
    }
    try {
      requireSnapshot(
          new TableFiles(store, location, InputPattern.SMALL_LISTING_BYTES), snapshotId);
    } catch (WinnowException failure) {
      // Only a listing has the heap for large metadata, so it decides.
      if (failure.getCode() != ErrorCode.INPUT_LIMIT_EXCEEDED) {
        throw failure;
      }
    }
    return new MarkerIdentity(snapshotId, null, false);
  }

  private static void requireSnapshot(TableFiles files, String id) {
    try {
      if ((!id.contains(IcebergTable.SCHEMA_SEPARATOR)
              && DeltaLog.hasVersion(files, Long.parseLong(id)))
          || IcebergTable.hasSnapshot(files, id)) {
        return;
      }
    } catch (JsonParseException | IllegalArgumentException | IllegalStateException _) {
      // The listing refuses invalid metadata.
      return;
    }
    throw SuccessMarker.createNotReady(
        "snapshot %s of the table %s".formatted(id, files.getLocation()));
  }

  private static WinnowException addRemedy(
      WinnowException failure, InputStore store, String location, MarkerRequirement requirement) {
    if (failure.getCode() != ErrorCode.INPUT_NOT_READY || !isTable(store, location)) {
      return failure;
    }
    return SuccessMarker.createNotReady(
        "%s (the input is a table, and nothing else shows that its current version is the expected one; give the job a snapshot, as with --snapshot, %s)"
            .formatted(
                failure.getReason().message(),
                requirement.inputVersion() == null
                    ? "write the marker after the commit, or omit --wait-for-input"
                    : "and no input version of its own"));
  }

  private static boolean isTable(InputStore store, String location) {
    TableFiles files = new TableFiles(store, location, InputPattern.SMALL_LISTING_BYTES);
    try {
      return TableFormats.ICEBERG_METADATA_SUFFIX.matcher(location).find()
          || DeltaLog.hasVersion(files, 0)
          || !new IcebergVersions(files).isEmpty();
    } catch (WinnowException _) {
      return false;
    }
  }
}
