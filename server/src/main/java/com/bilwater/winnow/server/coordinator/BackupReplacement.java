package com.bilwater.winnow.server.coordinator;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.server.coordinator.catalog.CatalogFormat;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHistory;
import com.bilwater.winnow.server.coordinator.catalog.CatalogVersions;
import com.bilwater.winnow.server.coordinator.raft.BackupFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;

/** Keeps the backup of a lost catalog from being replaced by one of an empty or older catalog. */
public final class BackupReplacement {
  private BackupReplacement() {}

  /** Throws unless {@code newFile} is an intact backup that may replace {@code outputFile}. */
  public static void checkReplacement(Path newFile, Path outputFile) throws IOException {
    CatalogHistory history = readHistory(newFile);
    long previousId;
    try {
      previousId = readHistory(outputFile).catalogId();
    } catch (IOException _) {
      // outputFile is absent, or is not a usable backup.
      return;
    }
    if (previousId != history.catalogId() && !history.abandonedCatalogIds().contains(previousId)) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          ("%s is a backup of catalog %x but the coordinators have catalog %x, so it was kept. If"
               + " they have lost their data, restore it; otherwise move it away or choose another"
               + " file")
              .formatted(outputFile, previousId, history.catalogId()));
    }
    if (previousId == history.catalogId()
        && readVersions(newFile).isLost(readVersions(outputFile).lastVersion())) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          ("%s has changes that the coordinators lack, so it was kept. Start them on their current"
                  + " data, or restore it; otherwise move it away or choose another file")
              .formatted(outputFile));
    }
  }

  private static CatalogVersions readVersions(Path file) throws IOException {
    try (InputStream snapshot = BackupFile.openSnapshot(file)) {
      return CatalogFormat.readVersions(snapshot);
    }
  }

  private static CatalogHistory readHistory(Path file) throws IOException {
    try (InputStream snapshot = BackupFile.openSnapshot(file)) {
      return CatalogFormat.readHistory(snapshot);
    }
  }
}
