package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DiskParts;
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
import com.bilwater.winnow.stores.local.LocalFileSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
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
 *       until then the skip is <em>unproven</em>; see {@link LoadPhase}. A count does not show that
 *       copies are equal, so this is no proof in the mode {@link WorkerPartMode#VERIFY}.
 * </ul>
 *
 * <p>A worker that answers is never skipped before its copies are compared, however busy it is.
 *
 * <p>A silent worker's list may also come from an earlier driver's {@link RecordedLists}. {@link
 * ListingEvidence} decides whether the lists suffice.
 */
final class WorkerPartListing {
  /** A worker that is up gets at least this long to list its parts. */
  private static final long MIN_WAIT_MILLIS = 1000;

  private static final int DEGRADED_WAIT_DIVISOR = 4;

  private final DriverContext context;
  private final WorkerTable workers;
  private final TaskScheduler scheduler;
  private final Stage stage;
  private final String location;
  private final MarkerRequirement requirement;
  private final ExportMarkers markers;
  private final ListingPurpose purpose;

  /** False for a side input, to which no input option, seal or record count applies. */
  private final boolean mainInput;

  private final WorkerPartMode mode;
  private final WorkerPartTable table;
  private final ListingRequests requests;
  private final ListingEvidence evidence;
  private final Set<WorkerState> skippedWorkers = new LinkedHashSet<>();
  private final Set<String> unprovenWorkerIds = new TreeSet<>();
  private final Map<String, RecordedLists.WorkerList> recordedLists = new TreeMap<>();
  private final Map<String, Map<String, DiskParts>> disksByWorkerId = new HashMap<>();
  private long recordedListingBytes;
  private @Nullable CopyComparison comparison;
  private @Nullable SourceIdentity identity;
  private final long startMillis;

  /** Whether {@code min_records} applies to this input. */
  private final boolean counted;

  private @Nullable Reason diskRefusal;

  /** Twice the time that half of the workers needed for their lists, once they have them. */
  private long timeoutMillis = Long.MAX_VALUE;

  private boolean listed;
  private boolean finished;
  private boolean logPending;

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
    JobSpec spec = context.assignment.spec();
    mainInput = location.equals(spec.input());
    mode = mainInput ? WorkerPartMode.parseMode(spec.inputOptions()) : WorkerPartMode.VERIFY;
    // A reload is compared with the digest of the accepted records instead.
    evidence =
        new ListingEvidence(
            location,
            purpose == ListingPurpose.RELOAD ? null : context.loggedListings.get(location));
    table = new WorkerPartTable(location, mode == WorkerPartMode.DISTINCT, work.maxListingBytes());
    requests = new ListingRequests(context, workers, work, this::addParts);
    startMillis = context.getTimeMillis();
    counted = mainInput && requirement.inputVersion() == null && spec.minRecords() > 0;
  }

  private void addParts(
      WorkerState worker,
      List<InputFile> files,
      @Nullable MarkerIdentity marker,
      List<String> linkTargets,
      Map<String, DiskParts> partsByDisk) {
    if (!partsByDisk.isEmpty()) {
      disksByWorkerId.put(worker.getInfo().id(), partsByDisk);
    }
    table.addFiles(worker, files, marker);
    evidence.addList(worker.getInfo().id(), worker.getInfo().diskChanges(), files, linkTargets);
    markers.addWorkerMarker(worker.getInfo(), marker);
    if (!files.isEmpty()
        && (!worker.isHealthy() || sharesFailureDomainWithHost(worker.getInfo()))) {
      recordedListingBytes += InputFile.getListingBytes(files);
      if (recordedListingBytes <= RecordedLists.MAX_LISTING_BYTES) {
        recordedLists.put(
            worker.getInfo().id(),
            new RecordedLists.WorkerList(files, marker, linkTargets, partsByDisk));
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
        requests.finishRequest(
            worker, list.files(), list.marker(), list.linkTargets(), list.partsByDisk());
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

    return table.getSources();
  }

  boolean isCompared() {
    return finished;
  }

  private boolean finishListing() {
    table.checkLists();
    if (isUnsealedWait() && context.loggedListings.containsKey(location)) {
      evidence.compareMarkers(markers.listFingerprints());
    }

    List<PendingWorker> pendingWorkers = requests.findPendingWorkers();
    if (pendingWorkers != null && addRecordedLists(pendingWorkers)) {
      pendingWorkers = requests.findPendingWorkers();
    }
    if (pendingWorkers == null) {
      return false;
    }
    long elapsedMillis = context.getTimeMillis() - startMillis;
    if (timeoutMillis == Long.MAX_VALUE && 2 * pendingWorkers.size() <= workers.getRing().size()) {
      timeoutMillis = Math.max(MIN_WAIT_MILLIS, 2 * elapsedMillis);
    }
    if (!skipWorkers(pendingWorkers, pending -> canSkipList(pending, elapsedMillis), () -> true)) {
      return false;
    }
    requests.cancelRequests();
    SourceSet sources = table.getSources();
    if (purpose == ListingPurpose.RELOAD) {
      return true;
    }

    if (mainInput) {
      markers.requireCompleteExport(table.isSingleFile(), evidence.isLogged(table.getSha256()));
    }
    if (sources.parts().isEmpty() && isUnsealedWait()) {
      throw SuccessMarker.createMissingParts(location);
    }
    if (!markers.ensureConsumed()) {
      return false;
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
      comparison = new CopyComparison(scheduler, stage, sources, requirement.awaitsSeal());
    }
    return true;
  }

  private boolean isUnsealedWait() {
    return requirement.waiting() && requirement.inputVersion() == null;
  }

  private SourceIdentity identifyParts(List<SourcePart> parts) {
    Map<String, FileSetDigest> digestsByWorkerId = new TreeMap<>();
    int minCopyCount = Integer.MAX_VALUE;
    Map<String, List<Integer>> nameHashesByWorkerId = new HashMap<>();
    Map<String, String> machineIdsByWorkerId = new HashMap<>();
    long partNameSum = 0;
    for (SourcePart part : parts) {
      for (long nameHash : hashPart(part.getFile(part.holders().getFirst()), mode)) {
        partNameSum += nameHash;
        if (parts.size() <= SourceIdentity.MAX_HASHED_PART_COUNT) {
          nameHashesByWorkerId
              .computeIfAbsent(part.holders().getFirst().getInfo().id(), _ -> new ArrayList<>())
              .add(Long.hashCode(nameHash));
        }
      }
      for (WorkerState holder : part.holders()) {
        WorkerInfo worker = holder.getInfo();
        machineIdsByWorkerId.put(worker.id(), worker.machineId());
      }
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
            .map(
                entry ->
                    new SourceIdentity.Listing(
                        entry.getKey(),
                        entry.getValue(),
                        evidence.listPaths(entry.getKey()),
                        nameHashesByWorkerId.getOrDefault(entry.getKey(), List.of()),
                        disksByWorkerId.getOrDefault(entry.getKey(), Map.of()),
                        machineIdsByWorkerId.get(entry.getKey())))
            .toList(),
        false,
        minCopyCount,
        skippedIds,
        0,
        partNameSum);
  }

  /**
   * Every machine may use the name of a distinct part, so that has a second hash with its size and
   * modification time. An empty file has no hash, because it may be the mount point of a lost part.
   */
  static List<Long> hashPart(InputFile file, WorkerPartMode mode) {
    if (file.sizeBytes() == 0) {
      return List.of();
    }
    long nameHash = MarkerIdentity.hashText(file.location());
    return mode == WorkerPartMode.DISTINCT
        ? List.of(nameHash, FileSetDigest.ofFile(LocalFileSource.removeInode(file)).hashSum())
        : List.of(nameHash);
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
    if (!workerIds.isEmpty()) {
      diskRefusal = evidence.describeUnprovenWorkers(workerIds);
      if (!counted || !table.hasData()) {
        throw new WinnowException(diskRefusal);
      }
    }
    unprovenWorkerIds.addAll(workerIds);
  }

  private boolean canSkipByRecordCount() {
    return counted
        && purpose == ListingPurpose.LOAD
        && mode != WorkerPartMode.VERIFY
        && table.hasData()
        && evidence.findContradiction(table.getSha256()) == null;
  }

  private boolean finishComparison() {
    if (comparison == null) {
      return true;
    }
    List<Task> pendingTasks = comparison.findPendingTasks();
    List<PendingWorker> pendingWorkers =
        pendingTasks.stream()
            .flatMap(
                task ->
                    task.getRequiredWorkers().stream()
                        .map(
                            holder ->
                                new PendingWorker(
                                    holder, task.getFailure(), task.isInputUnresponsive())))
            .toList();
    if (!skipWorkers(pendingWorkers, this::canSkipCopies, comparison::hasComparedCopies)) {
      return false;
    }
    pendingTasks.forEach(scheduler::withdrawTask);
    stage.tasks.clear();
    comparison.findUncomparedWorkers().forEach(table::removeCopies);
    return true;
  }

  /** Ends the current step if all {@code pendingWorkers}, which may repeat, can be skipped. */
  private boolean skipWorkers(
      List<PendingWorker> pendingWorkers,
      Predicate<PendingWorker> isSkippable,
      BooleanSupplier isRedundant) {
    boolean skippable = true;
    for (PendingWorker pending : pendingWorkers) {
      if (isRefusal(pending.failure()) || !isSkippable.test(pending)) {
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
    for (PendingWorker pending : pendingWorkers) {
      if (skippedWorkers.add(pending.worker()) && !isProvenRedundant(pending.worker())) {
        unprovenWorkerIds.add(pending.worker().getInfo().id());
      }
    }
    return true;
  }

  private boolean isRefusal(@Nullable Reason failure) {
    return failure != null
        && (!SourceAccess.isAccessFailure(failure.code())
            || (failure.code() == ErrorCode.INPUT_NOT_READY && requirement.inputVersion() != null));
  }

  private boolean canSkipList(PendingWorker pending, long elapsedMillis) {
    WorkerState worker = pending.worker();
    if (mode == WorkerPartMode.VERIFY && worker.isHealthy() && isComparisonRequired(pending)) {
      return false;
    }
    // The copies of a healthy worker are alternative sources, so it is awaited for a while.
    boolean late = pending.failure() != null || elapsedMillis > getTimeoutMillis(worker);
    if (isProvenRedundant(worker) || purpose == ListingPurpose.RELOAD) {
      return late || !worker.isHealthy();
    }
    // Without any copies, a worker that is up most likely has parts of its own. But a degraded one
    // may hold the only other copy of a small input.
    boolean likelyRedundant = table.hasCopies() || (worker.isDegraded() && !table.isEmpty());
    return (worker.isDown() || ((late || worker.isLost()) && likelyRedundant))
        && canSkipByRecordCount();
  }

  private long getTimeoutMillis(WorkerState worker) {
    if (worker.isDegraded() && table.hasCopies()) {
      return timeoutMillis / DEGRADED_WAIT_DIVISOR;
    }
    return worker.isHealthy() ? timeoutMillis : Math.max(MIN_WAIT_MILLIS, timeoutMillis / 2);
  }

  private boolean canSkipCopies(PendingWorker pending) {
    WorkerState worker = pending.worker();
    boolean answering =
        pending.failure() == null
            && !pending.inputUnresponsive()
            && (isComparisonRequired(pending)
                ? worker.isResponsive() && !worker.isDegraded()
                : worker.isHealthy());
    return !answering
        && (isProvenRedundant(worker)
            || purpose == ListingPurpose.RELOAD
            || canSkipByRecordCount());
  }

  /** Returns whether the worker can read copies that nothing else has compared. */
  private boolean isComparisonRequired(PendingWorker pending) {
    return pending.failure() == null
        && !pending.inputUnresponsive()
        && purpose != ListingPurpose.RELOAD
        && !isProvenByLog(pending.worker());
  }

  private boolean isProvenRedundant(WorkerState worker) {
    return !workers.isMember(worker) || markers.hasAllShards() || isProvenByLog(worker);
  }

  /** The copy of a new holder has yet to be compared with those of the logged ones. */
  private boolean isProvenByLog(WorkerState worker) {
    return evidence.isProvenByLog(worker.getInfo().id(), table.getSha256())
        && (mode != WorkerPartMode.VERIFY || evidence.hasOnlyLoggedHolders());
  }

  private void reportPendingWorker(PendingWorker pending) {
    WorkerState worker = pending.worker();
    if (pending.failure() != null) {
      throw listed
              && requirement.awaitsSeal()
              && SealVerifier.isPartChange(pending.failure().code())
          ? SuccessMarker.createChangingPart(location)
          : new WinnowException(pending.failure());
    }
    if (!worker.isResponsive() || worker.isDegraded()) {
      String workerId = worker.getInfo().id();
      String remedy =
          !mainInput
              ? "restart or remove it, or put that side input on shared storage"
              : requirement.inputVersion() == null
                  ? "restart or remove it. A job loads without it if the export is sealed, or if it"
                      + " has the exact --min-records and --worker-parts copies or distinct"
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
                table.getSha256(), unprovenWorkerIds, reportedIds, true, evidence.getChecksums())
            .withMarkers(isUnsealedWait() ? markers.listFingerprints() : Set.of());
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

  /** Returns the refusal that applies unless the record count is exact, or null. */
  @Nullable Reason getDiskRefusal() {
    return diskRefusal;
  }

  String getSha256() {
    return table.getSha256();
  }
}
