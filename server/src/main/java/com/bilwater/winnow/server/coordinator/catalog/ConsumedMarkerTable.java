package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.MarkerSet;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The markers that jobs have listed, by their real locations. A marker ends the wait of a job only
 * if that job was submitted before the marker's first listing, or belongs to the batch that made
 * it, or repeats a request id that has listed it.
 *
 * <p>The table outlives the jobs, and evicts its oldest entries for their size. Whatever an
 * eviction or a restore makes it forget is older than its <em>horizon</em>, so no such marker ends
 * a wait either, unless it is a seal with the job's input version.
 */
public final class ConsumedMarkerTable {
  public static final long MAX_BYTES = 2 << 20;

  /** The heap of an entry without its fingerprints. */
  private static final int ENTRY_BYTES = 120;

  /** Keeps a marker with a wrong time from moving the horizon past all later ones. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 3_600_000;

  /** The sorted keys and aliases of a {@link MarkerSet}. */
  @SuppressWarnings("ArrayRecordComponent")
  record ConsumedExport(long jobId, long[] fingerprints) {
    boolean containsFingerprint(long fingerprint) {
      return Arrays.binarySearch(fingerprints, fingerprint) >= 0;
    }
  }

  /**
   * The export that one job consumed. The last three components are 0 before release 5.0.0.
   *
   * @param inputHash of the job's name and input location
   * @param batchHash of the batch id, or of the request id of a job without a batch
   * @param lastJobId the last job that had been submitted by then
   * @param markerMillis the latest modification time of the markers
   */
  record Entry(
      long inputHash,
      long batchHash,
      ConsumedExport export,
      long requestHash,
      long lastJobId,
      long markerMillis) {
    long estimateBytes() {
      return ENTRY_BYTES + (long) Long.BYTES * export.fingerprints().length;
    }
  }

  /** Oldest first. */
  private final Deque<Entry> entries = new ArrayDeque<>();

  private long byteCount;
  private long horizonMillis;

  /** Applies the acceptance of a LOADING job from the log of release 4.0.0. */
  void applyRequest(JobEntry job, CatalogMessage.DriverRequest request) {
    if (request instanceof CatalogMessage.CommitBatch batch) {
      batch.requests().forEach(member -> applyRequest(job, member));
    } else if (request instanceof CatalogMessage.AcceptJob accept
        && !accept.markerFingerprints().isEmpty()) {
      addEntry(job, accept.markerFingerprints().stream().mapToLong(Long::longValue), 0, 0);
    }
  }

  /**
   * Records that {@code job} has listed {@code markers}, when the last job was {@code lastJobId}.
   */
  void addMarkers(JobEntry job, MarkerSet markers, long lastJobId, LogTime time) {
    addEntry(
        job,
        LongStream.concat(Arrays.stream(markers.keys()), Arrays.stream(markers.aliases())),
        lastJobId,
        Math.min(markers.maxMillis(), time.wallMillis() + MAX_CLOCK_SKEW_MILLIS));
  }

  private void addEntry(JobEntry job, LongStream fingerprints, long lastJobId, long markerMillis) {
    String requestId = job.submission().requestId();
    JobSpec spec = job.submission().spec();
    var export = new ConsumedExport(job.id(), fingerprints.sorted().distinct().toArray());
    long requestHash = MarkerIdentity.hashText(requestId);
    if (entries.stream()
        .noneMatch(
            entry ->
                entry.requestHash() == requestHash
                    && Arrays.equals(entry.export().fingerprints(), export.fingerprints()))) {
      putEntry(
          new Entry(
              hashInput(spec),
              hashBatch(requestId, spec),
              export,
              requestHash,
              lastJobId,
              markerMillis));
    }
    while (byteCount > MAX_BYTES) {
      Entry evicted = entries.removeFirst();
      byteCount -= evicted.estimateBytes();
      advanceHorizon(evicted.markerMillis());
    }
  }

  /** Records that the table may lack markers that were written up to {@code millis}. */
  void advanceHorizon(long millis) {
    horizonMillis = Math.max(horizonMillis, millis);
  }

  /** Returns what {@code job} waits for if {@code markers} cannot end its wait, or else null. */
  public @Nullable String describeConsumption(JobEntry job, MarkerSet markers) {
    JobEntry.Submission submission = job.submission();
    return describeConsumption(
        job.id(),
        submission.time().wallMillis(),
        submission.requestId(),
        submission.spec(),
        markers);
  }

  private @Nullable String describeConsumption(
      long jobId, long submissionMillis, String requestId, JobSpec spec, MarkerSet markers) {
    if (spec.waitForInputSeconds() == null
        || spec.reuseInput()
        || MarkerRequirement.fromSpec(spec).snapshotId() != null) {
      return null;
    }
    long inputHash = hashInput(spec);
    long batchHash = hashBatch(requestId, spec);
    long requestHash = MarkerIdentity.hashText(requestId);
    boolean repeated = true;
    for (int index = 0; index < markers.keys().length; index++) {
      List<Entry> consumers =
          listConsumers(markers.keys()[index], inputHash, markers.fingerprints()[index]);
      if (consumers.stream()
          .anyMatch(
              entry ->
                  entry.requestHash() == 0
                      ? entry.batchHash() == batchHash
                      : entry.requestHash() == requestHash)) {
        continue;
      }
      repeated = false;
      Entry first = consumers.isEmpty() ? null : consumers.getFirst();
      if (first != null && first.batchHash() != batchHash && jobId > first.lastJobId()) {
        return describeWait(
            spec,
            "job %d consumed the present one in another batch".formatted(first.export().jobId()));
      }
    }
    return !repeated
            && spec.inputVersion() == null
            && horizonMillis > 0
            && markers.minMillis() <= Math.min(horizonMillis, submissionMillis)
        ? describeWait(
            spec,
            "the cluster no longer knows which ones up to %s were consumed"
                .formatted(Instant.ofEpochMilli(horizonMillis)))
        : null;
  }

  private List<Entry> listConsumers(long key, long inputHash, long fingerprint) {
    return entries.stream()
        .filter(
            entry ->
                entry.export().containsFingerprint(key)
                    || (entry.inputHash() == inputHash
                        && entry.export().containsFingerprint(fingerprint)))
        .toList();
  }

  private static String describeWait(JobSpec spec, String cause) {
    return "a new %s of %s (%s; --reuse-input accepts it)"
        .formatted(MarkerIdentity.FILE_NAME, spec.input(), cause);
  }

  /**
   * Returns {@code request} without its offer's files and failure if their marker cannot end its
   * wait.
   *
   * @param repeatedJob the job that {@code request} repeats, or null
   */
  public SubmitRequest removeConsumedFiles(SubmitRequest request, @Nullable JobEntry repeatedJob) {
    UploadOffer offer = request.upload();
    MarkerIdentity marker = offer == null ? null : offer.marker();
    if (offer == null || marker == null) {
      return request;
    }
    String subject =
        describeConsumption(
            repeatedJob == null ? Long.MAX_VALUE : repeatedJob.id(),
            repeatedJob == null ? Long.MAX_VALUE : repeatedJob.submission().time().wallMillis(),
            request.requestId(),
            request.job(),
            MarkerSet.create(request.job(), List.of(marker)));
    return subject == null ? request : request.withUpload(offer.withoutFiles());
  }

  private static long hashInput(JobSpec spec) {
    return MarkerIdentity.hashText(spec.name() + '\0' + spec.input().replaceFirst("/+$", ""));
  }

  private static long hashBatch(String requestId, JobSpec spec) {
    return MarkerIdentity.hashText(
        Objects.requireNonNullElse(SubmitRequest.findBatchId(requestId, spec.name()), requestId));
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

  long getHorizonMillis() {
    return horizonMillis;
  }

  void replaceEntries(List<Entry> newEntries, long newHorizonMillis) {
    horizonMillis = newHorizonMillis;
    entries.clear();
    byteCount = 0;
    newEntries.forEach(this::putEntry);
  }
}
