package com.bilwater.winnow.server.coordinator.admission;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.InputReport;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.server.coordinator.catalog.BatchEntry;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHeap;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends the records that make the catalog grow, if the coordinators' heap has room for them. A
 * job is charged at submission and at acceptance, each time with its expected growth, so an
 * accepted job never fails for lack of room.
 */
public final class CatalogBudget {
  /** A full history of health changes, whose messages all jobs share. */
  private static final int QUEUED_GROWTH_BYTES = 1_400;

  private static final int RESULT_GROWTH_BYTES = 4_096;
  private static final int ROUND_GROWTH_BYTES = 400;
  private static final int BATCH_BYTES = 256;
  private static final int BATCH_NAME_BYTES = 20;
  private static final int MAX_REASON_LENGTH = 4_096;
  private static final int SHORT_REASON_LENGTH = 512;

  /** The sizes of one version of a job, which must not keep that version on the heap. */
  private record JobCharge(WeakReference<JobEntry> job, long jobBytes, long manifestBytes) {}

  private record Usage(long finishedBytes, long totalBytes, long manifestBytes) {}

  private final Catalog catalog;
  private final RecordAppender appender;
  private final long maxBytes;

  /** Submissions leave this much for the acceptance of queued jobs. Manifests take as much. */
  private final long marginBytes;

  private final Map<Long, JobCharge> chargesByJobId = new HashMap<>();
  private final List<Long> acceptingJobIds = new ArrayList<>();
  private long pendingBytes;

  public CatalogBudget(Catalog catalog, RecordAppender appender, long maxBytes) {
    this.catalog = catalog;
    this.appender = appender;
    this.maxBytes = maxBytes;
    marginBytes = maxBytes / 8;
  }

  /**
   * Throws unless {@code request} fits: with {@code CLUSTER_UNAVAILABLE} if it will once other jobs
   * have finished. It must fit twice, so large requests leave room for small ones.
   */
  public void requireRoom(SubmitRequest request) {
    if (catalog.isPlainRepetition(request)) {
      // A repetition takes heap only until it is applied.
      if (pendingBytes > marginBytes) {
        throw createQueueFull(pendingBytes);
      }
      return;
    }
    requireFreeBytes(2 * (CatalogHeap.estimateBytes(request) + QUEUED_GROWTH_BYTES));
  }

  /**
   * Charges the start of a batch, or throws like {@link #requireRoom}.
   *
   * @return the bytes for {@link #appendCharged}, or 0 if {@code run} need not be logged
   */
  public long chargeBatchRun(BatchRun run) {
    // An entry has a hash in place of each name, so it grows by less than the record.
    long byteCount = CatalogHeap.estimateBytes(run) + BATCH_BYTES;
    try {
      requireFreeBytes(byteCount);
    } catch (WinnowException rejection) {
      if (run.jobNames().stream()
          .anyMatch(name -> catalog.findJobByRequestId(run.batchId() + "/" + name) == null)) {
        throw rejection;
      }
      // A run that only attaches to jobs can download their results from a full catalog.
      return 0;
    }
    return chargeBytes(byteCount);
  }

  private void requireFreeBytes(long requiredBytes) {
    Usage usage = measureUsage();
    if (usage.finishedBytes() + requiredBytes > maxBytes - marginBytes) {
      throw createCatalogFull(usage.finishedBytes(), requiredBytes, maxBytes - marginBytes);
    }
    if (usage.totalBytes() + requiredBytes > maxBytes - marginBytes) {
      throw createQueueFull(usage.totalBytes());
    }
  }

  /**
   * Charges a submission that has passed {@link #requireRoom}.
   *
   * @return the bytes for {@link #appendCharged}
   */
  public long chargeSubmission(CatalogRecord.SubmitJob record) {
    return chargeBytes(CatalogHeap.estimateBytes(record) + QUEUED_GROWTH_BYTES);
  }

  private long chargeBytes(long byteCount) {
    pendingBytes += byteCount;
    return byteCount;
  }

  /**
   * Appends a driver's request.
   *
   * @throws WinnowException {@code INPUT_LIMIT_EXCEEDED} if it accepts a job that does not fit
   */
  public void appendDriverRequest(
      CatalogMessage.DriverRequest request, Consumer<@Nullable Reason> onApplied) {
    var record =
        new CatalogRecord.ApplyDriverRequest(
            request instanceof CatalogMessage.FailJob failure ? shortenReason(failure) : request);
    CatalogMessage.AcceptJob acceptance = findAcceptance(request);
    JobEntry job = catalog.findJob(request.lease().jobId());
    // The entry that publishes a result may repeat an acceptance that is in flight.
    if (acceptance == null
        || job == null
        || job.getState() != JobState.LOADING
        || acceptingJobIds.contains(job.id())) {
      appender.appendRecord(record, onApplied);
      return;
    }
    long addedBytes =
        CatalogHeap.estimateBytes(acceptance.input())
            + estimateGrowthBytes(acceptance.input(), acceptance.plan().rounds().size());
    long usedBytes =
        measureUsage().totalBytes() - CatalogHeap.estimateBytes(job.execution().upload());
    if (usedBytes + addedBytes > maxBytes) {
      throw createCatalogFull(usedBytes, addedBytes, maxBytes);
    }
    acceptingJobIds.add(job.id());
    appendCharged(
        record,
        chargeBytes(addedBytes),
        rejection -> {
          acceptingJobIds.remove(Long.valueOf(job.id()));
          onApplied.accept(rejection);
        });
  }

  /** Returns whether drivers may put further manifests into the log, and not into blocks. */
  public boolean hasRoomForManifests() {
    return measureUsage().manifestBytes() < marginBytes;
  }

  /** Appends {@code record}, and releases its charge of {@code byteCount} once it is applied. */
  public void appendCharged(
      CatalogRecord record, long byteCount, Consumer<@Nullable Reason> onApplied) {
    appender.appendRecord(
        record,
        rejection -> {
          pendingBytes -= byteCount;
          onApplied.accept(rejection);
        });
  }

  private static CatalogMessage.@Nullable AcceptJob findAcceptance(
      CatalogMessage.DriverRequest request) {
    return switch (request) {
      case CatalogMessage.AcceptJob acceptance -> acceptance;
      case CatalogMessage.CommitBatch batch when !batch.requests().isEmpty() ->
          findAcceptance(batch.requests().getFirst());
      default -> null;
    };
  }

  /** A message may quote the input. Its start names the place, and its end the remedy. */
  private CatalogMessage.FailJob shortenReason(CatalogMessage.FailJob failure) {
    String message = failure.reason().message();
    int maxLength =
        measureUsage().totalBytes() < maxBytes ? MAX_REASON_LENGTH : SHORT_REASON_LENGTH;
    if (message.length() <= maxLength) {
      return failure;
    }
    String shortened =
        message.substring(0, maxLength / 2)
            + " ... "
            + message.substring(message.length() - maxLength / 2);
    return new CatalogMessage.FailJob(
        failure.lease(),
        new Reason(failure.reason().code(), shortened),
        failure.counters(),
        failure.retryable());
  }

  private Usage measureUsage() {
    long finishedBytes =
        catalog.getBatches().getEntries().stream()
                .mapToLong(CatalogBudget::estimateBatchBytes)
                .sum()
            + catalog.getConsumedMarkers().getByteCount();
    long totalBytes =
        pendingBytes
            + finishedBytes
            + catalog.getExportLeases().listLeases().stream()
                .mapToLong(CatalogHeap::estimateBytes)
                .sum();
    long manifestBytes = 0;
    for (JobEntry job : catalog.getJobs()) {
      JobCharge charge = chargesByJobId.get(job.id());
      if (charge == null || !charge.job().refersTo(job)) {
        charge = computeCharge(job);
        chargesByJobId.put(job.id(), charge);
      }
      finishedBytes += job.isFinished() ? charge.jobBytes() : 0;
      totalBytes += charge.jobBytes();
      manifestBytes += charge.manifestBytes();
    }
    if (chargesByJobId.size() > catalog.getJobs().size()) {
      chargesByJobId.keySet().removeIf(jobId -> catalog.findJob(jobId) == null);
    }
    return new Usage(finishedBytes, totalBytes, manifestBytes);
  }

  /** The removal of a job adds less to its batch's entry than the job was charged. */
  private static long estimateBatchBytes(BatchEntry batch) {
    return BATCH_BYTES
        + CatalogHeap.estimateBytes(batch.id())
        + CatalogHeap.estimateBytes(batch.runIds())
        + (long) BATCH_NAME_BYTES
            * (batch.unsubmittedNames().size()
                + batch.removedNames().size()
                + batch.cancellationIds().size());
  }

  private static JobCharge computeCharge(JobEntry job) {
    JobEntry.Execution execution = job.execution();
    JobEntry.Acceptance acceptance = execution.acceptance();
    long manifestBytes = execution.manifests().stream().mapToLong(CatalogHeap::estimateBytes).sum();
    long growthBytes = job.isFinished() ? 0 : QUEUED_GROWTH_BYTES;
    if (acceptance != null && !job.isFinished() && job.export() == null) {
      growthBytes +=
          estimateGrowthBytes(
              acceptance.input(), acceptance.plannedRounds() - execution.rounds().size());
    }
    return new JobCharge(
        new WeakReference<>(job),
        CatalogHeap.estimateBytes(job) - manifestBytes + growthBytes,
        manifestBytes);
  }

  /** The result's manifest repeats the column names of the input. */
  private static long estimateGrowthBytes(InputReport input, int remainingRoundCount) {
    return RESULT_GROWTH_BYTES
        + CatalogHeap.estimateBytes(input) * 5 / 4
        + (long) ROUND_GROWTH_BYTES * Math.max(0, remainingRoundCount);
  }

  private WinnowException createQueueFull(long usedBytes) {
    return new WinnowException(
        ErrorCode.CLUSTER_UNAVAILABLE,
        "The job queue is full, with %d jobs that take %d bytes of the catalog; retry later"
            .formatted(catalog.getJobs().size(), usedBytes));
  }

  private static WinnowException createCatalogFull(
      long usedBytes, long requiredBytes, long limitBytes) {
    return new WinnowException(
        ErrorCode.INPUT_LIMIT_EXCEEDED,
        ("The job requires %d bytes of the catalog, but other jobs take %d of its %d bytes; delete"
                + " finished jobs, lower --max-retained-jobs, or raise the coordinators' --memory")
            .formatted(requiredBytes, usedBytes, limitBytes));
  }
}
