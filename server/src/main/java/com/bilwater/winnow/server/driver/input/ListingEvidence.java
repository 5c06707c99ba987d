package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.protocol.message.DiskChange;
import com.bilwater.winnow.protocol.message.ListingDigest;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the workers' lists of parts prove a {@code worker://} input complete. It has no
 * clock and no I/O, and does not depend on how the lists were fetched. There are two rules:
 *
 * <ol>
 *   <li>A logged listing is replaced only by that of a new export. Any other one must have the same
 *       parts, apart from further ones if the logged one has unproven workers.
 *   <li>The list of a worker with a {@link DiskChange} on the input's path is unproven. No listing
 *       shows whether an export began before that change, so no file time or part lifts this rule.
 * </ol>
 */
final class ListingEvidence {
  private final String location;

  /** The location's directory without wildcards. */
  private final Path basePath;

  private final @Nullable ListingDigest earlier;

  /** The {@link #earlier} listing, unless it is that of another export. */
  private @Nullable ListingDigest logged;

  private final Map<String, Integer> checksumsByHolderId = new HashMap<>();
  private final Map<String, List<String>> linkTargetsByWorkerId = new HashMap<>();

  /** The latest change of each worker that may have removed parts of this input. */
  private final SortedMap<String, DiskChange> changesByWorkerId = new TreeMap<>();

  ListingEvidence(String location, @Nullable ListingDigest logged) {
    this.location = location;
    this.logged = logged;
    earlier = logged;
    basePath = findBasePath(location.substring(WorkerPartMode.SCHEME.length()));
  }

  private static Path findBasePath(String glob) {
    return Path.of(glob.replaceFirst("(?s)[^/]*[*?\\[{\\\\\\x00].*", "")).normalize();
  }

  /**
   * Adds the list of a worker that has registered with {@code changes}, oldest first.
   *
   * @param linkTargets where symbolic links have led its listing
   */
  void addList(
      String workerId, List<DiskChange> changes, List<InputFile> files, List<String> linkTargets) {
    if (!files.isEmpty()) {
      checksumsByHolderId.put(workerId, computeChecksum(files));
    }
    changesByWorkerId.remove(workerId);
    if (!linkTargets.isEmpty()) {
      linkTargetsByWorkerId.put(workerId, linkTargets);
    }
    changes.stream()
        .filter(change -> listPaths(workerId).stream().map(Path::of).anyMatch(change::affectsPath))
        .forEach(change -> changesByWorkerId.put(workerId, change));
  }

  /** Returns the paths at or below which the worker's list has looked for parts. */
  List<String> listPaths(String workerId) {
    return Stream.concat(
            Stream.of(basePath),
            linkTargetsByWorkerId.getOrDefault(workerId, List.of()).stream()
                .map(ListingEvidence::findBasePath))
        .map(Path::toString)
        .toList();
  }

  /**
   * Takes the markers of the lists so far. They are those of a new export, which a job that has
   * returned to its wait may read, only if none of them is in the earlier listing.
   */
  void compareMarkers(Set<Long> fingerprints) {
    boolean superseded =
        earlier != null
            && !earlier.markerFingerprints().isEmpty()
            && !fingerprints.isEmpty()
            && Collections.disjoint(earlier.markerFingerprints(), fingerprints);
    logged = superseded ? null : earlier;
  }

  private static int computeChecksum(List<InputFile> files) {
    CRC32C checksum = new CRC32C();
    files.forEach(
        file ->
            checksum.update(
                RecordCodec.encode(InputFile.class, ChangeTimes.removeFromVersion(file))));
    return (int) checksum.getValue();
  }

  /** Returns whether an earlier listing with the digest {@code sha256} has passed every check. */
  boolean isLogged(String sha256) {
    return logged != null && logged.sha256().equals(sha256);
  }

  /** Returns whether {@code files} were the worker's list in the logged listing. */
  boolean isLoggedList(String workerId, List<InputFile> files) {
    return logged != null
        && Objects.equals(logged.checksumsByHolderId().get(workerId), computeChecksum(files));
  }

  /** Returns whether the logged listing has the digest {@code sha256} and covers the worker. */
  boolean isProvenByLog(String workerId, String sha256) {
    return logged != null
        && logged.sha256().equals(sha256)
        && !logged.unprovenWorkerIds().contains(workerId);
  }

  /** Returns whether the logged listing has every worker that has listed parts so far. */
  boolean hasOnlyLoggedHolders() {
    return logged != null
        && logged.checksumsByHolderId().keySet().containsAll(checksumsByHolderId.keySet());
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
    Set<String> workerIds = new TreeSet<>(changesByWorkerId.keySet());
    workerIds.removeIf(workerId -> isProvenByLog(workerId, sha256));
    return workerIds;
  }

  /** Returns the refusal for a non-empty result of {@link #findUnprovenWorkerIds}. */
  Reason describeUnprovenWorkers(Set<String> workerIds) {
    String firstId = workerIds.iterator().next();
    DiskChange change = Objects.requireNonNull(changesByWorkerId.get(firstId));
    return new Reason(
        ErrorCode.INPUT_INCOMPLETE,
        ("%s may lack parts that were on %s: %s %s. Restore or export again any lost parts, run"
                + " 'winnow cluster confirm-workers', and submit the job again. A job with"
                + " --input-version, or with the exact --min-records, needs no confirmation")
            .formatted(
                location,
                ListingDigest.formatWorkerIds(workerIds),
                firstId,
                change.describeChange()));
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
