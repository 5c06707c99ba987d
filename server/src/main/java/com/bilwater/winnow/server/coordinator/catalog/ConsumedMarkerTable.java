package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.InputPolicy.ConsumedExport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * The markers that accepted jobs have consumed, by job name and input location. It outlives the
 * jobs, and evicts entries only for their size: first those that a later batch has superseded, then
 * the oldest.
 */
public final class ConsumedMarkerTable {
  public static final long MAX_BYTES = 2 << 20;
  private static final int MAX_BATCHES_PER_INPUT = 4;

  /** The heap of an entry without its fingerprints. */
  private static final int ENTRY_BYTES = 96;

  /**
   * The export that one batch consumed.
   *
   * @param inputHash of the job's name and input location
   * @param batchHash of the batch id, or of the request id of a job without a batch
   */
  record Entry(long inputHash, long batchHash, ConsumedExport export) {
    long estimateBytes() {
      return ENTRY_BYTES + (long) Long.BYTES * export.fingerprints().length;
    }
  }

  /** Oldest first. */
  private final List<Entry> entries = new ArrayList<>();

  private long byteCount;

  /** Applies a request that the driver of a LOADING job has committed. */
  void applyRequest(JobEntry job, CatalogMessage.DriverRequest request) {
    if (request instanceof CatalogMessage.CommitBatch batch) {
      batch.requests().forEach(member -> applyRequest(job, member));
    } else if (request instanceof CatalogMessage.AcceptJob accept) {
      recordAcceptance(job, accept.markerFingerprints());
    }
  }

  private void recordAcceptance(JobEntry job, List<Long> fingerprints) {
    if (fingerprints.isEmpty()) {
      return;
    }
    long inputHash = hashInput(job.submission().spec());
    long batchHash = hashBatch(job.submission().requestId(), job.submission().spec());
    List<Entry> previousEntries = listEntries(inputHash);
    previousEntries.stream()
        .filter(entry -> entry.batchHash() == batchHash)
        .findFirst()
        .or(
            () ->
                previousEntries.size() < MAX_BATCHES_PER_INPUT
                    ? Optional.empty()
                    : Optional.of(previousEntries.getFirst()))
        .ifPresent(this::removeEntry);
    long[] sortedFingerprints =
        fingerprints.stream().mapToLong(Long::longValue).sorted().distinct().toArray();
    putEntry(new Entry(inputHash, batchHash, new ConsumedExport(job.id(), sortedFingerprints)));
    while (byteCount > MAX_BYTES) {
      removeEntry(selectEvictedEntry());
    }
  }

  private Entry selectEvictedEntry() {
    Set<Long> laterInputHashes = new HashSet<>();
    Entry evicted = entries.getFirst();
    for (Entry entry : entries.reversed()) {
      if (!laterInputHashes.add(entry.inputHash())) {
        evicted = entry;
      }
    }
    return evicted;
  }

  /**
   * Returns the exports that cannot end the wait of a job: those of other batches, without the
   * markers that its own batch has consumed too, so that a retry can read them again.
   */
  public List<ConsumedExport> listConsumedExports(String requestId, JobSpec spec) {
    if (spec.waitForInputSeconds() == null || spec.reuseInput()) {
      return List.of();
    }
    long batchHash = hashBatch(requestId, spec);
    List<Entry> inputEntries = listEntries(hashInput(spec));
    ConsumedExport ownExport =
        inputEntries.stream()
            .filter(entry -> entry.batchHash() == batchHash)
            .map(Entry::export)
            .findFirst()
            .orElse(new ConsumedExport(0, new long[0]));
    return inputEntries.reversed().stream()
        .filter(entry -> entry.batchHash() != batchHash)
        .map(Entry::export)
        .map(
            export ->
                new ConsumedExport(
                    export.jobId(),
                    Arrays.stream(export.fingerprints())
                        .filter(fingerprint -> !ownExport.containsFingerprint(fingerprint))
                        .toArray()))
        .toList();
  }

  /** Returns {@code request} without its offer's files if their marker cannot end its wait. */
  public SubmitRequest removeConsumedFiles(SubmitRequest request) {
    UploadOffer offer = request.upload();
    MarkerIdentity marker = offer == null ? null : offer.marker();
    boolean consumed =
        marker != null
            && listConsumedExports(request.requestId(), request.job()).stream()
                .anyMatch(export -> export.containsFingerprint(marker.computeFingerprint()));
    return offer != null && consumed ? request.withUpload(offer.withoutFiles()) : request;
  }

  private List<Entry> listEntries(long inputHash) {
    return entries.stream().filter(entry -> entry.inputHash() == inputHash).toList();
  }

  private static long hashInput(JobSpec spec) {
    return MarkerIdentity.hashText(spec.name() + '\0' + spec.input().replaceFirst("/+$", ""));
  }

  private static long hashBatch(String requestId, JobSpec spec) {
    return MarkerIdentity.hashText(
        Objects.requireNonNullElse(SubmitRequest.findBatchId(requestId, spec.name()), requestId));
  }

  private void removeEntry(Entry entry) {
    entries.remove(entry);
    byteCount -= entry.estimateBytes();
  }

  private void putEntry(Entry entry) {
    entries.add(entry);
    byteCount += entry.estimateBytes();
  }

  List<Entry> getEntries() {
    return List.copyOf(entries);
  }

  /** Returns the table's heap. */
  public long getByteCount() {
    return byteCount;
  }

  void replaceEntries(List<Entry> newEntries) {
    entries.clear();
    byteCount = 0;
    newEntries.forEach(this::putEntry);
  }
}
