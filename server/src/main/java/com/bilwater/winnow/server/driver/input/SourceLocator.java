package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.FileListing;
import com.bilwater.winnow.protocol.message.ListingDigest;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ListingBudget;
import com.bilwater.winnow.server.driver.cluster.ListingPurpose;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.JobStorage;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import com.bilwater.winnow.stores.listing.InputPattern;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds an input's files: on shared storage, on the workers' own disks, or at the client. */
public final class SourceLocator {
  private final DriverContext context;
  private final WorkerTable workers;
  private final JobStorage storage;
  private final TaskScheduler scheduler;
  private final String location;
  private final List<InputFile> clientFiles;
  private final @Nullable Long clientChangeTimeSum;
  private final boolean uploadForced;
  private final ListingPurpose purpose;
  private final ListingBudget budget;
  private final SourceAccess access;
  private ExportMarkers markers;
  private @Nullable MarkerIdentity clientMarker;
  private final Stage stage = new Stage("listing the input", Stage.Output.NONE);
  private @Nullable WorkerPartListing workerListing;
  private FileSelection selection;
  private @Nullable TableSnapshot table;

  /** Whether the caller has named the snapshot, which then is not logged for its location. */
  private final boolean snapshotNamed;

  /** Whether the entry that fixes the snapshot for later drivers is not committed yet. */
  private boolean snapshotPending;

  /** The files before {@link #prunePartitions}. */
  private @Nullable SourceSet listedSources;

  private @Nullable SourceSet sources;

  /** The result of {@link #findProvisionalSources}, until {@link #pollDiscardedCopies} ends it. */
  private @Nullable SourceSet provisionalSources;

  /** Whether a load may read copies that have not been found equal. */
  private boolean copiesUncompared;

  private @Nullable WorkerState clientFileWorker;
  private List<WorkerState> skippedWorkers = List.of();
  private @Nullable SourceIdentity workerPartIdentity;
  private String sha256 = "";
  private boolean provenComplete = true;
  private @Nullable Reason diskRefusal;

  /** Whether the listing may have the full size. */
  private boolean reserved;

  /** Whether the listing is known to require a reservation, and waits for one. */
  private boolean queued;

  /** Starts a search without an offer of the client. */
  public SourceLocator(
      DriverContext context,
      WorkerTable workers,
      JobStorage storage,
      TaskScheduler scheduler,
      String location,
      FileSelection selection,
      ListingPurpose purpose) {
    this(
        context, workers, storage, scheduler, location, selection, List.of(), null, false, purpose);
  }

  /**
   * Starts the search.
   *
   * @param clientFiles the files that the client offers to upload, or none
   */
  public SourceLocator(
      DriverContext context,
      WorkerTable workers,
      JobStorage storage,
      TaskScheduler scheduler,
      String location,
      FileSelection selection,
      List<InputFile> clientFiles,
      @Nullable Long clientChangeTimeSum,
      boolean uploadForced,
      ListingPurpose purpose) {
    this.context = context;
    this.workers = workers;
    this.storage = storage;
    this.scheduler = scheduler;
    this.location = location;
    this.clientFiles = clientFiles;
    if (selection.snapshotId() != null
        && (!clientFiles.isEmpty() || location.startsWith(WorkerPartMode.SCHEME))) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "--snapshot is %s, but %s is not a Delta or Iceberg table on shared storage"
              .formatted(selection.snapshotId(), location));
    }
    ListingDigest logged = context.loggedListings.get(location);
    snapshotNamed = selection.snapshotId() != null;
    this.selection = !snapshotNamed && logged != null ? logged.applySnapshot(selection) : selection;
    // A client that sees more files than it may offer sends only their sum.
    this.clientChangeTimeSum =
        clientFiles.isEmpty() && Objects.equals(clientChangeTimeSum, 0L)
            ? null
            : clientChangeTimeSum;
    this.uploadForced = uploadForced;
    this.purpose = purpose;
    budget = context.environment.getListingBudget();
    access = new SourceAccess(context, workers);
    markers = createMarkers(context);
    reserved = budget.tryReserve(context.lease, purpose);
    queued = !reserved && InputFile.getListingBytes(clientFiles) > InputPattern.SMALL_LISTING_BYTES;
    if (!queued) {
      startListing();
    }
  }

  private static ExportMarkers createMarkers(DriverContext context) {
    return new ExportMarkers(
        context.assignment.spec(),
        (markers, onCommit) ->
            context.commitEntry(
                new CatalogMessage.ConsumeMarkers(context.lease, markers), onCommit));
  }

  /** Records the marker of the client's files, which this listing does not look up again. */
  public void addClientMarker(@Nullable MarkerIdentity marker) {
    if (!clientFiles.isEmpty()) {
      markers.addClientMarker(marker);
      clientMarker = marker;
    }
  }

  /** Returns whether the finished listing has found a marker or a table's snapshot. */
  boolean isCommitted() {
    return table != null || !markers.listFingerprints().isEmpty();
  }

  private void startListing() {
    long maxListingBytes =
        reserved
            ? InputPattern.getMaxListingBytes(Runtime.getRuntime().maxMemory())
            : InputPattern.SMALL_LISTING_BYTES;
    // A client that offers files has seen the marker, and a reload is compared with its digest.
    JobSpec spec = context.assignment.spec();
    boolean markerListed =
        location.equals(spec.input()) && clientFiles.isEmpty() && purpose != ListingPurpose.RELOAD;
    TaskWork.ListInput work =
        new TaskWork.ListInput(
            location,
            maxListingBytes,
            markerListed ? MarkerRequirement.fromSpec(spec) : null,
            clientChangeTimeSum,
            purpose == ListingPurpose.RELOAD,
            location.startsWith(WorkerPartMode.SCHEME) ? FileSelection.ALL : selection,
            context.assignment.inputPolicy().earlierDiskHashes());
    if (location.startsWith(WorkerPartMode.SCHEME)) {
      markers = createMarkers(context);
      workerListing =
          new WorkerPartListing(context, workers, scheduler, stage, work, purpose, markers);
    } else if (!uploadForced || clientFiles.isEmpty()) {
      // A client's own files are usually visible to no worker, and their upload is the fallback.
      SourceAccess listingAccess = clientFiles.isEmpty() ? access : null;
      stage.tasks.add(
          new SourceTask(
              stage,
              new SourceTask.Source(0, List.of(), List.of(), null, listingAccess),
              _ -> work,
              null));
      if (purpose == ListingPurpose.RELOAD) {
        scheduler.submitInputRecovery(stage.tasks.getFirst());
      } else {
        scheduler.submitStage(stage);
      }
    }
  }

  Stage getStage() {
    return stage;
  }

  String getLocation() {
    return location;
  }

  /** Returns the selection, with the snapshot of a table once that is listed. */
  FileSelection getSelection() {
    return selection;
  }

  @Nullable TableSnapshot getTable() {
    return table;
  }

  /** Returns the finished listing, including the partitions that {@code --where} excludes. */
  SourceSet getListedSources() {
    return Objects.requireNonNull(listedSources);
  }

  /** Returns the worker that has shown that it sees the client's files, if one has. */
  @Nullable WorkerState getClientFileWorker() {
    return clientFileWorker;
  }

  SourceAccess getAccess() {
    return access;
  }

  /** Returns null unless the finished listing is that of parts on the workers' disks. */
  @Nullable SourceIdentity findWorkerPartIdentity() {
    return workerPartIdentity;
  }

  /** Returns the workers whose parts the finished listing may lack. */
  List<WorkerState> getSkippedWorkers() {
    return skippedWorkers;
  }

  /** Returns whether no skipped worker can hold other parts. */
  public boolean isProvenComplete() {
    return provenComplete;
  }

  /** Refuses an input without the exact record count if a changed disk may have had parts. */
  public void requireUnchangedDisks() {
    if (diskRefusal != null) {
      throw new WinnowException(diskRefusal);
    }
  }

  /** Returns whether the listing waits for the host's {@link ListingBudget}. */
  public boolean isQueued() {
    return queued;
  }

  /** Returns whether two finished listings of worker parts found the same ones. */
  public boolean hasSameParts(SourceLocator other) {
    return sha256.equals(other.sha256);
  }

  /** Returns the files once they are known. */
  public @Nullable SourceSet findSources() {
    if (sources != null || (queued && !restartWithReservation())) {
      return sources;
    }
    try {
      SourceSet listed = readListing();
      if (listed != null) {
        discardListing();
        shrinkReservation(listed.getFiles());
        sources = prunePartitions(listed);
      }
    } catch (WinnowException failure) {
      if (reserved || failure.getCode() != ErrorCode.INPUT_LIMIT_EXCEEDED) {
        throw failure;
      }
      discardListing();
      queued = true;
    }
    return sources;
  }

  /**
   * Like {@link #findSources}, but also returns {@code worker://} parts that are still being
   * compared or logged. The caller then calls {@link #pollDiscardedCopies} in each pass, and relies
   * on no outcome of reading them before {@link #isSettled} returns true.
   */
  @Nullable SourceSet findProvisionalSources() {
    if (findSources() != null || workerListing == null) {
      return sources;
    }
    SourceSet parts = workerListing.findUncomparedSources();
    if (parts != null) {
      copyListingState(workerListing);
      provisionalSources = prunePartitions(parts);
      copiesUncompared = !workerListing.isCompared();
    }
    return provisionalSources;
  }

  /**
   * Advances the comparison of provisional sources, and returns whether it has ended without some
   * of their copies.
   */
  public boolean pollDiscardedCopies() {
    if (provisionalSources != null && findSources() != null) {
      copiesUncompared = !provisionalSources.equals(sources);
      provisionalSources = null;
    }
    return provisionalSources == null && copiesUncompared;
  }

  /** Returns whether neither a comparison nor a log entry about the listing is pending. */
  public boolean isSettled() {
    return provisionalSources == null && !markers.isConsumptionPending();
  }

  /**
   * Returns whether a load of {@code groups} may start, because it reads each part from one copy.
   */
  boolean canLoad(List<List<SourceSet.FileRange>> groups) {
    return !copiesUncompared || SourceSet.canReadUncompared(groups);
  }

  /** Keeps a remote reader from continuing a part in another copy, which may differ. */
  List<SourceSet.FileRange> selectCopies(List<SourceSet.FileRange> ranges, WorkerState reader) {
    return copiesUncompared ? SourceSet.retainOneCopy(ranges, reader, skippedWorkers) : ranges;
  }

  /** Makes the next load use only the compared copies. */
  public void discardProvisionalSources() {
    copiesUncompared = false;
  }

  private void copyListingState(WorkerPartListing listing) {
    skippedWorkers = listing.getSkippedWorkers();
    workerPartIdentity = listing.getIdentity();
    provenComplete = listing.isProvenComplete();
    diskRefusal = listing.getDiskRefusal();
    sha256 = listing.getSha256();
  }

  /**
   * The listing of a table is pruned already, and its directories need not have the stored values.
   */
  private SourceSet prunePartitions(SourceSet listed) {
    listedSources = listed;
    return table != null || listed.parts().isEmpty()
        ? listed
        : new SourceSet(
            RowSelection.prunePartitions(location, listed.parts(), SourcePart::file, selection),
            listed.distinct(),
            listed.upload());
  }

  /**
   * Logs the snapshot and schema of a table that this listing has chosen, and returns whether that
   * is committed.
   */
  private boolean ensureSnapshotLogged() {
    if (table != null && (selection.snapshotId() == null || selection.schemaUnknown())) {
      selection = selection.withSnapshot(table.id());
      if (snapshotNamed) {
        return true;
      }
      ListingDigest digest = ListingDigest.ofSnapshot(table.id());
      context.loggedListings.put(location, digest);
      snapshotPending = true;
      context.commitEntry(
          new CatalogMessage.RecordListing(context.lease, location, digest),
          () -> snapshotPending = false);
    }
    return !snapshotPending;
  }

  /** Stops the listing's tasks, and frees their outputs. */
  void discardListing() {
    stage.tasks.forEach(scheduler::withdrawTask);
    stage.tasks.clear();
    if (workerListing != null) {
      workerListing.cancelRequests();
    }
    workerListing = null;
  }

  private void shrinkReservation(List<InputFile> files) {
    if (purpose == ListingPurpose.LOAD) {
      budget.shrinkReservation(context.lease, InputFile.getListingBytes(files));
    }
  }

  /** Returns false if the job must continue to wait. */
  private boolean restartWithReservation() {
    reserved = budget.tryReserve(context.lease, purpose);
    queued = !reserved;
    if (reserved) {
      startListing();
    } else {
      // The jobs ahead have their own timeouts.
      context.recordProgress();
      context.reportWait(
          ErrorCode.INPUT_LIMIT_EXCEEDED, "other jobs with many input files to finish loading");
    }
    return reserved;
  }

  private @Nullable SourceSet readListing() {
    if (workerListing != null) {
      SourceSet parts = workerListing.findSources();
      if (parts != null) {
        copyListingState(workerListing);
      }
      return parts;
    }
    if (!markers.ensureConsumed()) {
      return null;
    }
    if (!clientFiles.isEmpty() && stage.tasks.stream().anyMatch(Task::isInputUnresponsive)) {
      return createUpload();
    }
    if (!stage.checkFinished()) {
      return null;
    }
    List<InputFile> files = List.of();
    MarkerIdentity marker = clientMarker;
    if (!stage.tasks.isEmpty()) {
      FileListing listing = stage.tasks.getFirst().decodeSummary(FileListing.class);
      table = listing.table();
      if (!ensureSnapshotLogged()) {
        return null;
      }
      markers.addSharedMarker(listing.marker());
      if (!markers.ensureConsumed()) {
        return null;
      }

      files = listing.decompressFiles();
      marker = clientFiles.isEmpty() ? listing.marker() : marker;
    }
    if (!clientFiles.isEmpty()
        && !selectComparedFiles(clientFiles)
            .equals(selectComparedFiles(ChangeTimes.removeFromVersions(files)))) {
      return createUpload();
    }
    if (clientChangeTimeSum != null) {
      clientFileWorker = stage.tasks.getFirst().getOutputWorker();
    }
    return SourceSet.createShared(files, null).addChecksums(marker);
  }

  /** Omits the partitions that {@code --where} excludes, unless no file would remain. */
  private List<InputFile> selectComparedFiles(List<InputFile> files) {
    List<InputFile> selected =
        selection.conditions().isEmpty() || table != null
            ? List.of()
            : RowSelection.selectOfferedFiles(context.assignment.spec(), files);
    return selected.isEmpty() ? files : selected;
  }

  /** Returns whether an upload can replace a source that failed with {@code code}. */
  boolean canUploadAfter(ErrorCode code) {
    return !clientFiles.isEmpty() && SourceAccess.isAccessFailure(code);
  }

  SourceSet startUpload() {
    return prunePartitions(createUpload());
  }

  private SourceSet createUpload() {
    shrinkReservation(clientFiles);
    return SourceSet.createShared(
            clientFiles,
            new Upload(
                context,
                workers,
                storage,
                selectComparedFiles(clientFiles),
                purpose == ListingPurpose.LOAD))
        .addChecksums(clientMarker);
  }
}
