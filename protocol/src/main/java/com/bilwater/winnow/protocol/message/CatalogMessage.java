package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.protocol.api.InputReport;
import com.bilwater.winnow.protocol.api.RoundReport;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Requests about jobs to the leading coordinator. Each change is one log entry that checks the
 * lease, and is acknowledged after it commits. Repeating an applied request is acknowledged too.
 */
public sealed interface CatalogMessage extends Message {
  /** A change that a driver requests under its lease. */
  sealed interface DriverRequest extends CatalogMessage {
    JobLease lease();
  }

  /** Tells the later drivers of a LOADING job which parts the workers have at {@code location}. */
  record RecordListing(JobLease lease, String location, ListingDigest digest)
      implements DriverRequest {}

  /**
   * Records that a job has listed the export of {@code markers}, also after its lease has ended.
   * The leader answers with {@code INPUT_NOT_READY} instead if they cannot end the job's wait.
   */
  record ConsumeMarkers(JobLease lease, MarkerSet markers) implements DriverRequest {}

  /**
   * Moves a job from LOADING to ACCEPTED.
   *
   * @param sources null before release 4.0.0
   * @param markerFingerprints empty, except in the logs of release 4.0.0
   */
  record AcceptJob(
      JobLease lease,
      ManifestPointer manifest,
      InputReport input,
      JobPlan plan,
      long taskMemoryBytes,
      JobCounters counters,
      DriverMessage.@Nullable ListedSources sources,
      List<Long> markerFingerprints)
      implements DriverRequest {
    public AcceptJob(
        JobLease lease,
        ManifestPointer manifest,
        InputReport input,
        JobPlan plan,
        long taskMemoryBytes,
        JobCounters counters) {
      this(lease, manifest, input, plan, taskMemoryBytes, counters, null, List.of());
    }
  }

  /**
   * Discards the committed rounds of an accepted job, which starts again from its input with
   * another version of its algorithm. A LOADING job has no {@code plan}, and only changes its
   * version.
   */
  record ReplanJob(JobLease lease, int algorithmVersion, @Nullable JobPlan plan)
      implements DriverRequest {}

  /**
   * Gives an accepted job the limits in {@code manifest}. It ends the lease, which fences the
   * previous plan's commits.
   *
   * @param keepsRounds whether the limits apply after the committed rounds; otherwise those are
   *     discarded
   * @param cause begins the job's event, or is null if the workers no longer fit the plan
   */
  record ChangeLimits(
      JobLease lease,
      ManifestPointer manifest,
      JobPlan plan,
      long taskMemoryBytes,
      boolean keepsRounds,
      @Nullable String cause)
      implements DriverRequest {
    public ChangeLimits(
        JobLease lease,
        ManifestPointer manifest,
        JobPlan plan,
        long taskMemoryBytes,
        boolean keepsRounds) {
      this(lease, manifest, plan, taskMemoryBytes, keepsRounds, null);
    }
  }

  /** Reports that the driver's host is being shut down, which is no failure of the job. */
  record ResetAttempts(JobLease lease) implements DriverRequest {}

  /** Commits the round with the 0-based {@code roundIndex}. Rounds commit in order. */
  record CommitRound(
      JobLease lease,
      int roundIndex,
      ManifestPointer manifest,
      RoundReport report,
      JobCounters counters)
      implements DriverRequest {}

  /** Ends the lease, and moves a job to SUCCEEDED or, if it has an output, to EXPORTING. */
  record PublishResult(JobLease lease, ResultManifest manifest, JobCounters counters)
      implements DriverRequest {}

  /**
   * Sets the upload of a table of an EXPORTING job, in the logs of releases before 4.0.0.
   *
   * @param retainedOnFailure whether a failed job keeps its uploads for their cleanup; false before
   *     release 3.0.0
   */
  record RecordUpload(
      JobLease lease, String tableName, ObjectUpload upload, boolean retainedOnFailure)
      implements DriverRequest {}

  /**
   * Asks for the lease of an EXPORTING job's keys. The reply is {@link ExportLeaseHeld} or {@link
   * ExportLeaseGranted}.
   *
   * @param exportId ignored if the job already has a lease
   */
  record AcquireExportLease(JobLease lease, String exportId) implements DriverRequest {}

  /** The lease, with what earlier drivers have logged. */
  record ExportLeaseGranted(ExportLease lease) implements CatalogMessage {}

  /**
   * The driver must ask again, because the job {@code jobId} has the lease of one of its keys.
   *
   * @param exporting whether a driver is running that export; otherwise it awaits its cleanup or a
   *     driver
   * @param cleanupFailure why the last attempt of its cleanup has failed, if one has
   */
  record ExportLeaseHeld(long jobId, boolean exporting, @Nullable Reason cleanupFailure)
      implements CatalogMessage {}

  /** Adds an upload to the job's export lease, in place of {@code endedUpload}. */
  record RecordExportUpload(
      JobLease lease, String location, ExportUpload upload, @Nullable ExportUpload endedUpload)
      implements DriverRequest {}

  /** Keeps later drivers from resuming the export, so that its cleanup can begin. */
  record AbandonExport(JobLease lease, Reason reason) implements DriverRequest {}

  /**
   * Sets the holders and checksums of some blocks of an EXPORTING job's result.
   *
   * @param unpackedBlocks the stored form before release 4.0.0, which the constructor packs
   */
  record RecordReplicas(
      JobLease lease,
      List<ResultManifest.Replicas> unpackedBlocks,
      @Nullable PackedReplicas packedBlocks)
      implements DriverRequest {
    public RecordReplicas {
      packedBlocks =
          packedBlocks == null ? PackedReplicas.packReplicas(unpackedBlocks) : packedBlocks;
      unpackedBlocks = List.of();
    }

    public RecordReplicas(JobLease lease, List<ResultManifest.Replicas> blocks) {
      this(lease, blocks, null);
    }

    public List<ResultManifest.Replicas> blocks() {
      return Objects.requireNonNull(packedBlocks).createView();
    }
  }

  /** Replaces the record counts that later drivers and repairs charge for stopped workers. */
  record RecordStoppedWorkers(JobLease lease, List<StoppedWorker> workers)
      implements DriverRequest {}

  /**
   * Moves a job from EXPORTING to SUCCEEDED, and ends its lease and its export lease.
   *
   * @param exportId null before release 4.0.0
   */
  record FinishExport(JobLease lease, JobCounters counters, @Nullable String exportId)
      implements DriverRequest {}

  /** Applies {@code requests}, which all have {@code lease}, in order and atomically. */
  record CommitBatch(JobLease lease, List<DriverRequest> requests) implements DriverRequest {}

  /**
   * Ends the lease with a reason: REFUSED if the job is LOADING, otherwise FAILED.
   *
   * @param retryable whether a successor driver may avoid the failure, which then ends the job only
   *     if it repeats
   */
  record FailJob(JobLease lease, Reason reason, JobCounters counters, boolean retryable)
      implements DriverRequest {
    public FailJob(JobLease lease, Reason reason, JobCounters counters) {
      this(lease, reason, counters, false);
    }
  }

  /** Acknowledges a request, and asks its driver to store all further manifests in blocks. */
  record InlineManifestsFull() implements CatalogMessage {}

  /** A task or the driver of a job, which {@code labelHash} identifies across its attempts. */
  record JobWork(long jobId, int labelHash) {}

  /**
   * The process {@code incarnation} reports that its predecessor ran out of heap during {@code
   * work}.
   */
  record ReportCrash(long incarnation, List<JobWork> work) implements CatalogMessage {}

  /** Asks for a published result, in order to serve a download. */
  record GetResult(long jobId) implements CatalogMessage {}

  /**
   * The reply to {@link GetResult}.
   *
   * @param capRecords the job's input-fraction cap
   * @param exporting whether an export uses half of what the blocks leave of the cap
   */
  record PublishedResult(ResultManifest manifest, long capRecords, boolean exporting)
      implements CatalogMessage {}

  /**
   * Sets the disk space that a LOADING job may use on all workers together. The reply is {@code
   * INSUFFICIENT_DISK} if {@code requiredBytes} would not fit even after all other jobs have ended.
   *
   * @param diskBytes the job gets this much, or else all the space there is; 0 for a small job,
   *     which uses the space that is never reserved
   * @param resultBytes the size of the result, which must fit on three machines; 0 while unknown
   * @param inputBytes the size of one of the input's {@code inputReplicaCount} replicas; 0 while
   *     unknown
   */
  record ReserveDisk(
      JobLease lease,
      long requiredBytes,
      long diskBytes,
      long resultBytes,
      long inputBytes,
      int inputReplicaCount)
      implements DriverRequest {
    public ReserveDisk(JobLease lease, long requiredBytes, long diskBytes, long resultBytes) {
      this(lease, requiredBytes, diskBytes, resultBytes, 0, 0);
    }
  }

  /** The job must delete what it stores and ask again, because other jobs have the space. */
  record DiskQueued() implements CatalogMessage {}

  /**
   * The job must be refused, because all registered workers together have only {@code
   * capacityBytes} for jobs.
   */
  record DiskExceeded(long capacityBytes) implements CatalogMessage {}
}
