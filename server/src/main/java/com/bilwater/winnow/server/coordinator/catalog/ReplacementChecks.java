package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.stores.listing.InputSelection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a replacement that would start from the result that it discards, or that lacks parts
 * which the replaced job has read. See journal/resubmission.md.
 */
final class ReplacementChecks {
  private static final String CHANGES_TABLE_NAME = "changes";

  private ReplacementChecks() {}

  /** Returns whether {@code job} has a result, or may still get one without its source. */
  static boolean isRetainedUntilAcceptance(JobEntry job) {
    return job.getPublishedResult() != null
        || (!job.isFinished() && job.getState() != JobState.LOADING);
  }

  /** Returns the refusal of {@code request} that is certain before any input is listed, or null. */
  static @Nullable Reason checkSubmission(JobEntry replaced, SubmitRequest request) {
    UploadOffer offer = Objects.requireNonNullElse(request.upload(), UploadOffer.EMPTY);
    List<String> sharedNames = listSharedSideInputs(replaced, request.job());
    for (String name : replaced.submission().spec().getSideInputs().keySet()) {
      UploadOffer.SideOffer side = offer.getSideOffer(name);
      boolean overwritten =
          isOutput(replaced, name)
              ? sharedNames.contains(name) && replaced.getState() == JobState.SUCCEEDED
              : request.hasOverwritten(replaced.id(), name);
      if (overwritten
          && startsFromOtherResult(
              replaced, name, FileSetDigest.ofOffer(side.files(), side.changeTimeSum()))) {
        return describeOverwrite(replaced, name);
      }
    }
    return null;
  }

  /** Returns why {@code replacement}, whose inputs are listed, must not be accepted, or null. */
  static @Nullable Reason checkAcceptance(
      JobEntry replaced, JobEntry replacement, PartLossTable losses) {
    if (!isRetainedUntilAcceptance(replaced)) {
      return null;
    }
    JobSpec spec = replacement.submission().spec();
    JobOrigin earlier = replaced.submission().origin();
    JobOrigin current = replacement.submission().origin();
    // A seal proves that the input is complete.
    Reason refusal =
        spec.inputVersion() == null && spec.input().equals(replaced.submission().spec().input())
            ? findLostParts(
                replaced, spec.input(), earlier.mainSource(), current.mainSource(), losses)
            : null;
    for (String name : listSharedSideInputs(replaced, spec)) {
      SourceIdentity side = current.sideSources().get(name);
      if (side != null
          && isOutput(replaced, name)
          && startsFromOtherResult(replaced, name, side.listings().getFirst().digest())) {
        return describeOverwrite(replaced, name);
      } else if (refusal == null) {
        refusal =
            findLostParts(
                replaced,
                getLocation(replaced, name),
                earlier.sideSources().get(name),
                side,
                losses);
      }
    }
    return refusal;
  }

  private static List<String> listSharedSideInputs(JobEntry replaced, JobSpec spec) {
    Map<String, String> locations = replaced.submission().spec().getSideInputs();
    return spec.getSideInputs().entrySet().stream()
        .filter(locations.entrySet()::contains)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static String getLocation(JobEntry job, String sideInputName) {
    return Objects.requireNonNull(job.submission().spec().getSideInputs().get(sideInputName));
  }

  private static boolean isOutput(JobEntry job, String sideInputName) {
    String output = job.submission().spec().output();
    return output != null && InputSelection.canSelect(getLocation(job, sideInputName), output);
  }

  /** A result without changes is as good a start as the previous result that it has overwritten. */
  private static boolean startsFromOtherResult(
      JobEntry replaced, String name, FileSetDigest files) {
    StoredResult result = replaced.getPublishedResult();
    SourceIdentity recorded = replaced.submission().origin().sideSources().get(name);
    return result != null
        && (recorded == null || !recorded.listings().getFirst().digest().matchesFiles(files))
        && !(name.equals(JobSpec.PREVIOUS_SIDE_INPUT)
            && result.summary().tables().stream()
                .anyMatch(
                    table -> table.name().equals(CHANGES_TABLE_NAME) && table.recordCount() == 0));
  }

  private static Reason describeOverwrite(JobEntry replaced, String name) {
    return new Reason(
        ErrorCode.INPUT_CHANGED,
        ("Job %d has overwritten its side input '%s', so a replacement would start from the result"
             + " that it discards. 'winnow result %1$d' downloads that result. To compute another,"
             + " set '%2$s' to a copy of the file that job %1$d read, or put that file back at %3$s"
             + " and run 'winnow delete %1$d'. Then repeat the command")
            .formatted(replaced.id(), name, getLocation(replaced, name)));
  }

  /** An unchanged holder shows that the input is no new export, which would need no lost worker. */
  private static @Nullable Reason findLostParts(
      JobEntry replaced,
      String location,
      @Nullable SourceIdentity earlier,
      @Nullable SourceIdentity current,
      PartLossTable losses) {
    if (earlier == null || current == null || !location.startsWith(WorkerPartMode.SCHEME)) {
      return null;
    }
    Map<String, FileSetDigest> digests = new HashMap<>();
    current.listings().forEach(listing -> digests.put(listing.workerId(), listing.digest()));
    List<String> lostWorkerIds =
        earlier.listings().stream()
            .filter(
                listing ->
                    losses.hasLostParts(listing.workerId(), replaced)
                        && digests.getOrDefault(listing.workerId(), FileSetDigest.EMPTY).fileCount()
                            < listing.digest().fileCount())
            .map(SourceIdentity.Listing::workerId)
            .toList();
    if (lostWorkerIds.size() < earlier.minCopyCount()
        || countFiles(current) >= countFiles(earlier)
        || earlier.listings().stream()
            .noneMatch(listing -> listing.digest().equals(digests.get(listing.workerId())))) {
      return null;
    }
    return new Reason(
        ErrorCode.INPUT_INCOMPLETE,
        ("%s lacks the parts that job %d read from worker %s, which was removed or has lost a disk,"
             + " so that job is not replaced. Restore them on any worker, or use a new request id"
             + " to compute a result without them")
            .formatted(location, replaced.id(), lostWorkerIds.getFirst()));
  }

  private static long countFiles(SourceIdentity source) {
    return source.listings().stream().mapToLong(listing -> listing.digest().fileCount()).sum();
  }
}
