package com.bilwater.winnow.formats.table;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.stores.listing.ExportLister;
import com.bilwater.winnow.stores.listing.InputPattern;
import com.bilwater.winnow.stores.listing.MarkerFile;
import com.bilwater.winnow.stores.listing.TableInputException;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.InputStore;
import com.bilwater.winnow.stores.source.MetadataStore;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A store for one listing, which lists the root of a Delta or Iceberg table, or an Iceberg metadata
 * file, as the data files of one snapshot. See journal/table-snapshots.md.
 */
public final class TableStore implements InputStore {
  private final InputStore store;
  private final FileSelection selection;
  private @Nullable TableSnapshot snapshot;

  /** The files that a job reads, and their table if they have one. */
  public record Listing(List<InputFile> files, @Nullable TableSnapshot snapshot) {}

  public TableStore(InputStore store, FileSelection selection) {
    this.store = store;
    this.selection = selection;
  }

  /**
   * Returns the files of {@code location} that {@code selection} does not prune. See {@link
   * ExportLister#listExport} for {@code requirement}.
   */
  public static Listing listInput(
      InputStore store,
      String location,
      FileSelection selection,
      @Nullable MarkerRequirement requirement) {
    TableStore tables = new TableStore(store, selection);
    List<InputFile> files =
        ExportLister.listExport(tables, location, Long.MAX_VALUE, requirement).files();
    return new Listing(
        tables.snapshot == null
            ? RowSelection.prunePartitions(location, files, file -> file, selection)
            : files,
        tables.snapshot);
  }

  /** Returns the snapshot that was listed, or null if the location is not a table. */
  public @Nullable TableSnapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public List<InputFile> listFiles(String location, long maxListingBytes) {
    if (selection.snapshotId() == null) {
      try {
        return ScopedValue.where(
                InputPattern.EXCLUSION_TEST, RowSelection.createExclusionTest(selection))
            .call(() -> store.listFiles(location, maxListingBytes));
      } catch (TableInputException _) {
        // Other inputs take no further request to be told from a table.
      }
    }
    TableFiles files = new TableFiles(store, location, maxListingBytes);
    try {
      snapshot =
          DeltaLog.readSnapshot(files, selection)
              .or(() -> IcebergTable.readSnapshot(files, selection))
              .orElseThrow(
                  () ->
                      InputErrors.createInvalidParameter(
                          "Input %s has no metadata of a Delta or Iceberg table%s"
                              .formatted(
                                  location,
                                  selection.snapshotId() == null
                                      ? ""
                                      : ", but --snapshot is " + selection.snapshotId())));
    } catch (JsonParseException
        | IllegalArgumentException
        | IllegalStateException
        | ClassCastException
        | UnsupportedOperationException e) {
      throw InputErrors.createMalformed(
          location, "the metadata of the table is invalid: " + e.getMessage());
    }
    List<InputFile> dataFiles = files.listDataFiles();
    if (dataFiles.isEmpty()) {
      throw new WinnowException(
          ErrorCode.INPUT_INCOMPLETE,
          "Snapshot %s of %s has no data file%s"
              .formatted(
                  snapshot.id(),
                  location,
                  selection.conditions().isEmpty() ? "" : " that --where selects"));
    }
    return dataFiles;
  }

  @Override
  public MarkerFile requireMarker(String location, boolean partsCompared) {
    return store.requireMarker(location, partsCompared);
  }

  @Override
  public MetadataStore getMetadataStore(String location) {
    return store.getMetadataStore(location);
  }

  @Override
  public ByteSource openFile(InputFile file) throws IOException {
    return store.openFile(file);
  }
}
