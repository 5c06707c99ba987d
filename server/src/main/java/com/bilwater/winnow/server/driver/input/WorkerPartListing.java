package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.ListingDigest;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ListingPurpose;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import com.bilwater.winnow.stores.listing.InputPattern;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the parts of an input on the workers' own disks: lists them, compares their copies, and
 * decides which workers need not answer.
 *
 * <p>A worker that has not answered may hold parts that no other has. It is skipped only with one
 * of these proofs that the input is complete:
 *
 * <ul>
 *   <li>An operator has removed it.
 *   <li>The other workers have every shard of a sealed input.
 *   <li>An earlier driver heard from it, and logged a listing with the same digest.
 *   <li>The input has exactly {@code min_records} records. That is known only after loading, so
 *       until then the skip is <em>unproven</em>; see {@link LoadPhase}.
 * </ul>
 *
 * <p>A silent worker's list may also come from an earlier driver's {@link RecordedLists}. {@link
 * ListingEvidence} decides whether the lists suffice.
 */
final class WorkerPartListing {
  /** A worker that is up gets at least this long for each step. */
  private static final long MIN_WAIT_MILLIS = 1000;

  /** The other holders of a skipped worker's parts load twice as much, which takes far longer. */
  private static final int COMPARISON_WAIT_FACTOR = 3;

  private static final int DEGRADED_WAIT_DIVISOR = 4;

  private final DriverContext context;
  private final WorkerTable workers;
  private final TaskScheduler scheduler;
  private final Stage stage;
  private final String location;
  private final MarkerRequirement requirement;
  private final ExportMarkers markers;
  private final ListingPurpose purpose;
  private final WorkerPartMode mode;
  private final WorkerPartTable table;
  private final ListingRequests requests;
  private final ListingEvidence evidence;
  private final Set<WorkerState> skippedWorkers = new LinkedHashSet<>();
  private final Set<String> unprovenWorkerIds = new TreeSet<>();
  private final Map<String, RecordedLists.WorkerList> recordedLists = new TreeMap<>();
  private long recordedListingBytes;
  private @Nullable CopyComparison comparison;
  private @Nullable SourceIdentity identity;
  private long stepStartMillis;

  /** Twice the time that half of the workers needed for the current step, once they have. */
  private long stepTimeoutMillis = Long.MAX_VALUE;

  private boolean listed;
  private boolean finished;
  private boolean logPending;

  /**
   * Waiting for an answering holder's checksums costs nothing while a load of {@link
   * #findUncomparedSources} runs. This is the time of that load's end, or 0 without such a load.
   */
  private long minComparisonMillis;

  /** Starts to run {@code work} on every worker; {@code stage} shows the comparison's progress. */
  WorkerPartListing(
      DriverContext context,
      WorkerTable workers,
      TaskScheduler scheduler,
      Stage stage,
      TaskWork.ListInput work,
      ListingPurpose purpose,
      ExportMarkers markers) {
    this.context = context;
    this.workers = workers;
    this.scheduler = scheduler;
    this.stage = stage;
    location = work.location();
    requirement =
        Objects.requireNonNullElse(work.requirement(), new MarkerRequirement(false, null));
    this.markers = markers;
    this.purpose = purpose;
    mode = WorkerPartMode.parseMode(context.assignment.spec().inputOptions());
    // A reload is compared with the digest of the accepted records instead.
    evidence =
        new ListingEvidence(
            location,
            purpose == ListingPurpose.RELOAD ? null : context.loggedListings.get(location));
    table = new WorkerPartTable(location, mode == WorkerPartMode.DISTINCT, work.maxListingBytes());
    requests = new ListingRequests(context, workers, work, this::addParts);
    stepStartMillis = context.getTimeMillis();
  }

  private void addParts(
      WorkerState worker,
      List<InputFile> files,
      @Nullable MarkerIdentity marker,
      List<String> linkTargets) {
    table.addFiles(worker, files);
    evidence.addList(worker.getInfo().id(), worker.getInfo().diskChanges(), files, linkTargets);
    markers.addWorkerMarker(worker.getInfo(), marker);
    if (!files.isEmpty()
        && (!worker.isHealthy() || sharesFailureDomainWithHost(worker.getInfo()))) {
      recordedListingBytes += InputFile.getListingBytes(files);
      if (recordedListingBytes <= RecordedLists.MAX_LISTING_BYTES) {
        recordedLists.put(
            worker.getInfo().id(), new RecordedLists.WorkerList(files, marker, linkTargets));
      }
    }
  }

  private boolean sharesFailureDomainWithHost(WorkerInfo worker) {
    WorkerInfo host = context.environment.getHost();
    return worker.machineId().equals(host.machineId())
        || (!host.rack().isEmpty() && worker.rack().equals(host.rack()));
  }

  /** Takes the lists of silent workers from an earlier driver, if the log confirms them. */
  private boolean addRecordedLists(List<PendingWorker> pendingWorkers) {
    RecordedLists recorded =
        scheduler.adoption.findPlan(
            RecordedLists.Name.class, new RecordedLists.Name(location), RecordedLists.class);
    if (recorded == null) {
      return false;
    }
    boolean added = false;
    for (PendingWorker pending : pendingWorkers) {
      WorkerState worker = pending.worker();
      RecordedLists.WorkerList list = recorded.listsByWorkerId().get(worker.getInfo().id());
      if (list != null
          && pending.failure() == null
          && !worker.isHealthy()
          && workers.isMember(worker)
          && !isProvenRedundant(worker)
          && evidence.isLoggedList(worker.getInfo().id(), list.files())) {
        requests.finishRequest(worker, list.files(), list.marker(), list.linkTargets());
        added = true;
      }
    }
    return added;
  }

  /** Ignores the workers that have not answered yet. */
  void cancelRequests() {
    requests.cancelRequests();
  }

  /** Returns the parts once every worker has answered or is skipped. */
  @Nullable SourceSet findSources() {
    listed = listed || finishListing();
    if (listed && !finished && finishComparison()) {
      finished = true;
      logDigest();
      if (purpose != ListingPurpose.RELOAD && !recordedLists.isEmpty()) {
        scheduler.adoption.publishPlan(
            RecordedLists.Name.class,
            new RecordedLists.Name(location),
            RecordedLists.class,
            new RecordedLists(recordedLists));
      }
    }
    return finished && !logPending ? table.getSources() : null;
  }

  /**
   * Returns the parts while their listing is being logged, or while their copies are being compared
   * unless a holder is faulty. {@link #findSources} may later return fewer copies.
   */
  @Nullable SourceSet findUncomparedSources() {
    if (finished) {
      return table.getSources();
    }
    if (comparison == null
        || comparison.findUncomparedWorkers().stream()
            .anyMatch(worker -> worker.isLost() || worker.isDegraded())) {
      return null;
    }
    minComparisonMillis = Long.MAX_VALUE;
    return table.getSources();
  }

  boolean isCompared() {
    return finished;
  }

  /** Records that the load of {@link #findUncomparedSources} only waits for the comparison. */
  void recordLoadEnd() {
    minComparisonMillis =
        Math.min(minComparisonMillis, 1 + context.getTimeMillis() - stepStartMillis);
  }

  private boolean finishListing() {
    table.checkLists();
    markers.requireUnconsumed();
    List<PendingWorker> pendingWorkers = requests.findPendingWorkers();
    if (pendingWorkers != null && addRecordedLists(pendingWorkers)) {
      pendingWorkers = requests.findPendingWorkers();
    }
    if (pendingWorkers == null || !skipWorkers(pendingWorkers, () -> true)) {
      return false;
    }
    requests.cancelRequests();
    SourceSet sources = table.getSources();
    if (purpose == ListingPurpose.RELOAD) {
      return true;
    }
    if (requirement.isMarkerRequired() && !evidence.isLogged(table.getSha256())) {
      markers.requireCompleteExport(table.isSingleFile());
    }
    if (sources.parts().isEmpty() && requirement.waiting() && requirement.inputVersion() == null) {
      throw SuccessMarker.createMissingParts(location);
    }
    checkEvidence();
    if (sources.parts().isEmpty()) {
      throw new WinnowException(
          ErrorCode.INPUT_NOT_FOUND,
          "No worker has a file at "
              + location
              + (skippedWorkers.isEmpty() ? "" : ", but " + getSkippedIds() + " did not answer"));
    }
    InputPattern.checkMergedFiles(
        location.substring(WorkerPartMode.SCHEME.length()), sources.getFiles(), sources.distinct());
    // The comparison may remove copies, which a repeated submission will still find.
    identity = identifyParts(sources.parts());
    if (mode != WorkerPartMode.COPIES) {
      comparison = new CopyComparison(scheduler, stage, sources);
      stepStartMillis = context.getTimeMillis();
      stepTimeoutMillis = Long.MAX_VALUE;
    }
    return true;
  }

  private SourceIdentity identifyParts(List<SourcePart> parts) {
    Map<String, FileSetDigest> digestsByWorkerId = new TreeMap<>();
    int minCopyCount = Integer.MAX_VALUE;
    for (SourcePart part : parts) {
      minCopyCount = Math.min(minCopyCount, part.holders().size());
      // The workers of one machine usually see the same file.
      Map<InputFile, FileSetDigest> digestsByFile = new HashMap<>();
      part.visitCopies(
          (holder, file) ->
              digestsByWorkerId.merge(
                  holder.getInfo().id(),
                  digestsByFile.computeIfAbsent(file, FileSetDigest::ofFile),
                  FileSetDigest::addFiles));
    }
    Set<String> skippedIds =
        skippedWorkers.stream()
            .map(worker -> worker.getInfo().id())
            .filter(workerId -> !digestsByWorkerId.containsKey(workerId))
            .collect(Collectors.toCollection(TreeSet::new));
    return new SourceIdentity(
        digestsByWorkerId.entrySet().stream()
            .map(entry -> new SourceIdentity.Listing(entry.getKey(), entry.getValue()))
            .toList(),
        false,
        minCopyCount,
        skippedIds);
  }

  /** Refuses an input that may lack parts, unless its record count can still prove it complete. */
  private void checkEvidence() {
    Reason contradiction = evidence.findContradiction(table.getSha256());
    if (contradiction != null) {
      throw new WinnowException(contradiction);
    }
    if (markers.hasAllShards() || (table.isSingleFile() && mode != WorkerPartMode.DISTINCT)) {
      return;
    }
    Set<String> workerIds = evidence.findUnprovenWorkerIds(table.getSha256());
    if (!workerIds.isEmpty() && !canProveByRecordCount()) {
      throw new WinnowException(evidence.describeUnprovenWorkers(workerIds));
    }
    unprovenWorkerIds.addAll(workerIds);
  }

  private boolean canProveByRecordCount() {
    return purpose == ListingPurpose.LOAD
        && requirement.inputVersion() == null
        && context.assignment.spec().minRecords() > 0
        && table.hasData();
  }

  private boolean finishComparison() {
    if (comparison == null) {
      return true;
    }
    List<Task> pendingTasks = comparison.findPendingTasks();
    List<PendingWorker> pendingWorkers =
        pendingTasks.stream()
            .map(task -> new PendingWorker(CopyComparison.getHolder(task), task.getFailure()))
            .toList();
    if (!skipWorkers(pendingWorkers, comparison::hasComparedCopies)) {
      return false;
    }
    pendingTasks.forEach(scheduler::withdrawTask);
    stage.tasks.clear();
    comparison.findUncomparedWorkers().forEach(table::removeCopies);
    return true;
  }

  /** Ends the current step if all {@code pendingWorkers}, which may repeat, can be skipped. */
  private boolean skipWorkers(List<PendingWorker> pendingWorkers, BooleanSupplier isRedundant) {
    Set<WorkerState> holders =
        pendingWorkers.stream()
            .map(PendingWorker::worker)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    long elapsedMillis = context.getTimeMillis() - stepStartMillis;
    if (stepTimeoutMillis == Long.MAX_VALUE
        && 2 * holders.size() <= workers.getRing().size()
        && 2 * pendingWorkers.size() <= Math.max(stage.tasks.size(), 2 * holders.size())) {
      stepTimeoutMillis =
          Math.max(MIN_WAIT_MILLIS, 2 * elapsedMillis)
              * (comparison == null ? 1 : COMPARISON_WAIT_FACTOR);
    }
    boolean skippable = true;
    for (PendingWorker pending : pendingWorkers) {
      if (!canSkipWorker(pending, elapsedMillis)) {
        reportPendingWorker(pending);
        skippable = false;
      }
    }
    if (!skippable) {
      return false;
    }
    if (!isRedundant.getAsBoolean()) {
      pendingWorkers.forEach(this::reportPendingWorker);
      return false;
    }
    skippedWorkers.addAll(holders);
    holders.stream()
        .filter(worker -> !isProvenRedundant(worker))
        .forEach(worker -> unprovenWorkerIds.add(worker.getInfo().id()));
    return true;
  }

  private boolean canSkipWorker(PendingWorker pending, long elapsedMillis) {
    WorkerState worker = pending.worker();
    Reason failure = pending.failure();
    if (failure != null
        && (!SourceAccess.isAccessFailure(failure.code())
            || (failure.code() == ErrorCode.INPUT_NOT_READY
                && requirement.inputVersion() != null))) {
      return false;
    }
    // The copies of a healthy worker are alternative sources, so it is awaited for a while.
    long degradedTimeoutMillis =
        comparison == null ? stepTimeoutMillis / DEGRADED_WAIT_DIVISOR : -1;
    boolean late =
        failure != null
            || elapsedMillis
                > (worker.isDegraded() && table.hasCopies()
                    ? degradedTimeoutMillis
                    : getTimeoutMillis(worker));
    if (isProvenRedundant(worker) || purpose == ListingPurpose.RELOAD) {
      return late || !(minComparisonMillis > 0 ? isAnswering(worker) : worker.isHealthy());
    }
    // Without any copies, a worker that is up most likely has parts of its own. But a degraded one
    // may hold the only other copy of a small input.
    boolean likelyRedundant = table.hasCopies() || (worker.isDegraded() && !table.isEmpty());
    return canProveByRecordCount()
        && (worker.isDown() || ((late || worker.isLost()) && likelyRedundant))
        && evidence.findContradiction(table.getSha256()) == null;
  }

  /** The load may itself wait for the core of a stuck checksum, so its extension is limited. */
  private long getTimeoutMillis(WorkerState worker) {
    if (comparison == null && !worker.isHealthy()) {
      return Math.max(MIN_WAIT_MILLIS, stepTimeoutMillis / 2);
    }
    return isAnswering(worker) && stepTimeoutMillis != Long.MAX_VALUE
        ? Math.clamp(
            minComparisonMillis, stepTimeoutMillis, COMPARISON_WAIT_FACTOR * stepTimeoutMillis)
        : stepTimeoutMillis;
  }

  private static boolean isAnswering(WorkerState worker) {
    return worker.isResponsive() && !worker.isDegraded();
  }

  private boolean isProvenRedundant(WorkerState worker) {
    return !workers.isMember(worker)
        || markers.hasAllShards()
        || evidence.isProvenByLog(worker.getInfo().id(), table.getSha256());
  }

  private void reportPendingWorker(PendingWorker pending) {
    WorkerState worker = pending.worker();
    if (pending.failure() != null) {
      throw new WinnowException(pending.failure());
    }
    if (!worker.isResponsive() || worker.isDegraded()) {
      String workerId = worker.getInfo().id();
      String remedy =
          requirement.inputVersion() == null
              ? "restart or remove it, or set --min-records to the exact record count to load"
                  + " without it"
              : "restart it, because the other workers lack a sealed shard";
      try {
        context.reportWait(
            ErrorCode.INPUT_INCOMPLETE,
            "worker %s to list its parts of %s; %s".formatted(workerId, location, remedy));
      } catch (WinnowException timeout) {
        // The job returns to its wait for input, whose deadline may be later.
        throw requirement.waiting()
            ? SuccessMarker.createNotReady(
                "the marker of worker %s, which does not answer; %s".formatted(workerId, remedy))
            : timeout;
      }
    }
  }

  /** The acceptance waits for the entry, whose events name the skipped and the removed workers. */
  private void logDigest() {
    Set<String> reportedIds = getSkippedIds();
    reportedIds.addAll(unprovenWorkerIds);
    ListingDigest digest =
        new ListingDigest(
            table.getSha256(), unprovenWorkerIds, reportedIds, true, evidence.getChecksums());
    if (purpose != ListingPurpose.RELOAD
        && !digest.equals(context.loggedListings.put(location, digest))) {
      logPending = true;
      context.commitEntry(
          new CatalogMessage.RecordListing(context.lease, location, digest),
          () -> logPending = false);
    }
  }

  private Set<String> getSkippedIds() {
    return new TreeSet<>(skippedWorkers.stream().map(worker -> worker.getInfo().id()).toList());
  }

  @Nullable SourceIdentity getIdentity() {
    return identity;
  }

  List<WorkerState> getSkippedWorkers() {
    return List.copyOf(skippedWorkers);
  }

  /** Returns whether no skipped worker can hold other parts. */
  boolean isProvenComplete() {
    return unprovenWorkerIds.isEmpty();
  }

  String getSha256() {
    return table.getSha256();
  }
}
