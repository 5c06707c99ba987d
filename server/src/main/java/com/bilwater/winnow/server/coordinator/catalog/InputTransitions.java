package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ListingDigest;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The transitions that keep a LOADING job on one listing of its input. */
final class InputTransitions {
  private InputTransitions() {}

  /** Returns why a new job cannot get a complete listing, or null. */
  static @Nullable Reason findRefusal(SubmitRequest request, boolean workersUnconfirmed) {
    if (workersUnconfirmed
        && request.job().listInputLocations().stream()
            .anyMatch(location -> location.startsWith(WorkerPartMode.SCHEME))) {
      return new Reason(
          ErrorCode.INPUT_INCOMPLETE,
          "The catalog was restored or recovered, so it may lack workers that hold parts of this"
              + " input. When 'winnow cluster status' lists every worker, run 'winnow cluster"
              + " confirm-workers' and submit the job again");
    }
    return request.upload() == null ? null : request.upload().failure();
  }

  /**
   * Applies a client's offer, which may differ from the stored one. An accepted job is unaffected.
   */
  static JobEntry applyOffer(JobEntry job, @Nullable UploadOffer offer, LogTime time) {
    if (offer == null || job.getState() != JobState.LOADING) {
      return job;
    }
    UploadOffer stored = job.execution().upload();
    boolean changed =
        stored != null
            && ((hasChanged(stored.files(), offer.files()) && !hasSameSelectedFiles(stored, offer))
                || hasChanged(stored.sideFiles(), offer.sideFiles()));
    if (offer.failure() != null) {
      // Once a job has its listing, only a client with that listing can report its failure.
      boolean sameListing = stored != null && offer.getListingBytes() > 0 && !changed;
      if (sameListing && !job.isWaitingForInput() && isChangeOfAwaitedSeal(job, offer)) {
        String subject =
            SuccessMarker.createChangingPart(job.submission().spec().input()).getReason().message();
        return job.withInput(null, offer.withoutFiles())
            .withEvent(
                time, ErrorCode.INPUT_NOT_READY.name(), SuccessMarker.NOT_READY_PREFIX + subject);
      }
      return (job.isWaitingForInput() || sameListing) && !isChangeOfAwaitedSeal(job, offer)
          ? JobTransitions.endJob(job, offer.failure(), time)
          : job;
    }
    if (job.isWaitingForInput()) {
      return offer.files().isEmpty()
          ? job.withInput(null, offer)
          : JobTransitions.applyOffer(job, offer, time);
    }
    if (changed
        && stored != null
        && stored.files().isEmpty()
        && job.submission().inputTime() != null) {
      // The workers found the marker first, and the stored side files are from before it.
      return job.withInput(job.submission().inputTime(), offer);
    }
    if (changed) {
      return JobTransitions.endJob(
          job,
          new Reason(
              ErrorCode.INPUT_CHANGED,
              "The input changed during loading: a repeated submission has files of other names,"
                  + " sizes or versions. Submit the job with a new request id, or use 'batch"
                  + " --retry-failed'"),
          time);
    }
    // The uploaded chunks may be of other content, or the files may only have got a hard link.
    return stored != null && hasOtherChangeTimes(stored, offer)
        ? job.withInput(job.submission().inputTime(), offer)
        : job;
  }

  /** A client of release 4.0.0, which sends no real location, would not offer the export again. */
  private static boolean isChangeOfAwaitedSeal(JobEntry job, UploadOffer offer) {
    MarkerIdentity marker = offer.marker();
    return job.submission().spec().waitForInputSeconds() != null
        && !offer.files().isEmpty()
        && Objects.requireNonNull(offer.failure()).code() == ErrorCode.INPUT_CHANGED
        && marker != null
        && marker.seal() != null
        && marker.realLocation() != null;
  }

  private static boolean hasOtherChangeTimes(UploadOffer stored, UploadOffer offer) {
    boolean sameSideTimes = Objects.equals(stored.sideChangeTimeSum(), offer.sideChangeTimeSum());
    if (hasSameSelectedFiles(stored, offer) && stored.sideFiles().equals(offer.sideFiles())) {
      return !(Objects.equals(stored.selection(), offer.selection()) && sameSideTimes);
    }
    return stored.hasSameFiles(offer)
        && !(Objects.equals(stored.changeTimeSum(), offer.changeTimeSum()) && sameSideTimes);
  }

  private static boolean hasSameSelectedFiles(UploadOffer stored, UploadOffer offer) {
    return stored.selection() != null
        && offer.selection() != null
        && stored.selection().hasSameFiles(offer.selection());
  }

  private static boolean hasChanged(List<InputFile> stored, List<InputFile> offered) {
    return !stored.isEmpty()
        && !offered.isEmpty()
        && !Set.copyOf(stored).equals(Set.copyOf(offered));
  }

  /** Leaves the side input to the workers, unless the client has offered other files since. */
  static JobEntry shareSideInput(JobEntry job, long changeTimeSum, LogTime time) {
    UploadOffer offer = job.execution().upload();
    return job.isWaitingForInput()
            && offer != null
            && Objects.equals(offer.sideChangeTimeSum(), changeTimeSum)
        ? job.withInput(null, offer.withoutSideFiles())
            .withEvent(
                time,
                "SIDE_INPUT_SHARED",
                "The workers see the client's side input, so it needs no upload")
        : job;
  }

  /** Keeps the side files of the offer when a driver returns the job to its wait for input. */
  static JobEntry retainSideOffer(JobEntry previous, JobEntry job) {
    UploadOffer offer = previous.execution().upload();
    return job.isWaitingForInput() && offer != null
        ? job.withInput(null, offer.withoutFiles())
        : job;
  }

  /** Names the removed workers, whose parts a listing lacks although its driver never knew them. */
  static JobEntry reportRemovedWorkers(
      JobEntry job, CatalogMessage.RecordListing listing, WorkerTable workers, LogTime time) {
    Set<String> workerIds =
        workers.getEntries().stream()
            .filter(worker -> worker.mode() == WorkerEntry.Mode.REMOVED)
            .map(WorkerEntry::getId)
            .filter(workerId -> !listing.digest().skippedWorkerIds().contains(workerId))
            .collect(Collectors.toCollection(TreeSet::new));
    if (workerIds.isEmpty() || !listing.digest().removalsReported()) {
      return job;
    }
    String message =
        new ListingDigest(listing.digest().sha256(), Set.of(), workerIds, true, Map.of())
            .describeSkippedWorkers(listing.location());
    return job.events().stream().anyMatch(event -> event.message().equals(message))
        ? job
        : job.withEvent(time, "WORKERS_SKIPPED", message);
  }
}
