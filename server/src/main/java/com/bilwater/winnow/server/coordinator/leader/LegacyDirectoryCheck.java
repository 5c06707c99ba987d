package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.BlockFileSample;
import com.bilwater.winnow.protocol.message.MembershipMessage.RegisterWorker;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.node.DataDirectory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Rejects a data directory from before release 3.0.0 that evidently belongs to another catalog. It
 * names none, and its blocks would pass for the replicas of results with equal ids. A lack of
 * evidence is accepted, because copied directories and repaired replicas give none.
 */
final class LegacyDirectoryCheck {
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(10);

  /** Bounds the manifests that one registration decodes. */
  private static final int MAX_COMPARED_FILES = 8;

  private LegacyDirectoryCheck() {}

  static void requireOwnDirectory(Catalog catalog, RegisterWorker registration) {
    List<BlockFileSample> files = registration.legacyFiles();
    if (files == null
        || catalog.getVersions().isAssigned(registration.catalogVersion())
        // A recovery can lose a version, but only this catalog has given a directory its upgrade
        // id.
        || (registration.upgradeId() != 0 && registration.upgradeId() == catalog.getUpgradeId())) {
      return;
    }
    WorkerEntry previous = catalog.getWorkers().findWorker(registration.worker().id());
    long previousId = previous == null ? 0 : previous.registration().directoryId();
    // After a recovery, an unassigned version may be a lost one, or one of another catalog.
    if (registration.catalogVersion() != 0 && previousId == registration.directoryId()) {
      return;
    }
    boolean secondDirectory = previousId != 0 && previousId != registration.directoryId();
    // A first directory may be of an upgrade that the restore of an earlier release's backup lost.
    if (secondDirectory && registration.highestJobId() != 0 && registration.upgradeId() != 0) {
      throw new WinnowException(
          ErrorCode.CLUSTER_UNAVAILABLE,
          "Data directory %s of worker %s is of another upgrade to release 3.0.0 than the catalog, with which the worker has used another directory. Start the worker on its own data, or on an empty directory. If this is its own data, stop the worker and delete the file catalog-id in that directory"
              .formatted(registration.dataDirectory(), registration.worker().id()));
    }
    if (files.stream().anyMatch(file -> isOriginalReplica(catalog, file))) {
      return;
    }
    Optional<String> conflict =
        secondDirectory && !files.isEmpty()
            ? Optional.of("the worker has used another directory since the upgrade")
            : files.stream()
                .filter(file -> catalog.findJob(file.jobId()) != null)
                .limit(MAX_COMPARED_FILES)
                .flatMap(file -> findConflict(catalog.getJob(file.jobId()), file).stream())
                .findFirst();
    if (conflict.isPresent()) {
      throw new WinnowException(
          ErrorCode.CLUSTER_UNAVAILABLE,
          "Data directory %s of worker %s seems to be of another catalog from before release 3.0.0: %s. Start the worker on its own data, or on an empty directory. If this is its own data, create an empty file named %s in that directory"
              .formatted(
                  registration.dataDirectory(),
                  registration.worker().id(),
                  conflict.get(),
                  DataDirectory.CONFIRMATION_FILE_NAME));
    }
  }

  private static boolean isOriginalReplica(Catalog catalog, BlockFileSample file) {
    JobEntry job = catalog.findJob(file.jobId());
    if (job == null || job.outcome() == null) {
      return false;
    }
    StoredResult result = job.getResult();
    return result != null
        && file.isWrittenAtJobEnd(
            job.submission().time().wallMillis(), job.outcome().time().wallMillis())
        && result.blockIds().decodeIds().contains(file.block().blockId());
  }

  private static Optional<String> findConflict(JobEntry job, BlockFileSample file) {
    // The time is 0 after an I/O error.
    if (file.modifiedMillis() > 0
        && file.modifiedMillis()
            < job.submission().time().wallMillis() - MAX_CLOCK_SKEW.toMillis()) {
      return Optional.of(
          "a block file of job %d is older than that job, unless the clocks of the worker and the leader differed then"
              .formatted(job.id()));
    }
    StoredResult result = job.getResult();
    boolean sizeDiffers =
        result != null
            && result.decodeManifest().blocks().stream()
                .map(ResultManifest.Replicas::block)
                .anyMatch(
                    block ->
                        block.blockId() == file.block().blockId()
                            && (block.byteCount() != file.block().byteCount()
                                || block.recordCount() != file.block().recordCount()));
    return sizeDiffers
        ? Optional.of("a block of job %d has another size than in its result".formatted(job.id()))
        : Optional.empty();
  }
}
