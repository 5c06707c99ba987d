package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.ReplicatedSettings;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.PackedReplicas;
import com.bilwater.winnow.protocol.message.ResultManifest;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A change of the {@link Catalog}. Applying a record again changes no job's outcome. */
public sealed interface CatalogRecord {
  /**
   * Stores the settings, unless an earlier record did.
   *
   * @param settings null in a record of release 1.0.0, which stored only the fraction
   */
  record InitializeCluster(double maxInputFraction, @Nullable ReplicatedSettings settings)
      implements CatalogRecord {}

  /**
   * Applies an operator's change of the settings.
   *
   * @param expectedVersion the required {@link Catalog#getSettingsVersion}; null before release
   *     4.0.0
   */
  record ConfigureCluster(SettingsOverrides overrides, @Nullable Long expectedVersion)
      implements CatalogRecord {
    public ConfigureCluster(SettingsOverrides overrides) {
      this(overrides, null);
    }
  }

  /**
   * Updates the {@link CatalogLineage} after coordinators have started.
   *
   * @param highestJobId an id that is known to have been issued
   * @param history null in a record of release 2.0.0
   * @param requestHistoriesUpdated whether a recovery enters the {@link RequestHistory} of every
   *     request id; false before release 5.0.0
   */
  record ResumeCatalog(
      List<Long> processIds,
      Cause cause,
      long highestJobId,
      CatalogHistory.@Nullable Update history,
      boolean requestHistoriesUpdated)
      implements CatalogRecord {
    public ResumeCatalog(
        List<Long> processIds,
        Cause cause,
        long highestJobId,
        CatalogHistory.@Nullable Update history) {
      this(processIds, cause, highestJobId, history, true);
    }

    /** What preceded the record. */
    public enum Cause {
      /** A majority kept running, so no entry was lost. */
      MINORITY_RESTART,
      /** The catalog may have been rolled back, so job ids skip ahead. */
      MAJORITY_RESTART,
      /** Entries are presumed lost, so unfinished jobs also end: they may have finished before. */
      RECOVERY
    }
  }

  /** Only records the time, so that a failover loses little of it. */
  record AdvanceClock() implements CatalogRecord {}

  /**
   * Records since when no worker can host a driver.
   *
   * @param startMillis a {@link LogTime#clusterMillis}, or null once a worker can
   */
  record RecordWorkerOutage(@Nullable Long startMillis) implements CatalogRecord {}

  /** Adds workers, or replaces their previous processes. */
  record AddWorkers(List<MembershipMessage.RegisterWorker> registrations)
      implements CatalogRecord {}

  /** Records that a process is being stopped on purpose; see {@link SurvivorTable}. */
  record RecordWorkerShutdown(WorkerProcess process) implements CatalogRecord {}

  /** Declares a process down. */
  record MarkWorkerDown(WorkerProcess process) implements CatalogRecord {}

  /**
   * States that the previous groups of the {@link WitnessGroups.Transition} with {@code
   * transitionVersion} have stored it, and begins the next one if {@code groups} are new. It
   * follows the wait of a restart, so it clears the groups of the {@link SurvivorTable}.
   */
  record AdvanceWitnessGroups(long transitionVersion, WitnessGroups groups)
      implements CatalogRecord {}

  /** Applies an operator's drain, undrain or remove request. */
  record SetWorkerMode(List<String> workerIds, WorkerEntry.Mode mode) implements CatalogRecord {}

  /**
   * Creates a job, unless its request id is known. A repetition with files to upload ends the wait
   * for input.
   *
   * @param refusal set if the job is refused before loading
   * @param driverHost the host of the first driver, if one is available; this saves a log entry
   * @param offerChecked whether the offer can refuse a LOADING job; false before release 3.0.0
   * @param sideOffersRecorded whether the job keeps {@link JobOrigin#offeredSideDigests}; false
   *     before release 5.0.0
   */
  record SubmitJob(
      SubmitRequest request,
      int algorithmVersion,
      @Nullable Reason refusal,
      @Nullable WorkerProcess driverHost,
      boolean offerChecked,
      boolean sideOffersRecorded)
      implements CatalogRecord {
    public SubmitJob(
        SubmitRequest request,
        int algorithmVersion,
        @Nullable Reason refusal,
        @Nullable WorkerProcess driverHost) {
      this(request, algorithmVersion, refusal, driverHost, true, true);
    }
  }

  /**
   * Records an operator's statement that every worker has registered since the last recovery, and
   * that no changed disk has lost parts.
   *
   * @param ambiguityRejected whether the record is rejected if both statements are due, because the
   *     operator may have checked only one
   */
  record ConfirmWorkers(boolean ambiguityRejected) implements CatalogRecord {
    public ConfirmWorkers() {
      this(false);
    }
  }

  /** Ends a job's wait for its input, whose marker {@code observer} has found. */
  record ReleaseJob(long jobId, String observer) implements CatalogRecord {
    /** The observer of a release for the last listing, which needs no marker. */
    public static final String DEADLINE = "";
  }

  /** Grants {@code lease} if its epoch exceeds the job's, which fences the previous driver. */
  record AssignDriver(JobLease lease, WorkerProcess host, String cause) implements CatalogRecord {}

  /** Applies a driver's request if its lease is current. */
  record ApplyDriverRequest(CatalogMessage.DriverRequest request) implements CatalogRecord {}

  /** Moves a job from ACCEPTED to RUNNING. */
  record MarkJobRunning(long jobId) implements CatalogRecord {}

  /** Cancels, refuses or fails a job that has not finished. */
  record EndJob(long jobId, Reason reason) implements CatalogRecord {}

  /** Refuses a job if it is still a pending replacement. */
  record EndReplacement(long jobId, Reason reason) implements CatalogRecord {}

  /** Asks for the replicas of the jobs' results to be checked and restored. */
  record RequestRepair(List<Long> jobIds) implements CatalogRecord {}

  /** Grants {@code lease} to the leader for a repair; rejected unless its epoch is new. */
  record StartRepair(JobLease lease) implements CatalogRecord {}

  /**
   * Ends the lease of a repair.
   *
   * @param unpackedBlocks the stored form of {@code changedBlocks} before release 4.0.0
   * @param loss set if some block is available on no worker
   * @param recordsLossOfFailedJob false in the records of earlier releases, which ignored {@code
   *     loss} for a FAILED job
   * @param changedBlocks the blocks with new holders or checksums, or null if there is none
   */
  record FinishRepair(
      JobLease lease,
      @Nullable List<ResultManifest.Replicas> unpackedBlocks,
      @Nullable Reason loss,
      boolean recordsLossOfFailedJob,
      @Nullable PackedReplicas changedBlocks)
      implements CatalogRecord {
    public FinishRepair {
      changedBlocks =
          unpackedBlocks == null ? changedBlocks : PackedReplicas.packReplicas(unpackedBlocks);
      unpackedBlocks = null;
    }

    public FinishRepair(
        JobLease lease,
        @Nullable List<ResultManifest.Replicas> changedBlocks,
        @Nullable Reason loss,
        boolean recordsLossOfFailedJob) {
      this(lease, changedBlocks, loss, recordsLossOfFailedJob, null);
    }
  }

  /**
   * Carries a part of an encoded record that exceeds one entry. The last part applies it.
   *
   * @param recordId a hash of the whole record
   */
  record Fragment(long recordId, int index, boolean last, byte[] bytes) implements CatalogRecord {}

  /** Adds an event to every unfinished job. */
  record AnnounceHealthChange(String message) implements CatalogRecord {}

  /** Gives a finished job the empty request id, so that a new job can have its former one. */
  record DetachJob(long jobId) implements CatalogRecord {}

  /**
   * Deletes finished jobs and their results.
   *
   * @param batchesUpdated whether the {@link BatchTable} counts them; false before release 3.0.0
   */
  record DeleteJobs(List<Long> jobIds, boolean batchesUpdated) implements CatalogRecord {
    public DeleteJobs(List<Long> jobIds) {
      this(jobIds, true);
    }
  }

  /** Declares the jobs that a client is going to submit; only before release 4.0.0. */
  record StartBatch(BatchRun run) implements CatalogRecord {}

  /**
   * Cancels the unfinished jobs of a batch, and the later submissions of its present runs.
   *
   * @param cancellationId makes a repetition have no effect
   */
  record CancelBatch(String batchId, long cancellationId) implements CatalogRecord {}

  /** Deletes the entries of the {@link BatchTable} that still have the given times. */
  record DeleteBatches(Map<String, LogTime> timesByBatchId) implements CatalogRecord {}

  /** Withdraws a waiting job's offer of side files, because the workers see those very files. */
  record ShareSideInput(long jobId, long changeTimeSum) implements CatalogRecord {}

  /** Ends the export lease of a failed job, after a worker has cleaned up its export. */
  record ReleaseExportLease(String exportId) implements CatalogRecord {}

  /** Forgets the uploads that a release before 4.0.0 has logged, after they were aborted. */
  record FinishExportCleanup(long jobId) implements CatalogRecord {}

  /** Makes an export that release 2.0.0 began keep its uploads if it fails. */
  record RetainUploads(long jobId) implements CatalogRecord {}

  /**
   * Starts a run and applies its submissions in order. A rejected one does not affect the others.
   *
   * @param run null if the catalog is full, and the run only attaches to jobs
   */
  record SubmitBatch(@Nullable BatchRun run, List<SubmitJob> submissions)
      implements CatalogRecord {}
}
