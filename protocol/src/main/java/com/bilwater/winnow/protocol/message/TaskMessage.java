package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.job.FileSelection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The requests with which a driver has workers run tasks and list input parts, and their replies.
 */
public sealed interface TaskMessage extends Message {
  /**
   * Starts and cancels attempts, and names all others whose end the driver has not seen. The worker
   * answers with {@link DriverMessage.StageReport}s: one-way, or as the reply to a call. It
   * remembers a finished or cancelled attempt for some minutes and never starts one twice. It
   * cancels attempts that no message has named for a minute.
   *
   * @param workerIncarnation another incarnation rejects the request, because it does not know what
   *     the attempts have written
   * @param dequeuedIds the attempts to cancel only if they are still queued
   * @param updates the answers to {@link AttemptStatus#waits}
   */
  record RunStage(
      JobLease lease,
      long workerIncarnation,
      String driverAddress,
      List<Attempt> started,
      List<Long> cancelledIds,
      List<Long> dequeuedIds,
      List<Long> queriedIds,
      ReportRequest report,
      List<AttemptUpdate> updates)
      implements TaskMessage {
    /** Creates a message that answers no wait. */
    public RunStage(
        JobLease lease,
        long workerIncarnation,
        String driverAddress,
        List<Attempt> started,
        List<Long> cancelledIds,
        List<Long> dequeuedIds,
        List<Long> queriedIds,
        ReportRequest report) {
      this(
          lease,
          workerIncarnation,
          driverAddress,
          started,
          cancelledIds,
          dequeuedIds,
          queriedIds,
          report,
          List.of());
    }

    /** Returns every attempt that this message names. */
    public Set<Long> listAttemptIds() {
      Set<Long> ids = new LinkedHashSet<>(cancelledIds);
      ids.addAll(dequeuedIds);
      ids.addAll(queriedIds);
      started.forEach(attempt -> ids.add(attempt.attemptId()));
      return ids;
    }
  }

  /**
   * A writer's {@code request} for its output. Another incarnation rejects it, because it has
   * forgotten the driver's deletions.
   *
   * @param backlogBlockCount the blocks that the writer has yet to copy if this copy can wait, or 0
   */
  record StoreOutput(long workerIncarnation, BlockMessage.StoreBlock request, int backlogBlockCount)
      implements TaskMessage {}

  /** The reply to a {@link StoreOutput} that can wait, from a worker with more urgent work. */
  record CopyDeclined() implements TaskMessage {}

  /**
   * Asks for a {@link MarkerReport}. Fails with {@code INPUT_NOT_READY} without the required
   * marker.
   */
  record CheckMarker(long jobId, String location, MarkerRequirement requirement)
      implements TaskMessage {}

  /** Ends every upload of a failed export. It fails if S3 does. */
  record CleanUpExport(ExportLease lease) implements TaskMessage {}

  /**
   * Asks for the {@link PartList} of a path on the worker's own disk.
   *
   * @param workerIncarnation another incarnation rejects the request, because it may have another
   *     disk
   */
  record ListParts(String path, @Nullable MarkerRequirement requirement, long workerIncarnation)
      implements TaskMessage {}

  /** The files and the marker at a path, if any. */
  record PartList(List<InputFile> files, @Nullable MarkerIdentity marker) implements TaskMessage {}

  /**
   * Asks for the {@link InputDigest} of an input. It fails as the listing of a job would.
   *
   * @param recordedDisks the disks that {@link InputDigest#partsByDisk} has even if they store no
   *     part. If there are any, an absent input is no failure
   */
  record DigestInput(
      String location, boolean partKeysRequired, FileSelection selection, Set<String> recordedDisks)
      implements TaskMessage {
    public DigestInput(String location, boolean partKeysRequired) {
      this(location, partKeysRequired, FileSelection.ALL, Set.of());
    }
  }

  /**
   * The files that a worker sees at a location.
   *
   * @param partKeys the {@link FileSetDigest#computePartKey} of each, if they were required
   * @param ageMillis the time since the last change of a file, if part keys were required. Unlike a
   *     time of day, it does not depend on the worker's clock being right
   * @param schemaDigest see {@link SourceIdentity#schemaDigest}
   * @param partsByDisk empty unless part keys were required
   * @param selectedDigest see {@link SourceIdentity#selectedDigest}
   */
  record InputDigest(
      FileSetDigest digest,
      long[] partKeys,
      long ageMillis,
      long schemaDigest,
      Map<String, DiskParts> partsByDisk,
      @Nullable FileSetDigest selectedDigest)
      implements TaskMessage {
    public InputDigest(FileSetDigest digest, long[] partKeys, long ageMillis, long schemaDigest) {
      this(digest, partKeys, ageMillis, schemaDigest, Map.of(), null);
    }
  }

  /**
   * Fails with {@code OUTPUT_CHANGED} unless the reusable keys of {@code export} have its tables.
   */
  record CheckExport(ExportDescriptor export) implements TaskMessage {}

  /** Opens a stream whose one credit is filled from a part on the worker's own disk. */
  record ReadPart(InputFile file, long position) implements TaskMessage {}

  /** The marker that a worker sees. */
  record MarkerReport(MarkerIdentity marker) implements TaskMessage {}
}
