package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.ChangeTimes;
import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.core.job.LocalInputFiles;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.protocol.message.DiskChange;
import com.bilwater.winnow.protocol.message.ListingDigest;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the workers' lists of parts prove a {@code worker://} input complete. It has no
 * clock and no I/O, and does not depend on how the lists were fetched. There are two rules:
 *
 * <ol>
 *   <li>A logged listing is never replaced. A later one must have the same parts, apart from
 *       further ones if the logged one has unproven workers.
 *   <li>The list of a worker with a {@link DiskChange} is unproven, unless the input was exported
 *       after the change, or the worker still has data from before it.
 * </ol>
 */
final class ListingEvidence {
  /** The allowed difference between the clocks of the leader and of the exporting machines. */
  static final long MAX_CLOCK_SKEW_MILLIS = 60_000;

  private final String location;

  /** The location's directory without wildcards. */
  private final Path basePath;

  private final @Nullable ListingDigest logged;
  private final Map<String, Integer> checksumsByHolderId = new HashMap<>();

  /** The latest change of each worker that may have removed parts of this input. */
  private final SortedMap<String, DiskChange> changesByWorkerId = new TreeMap<>();

  /** The earliest modification time of a part with data, or null. */
  private @Nullable Long exportMillis;

  ListingEvidence(String location, @Nullable ListingDigest logged) {
    this.location = location;
    this.logged = logged;
    basePath =
        Path.of(
                location
                    .substring(WorkerPartMode.SCHEME.length())
                    .replaceFirst("(?s)[^/]*[*?\\[{\\\\\\x00].*", ""))
            .normalize();
  }

  /** Adds the list of a worker whose process registered with {@code changes}, oldest first. */
  void addList(String workerId, List<DiskChange> changes, List<InputFile> files) {
    if (!files.isEmpty()) {
      checksumsByHolderId.put(workerId, computeChecksum(files));
    }
    List<InputFile> dataFiles = files.stream().filter(file -> file.sizeBytes() > 0).toList();
    for (InputFile file : dataFiles) {
      long millis = LocalInputFiles.getModificationMillis(file);
      exportMillis = exportMillis == null ? millis : Math.min(exportMillis, millis);
    }
    changesByWorkerId.remove(workerId);
    for (DiskChange change : changes) {
      boolean overlapping =
          basePath.startsWith(change.path()) || Path.of(change.path()).startsWith(basePath);
      if (overlapping && dataFiles.stream().noneMatch(file -> hasSurvived(file, change))) {
        changesByWorkerId.put(workerId, change);
      }
    }
  }

  private static int computeChecksum(List<InputFile> files) {
    CRC32C checksum = new CRC32C();
    files.forEach(
        file ->
            checksum.update(
                RecordCodec.encode(InputFile.class, ChangeTimes.removeFromVersion(file))));
    return (int) checksum.getValue();
  }

  /** An old disk has files from before the change too, which may be of an earlier export. */
  private static boolean hasSurvived(InputFile file, DiskChange change) {
    return change.cause() != DiskChange.Cause.OLD_DIRECTORY
        && Path.of(file.location()).startsWith(change.path())
        && LocalInputFiles.getModificationMillis(file) < change.timeMillis();
  }

  /** Returns whether an earlier listing with the digest {@code sha256} has passed every check. */
  boolean isLogged(String sha256) {
    return logged != null && logged.sha256().equals(sha256);
  }

  /** Returns whether the logged listing has the digest {@code sha256} and covers the worker. */
  boolean isProvenByLog(String workerId, String sha256) {
    return logged != null
        && logged.sha256().equals(sha256)
        && !logged.unprovenWorkerIds().contains(workerId);
  }

  /** Returns why the lists so far, whose digest is {@code sha256}, violate rule 1, or null. */
  @Nullable Reason findContradiction(String sha256) {
    if (logged == null) {
      return null;
    }
    boolean sameParts = logged.sha256().equals(sha256);
    Set<String> changedIds = new TreeSet<>();
    logged
        .checksumsByHolderId()
        .forEach(
            (workerId, loggedChecksum) -> {
              Integer checksum = checksumsByHolderId.get(workerId);
              // A holder may lose all of its copies if other workers have the same parts.
              if (checksum == null ? !sameParts : !checksum.equals(loggedChecksum)) {
                changedIds.add(workerId);
              }
            });
    if (changedIds.isEmpty()) {
      if (sameParts || !logged.unprovenWorkerIds().isEmpty()) {
        return null;
      }
      changedIds.addAll(checksumsByHolderId.keySet());
      changedIds.removeAll(logged.checksumsByHolderId().keySet());
    }
    return new Reason(
        ErrorCode.INPUT_CHANGED,
        ("%s changed during loading: the parts on %s differ from the job's first listing, as after"
                + " a replaced disk, a missing mount or a removal. Restore the parts or export the"
                + " input again, then submit the job with a new request id, or use 'batch"
                + " --retry-failed'")
            .formatted(location, ListingDigest.formatWorkerIds(changedIds)));
  }

  /** Returns the workers whose lists are unproven by rule 2. */
  Set<String> findUnprovenWorkerIds(String sha256) {
    SortedMap<String, DiskChange> unproven = new TreeMap<>(changesByWorkerId);
    unproven
        .entrySet()
        .removeIf(
            entry -> isExportedAfter(entry.getValue()) || isProvenByLog(entry.getKey(), sha256));
    return unproven.keySet();
  }

  private boolean isExportedAfter(DiskChange change) {
    return exportMillis != null && exportMillis > change.timeMillis() + MAX_CLOCK_SKEW_MILLIS;
  }

  /** Returns the refusal for a non-empty result of {@link #findUnprovenWorkerIds}. */
  Reason describeUnprovenWorkers(Set<String> workerIds) {
    String firstId = workerIds.iterator().next();
    DiskChange change = Objects.requireNonNull(changesByWorkerId.get(firstId));
    String cause =
        switch (change.cause()) {
          case EMPTY_DIRECTORY -> "an empty data directory";
          case OLD_DIRECTORY -> "an old or copied data directory";
          case MOUNT -> "a missing or different mount at " + change.path();
        };
    return new Reason(
        ErrorCode.INPUT_INCOMPLETE,
        ("%s may lack parts that were on %s: %s registered with %s at %s, and the export may be"
                + " older. If parts are lost, export the input again, or restore them and run"
                + " 'winnow cluster confirm-workers'. If none are, run that command, or set"
                + " --min-records to the exact record count. Then submit the job again")
            .formatted(
                location,
                ListingDigest.formatWorkerIds(workerIds),
                firstId,
                cause,
                Instant.ofEpochMilli(change.timeMillis()).truncatedTo(ChronoUnit.SECONDS)));
  }

  /** Returns the {@link ListingDigest#checksumsByHolderId} to log, which keep the logged ones. */
  Map<String, Integer> getChecksums() {
    Map<String, Integer> checksums = new HashMap<>(checksumsByHolderId);
    if (logged != null) {
      checksums.putAll(logged.checksumsByHolderId());
    }
    return checksums;
  }
}
