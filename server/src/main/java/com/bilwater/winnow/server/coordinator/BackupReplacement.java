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
import org.apache.ratis.util.function.CheckedFunction;

/** Keeps the backup of a lost catalog from being replaced by one of an empty or older catalog. */
public final class BackupReplacement {
  private BackupReplacement() {}

  /** Throws unless {@code newFile} is an intact backup that may replace {@code outputFile}. */
  public static void checkReplacement(Path newFile, Path outputFile) throws IOException {
    CatalogHistory history = readSnapshot(newFile, CatalogFormat::readHistory);
    long previousId;
    try {
      if (!BackupFile.isIntact(outputFile)) {
        return;
      }
      previousId = readSnapshot(outputFile, CatalogFormat::readHistory).catalogId();
    } catch (IOException e) {
      throw new WinnowException(
          ErrorCode.OUTPUT_UNWRITABLE,
          "Cannot read %s, which may be the only backup, so it was kept: %s. Repeat the command, or choose another file"
              .formatted(outputFile, e),
          e);
    }
    if (previousId != history.catalogId()) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          ("%s is a backup of catalog %x but the coordinators have catalog %x, so it was kept. If"
               + " they have lost their data, restore it; otherwise move it away or choose another"
               + " file")
              .formatted(outputFile, previousId, history.catalogId()));
    }
    if (hasLostChanges(newFile, outputFile)) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          ("%s has changes that the coordinators lack, so it was kept. Start them on their current"
                  + " data, or restore it; otherwise move it away or choose another file")
              .formatted(outputFile));
    }
  }

  private static boolean hasLostChanges(Path newFile, Path previousFile) throws IOException {
    CatalogVersions versions = readSnapshot(newFile, CatalogFormat::readVersions);
    long previousVersion = readSnapshot(previousFile, CatalogFormat::readVersions).lastVersion();
    return previousVersion > 0
        ? versions.lacksVersion(previousVersion)
        : hasLostJobs(newFile, previousFile, versions.hasAcceptedLoss());
  }

  /**
   * Compares the jobs, because a backup from before release 3.0.0 has no version. If {@code
   * lossAccepted}, a lost job cannot be told from a deleted one.
   */
  private static boolean hasLostJobs(Path newFile, Path previousFile, boolean lossAccepted)
      throws IOException {
    CatalogHistory history = readSnapshot(newFile, CatalogFormat::readHistory);
    long lastJobId = readSnapshot(newFile, CatalogFormat::readLastJobId);
    var timesByJobId = readSnapshot(newFile, CatalogFormat::readFinishTimes);
    return readSnapshot(previousFile, CatalogFormat::readFinishTimes).entrySet().stream()
        .anyMatch(
            previous ->
                timesByJobId.containsKey(previous.getKey())
                    ? previous.getValue().isPresent()
                        && !previous.getValue().equals(timesByJobId.get(previous.getKey()))
                    : lossAccepted
                        || previous.getKey() > lastJobId
                        || history.isSkipped(previous.getKey()));
  }

  private static <T> T readSnapshot(Path file, CheckedFunction<InputStream, T, IOException> reader)
      throws IOException {
    try (InputStream snapshot = BackupFile.openSnapshot(file)) {
      return reader.apply(snapshot);
    }
  }
}
