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
import com.bilwater.winnow.server.coordinator.catalog.RequestHistory.Input;
import com.bilwater.winnow.server.coordinator.catalog.RequestHistory.Output;
import com.bilwater.winnow.stores.listing.InputSelection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a job with the {@link RequestHistory} of its request id. Whatever has become of the
 * earlier jobs of that id, no job is accepted that
 *
 * <ol>
 *   <li>starts from a result of one of them, or
 *   <li>lacks a part that one of them read in the same directory tree from a worker that has lost
 *       it, unless a seal or the record count proves the input complete.
 * </ol>
 *
 * <p>See journal/resubmission.md.
 */
final class ReplacementChecks {
  private ReplacementChecks() {}

  /** Returns whether {@code job} has a result, or may still get one without its source. */
  static boolean isRetainedUntilAcceptance(JobEntry job) {
    return job.getPublishedResult() != null
        || (!job.isFinished() && job.getState() != JobState.LOADING);
  }

  /** Returns the refusal of {@code request} that is certain before any input is listed, or null. */
  static @Nullable Reason checkSubmission(JobEntry owner, SubmitRequest request) {
    RequestHistory history = RequestHistory.ofOwner(owner);
    Map<String, FileSetDigest> offers = digestSideOffers(request);
    for (Map.Entry<String, String> side : request.job().getSideInputs().entrySet()) {
      String name = side.getKey();
      String location = RequestHistory.normalizeLocation(side.getValue());
      FileSetDigest offer = offers.get(name);
      if (offer != null && hasAcceptedFiles(history, offer)) {
        continue;
      }
      for (Output output : history.outputs()) {
        if ((output.succeeded() && isExportedTo(output, location))
            || request.hasOverwritten(output.jobId(), name)) {
          return describeOverwrite(output, owner, name, location);
        }
      }
      if (request.sideInputResultJobId() == null
          && JobSpec.isEarlierResult(name)
          && !location.contains("://")
          && !history.outputs().isEmpty()) {
        return new Reason(
            ErrorCode.INVALID_PARAMETER,
            ("side_input_result_job_id is absent, but only the client can tell whether %s is the"
                    + " result of job %d or one of its earlier_results. Set it to the id of the job"
                    + " whose result that file is, or to \"\" if it is none of them")
                .formatted(location, owner.id()));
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

  /**
   * Returns why {@code job}, whose inputs are listed, must not be accepted, or null.
   *
   * @param owner has the request id before the acceptance; it may be the job itself
   */
  static @Nullable Reason checkAcceptance(JobEntry owner, JobEntry job, PartLossTable losses) {
    RequestHistory history = RequestHistory.ofOwner(owner);
    JobSpec spec = job.submission().spec();
    long recordCount = Objects.requireNonNull(job.execution().acceptance()).input().recordCount();
    boolean provenComplete =
        spec.inputVersion() != null || (spec.minRecords() > 0 && spec.minRecords() == recordCount);
    for (Input input : RequestHistory.listInputs(job)) {
      if (provenComplete && input.name().equals(SubmitRequest.MAIN_INPUT)) {
        continue;
      }
      Reason refusal =
          input.isOnWorkers()
              ? findLostParts(history, input, losses)
              : findOverwrite(history, input, owner, job);
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }

  private static @Nullable Reason findOverwrite(
      RequestHistory history, Input input, JobEntry owner, JobEntry job) {
    FileSetDigest files = input.source().listings().getFirst().digest();
    for (RequestHistory.RecoveredJob recovered : history.recoveredJobs()) {
      if (mayBeLostResult(history, recovered, input)) {
        return new Reason(
            ErrorCode.INPUT_CHANGED,
            ("Job %d or a replacement may have written a result that the recovered catalog lacks,"
                 + " and %s is not the file that it started from, so this job could start from that"
                 + " result. If that file is the result, keep it. If it is the correct '%s', use a"
                 + " new request id, or run 'winnow delete %d' and repeat the command")
                .formatted(recovered.jobId(), input.location(), input.name(), owner.id()));
      }
    }
    // The submission has checked the files of the first offer, and no later ones.
    FileSetDigest offer = job.submission().origin().offeredSideDigests().get(input.name());
    if (hasAcceptedFiles(history, files) || (offer != null && offer.matchesFiles(files))) {
      return null;
    }
    for (Output output : history.outputs()) {
      if (isExportedTo(output, input.location())) {
        return describeOverwrite(output, owner, input.name(), input.location());
      } else if (offer != null && JobSpec.isEarlierResult(input.name())) {
        return new Reason(
            ErrorCode.INPUT_CHANGED,
            ("%s has changed since the submission, and may now be the result of job %d, which this"
                    + " job would discard; repeat the command")
                .formatted(input.location(), output.jobId()));
      }
    }
    return null;
  }

  /**
   * Any local file may be a download of that result, unless the catalog proves it to be another.
   */
  private static boolean mayBeLostResult(
      RequestHistory history, RequestHistory.RecoveredJob job, Input input) {
    String output = job.location();
    if (!JobSpec.isEarlierResult(input.name())
        || (input.location().contains("://")
            && (output == null || !InputSelection.canSelect(input.location(), output)))) {
      return false;
    }
    // A batch renames such a file after a failure, which changes only its change time.
    long hashSum = input.source().listings().getFirst().digest().hashSum();
    return Stream.concat(job.offers().stream(), streamAcceptedFiles(history))
        .noneMatch(files -> files.hashSum() == hashSum);
  }

  /** The side files of an accepted job have passed these checks, so they are no such result. */
  private static boolean hasAcceptedFiles(RequestHistory history, FileSetDigest files) {
    return streamAcceptedFiles(history).anyMatch(files::matchesFiles);
  }

  private static Stream<FileSetDigest> streamAcceptedFiles(RequestHistory history) {
    return history.inputs().stream()
        .filter(input -> !input.isOnWorkers())
        .map(input -> input.source().listings().getFirst().digest());
  }

  private static boolean isExportedTo(Output output, String location) {
    return output.location() != null && InputSelection.canSelect(location, output.location());
  }

  private static Reason describeOverwrite(
      Output output, JobEntry owner, String name, String location) {
    return new Reason(
        ErrorCode.INPUT_CHANGED,
        ("Job %d has overwritten its side input '%s', so a replacement would start from the result"
                + " that it discards. 'winnow result %1$d' downloads that result. To compute"
                + " another, set '%2$s' to a copy of the correct file under a new name, or put that"
                + " file at %3$s and run 'winnow delete %4$d'. Then repeat the command%5$s")
            .formatted(
                output.jobId(),
                name,
                location,
                owner.id(),
                output.jobId() == owner.id() || location.contains("://")
                    ? ""
                    : ". If that result is deleted or lost, any Parquet file counts as equal to it,"
                        + " so the copy must be CSV"));
  }

  /** The latest job at the same location has already been compared with the jobs before it. */
  private static @Nullable Reason findLostParts(
      RequestHistory history, Input current, PartLossTable losses) {
    for (Input earlier : history.inputs()) {
      if (earlier.isOnWorkers() && earlier.name().equals(current.name())) {
        Reason refusal = compareParts(earlier, current, losses);
        if (refusal != null || earlier.hasSameLocation(current)) {
          return refusal;
        }
      }
    }
    return null;
  }

  private static @Nullable Reason compareParts(Input earlier, Input current, PartLossTable losses) {
    // A separate directory needs no lost worker. In the same tree, a new export cannot be
    // distinguished from the remaining parts under new names.
    if (!containsInput(earlier, current) && !containsInput(current, earlier)) {
      return null;
    }
    Map<String, SourceIdentity.Listing> currentListings = new HashMap<>();
    current
        .source()
        .listings()
        .forEach(listing -> currentListings.put(listing.workerId(), listing));
    Reason exposure = findExposedFiles(earlier, currentListings, losses);
    List<SourceIdentity.Listing> lostListings = listLostListings(earlier, currentListings, losses);
    if (exposure != null
        || lostListings.size() < earlier.source().minCopyCount()
        || earlier.source().partNameSum() == current.source().partNameSum()) {
      return exposure;
    }
    Map<Integer, Long> earlierCounts = countPartHashes(earlier);
    Map<Integer, Long> currentCounts = countPartHashes(current);
    boolean namesKnown = !earlierCounts.isEmpty() && !currentCounts.isEmpty();
    Map<String, Set<Integer>> hashesByWorkerId = new HashMap<>();
    Map<String, Set<Integer>> hashesByMachineId = new HashMap<>();
    for (SourceIdentity.Listing listing : current.source().listings()) {
      hashesByWorkerId.put(listing.workerId(), Set.copyOf(listing.partNameHashes()));
      if (listing.machineId() != null) {
        hashesByMachineId
            .computeIfAbsent(listing.machineId(), _ -> new HashSet<>())
            .addAll(listing.partNameHashes());
      }
    }
    int hashesPerPart = earlier.distinct() ? 2 : 1;
    for (SourceIdentity.Listing listing : lostListings) {
      List<Integer> hashes = listing.partNameHashes();
      Set<Integer> ownHashes = hashesByWorkerId.getOrDefault(listing.workerId(), Set.of());
      Set<Integer> machineHashes = hashesByMachineId.getOrDefault(listing.machineId(), Set.of());
      boolean complete = namesKnown;
      for (int index = 0; complete && index < hashes.size(); index += hashesPerPart) {
        // The name of a distinct part identifies it only on its own worker or machine.
        // Without that mode, a name identifies the one distinct part that had it.
        int hash = hashes.get(current.distinct() ? index + hashesPerPart - 1 : index);
        complete =
            ownHashes.contains(hashes.get(index))
                || machineHashes.contains(hashes.get(index))
                || currentCounts.getOrDefault(hash, 0L) >= earlierCounts.getOrDefault(hash, 0L);
      }
      if (!complete) {
        return new Reason(
            ErrorCode.INPUT_INCOMPLETE,
            ("%s %s parts that job %d of this request id read from worker %s, which was removed or"
                    + " has lost a disk. Restore them on any worker%s, pass the exact --min-records"
                    + " of a complete main input, or use a new request id")
                .formatted(
                    current.location(),
                    namesKnown && !earlier.distinct() ? "lacks" : "may lack",
                    earlier.jobId(),
                    listing.workerId(),
                    earlier.distinct() ? " with their modification times" : ""));
      }
    }
    return null;
  }

  private static @Nullable Reason findExposedFiles(
      Input earlier, Map<String, SourceIdentity.Listing> currentListings, PartLossTable losses) {
    for (SourceIdentity.Listing listing : earlier.source().listings()) {
      SourceIdentity.Listing current = currentListings.get(listing.workerId());
      String disk =
          current == null
              ? null
              : losses.findDiskWithExposedFiles(listing, earlier.startTime().wallMillis(), current);
      if (disk != null) {
        return new Reason(
            ErrorCode.INPUT_INCOMPLETE,
            ("Worker %s has lost the mount at %s, from which job %d of this request id read parts,"
                    + " and the files in their place may be older ones that it was hiding. Mount it"
                    + " again, pass the exact --min-records of a complete main input, or use a new"
                    + " request id")
                .formatted(listing.workerId(), disk, earlier.jobId()));
      }
    }
    return null;
  }

  /** Omits a worker whose files were also listed by one of its machine that has lost none. */
  private static List<SourceIdentity.Listing> listLostListings(
      Input earlier, Map<String, SourceIdentity.Listing> currentListings, PartLossTable losses) {
    record MachineFiles(@Nullable String machineId, FileSetDigest digest) {}
    List<SourceIdentity.Listing> lostListings = new ArrayList<>();
    Set<MachineFiles> intactFiles = new HashSet<>();
    for (SourceIdentity.Listing listing : earlier.source().listings()) {
      SourceIdentity.Listing current = currentListings.get(listing.workerId());
      if (losses.lacksLostParts(
          listing,
          earlier.startTime().wallMillis(),
          current == null ? Map.of() : current.partsByDisk())) {
        lostListings.add(listing);
      } else if (listing.machineId() != null) {
        intactFiles.add(new MachineFiles(listing.machineId(), listing.digest()));
      }
    }
    lostListings.removeIf(
        listing -> intactFiles.contains(new MachineFiles(listing.machineId(), listing.digest())));
    return lostListings;
  }

  /** Returns whether a directory of {@code inner} is at or below one of {@code outer}. */
  private static boolean containsInput(Input outer, Input inner) {
    NavigableSet<String> innerDirectories = listDirectories(inner);
    for (String directory : listDirectories(outer)) {
      if (Objects.requireNonNullElse(innerDirectories.ceiling(directory), "")
          .startsWith(directory)) {
        return true;
      }
    }
    return false;
  }

  /** Each directory ends with a slash. That of the location ends before its first glob. */
  private static NavigableSet<String> listDirectories(Input input) {
    Set<String> paths = new TreeSet<>(input.listPaths());
    paths.add(
        input
            .location()
            .substring(WorkerPartMode.SCHEME.length())
            .replaceFirst("(?s)/[^/]*[*?\\[{].*", ""));
    return paths.stream()
        .map(path -> path.endsWith("/") ? path : path + "/")
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** With {@link WorkerPartMode#DISTINCT}, the parts of several machines may have one hash. */
  private static Map<Integer, Long> countPartHashes(Input input) {
    return input.source().listings().stream()
        .flatMap(listing -> listing.partNameHashes().stream())
        .collect(Collectors.groupingBy(hash -> hash, Collectors.counting()));
  }
}
