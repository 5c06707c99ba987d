package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.DiskParts;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.DriverMessage.ListedSources;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ListingDigest;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.coordinator.api.SourceComparison.Verdict;
import com.bilwater.winnow.server.coordinator.api.SourceComparison.WorkerReply;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.ExportLeaseTable;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.JobOrigin;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.server.coordinator.service.CoordinatorService;
import com.bilwater.winnow.server.node.CallFailures;
import com.bilwater.winnow.stores.listing.InputSelection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lets a submission attach to the job of an earlier one only if each input is unchanged or gone.
 * The client's offer decides if it has files, as it would for a new job; otherwise workers list the
 * input again. The objects that the job has exported must still be its result. See
 * journal/resubmission.md.
 */
final class AttachmentCheck {
  /** A shared input that this many workers cannot list is itself at fault. */
  private static final int MAX_TRIED_WORKERS = 8;

  /** Keeps repeated submissions from exhausting a job's driver attempts. */
  private static final int MAX_RESTARTED_ATTEMPT_COUNT = 5;

  private static final int MAX_CONCURRENT_CALLS = 32;
  private static final Duration LISTING_RESTART_DELAY = Duration.ofSeconds(1);
  private static final Duration LISTING_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration DRIVER_TIMEOUT = Duration.ofSeconds(3);
  static final Duration REPLY_TIMEOUT = Duration.ofSeconds(25);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Covers the delay of a worker's reply, which makes its files appear that much newer. */
  private static final long CHANGE_TIME_TOLERANCE_MILLIS = 1000;

  /** The reply to a retry whose check has outlasted the retry's timeout too. */
  static final Reason RUNNING_CHECK =
      new Reason(
          ErrorCode.CLUSTER_UNAVAILABLE,
          "The input of the job with this request id is still being listed; retry with the same"
              + " submission_id");

  /** What the check needs of one submission, without its lists of files. */
  record Attachment(
      long jobId,
      String submissionId,
      FileSetDigest mainOffer,
      UploadOffer.@Nullable Selection selectedOffer,
      Map<String, FileSetDigest> sideOffers,
      @Nullable Reason offerFailure,
      boolean filesWithheld,
      Set<String> overwrittenSideInputs,
      Set<String> absentInputs) {
    /** Returns empty if {@code request} has created {@code job}, or is a retry of that one. */
    static Optional<Attachment> find(SubmitRequest request, JobEntry job) {
      String submissionId = Objects.requireNonNull(request.submissionId());
      if (submissionId.equals(job.submission().origin().submissionId())) {
        return Optional.empty();
      }
      UploadOffer offer = Objects.requireNonNullElse(request.upload(), UploadOffer.EMPTY);
      Map<String, FileSetDigest> sideOffers = new HashMap<>();
      for (String name : request.job().getSideInputs().keySet()) {
        UploadOffer.SideOffer side = offer.getSideOffer(name);
        sideOffers.put(name, FileSetDigest.ofOffer(side.files(), side.changeTimeSum()));
      }
      // A replacement may have other conditions, whose files say nothing about those of the job.
      boolean sameConditions =
          RowSelection.parseUnsealedSelection(request.job())
              .equals(RowSelection.parseUnsealedSelection(job.submission().spec()));
      return Optional.of(
          new Attachment(
              job.id(),
              submissionId,
              FileSetDigest.ofOffer(offer.files(), offer.changeTimeSum()),
              sameConditions ? offer.selection() : null,
              sideOffers,
              offer.failure(),
              request.filesWithheld(),
              sideOffers.keySet().stream()
                  .filter(name -> request.hasOverwritten(job.id(), name))
                  .collect(Collectors.toSet()),
              Set.copyOf(request.absentInputs())));
    }

    FileSetDigest getOffer(String name) {
      return name.equals(SubmitRequest.MAIN_INPUT)
          ? mainOffer
          : sideOffers.getOrDefault(name, FileSetDigest.EMPTY);
    }
  }

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final CoordinatorService service;
  private final RpcClient<Message> workerClient;

  /** A retry joins its submission's check, so a listing may outlast the client's timeout. */
  private final Map<Attachment, CompletableFuture<Optional<Reason>>> pendingChecks =
      new ConcurrentHashMap<>();

  AttachmentCheck(CoordinatorService service, RpcClient<Message> workerClient) {
    this.service = service;
    this.workerClient = workerClient;
  }

  /**
   * Returns {@code INPUT_CHANGED}, {@code OUTPUT_CHANGED}, {@code CLUSTER_UNAVAILABLE} if that is
   * not decided within {@code timeout}, or empty if the inputs are the same.
   */
  Optional<Reason> waitForRefusal(Attachment attachment, Duration timeout) {
    if (!timeout.isPositive()) {
      return Optional.of(describePendingListing(attachment.jobId()));
    }
    Reason timeoutReason =
        pendingChecks.containsKey(attachment)
            ? RUNNING_CHECK
            : describePendingListing(attachment.jobId());
    CompletableFuture<Optional<Reason>> check =
        pendingChecks.computeIfAbsent(
            attachment,
            _ ->
                CompletableFuture.supplyAsync(
                    () -> findRefusal(attachment), runtime::startVirtualThread));
    var _ = check.whenComplete((_, _) -> pendingChecks.remove(attachment, check));
    return waitForValue(check, timeout).orElse(Optional.of(timeoutReason));
  }

  private static Reason describePendingListing(long jobId) {
    return new Reason(
        ErrorCode.CLUSTER_UNAVAILABLE,
        "The input of job %d is still being listed; retry with the same submission_id, or follow the job with 'winnow wait %d'"
            .formatted(jobId, jobId));
  }

  private Optional<Reason> findRefusal(Attachment attachment) {
    long startNanos = runtime.getTimeNanos();
    int firstEpoch = Integer.MAX_VALUE;
    do {
      JobEntry job =
          service
              .callLeader(
                  leader -> Optional.ofNullable(leader.getCatalog().findJob(attachment.jobId())))
              .orElse(null);
      if (job == null || (job.isFinished() && job.getState() != JobState.SUCCEEDED)) {
        return Optional.empty();
      }
      if (job.getState() != JobState.LOADING) {
        JobOrigin origin = job.submission().origin();
        return compareInputs(
                attachment, job, new ListedSources(origin.mainSource(), origin.sideSources()))
            .or(() -> checkExport(job));
      }
      WorkerProcess host = job.driver().host();
      firstEpoch = Math.min(firstEpoch, job.driver().epoch());
      if (host == null || job.driver().epoch() > firstEpoch || isCoveredByOffer(attachment, job)) {
        // A new driver lists the input after this submission, but at a logged snapshot.
        return compareLoggedSnapshots(job).map(refusal -> discardReplacement(job, refusal));
      }
      Message reply =
          callWorker(host, new DriverMessage.GetSources(job.getLease()), DRIVER_TIMEOUT);
      if (reply instanceof ListedSources sources && sources.mainSource() != null) {
        return compareInputs(attachment, job, sources)
            .or(() -> compareLoggedSnapshots(job))
            .map(refusal -> discardReplacement(job, refusal));
      }
      if (!(reply instanceof Message.Unreachable)
          && runtime.getTimeNanos() - startNanos > LISTING_RESTART_DELAY.toNanos()
          && job.driver().attemptCount() < MAX_RESTARTED_ATTEMPT_COUNT) {
        restartListing(job, host);
      } else {
        service.waitUntil(_ -> false, POLL_INTERVAL);
      }
    } while (runtime.getTimeNanos() - startNanos < REPLY_TIMEOUT.toNanos());
    return Optional.of(describePendingListing(attachment.jobId()));
  }

  /** Compares each table whose snapshot a driver has chosen with the snapshot of a new job. */
  private Optional<Reason> compareLoggedSnapshots(JobEntry job) {
    JobSpec spec = job.submission().spec();
    for (Map.Entry<String, ListingDigest> logged :
        job.execution().listingsByLocation().entrySet()) {
      String location = logged.getKey();
      if (logged.getValue().snapshotId() == null) {
        continue;
      }
      FileSelection selection =
          location.equals(spec.input()) ? spec.inputOptions().parseSelection() : FileSelection.ALL;
      List<Message> replies =
          digestSharedInput(location, logged.getValue().applySnapshot(selection));
      SourceComparison comparison =
          !replies.isEmpty() && replies.getLast() instanceof TaskMessage.InputDigest chosen
              ? compareSharedInput(
                  location,
                  selection,
                  SourceIdentity.ofSingleListing(chosen.digest(), false, chosen.schemaDigest()),
                  false)
              : SourceComparison.combineFailures(replies, false);
      Optional<Reason> refusal = describeRefusal(job, location, comparison);
      if (refusal.isPresent()) {
        return refusal;
      }
    }
    return Optional.empty();
  }

  /** Ends a pending replacement of a changed input, so that the client's retry creates another. */
  private Reason discardReplacement(JobEntry job, Reason refusal) {
    if (!job.isPendingReplacement() || refusal.code() != ErrorCode.INPUT_CHANGED) {
      return refusal;
    }
    Reason reason = new Reason(ErrorCode.INPUT_CHANGED, "The input changed during loading");
    // Unlike a cancellation, this has no effect on a job that has been accepted meanwhile.
    service.commitRecord(new CatalogRecord.EndReplacement(job.id(), reason));
    return describePendingListing(job.id());
  }

  /** Has a worker compare the objects of a succeeded export with the job's result. */
  private Optional<Reason> checkExport(JobEntry job) {
    String output = job.submission().spec().output();
    if (output == null || job.getState() != JobState.SUCCEEDED) {
      return Optional.empty();
    }
    Message request = new TaskMessage.CheckExport(ExportLeaseTable.describeExport(job, ""));
    Reason failure = new Reason(ErrorCode.CLUSTER_UNAVAILABLE, "no worker answers");
    for (WorkerEntry worker : sampleWorkers()) {
      Message reply = callWorker(worker.getProcess(), request, LISTING_TIMEOUT);
      if (reply instanceof Message.Ack) {
        return Optional.empty();
      } else if (reply instanceof Message.Failure(Reason reason)) {
        failure = reason;
        if (reason.code() == ErrorCode.OUTPUT_CHANGED) {
          return Optional.of(
              new Reason(
                  reason.code(),
                  "%s after job %d wrote it; download the result with 'winnow result %2$d', or run 'winnow delete %2$d' and repeat the command"
                      .formatted(reason.message(), job.id())));
        }
      }
    }
    return Optional.of(
        new Reason(
            failure.code() == ErrorCode.OUTPUT_NOT_ALLOWED
                ? failure.code()
                : ErrorCode.CLUSTER_UNAVAILABLE,
            "Cannot check that %s is still the result of job %d: %s"
                .formatted(output, job.id(), failure.message())));
  }

  /**
   * An unfinished listing may predate a change. Its driver has loaded nothing, so it is replaced.
   */
  private void restartListing(JobEntry job, WorkerProcess host) {
    service.commitChange(
        (leader, onApplied) ->
            leader.appendRecord(
                new CatalogRecord.AssignDriver(
                    new JobLease(job.id(), leader.getCatalog().getHistory().getNextEpoch(job)),
                    host,
                    "a repeated submission requires a new listing"),
                onApplied));
  }

  /** The catalog compares the offer of a LOADING job, and ends the job if its files differ. */
  private static boolean isCoveredByOffer(Attachment attachment, JobEntry job) {
    UploadOffer stored = job.execution().upload();
    return stored != null
        && !stored.files().isEmpty()
        && attachment.mainOffer().fileCount() > 0
        && job.submission().spec().getSideInputs().keySet().stream()
            .allMatch(
                name ->
                    !stored.getSideOffer(name).files().isEmpty()
                        && attachment.getOffer(name).fileCount() > 0);
  }

  private Optional<Reason> compareInputs(
      Attachment attachment, JobEntry job, ListedSources sources) {
    JobSpec spec = job.submission().spec();
    SourceComparison main =
        compareInput(attachment, job, SubmitRequest.MAIN_INPUT, spec.input(), sources.mainSource());
    Optional<Reason> refusal = describeRefusal(job, spec.input(), main);
    for (Map.Entry<String, String> side : spec.getSideInputs().entrySet()) {
      String location = side.getValue();
      SourceIdentity recorded = sources.sideSources().get(side.getKey());
      boolean unlisted = job.getState() == JobState.LOADING && recorded == null;
      boolean overwritten =
          job.getPublishedResult() != null
              && (attachment.overwrittenSideInputs().contains(side.getKey())
                  || selectsOnlyOutput(location, spec.output()));
      if (refusal.isEmpty() && !unlisted && !overwritten) {
        refusal =
            describeRefusal(
                job, location, compareInput(attachment, job, side.getKey(), location, recorded));
      }
    }
    return refusal;
  }

  private boolean selectsOnlyOutput(String location, @Nullable String output) {
    return location.equals(output)
        || (output != null
            && InputSelection.canSelect(location, output)
            && digestSharedInput(location, FileSelection.ALL).stream()
                .anyMatch(
                    reply ->
                        reply instanceof TaskMessage.InputDigest current
                            && current.digest().fileCount() == 1));
  }

  private SourceComparison compareInput(
      Attachment attachment,
      JobEntry job,
      String name,
      String location,
      @Nullable SourceIdentity recorded) {
    JobSpec spec = job.submission().spec();
    boolean main = name.equals(SubmitRequest.MAIN_INPUT);
    if (location.startsWith(WorkerPartMode.SCHEME)) {
      // Input options and seals do not apply to a side input.
      WorkerPartMode mode =
          main ? WorkerPartMode.parseMode(spec.inputOptions()) : WorkerPartMode.VERIFY;
      boolean sealed = main && spec.inputVersion() != null;
      return SourceComparison.compareWorkerParts(
          recorded,
          new SourceComparison.Declarations(
              mode == WorkerPartMode.DISTINCT,
              sealed,
              mode != WorkerPartMode.VERIFY && spec.minRecords() > 0),
          digestWorkerParts(job, location, recorded, sealed));
    }
    FileSetDigest offer = attachment.getOffer(name);
    FileSetDigest digest = recorded == null ? null : recorded.listings().getFirst().digest();
    FileSelection selection = main ? spec.inputOptions().parseSelection() : FileSelection.ALL;
    if (main
        && recorded != null
        && recorded.selectedDigest() != null
        && attachment.selectedOffer() != null) {
      return attachment.selectedOffer().fileCount() == 0
          ? compareSharedInput(location, selection, recorded, !location.contains("://"))
          : SourceComparison.compareFiles(
              recorded.selectedDigest(), FileSetDigest.ofSelection(attachment.selectedOffer()));
    }
    if (recorded != null
        && recorded.selectedDigest() != null
        && !matchesOffer(recorded.listings().getFirst().digest(), offer)) {
      // This offer has no selection, so a worker that sees the same files selects from them.
      List<Message> replies = digestSharedInput(location, selection);
      if (!replies.isEmpty()
          && replies.getLast() instanceof TaskMessage.InputDigest current
          && matchesOffer(current.digest(), offer)) {
        return SourceComparison.compareSharedListing(recorded, current);
      }
    }
    if (offer.fileCount() > 0) {
      return SourceComparison.compareFiles(digest, offer);
    } else if (digest != null && !matchesOffer(digest, offer)) {
      return SourceComparison.ofChange("the client's files have other change times");
    }
    boolean localPath = !location.contains("://");
    if ((recorded == null ? localPath : recorded.uploaded())
        && !attachment.absentInputs().contains(name)) {
      Reason failure = attachment.offerFailure();
      if (failure != null && failure.code() != ErrorCode.INPUT_NOT_FOUND) {
        return SourceComparison.classifyFailure(failure);
      } else if (attachment.filesWithheld()) {
        return SourceComparison.ofChange("the client has only a part of the job's inputs");
      }
    }
    return compareSharedInput(location, selection, recorded, localPath);
  }

  /** A client that sees more files than it may offer sends only their sum, which is 0 for none. */
  private static boolean matchesOffer(FileSetDigest digest, FileSetDigest offer) {
    return offer.fileCount() > 0
        ? digest.matchesFiles(offer)
        : Objects.equals(offer.changeTimeSum(), 0L) || digest.matchesChangeTimes(offer);
  }

  private SourceComparison compareSharedInput(
      String location,
      FileSelection selection,
      @Nullable SourceIdentity recorded,
      boolean localPath) {
    List<Message> replies = digestSharedInput(location, selection);
    if (!replies.isEmpty() && replies.getLast() instanceof TaskMessage.InputDigest current) {
      return SourceComparison.compareSharedListing(recorded, current);
    }
    SourceComparison comparison = SourceComparison.combineFailures(replies, localPath);
    // A fixed snapshot is immutable, so one that can no longer be listed was dropped or has
    // expired.
    boolean fixed = selection.snapshotId() != null || location.endsWith(".metadata.json");
    return fixed && comparison.verdict() == Verdict.CHANGED ? SourceComparison.GONE : comparison;
  }

  /** Returns the replies of some workers, up to the first digest. */
  private List<Message> digestSharedInput(String location, FileSelection selection) {
    List<Message> replies = new ArrayList<>();
    Message request = new TaskMessage.DigestInput(location, false, selection, Set.of());
    for (WorkerEntry worker : sampleWorkers()) {
      // The listing of a long history may outlast any fixed timeout.
      Duration timeout = LISTING_TIMEOUT.multipliedBy(1L << replies.size());
      replies.add(callWorker(worker.getProcess(), request, timeout));
      if (replies.getLast() instanceof TaskMessage.InputDigest) {
        break;
      }
    }
    return replies;
  }

  private List<WorkerReply> digestWorkerParts(
      JobEntry job, String location, @Nullable SourceIdentity recorded, boolean sealed) {
    List<WorkerEntry> workers = listWorkers();
    long startMillis = job.submission().getStartTime().wallMillis();
    Map<String, SourceIdentity.Listing> lostListingsByWorkerId =
        service.callLeader(
            leader ->
                Optional.ofNullable(recorded).stream()
                    .flatMap(source -> source.listings().stream())
                    .filter(
                        listing ->
                            leader.getCatalog().getPartLosses().hasLostParts(listing, startMillis))
                    .collect(
                        Collectors.toMap(SourceIdentity.Listing::workerId, listing -> listing)));
    boolean partKeysRequired =
        !lostListingsByWorkerId.isEmpty()
            || (recorded != null && !recorded.skippedWorkerIds().isEmpty());
    JobEntry.Acceptance acceptance = job.execution().acceptance();
    long listingMillis =
        Math.min(
            startMillis + CHANGE_TIME_TOLERANCE_MILLIS,
            acceptance == null ? Long.MAX_VALUE : acceptance.time().wallMillis());
    return ConcurrentCalls.mapElements(
        workers,
        MAX_CONCURRENT_CALLS,
        worker -> {
          SourceIdentity.Listing lostListing = lostListingsByWorkerId.get(worker.getId());
          Set<String> disks = lostListing == null ? Set.of() : lostListing.partsByDisk().keySet();
          Message reply =
              callWorker(
                  worker.getProcess(),
                  new TaskMessage.DigestInput(location, partKeysRequired, FileSelection.ALL, disks),
                  LISTING_TIMEOUT);
          Map<String, DiskParts> currentDisks =
              reply instanceof TaskMessage.InputDigest current ? current.partsByDisk() : Map.of();
          return new WorkerReply(
              worker.getId(),
              worker.getInfo().machineId(),
              worker.down() && sealed,
              lostListing != null
                  && service.callLeader(
                      leader ->
                          leader
                              .getCatalog()
                              .getPartLosses()
                              .explainsMissingParts(lostListing, startMillis, currentDisks)),
              reply instanceof TaskMessage.InputDigest digest
                  && runtime.getWallTimeMillis() - digest.ageMillis() > listingMillis,
              reply);
        });
  }

  private List<WorkerEntry> sampleWorkers() {
    List<WorkerEntry> workers = new ArrayList<>(listWorkers());
    workers.removeIf(WorkerEntry::down);
    Collections.shuffle(workers, runtime.getRandom());
    return workers.subList(0, Math.min(workers.size(), MAX_TRIED_WORKERS));
  }

  private List<WorkerEntry> listWorkers() {
    return service.callLeader(
        leader ->
            leader.getCatalog().getWorkers().getEntries().stream()
                .filter(worker -> worker.getState() != WorkerInfo.State.REMOVED)
                .toList());
  }

  /** Abandons the call once the process is declared down. */
  private Message callWorker(WorkerProcess process, Message request, Duration timeout) {
    WorkerEntry worker = findLiveWorker(process);
    if (worker == null) {
      return new Message.Unreachable(false);
    }
    WorkerInfo info = worker.getInfo();
    CompletableFuture<Message> call =
        workerClient.callAsync(
            info.address(), Message.ForProcess.wrapRequest(info, request), timeout);
    CompletableFuture<Message> reply = call.exceptionally(CallFailures::convertFailure);
    try {
      Optional<Message> message;
      do {
        message = waitForValue(reply, POLL_INTERVAL);
      } while (message.isEmpty() && findLiveWorker(process) != null);
      return message.orElse(new Message.Unreachable(true));
    } finally {
      call.cancel(true);
    }
  }

  private @Nullable WorkerEntry findLiveWorker(WorkerProcess process) {
    return service
        .callLeader(
            leader -> Optional.ofNullable(leader.getCatalog().getWorkers().findLiveWorker(process)))
        .orElse(null);
  }

  private <T> Optional<T> waitForValue(CompletableFuture<T> future, Duration timeout) {
    try {
      return Optional.of(runtime.awaitResult(future, timeout));
    } catch (TimeoutException _) {
      return Optional.empty();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, "The request was interrupted", e);
    }
  }

  private static Optional<Reason> describeRefusal(
      JobEntry job, String location, SourceComparison listed) {
    SourceComparison comparison =
        listed.verdict() == Verdict.GONE
                && job.submission().origin().history().hasRecoveredReplacement(job.id())
            ? SourceComparison.ofChange(
                "it is gone, and a replacement that the recovery of the catalog has ended may have"
                    + " read a newer one, so keep that job's output")
            : listed;
    boolean changed = comparison.verdict() == Verdict.CHANGED;
    if (!changed && comparison.verdict() != Verdict.UNKNOWN) {
      return Optional.empty();
    }
    return Optional.of(
        new Reason(
            changed ? ErrorCode.INPUT_CHANGED : ErrorCode.CLUSTER_UNAVAILABLE,
            "Request id '%s' belongs to job %d, but %s %s the input that it read: %s. %s. %s"
                .formatted(
                    job.submission().requestId(),
                    job.id(),
                    location,
                    changed ? "does not match" : "cannot be compared with",
                    comparison.detail(),
                    changed
                        ? "Pass --retry-failed to replace that job, or use a new request id"
                        : "Restore access to the input, or restart or remove that worker",
                    job.getPublishedResult() == null
                        ? "'winnow wait %d' follows that job".formatted(job.id())
                        : "'winnow result %d' still downloads its result".formatted(job.id()))));
  }
}
