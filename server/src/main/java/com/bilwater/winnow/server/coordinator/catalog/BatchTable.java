package com.bilwater.winnow.server.coordinator.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog's batches that a client has declared, or from which a job was removed. */
public final class BatchTable {
  /** Bounds each list of names in an entry; the counts of a larger batch saturate. */
  public static final int MAX_NAME_COUNT = 10_000;

  /** Bounds each of an entry's cancelled runs, other runs and cancellations. */
  private static final int MAX_RUN_COUNT = 32;

  private final Map<String, BatchEntry> entriesById = new TreeMap<>();

  public Collection<BatchEntry> getEntries() {
    return Collections.unmodifiableCollection(entriesById.values());
  }

  public @Nullable BatchEntry findEntry(String batchId) {
    return entriesById.get(batchId);
  }

  /** Records a run, unless it is known. {@code retainedJobs} are those of its batch. */
  void startRun(BatchRun run, List<JobEntry> retainedJobs, LogTime time) {
    BatchEntry entry = getOrCreateEntry(run.batchId(), time);
    if (entry.runIds().contains(run.runId())) {
      return;
    }
    if (retainedJobs.isEmpty()) {
      // The id is reused, possibly for other jobs.
      entry = entry.withNames(List.of(), List.of());
    }
    Set<String> retainedNames =
        retainedJobs.stream()
            .map(job -> job.submission().spec().name())
            .collect(Collectors.toSet());
    Set<Long> absentNames =
        run.jobNames().stream()
            .filter(name -> !retainedNames.contains(name))
            .map(BatchTable::hashName)
            .collect(Collectors.toSet());
    List<String> runIds = new ArrayList<>(entry.runIds());
    if (countUncancelledRuns(entry) == MAX_RUN_COUNT) {
      runIds.remove(entry.cancelledRunCount());
    }
    runIds.add(run.runId());
    putEntry(
        new BatchEntry(
            entry.id(),
            time,
            addNames(entry.unsubmittedNames(), absentNames),
            removeNames(entry.removedNames(), absentNames::contains),
            List.copyOf(runIds),
            entry.cancelledRunCount(),
            entry.cancellationIds()));
  }

  /** Cancels the runs that have started, or returns false if {@code cancellationId} is known. */
  boolean cancelRuns(String batchId, long cancellationId, LogTime time) {
    BatchEntry entry = getOrCreateEntry(batchId, time);
    if (entry.cancellationIds().contains(cancellationId)) {
      return false;
    }
    List<String> runIds =
        entry.runIds().stream().skip(Math.max(0, entry.runIds().size() - MAX_RUN_COUNT)).toList();
    putEntry(
        new BatchEntry(
            batchId,
            time,
            entry.unsubmittedNames(),
            entry.removedNames(),
            runIds,
            runIds.size(),
            Stream.concat(Stream.of(cancellationId), entry.cancellationIds().stream())
                .limit(MAX_RUN_COUNT)
                .toList()));
    return true;
  }

  private @Nullable BatchEntry findEntry(SubmitRequest request) {
    String batchId = SubmitRequest.findBatchId(request.requestId(), request.job().name());
    return batchId == null ? null : findEntry(batchId);
  }

  /** Returns {@code CANCELLED} if the run of {@code request} may create no more jobs, or null. */
  @Nullable Reason findCancellation(SubmitRequest request) {
    BatchEntry entry = findEntry(request);
    return entry != null
            && request.batchRunId() != null
            && isRunCancelled(entry, request.batchRunId())
        ? new Reason(
            ErrorCode.CANCELLED,
            "Batch '%s' was cancelled before this job was submitted; run the batch again"
                .formatted(entry.id()))
        : null;
  }

  /** Records the creation of a job. */
  void admitJob(SubmitRequest request) {
    BatchEntry entry = findEntry(request);
    if (entry == null) {
      return;
    }
    Long name = hashName(request.job().name());
    putEntry(
        entry.withNames(
            removeNames(entry.unsubmittedNames(), name::equals),
            removeNames(entry.removedNames(), name::equals)));
  }

  /** An unknown run is cancelled if a cancelled one can have been evicted. */
  private static boolean isRunCancelled(BatchEntry entry, String runId) {
    int index = entry.runIds().indexOf(runId);
    return index >= 0
        ? index < entry.cancelledRunCount()
        : entry.cancelledRunCount() == MAX_RUN_COUNT;
  }

  private static int countUncancelledRuns(BatchEntry entry) {
    return entry.runIds().size() - entry.cancelledRunCount();
  }

  /** Records that {@code job} no longer belongs to its batch, if it had one. */
  void recordRemoval(JobEntry job, LogTime time) {
    String batchId = job.submission().findBatchId();
    if (batchId != null) {
      BatchEntry entry = getOrCreateEntry(batchId, time);
      List<Long> names = List.of(hashName(job.submission().spec().name()));
      putEntry(entry.withNames(entry.unsubmittedNames(), addNames(entry.removedNames(), names)));
    }
  }

  /** Deletes {@code expired} entries, except those that have changed since they were selected. */
  void deleteEntries(Map<String, LogTime> expired) {
    entriesById.values().removeIf(entry -> entry.time().equals(expired.get(entry.id())));
  }

  void putEntry(BatchEntry entry) {
    entriesById.put(entry.id(), entry);
  }

  void clear() {
    entriesById.clear();
  }

  private BatchEntry getOrCreateEntry(String batchId, LogTime time) {
    return entriesById.computeIfAbsent(
        batchId, _ -> new BatchEntry(batchId, time, List.of(), List.of(), List.of(), 0, List.of()));
  }

  private static List<Long> addNames(List<Long> names, Collection<Long> addedNames) {
    return Stream.concat(names.stream(), addedNames.stream().sorted())
        .distinct()
        .limit(MAX_NAME_COUNT)
        .toList();
  }

  private static List<Long> removeNames(List<Long> names, Predicate<Long> condition) {
    return names.stream().filter(condition.negate()).toList();
  }

  public static long hashName(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getMostSignificantBits();
  }
}
