package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.statistics.InputStatisticsCollector;
import com.bilwater.winnow.core.statistics.SideTableCollector;
import com.bilwater.winnow.core.statistics.SketchOptions;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.server.driver.cluster.ListingPurpose;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.commit.DiskRelease;
import com.bilwater.winnow.server.driver.commit.DiskReservation;
import com.bilwater.winnow.server.driver.input.LoadBalance;
import com.bilwater.winnow.server.driver.input.SealComparison;
import com.bilwater.winnow.server.driver.input.SealVerifier;
import com.bilwater.winnow.server.driver.input.SourceIdentifier;
import com.bilwater.winnow.server.driver.input.SourceLoader;
import com.bilwater.winnow.server.driver.input.SourceLocator;
import com.bilwater.winnow.server.driver.input.Upload;
import com.bilwater.winnow.server.driver.input.WidthPolicy;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Loads the input, plans the job, and commits its acceptance. */
public final class LoadPhase implements Phase {
  private final JobServices job;
  private final Algorithm algorithm;
  private final JobSpec spec;
  private final UploadOffer offer;
  private final DiskRelease diskRelease;

  /** The disk space that must be reserved before loading starts. */
  private long minDiskBytes;

  /** The planned result of a discarded load, or 0. */
  private long resultBytes;

  private SourceLoader mainLoader;

  /** The loader of the input to which a failure of {@link #advanceLoad} refers. */
  private SourceLoader activeLoader;

  private LoadCapacity capacity;
  private SourceIdentifier identifier;
  private final Map<String, SourceLoader> sideLoaders = new LinkedHashMap<>();

  /** The second listing, which waits for the workers that the first one skipped without a proof. */
  private @Nullable SourceLocator completeLocator;

  private @Nullable Stage loadStage;
  private @Nullable LoadBalance balance;
  private @Nullable InputStatisticsCollector collector;
  private final Map<String, SideTableCollector> sideCollectors = new HashMap<>();
  private @Nullable Acceptance acceptance;
  private @Nullable DiskReservation reservation;
  private @Nullable Phase computePhase;
  private boolean loadAdmitted;

  /** The blocks of a load for fewer machines, which occupy the next load's share for buffers. */
  private List<Block> discardedBlocks = List.of();

  /** A failure that awaits {@link SourceLocator#isSettled}. A later pass may not repeat it. */
  private @Nullable WinnowException deferredFailure;

  /** Once set, it refuses the job or returns it to its wait. */
  private @Nullable SealComparison sealComparison;

  public LoadPhase(JobServices job, Algorithm algorithm, UploadOffer offer) {
    this.job = job;
    this.algorithm = algorithm;
    this.offer = offer;
    spec = job.context.assignment.spec();
    diskRelease = new DiskRelease(job.context);
    algorithm.validateSpec(spec);
    job.storage.inventory.retainAdoptable(Set.of());
    startListing(null);
  }

  private static Supplier<Phase> createFactory(
      JobServices job, Algorithm algorithm, UploadOffer offer) {
    return () -> new LoadPhase(job, algorithm, offer);
  }

  /**
   * Discards what has been loaded, and starts from {@code finishedLocator} or from a new listing.
   */
  private void resetLoad(@Nullable SourceLocator finishedLocator) {
    job.storage.inventory.retainOnly(Set.of());
    startListing(finishedLocator);
  }

  private void startListing(@Nullable SourceLocator finishedLocator) {
    mainLoader =
        new SourceLoader(
            job.context,
            job.workers,
            job.scheduler,
            job.lineage,
            algorithm.getInputShape(),
            finishedLocator != null
                ? finishedLocator
                : new SourceLocator(
                    job.context,
                    job.workers,
                    job.storage,
                    job.scheduler,
                    spec.input(),
                    job.context.assignment.inputPolicy().parseSelection(spec),
                    offer.files(),
                    offer.getRequiredChangeTimeSum(),
                    offer.forced(),
                    ListingPurpose.LOAD),
            null,
            null);
    activeLoader = mainLoader;
    mainLoader.getLocator().addClientMarker(offer.marker());
    capacity = new LoadCapacity(job, mainLoader);
    identifier = new SourceIdentifier(offer);
    sideLoaders.clear();
    completeLocator = null;
    loadStage = null;
    balance = null;
    acceptance = null;
    reservation = null;
    loadAdmitted = false;
    deferredFailure = null;
    job.context.requestAdvance();
  }

  /** Returns the uploads that the job still reads from. */
  public List<Upload> getActiveUploads() {
    boolean accepted = computePhase != null && job.commits.isEmpty();
    return loadAdmitted && !accepted ? getUploads() : List.of();
  }

  public DriverMessage.ListedSources getSources() {
    return identifier.getSources();
  }

  private List<SourceLoader> listLoaders() {
    return Stream.concat(Stream.of(mainLoader), sideLoaders.values().stream()).toList();
  }

  private List<Upload> getUploads() {
    return listLoaders().stream().map(SourceLoader::getUpload).filter(Objects::nonNull).toList();
  }

  @Override
  public Phase advancePhase() {
    if (!pollDiscardedBlocksDeleted()) {
      return this;
    }
    getActiveUploads().forEach(Upload::refreshChunks);
    if (sealComparison != null) {
      sealComparison.throwIfFinished();
      return this;
    }
    reduceMachineCountIfStalled();
    if (acceptance == null) {
      advanceCopyComparison();
      boolean preparing = loadStage == null;
      Stage loaded = advanceLoad();
      if (sealComparison != null) {
        return this;
      }
      if (preparing && !HeapQueuePhase.tryReserve(job, estimateHeapDemand())) {
        return new HeapQueuePhase(job, estimateHeapDemand(), createFactory(job, algorithm, offer));
      }
      capacity.updateCap(loadStage);
      if (loaded == null) {
        capacity.checkCap();
        capacity.checkDiskSpace();
        return this;
      }
      if (!isProvenComplete() && !confirmListing()) {
        return this;
      }
      capacity.fitMachineCountToBlocks();
      acceptance =
          new Acceptance(
              job,
              algorithm,
              loaded,
              listLoaders(),
              getSources(),
              Objects.requireNonNull(collector),
              sideCollectors.entrySet().stream()
                  .collect(
                      Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().getTable())),
              capacity.getMachineCount());
      reservation = null;
    }
    if (reservation == null) {
      if (!acceptance.ensurePlanned()) {
        reloadIfMachinesReturned(acceptance);
        return this;
      }
      HeapDemand demand =
          estimateHeapDemand()
              .withRounds(acceptance.getLimits(), mainLoader.getSources().countBytes());
      if (HeapQueuePhase.requiresOtherHost(job, demand)) {
        return new HeapQueuePhase(job, demand, createFactory(job, algorithm, offer));
      }
      long plannedBytes = acceptance.getPlannedDiskBytes();
      reservation =
          new DiskReservation(
              job.context,
              job.workers,
              plannedBytes,
              plannedBytes,
              acceptance.getPlannedResultBytes(),
              acceptance.countLoadedBytes());
    }
    if (computePhase == null) {
      DiskReservation planned = Objects.requireNonNull(reservation);
      if (planned.isQueued()) {
        job.context.logEvent("discards its input until its planned disk space is free");
        minDiskBytes = acceptance.getPlannedDiskBytes();
        resultBytes = acceptance.getPlannedResultBytes();
        resetLoad(null);
        return this;
      }
      if (!planned.ensureGranted()) {
        return this;
      }
      // The plan is final from here on, and the copies of an upload may need a larger share.
      if (mainLoader.getUpload() != null
          && job.context.assignment.maxInputFraction() < 1
          && !acceptance.ensureDurable()) {
        capacity.checkCap();
        return this;
      }
      computePhase = acceptance.createComputePhase(algorithm, !getUploads().isEmpty());
      job.commits.addCommit(acceptance);
    }
    // Uploaded chunks use part of the cap, so the rounds wait until they are gone.
    List<Upload> uploads = getUploads();
    if (!uploads.isEmpty()
        && !(job.commits.isEmpty() && uploads.stream().allMatch(Upload::deleteChunks))) {
      if (!job.commits.isEmpty()) {
        capacity.checkCap();
      }
      return this;
    }
    capacity.chargeUndeletedChunks();
    return computePhase;
  }

  private void advanceCopyComparison() {
    // A load that has started reads each part from one copy, and so needs no second checksum.
    if (mainLoader.getLocator().pollDiscardedCopies() && loadStage == null) {
      discardUncomparedCopies();
    }
  }

  private void reduceMachineCountIfStalled() {
    if (computePhase == null && capacity.reduceMachineCountIfStalled(loadStage)) {
      acceptance = null;
      if (mainLoader.getUpload() == null) {
        // A successor would take the larger buffer limit of the running attempts for proven.
        discardLoadStage();
      }
    }
  }

  private void reloadIfMachinesReturned(Acceptance unplanned) {
    if (unplanned.isReloadRequired() && capacity.haveMachinesReturned()) {
      job.context.logEvent("loads again for the machines that have returned");
      discardedBlocks = List.copyOf(job.storage.blocks.getBlocks());
      resetLoad(null);
    }
  }

  /** Returns whether every responsive worker has deleted the {@link #discardedBlocks}. */
  private boolean pollDiscardedBlocksDeleted() {
    if (discardedBlocks.stream()
        .flatMap(block -> block.listWorkers().stream())
        .noneMatch(WorkerState::isResponsive)) {
      discardedBlocks = List.of();
    }
    return discardedBlocks.isEmpty();
  }

  /** Grows with each step that prepares the load. */
  private HeapDemand estimateHeapDemand() {
    List<SourceLoader> loaders = listLoaders();
    HeapDemand demand =
        new HeapDemand(
            spec.listInputLocations().size() * mainLoader.getColumnBytes(),
            0,
            loaders.stream()
                .filter(SourceLoader::isListed)
                .mapToLong(loader -> loader.getSources().parts().size())
                .sum(),
            loaders.stream().mapToLong(SourceLoader::getTaskCount).sum(),
            0,
            0);
    if (mainLoader.getTaskCount() == 0) {
      return demand;
    }
    int slotCount =
        Math.min(
            mainLoader.getMaxSlotCount(),
            WidthPolicy.getMaxSlotCount(job.workers.getRing().size()));
    return demand.withRounds(
        job.workers.getClusterLimits().withMaxSlotCount(slotCount),
        mainLoader.getSources().countBytes());
  }

  /** Returns whether the skipped workers have no other parts, and resets the load if they do. */
  private boolean confirmListing() {
    if (completeLocator == null) {
      completeLocator =
          new SourceLocator(
              job.context,
              job.workers,
              job.storage,
              job.scheduler,
              spec.input(),
              job.context.assignment.inputPolicy().parseSelection(spec),
              ListingPurpose.LOAD_COMPLETE);
    }
    if (completeLocator.findSources() == null) {
      return false;
    }
    if (!completeLocator.hasSameParts(mainLoader.getLocator())) {
      job.context.logEvent("loads again with the parts of the skipped workers");
      resetLoad(completeLocator);
      return false;
    }
    completeLocator.requireUnchangedDisks();
    return true;
  }

  /** Returns whether the loaded input is complete even if its listing skipped workers. */
  private boolean isProvenComplete() {
    return mainLoader.getLocator().isProvenComplete()
        || Objects.requireNonNull(collector).getStatistics(0).countSourceRows()
            == spec.minRecords();
  }

  /** Returns the load stage once it has finished. */
  private @Nullable Stage advanceLoad() {
    if (deferredFailure != null) {
      handleLoadFailure(deferredFailure);
      return null;
    }
    activeLoader = mainLoader;
    try {
      boolean prepared = loadStage == null && mainLoader.prepareLoad();
      boolean ready = admitLoad() && prepared && prepareSideInputs();
      identifier.addListings(mainLoader, sideLoaders);
      if (ready) {
        startLoad();
      }
      if (balance != null) {
        balance.markOverloadedWorkers();
      }
      return loadStage != null
              && checkLoadFinished(loadStage)
              && mainLoader.getLocator().isSettled()
              && listLoaders().stream().allMatch(loader -> activateLoader(loader).confirmLoad())
          ? loadStage
          : null;
    } catch (WinnowException failure) {
      handleLoadFailure(failure);
      return null;
    }
  }

  private void handleLoadFailure(WinnowException failure) {
    if (!mainLoader.getLocator().isSettled()) {
      // Copies that differ, or a consumed marker, are the cause to report.
      deferredFailure = failure;
      return;
    }
    deferredFailure = null;
    if (mainLoader.getLocator().pollDiscardedCopies()) {
      discardUncomparedCopies();
      return;
    }
    ErrorCode code = failure.getCode();
    if (!activeLoader.switchToUpload(code)
        && !activeLoader.switchToComparison(code)
        && !activeLoader.switchToConsecutiveParts(code)) {
      startSealComparisonOrThrow(failure);
    }
    discardLoadStage();
  }

  /** A copy of an awaited, sealed export may still be replacing the parts of an older one. */
  private void startSealComparisonOrThrow(WinnowException failure) {
    ErrorCode code = failure.getCode();
    if (!MarkerRequirement.fromSpec(spec).awaitsSeal()) {
      throw failure;
    }
    if (activeLoader == mainLoader
        && (mainLoader.isListed()
            ? SealVerifier.isPartChange(code)
            : code == ErrorCode.INPUT_CHANGED)) {
      throw SuccessMarker.createChangingPart(spec.input());
    }
    if (!SealComparison.isApplicable(mainLoader, code)) {
      throw failure;
    }
    job.context.logEvent("compares its input with the seal after " + code);
    listLoaders().forEach(SourceLoader::withdrawTasks);
    sealComparison =
        new SealComparison(
            job.scheduler, job.workers.getClusterLimits().slotCount(), mainLoader, failure);
    job.context.requestAdvance();
  }

  private SourceLoader activateLoader(SourceLoader loader) {
    activeLoader = loader;
    return loader;
  }

  private boolean checkLoadFinished(Stage stage) {
    try {
      return stage.checkFinished();
    } catch (WinnowException failure) {
      Task failedTask =
          stage.tasks.stream().filter(task -> task.getFailure() != null).findFirst().orElseThrow();
      listLoaders().stream()
          .filter(loader -> loader.hasLoadTask(failedTask))
          .forEach(this::activateLoader);
      throw failure;
    }
  }

  private void discardUncomparedCopies() {
    job.context.logEvent("prepares its load again without the copies that were not compared");
    discardLoadStage();
    mainLoader.withdrawTasks();
    mainLoader.getLocator().discardProvisionalSources();
    resetLoad(mainLoader.getLocator());
  }

  private void discardLoadStage() {
    if (loadStage != null) {
      loadStage.tasks.forEach(job.scheduler::withdrawTask);
      loadStage.getBlocks(_ -> true).forEach(job.storage.blocks::retireBlock);
      loadStage = null;
      balance = null;
    }
  }

  /** Returns whether disk space is reserved for loading, and asks for it once the size is known. */
  private boolean admitLoad() {
    if (mainLoader.getLocator().isQueued()) {
      // The holders of the listing budget may be waiting for this job's disk space.
      job.scheduler.adoption.discardEarlierOutputs();
      diskRelease.requestRelease();
    }
    if (diskRelease.isPending()) {
      return false;
    }
    if (reservation == null && mainLoader.estimateDiskBytes().isPresent()) {
      long estimatedBytes = mainLoader.estimateDiskBytes().orElseThrow();
      reservation =
          new DiskReservation(
              job.context,
              job.workers,
              Math.max(minDiskBytes, mainLoader.getUploadBytes()),
              Math.max(minDiskBytes, estimatedBytes),
              resultBytes,
              0);
    }
    loadAdmitted = loadAdmitted || (reservation != null && reservation.ensureGranted());
    if (!loadAdmitted && reservation != null && reservation.isQueued()) {
      job.scheduler.adoption.discardEarlierOutputs();
    }
    return loadAdmitted;
  }

  private boolean prepareSideInputs() {
    if (sideLoaders.isEmpty() && !spec.getSideInputs().isEmpty()) {
      // A side input must match the records' schema, and a skipped worker may hold all records.
      if (!mainLoader.hasRecords()
          && !mainLoader.getLocator().isProvenComplete()
          && !confirmListing()) {
        return false;
      }
      algorithm
          .listSideDeclarations(spec)
          .forEach(side -> sideLoaders.put(side.name(), createSideLoader(side)));
    }
    boolean prepared = true;
    for (SourceLoader loader : sideLoaders.values()) {
      prepared &= activateLoader(loader).prepareLoad();
    }
    return prepared;
  }

  /**
   * Listings, their log entries and reloads tell the main input by its location. So a side input
   * with the same {@code worker://} parts gets an equivalent spelling, with another leading slash.
   */
  private String getSideLocation(SideDeclaration side) {
    String location = Objects.requireNonNull(spec.getSideInputs().get(side.name()));
    return location.equals(spec.input())
        ? location.replaceFirst("^" + WorkerPartMode.SCHEME, "$0/")
        : location;
  }

  private SourceLoader createSideLoader(SideDeclaration side) {
    UploadOffer.SideOffer sideOffer = offer.getSideOffer(side.name());
    SourceLocator locator =
        new SourceLocator(
            job.context,
            job.workers,
            job.storage,
            job.scheduler,
            getSideLocation(side),
            FileSelection.ALL,
            sideOffer.files(),
            sideOffer.changeTimeSum(),
            offer.forced(),
            ListingPurpose.LOAD_COMPLETE);
    return new SourceLoader(
        job.context,
        job.workers,
        job.scheduler,
        job.lineage,
        algorithm.getInputShape(),
        locator,
        mainLoader,
        side);
  }

  private void startLoad() {
    Stage stage = new Stage("loading", Stage.Output.DURABLE);
    stage.setCopiesDeferrable(mainLoader.isLongLoad());
    SketchOptions sketch =
        new SketchOptions(
            spec.seed(),
            mainLoader.getSchema().weighted() && algorithm.needsUnseededVertexCount(),
            algorithm.getWeightLimits(spec, mainLoader.getSchema()));
    collector = new InputStatisticsCollector(mainLoader.getSchema(), sketch);
    if (algorithm.acceptsSortedInput()) {
      mainLoader.allowSortedRuns();
    }
    mainLoader.addLoadTasks(stage, sketch, collector::mergeState);
    sideLoaders.forEach(
        (name, loader) -> {
          SideTableCollector sideCollector =
              new SideTableCollector(loader.getSchema(), spec.seed());
          sideCollectors.put(name, sideCollector);
          loader.addLoadTasks(stage, sketch, sideCollector::mergeState);
        });
    balance = new LoadBalance(job.workers, stage);
    job.scheduler.submitStage(stage);
    loadStage = stage;
  }

  @Override
  public Stage getCurrentStage() {
    if (sealComparison != null) {
      return sealComparison.getStage();
    }
    return loadStage == null ? mainLoader.getStage() : loadStage;
  }
}
