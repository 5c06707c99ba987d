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
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  /**
   * Returns the refusal of {@code request} that is certain before any input is listed, or null.
   *
   * @param predecessors the jobs that had the request id before {@code replaced}
   */
  static @Nullable Reason checkSubmission(
      JobEntry replaced, List<JobEntry> predecessors, SubmitRequest request) {
    Map<String, FileSetDigest> offers = digestSideOffers(request);
    for (Map.Entry<String, String> side : request.job().getSideInputs().entrySet()) {
      String name = side.getKey();
      String location = side.getValue();
      FileSetDigest files = offers.getOrDefault(name, FileSetDigest.EMPTY);
      boolean overwritten =
          isOutput(replaced, location)
              ? replaced.getState() == JobState.SUCCEEDED
              : request.hasOverwritten(replaced.id(), name);
      if (overwritten && startsFromOtherResult(replaced, name, files)) {
        return describeOverwrite(replaced, name, location);
      }
      // A replacement that read a copy may have left the result of a predecessor at the location.
      for (JobEntry predecessor : predecessors) {
        if (JobSpec.isEarlierResult(name)
            && predecessor.getState() == JobState.SUCCEEDED
            && hasSideInput(predecessor, name, location)
            && !hasSideInput(replaced, name, location)
            && (isOutput(predecessor, location) || files.fileCount() > 0)
            && startsFromOtherResult(predecessor, name, files)) {
          return describeOverwrite(predecessor, name, location);
        }
      }
    }
    return null;
  }

  /** Omits the side inputs of which {@code request} offers no file. */
  static Map<String, FileSetDigest> digestSideOffers(SubmitRequest request) {
    UploadOffer offer = Objects.requireNonNullElse(request.upload(), UploadOffer.EMPTY);
    Map<String, FileSetDigest> digests = new TreeMap<>();
    for (String name : request.job().getSideInputs().keySet()) {
      UploadOffer.SideOffer side = offer.getSideOffer(name);
      if (!side.files().isEmpty()) {
        digests.put(name, FileSetDigest.ofOffer(side.files(), side.changeTimeSum()));
      }
    }
    return digests;
  }

  /** Returns why {@code replacement}, whose inputs are listed, must not be accepted, or null. */
  static @Nullable Reason checkAcceptance(
      JobEntry replaced, List<JobEntry> predecessors, JobEntry replacement, PartLossTable losses) {
    if (!isRetainedUntilAcceptance(replaced)) {
      return null;
    }
    JobSpec spec = replacement.submission().spec();
    JobOrigin current = replacement.submission().origin();
    long recordCount =
        Objects.requireNonNull(replacement.execution().acceptance()).input().recordCount();
    boolean provenComplete =
        spec.inputVersion() != null || (spec.minRecords() > 0 && spec.minRecords() == recordCount);
    List<JobEntry> earlierJobs = Stream.concat(Stream.of(replaced), predecessors.stream()).toList();
    Reason refusal = provenComplete ? null : findLostParts(earlierJobs, replacement, null, losses);
    for (Map.Entry<String, String> entry : spec.getSideInputs().entrySet()) {
      String name = entry.getKey();
      String location = entry.getValue();
      SourceIdentity side = current.sideSources().get(name);
      FileSetDigest files = side == null ? null : side.listings().getFirst().digest();
      boolean otherStart = files != null && startsFromOtherResult(replaced, name, files);
      // The client has compared the files of its first offer with the result, and no later ones.
      FileSetDigest offered = current.offeredSideDigests().get(name);
      if (otherStart && isOutput(replaced, location)) {
        return describeOverwrite(replaced, name, location);
      } else if (otherStart
          && offered != null
          && !offered.matchesFiles(Objects.requireNonNull(files))
          && JobSpec.isEarlierResult(name)) {
        return new Reason(
            ErrorCode.INPUT_CHANGED,
            ("%s has changed since the submission, and may now be the result of job %d, which this"
                    + " job would discard; repeat the command")
                .formatted(location, replaced.id()));
      } else if (refusal == null) {
        refusal = findLostParts(earlierJobs, replacement, name, losses);
      }
    }
    return refusal;
  }

  private static boolean hasSideInput(JobEntry job, String name, String location) {
    return location.equals(job.submission().spec().getSideInputs().get(name));
  }

  private static boolean isOutput(JobEntry job, String location) {
    String output = job.submission().spec().output();
    return output != null && InputSelection.canSelect(location, output);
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

  private static Reason describeOverwrite(JobEntry replaced, String name, String location) {
    return new Reason(
        ErrorCode.INPUT_CHANGED,
        ("Job %d has overwritten its side input '%s', so a replacement would start from the result"
             + " that it discards. 'winnow result %1$d' downloads that result. To compute another,"
             + " set '%2$s' to a copy of the file that job %1$d read, or put that file back at %3$s"
             + " and run 'winnow delete %1$d'. Then repeat the command")
            .formatted(replaced.id(), name, location));
  }

  /** The location and the listed files of one {@code worker://} input. */
  private record WorkerInput(String location, SourceIdentity source) {}

  /** {@code sideName} is null for the main input. */
  private static @Nullable WorkerInput findWorkerInput(JobEntry job, @Nullable String sideName) {
    JobSpec spec = job.submission().spec();
    JobOrigin origin = job.submission().origin();
    String location = sideName == null ? spec.input() : spec.getSideInputs().get(sideName);
    SourceIdentity source =
        sideName == null ? origin.mainSource() : origin.sideSources().get(sideName);
    return location != null && source != null && location.startsWith(WorkerPartMode.SCHEME)
        ? new WorkerInput(location, source)
        : null;
  }

  /** Examines {@code earlierJobs}, the latest first, until one was accepted with the same parts. */
  private static @Nullable Reason findLostParts(
      List<JobEntry> earlierJobs,
      JobEntry replacement,
      @Nullable String sideName,
      PartLossTable losses) {
    WorkerInput current = findWorkerInput(replacement, sideName);
    for (JobEntry job : earlierJobs) {
      WorkerInput earlier = findWorkerInput(job, sideName);
      if (earlier == null || current == null) {
        continue;
      }
      if (earlier.source().partNameSum() == current.source().partNameSum()) {
        return null;
      }
      Reason refusal = compareParts(job, earlier, current, losses);
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }

  private static @Nullable Reason compareParts(
      JobEntry replaced, WorkerInput earlierInput, WorkerInput currentInput, PartLossTable losses) {
    SourceIdentity earlier = earlierInput.source();
    SourceIdentity current = currentInput.source();
    String location = currentInput.location();
    List<SourceIdentity.Listing> lostListings =
        earlier.listings().stream()
            .filter(listing -> losses.hasLostParts(listing, replaced))
            .toList();
    if (lostListings.size() < earlier.minCopyCount()) {
      return null;
    }
    Map<Integer, Long> earlierCounts = countPartNames(earlier);
    Map<Integer, Long> currentCounts = countPartNames(current);
    boolean namesKnown = !earlierCounts.isEmpty() && !currentCounts.isEmpty();
    String directory = getInputDirectory(location) + "/";
    String earlierDirectory = getInputDirectory(earlierInput.location()) + "/";
    // A separate directory without a common part needs no lost worker. In the same tree, a new
    // export cannot be distinguished from the remaining parts under new names.
    if (!directory.startsWith(earlierDirectory)
        && !earlierDirectory.startsWith(directory)
        && Collections.disjoint(earlierCounts.keySet(), currentCounts.keySet())) {
      return null;
    }
    Predicate<Integer> isMissing =
        hash -> currentCounts.getOrDefault(hash, 0L) < earlierCounts.getOrDefault(hash, 0L);
    return lostListings.stream()
        .filter(listing -> !namesKnown || listing.partNameHashes().stream().anyMatch(isMissing))
        .findFirst()
        .map(
            listing ->
                new Reason(
                    ErrorCode.INPUT_INCOMPLETE,
                    ("%s %s parts that job %d read from worker %s, which was removed or has lost a"
                         + " disk, so that job is not replaced. Restore them on any worker, pass"
                         + " the exact --min-records of a complete main input, or use a new request"
                         + " id")
                        .formatted(
                            location,
                            namesKnown ? "lacks" : "may lack",
                            replaced.id(),
                            listing.workerId())))
        .orElse(null);
  }

  /** Removes empty and "." segments, and all from the first glob on. The path is not local. */
  private static String getInputDirectory(String location) {
    return location.replaceAll("/\\.?(?=/|$)|/[^/]*[*?\\[{].*", "");
  }

  /** With {@link WorkerPartMode#DISTINCT}, the parts of several machines may have one hash. */
  private static Map<Integer, Long> countPartNames(SourceIdentity source) {
    return source.listings().stream()
        .flatMap(listing -> listing.partNameHashes().stream())
        .collect(Collectors.groupingBy(hash -> hash, Collectors.counting()));
  }
}
