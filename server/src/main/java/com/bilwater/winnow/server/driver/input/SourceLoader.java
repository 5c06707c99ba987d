package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputObservations;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.NetworkModel;
import com.bilwater.winnow.core.job.StrictInput;
import com.bilwater.winnow.core.page.WeightSorter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.SketchOptions;
import com.bilwater.winnow.protocol.message.ColumnHeap;
import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.schedule.Lineage;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes one input from its location to load tasks: list, inspect, count and split. */
public final class SourceLoader {
  private static final int MAX_INSPECTED_FILES = 256;
  private static final long MIN_TASK_BYTES = WidthPolicy.MIN_BYTES_PER_SLOT;

  private static final long MAX_TASK_BYTES = 64 << 20;

  /**
   * Each load task stores its distinct names, so smaller tasks would store nearly all occurrences.
   */
  private static final long MAX_STRING_ID_TASK_BYTES = 512 << 20;

  /**
   * Memory beside a name cache or a sorter, for an upload buffer and a part that is compressed
   * unlike the inspected ones.
   */
  private static final int MAX_TASKS_PER_SLOT = 8;

  private static final int HEAP_BYTES_PER_TASK = 3000;
  private static final long MIN_LONG_LOAD_BYTES_PER_SLOT = 512 << 20;
  private static final double MIN_COUNTED_SHARE = 0.8;

  /**
   * The slowest workers decide when a long load ends, so they should not spend time on counting.
   */
  private static final double MIN_LONG_LOAD_COUNTED_SHARE = 0.5;

  /** A smaller input is not worth the latency of a sample. */
  private static final long MIN_SAMPLED_INPUT_BYTES = 64 << 20;

  /** Two replicas without compression, as plans count them, and a margin for the rounds. */
  private static final double DISK_BYTES_PER_RECORD_BYTE = 2.25;

  /** For an input without a sample. An upload is one of these copies. */
  private static final int DISK_BYTES_PER_SOURCE_BYTE = 3;

  record LoadWork(LoadPlan plan, OutputKind kind, SketchOptions sketch, int firstTaskIndex) {}

  record InspectionWork(
      ListingFingerprint listing,
      @Nullable TaskKey mainKey,
      @Nullable SideDeclaration side,
      long columnBytes,
      long workspaceBytes) {}

  record SampleWork(TaskKey inspectionKey) {}

  private final DriverContext context;
  private final WorkerTable workers;
  private final TaskScheduler scheduler;
  private final Lineage lineage;
  private final InputShape shape;
  private final SourceLocator locator;
  private final @Nullable SourceLoader mainLoader;

  /** That of {@link #mainLoader}, which has none while it starts again from an upload. */
  private final TaskWork.@Nullable Inspection mainInspection;

  private final @Nullable SideDeclaration side;
  private Stage stage;
  private @Nullable SourceSet sources;
  private TaskWork.@Nullable Inspection inspection;
  private List<List<SourceSet.FileRange>> groups = List.of();
  private @Nullable TaskKey inspectionKey;
  private @Nullable SourceTask sampleTask;
  private final RecordCounter counter = new RecordCounter();
  private final List<Task> loadTasks = new ArrayList<>();

  /** Set once a reader has found another change time than the listing. */
  private @Nullable LoadComparison comparison;

  /** The plan of an earlier driver, if it applies, and otherwise null until the load starts. */
  private @Nullable LoadPlan plan;

  private int machineCount;
  private long columnBytes;
  private long inspectionWorkspaceBytes;
  private TaskWork.FileCount inspectedCount = TaskWork.FileCount.NONE;
  private long countedRecords;
  private long estimatedMinRecords;

  /** The mean source bytes of a row in the splits that were counted to their end, or 0. */
  private double rowBytes;

  private int maxSlotCount;
  private boolean hasRecords;
  private boolean consecutivePartsRequired;
  private InputObservations observations = InputObservations.NONE;
  private SealVerifier seal = new SealVerifier();

  /** Set until the load is confirmed, if the order of its tasks does not give the row numbers. */
  private @Nullable RowNumbering numbering;

  /**
   * Creates a loader.
   *
   * @param mainLoader for a side input, the loader of the input whose columns it must match
   * @param side null for the main input
   */
  public SourceLoader(
      DriverContext context,
      WorkerTable workers,
      TaskScheduler scheduler,
      Lineage lineage,
      InputShape shape,
      SourceLocator locator,
      @Nullable SourceLoader mainLoader,
      @Nullable SideDeclaration side) {
    this.context = context;
    this.workers = workers;
    this.scheduler = scheduler;
    this.lineage = lineage;
    this.shape = shape;
    this.locator = locator;
    this.mainLoader = mainLoader;
    mainInspection = mainLoader == null ? null : mainLoader.getInspection();
    this.side = side;
    stage = locator.getStage();
    machineCount = workers.getClusterLimits().machineCount();
  }

  public Stage getStage() {
    return stage;
  }

  public boolean isListed() {
    return sources != null;
  }

  public SourceSet getSources() {
    return Objects.requireNonNull(sources);
  }

  public List<String> getSourceColumns() {
    return Objects.requireNonNull(inspection).listSourceColumns();
  }

  /** Returns the job's share of the cluster, chosen before its own tasks made workers busy. */
  public int getMaxSlotCount() {
    return maxSlotCount;
  }

  /** Returns the number of load tasks, or 0 before the inspection. */
  public int getTaskCount() {
    return groups.size();
  }

  /** Returns the number of machines that the blocks are sized for. */
  public int getMachineCount() {
    return machineCount;
  }

  /** Returns the heap that a driver takes for this input's columns; 0 before the inspection. */
  public long getColumnBytes() {
    return Math.max(columnBytes, ColumnHeap.estimateTableBytes(locator.getTable()));
  }

  TaskWork.Inspection getInspection() {
    return Objects.requireNonNull(inspection);
  }

  /** Returns whether the inspection has found a record. */
  public boolean hasRecords() {
    return hasRecords;
  }

  public InputSchema getSchema() {
    return Objects.requireNonNull(inspection).schema();
  }

  public @Nullable Upload getUpload() {
    return sources == null ? null : sources.upload();
  }

  /** Returns whether every core will parse for seconds. */
  public boolean isLongLoad() {
    return getUpload() == null
        && getSources().countBytes()
            >= MIN_LONG_LOAD_BYTES_PER_SLOT * workers.getClusterLimits().slotCount();
  }

  public long getUploadBytes() {
    return getUpload() == null ? 0 : getSources().countBytes();
  }

  /** Returns a lower bound on the input's record count. */
  public long getCountedRecords() {
    return countedRecords;
  }

  public long getEstimatedMinRecords() {
    return estimatedMinRecords;
  }

  /** Returns the disk space that the job is expected to need, once that is known. */
  public OptionalLong estimateDiskBytes() {
    if (sources != null && !requiresSample()) {
      return OptionalLong.of(DISK_BYTES_PER_SOURCE_BYTE * sources.countBytes());
    }
    if (sampleTask == null || !sampleTask.isFinished()) {
      return OptionalLong.empty();
    }
    double recordBytes =
        sampleTask.decodeSummary(TaskWork.FileSample.class).recordBytesPerSourceByte()
            * (double) getSources().countBytes();
    return OptionalLong.of((long) (DISK_BYTES_PER_RECORD_BYTE * recordBytes));
  }

  /** An upload needs its reservation before any of its bytes can be read. */
  private boolean requiresSample() {
    return mainLoader == null
        && getUpload() == null
        && getSources().countBytes() >= MIN_SAMPLED_INPUT_BYTES;
  }

  /** Advances, and returns whether the load tasks can be created. */
  public boolean prepareLoad() {
    if (sources == null) {
      SourceSet found =
          context.assignment.spec().getSideInputs().isEmpty()
              ? locator.findProvisionalSources()
              : locator.findSources();
      if (found == null) {
        return false;
      }
      startInspection(found);
    }
    if (inspection == null && stage.checkFinished()) {
      if (!scheduler.adoption.arePlansKnown()) {
        return false;
      }
      var summary = stage.tasks.getFirst().decodeSummary(TaskWork.InspectionSummary.class);
      columnBytes = summary.columnBytes();
      inspectionWorkspaceBytes = summary.workspaceBytes();
      hasRecords = summary.hasRecords();
      inspectedCount = summary.count();
      if (mainLoader == null && context.assignment.inputPolicy().strict()) {
        StrictInput.requireDeclarations(context.assignment.spec(), summary.headerOptional());
      }
      if (summary.inspection() == null) {
        // The phase withdraws this task unless it can reserve columnBytes.
        submitInspection();
        return false;
      }
      startCount(summary.inspection());
    }
    double minShare =
        inspection != null && isLongLoad() ? MIN_LONG_LOAD_COUNTED_SHARE : MIN_COUNTED_SHARE;
    // A partial count is a lower bound too, and loading finds the errors that it skips.
    if (!stage.checkFinished()
        && (stage.countFinishedTasks() < minShare * stage.tasks.size()
            || estimateDiskBytes().isEmpty())) {
      return false;
    }
    stage.tasks.forEach(scheduler::withdrawTask);
    countedRecords = plan != null ? plan.countedRecords() : counter.countRecords(inspectedCount);
    rowBytes = counter.computeRowBytes(inspectedCount);
    estimatedMinRecords = counter.estimateMinRecords(getSources().countBytes());
    return locator.canLoad(groups);
  }

  /** Returns whether {@code task} is one of this input's load tasks. */
  public boolean hasLoadTask(Task task) {
    return loadTasks.contains(task);
  }

  /** Starts again from an upload, if that can cure a failure with {@code code}. */
  public boolean switchToUpload(ErrorCode code) {
    if (getUpload() != null || !locator.canUploadAfter(code)) {
      return false;
    }
    withdrawTasks();
    inspection = null;
    comparison = null;
    startInspection(locator.startUpload());
    return true;
  }

  /** Starts again without change times, if they may have caused a failure with {@code code}. */
  public boolean switchToComparison(ErrorCode code) {
    if (code != ErrorCode.INPUT_CHANGED
        || sources == null
        || !ChangeTimes.isInVersion(sources.parts().getFirst().file())
        || Stream.concat(stage.tasks.stream(), loadTasks.stream())
            .allMatch(task -> task.getFailure() == null)) {
      return false;
    }
    context.logEvent(
        "reads " + locator.getLocation() + " twice, because a file differs from its listing");
    stage.tasks.forEach(scheduler::withdrawTask);
    comparison = new LoadComparison(context, workers, scheduler, this);
    sources = sources.removeChangeTimes();
    inspectedCount = TaskWork.FileCount.NONE;
    if (inspection == null) {
      submitInspection();
    } else {
      startCount(inspection);
    }
    return true;
  }

  /**
   * Starts again with consecutive parts if {@code code} reports a malformed row of an interleaved
   * task. Only then does the first failed task have the input's first error.
   */
  public boolean switchToConsecutiveParts(ErrorCode code) {
    if (code != ErrorCode.INPUT_MALFORMED
        || inspection == null
        || !isInterleaved(describeExtents())) {
      return false;
    }
    context.logEvent("reads " + locator.getLocation() + " in order, to find its first error");
    withdrawTasks();
    consecutivePartsRequired = true;
    startCount(inspection);
    return true;
  }

  private static boolean isInterleaved(List<SourceExtent> extents) {
    return !extents.stream().allMatch(SourceExtent::isConsecutive);
  }

  /** Returns whether the finished load tasks are proven to have read one version of the input. */
  public boolean confirmLoad() {
    seal.requireSealedContent();
    if (numbering != null) {
      numbering.assignRowRanges(groups, loadTasks);
      numbering = null;
    }
    return comparison == null || comparison.compareLoad(groups, loadTasks);
  }

  /** Withdraws the tasks that prepare or confirm the load. */
  public void withdrawTasks() {
    stage.tasks.forEach(scheduler::withdrawTask);
    discardComparison();
  }

  private void discardComparison() {
    if (comparison != null) {
      comparison.withdrawTasks();
    }
  }

  private void startInspection(SourceSet found) {
    sources = found;
    if (found.upload() != null) {
      // The chunks need the room, and no listing proves what an earlier upload contained.
      scheduler.adoption.discardEarlierOutputs();
    }
    if (mainLoader == null) {
      context.setInputBytes(found.countBytes());
      scheduler.setInputBytes(found.countBytes());
    }
    if (!locator.getSkippedWorkers().isEmpty()) {
      new UnlistedWorkerMonitor(context, scheduler, lineage, locator.getSkippedWorkers())
          .scheduleCheck();
    }
    submitInspection();
  }

  private void submitInspection() {
    List<SourcePart> parts = listInspectedParts();
    stage = new Stage("inspecting the input", Stage.Output.NONE);
    SourceTask task =
        new SourceTask(
            stage,
            describeSource(List.of(new SourceSet.FileRange(parts.getFirst(), 0, 0)), 0),
            worker -> createInspectionWork(parts, worker),
            null);
    task.setOptionalParts(parts);
    inspectionKey = deriveInspectionKey();
    task.setWorkKey(inspectionKey);
    stage.tasks.add(task);
    scheduler.submitStage(stage);
    context.requestAdvance();
  }

  /**
   * A successor adopts the inspection and the sample, which may read the parts of a failed host.
   */
  private @Nullable TaskKey deriveInspectionKey() {
    return getUpload() != null
        ? null
        : TaskKey.ROOT.deriveKey(
            InspectionWork.class,
            new InspectionWork(
                ListingFingerprint.create(getSources()),
                mainLoader == null ? null : mainLoader.inspectionKey,
                side,
                columnBytes,
                inspectionWorkspaceBytes));
  }

  /**
   * The layout must not depend on the holders, so the task reads other workers' parts too. Parts
   * without rows say nothing about the column types, so the largest part is included.
   */
  List<SourcePart> listInspectedParts() {
    return Stream.concat(
            getSources().parts().stream()
                .filter(part -> part.file().sizeBytes() > 0)
                .limit(MAX_INSPECTED_FILES),
            Stream.of(getSources().getLargestPart()))
        .distinct()
        .toList();
  }

  TaskWork createInspectionWork(List<SourcePart> parts, WorkerState worker) {
    return new TaskWork.InspectInput(
        parts.stream().map(part -> SourceSet.locateFile(part, worker, getUpload())).toList(),
        shape,
        context.assignment.spec().inputOptions(),
        mainInspection,
        side,
        locator.getTable(),
        columnBytes,
        inspectionWorkspaceBytes,
        inspection == null
            && CountPolicy.isCountedByInspection(getSources(), getCappingFraction()));
  }

  /**
   * Takes the splits of an earlier driver's plan if the input is unchanged, or discards its work.
   */
  private void restorePlan(TaskWork.Inspection found) {
    LoadPlan earlier =
        scheduler.adoption.findPlan(LoadPlan.Name.class, getPlanName(), LoadPlan.class);
    if (earlier == null
        || !earlier.matchesInput(getSources(), found)
        || (consecutivePartsRequired && isInterleaved(earlier.extents()))) {
      plan = null;
      scheduler.adoption.discardEarlierOutputs();
      return;
    }
    plan = earlier;
    if (earlier.compared() && comparison == null) {
      comparison = new LoadComparison(context, workers, scheduler, this);
      sources = getSources().removeChangeTimes();
    }
    groups = earlier.findGroups(getSources());
    inspection =
        found.withNameCache(earlier.nameCacheBytes()).withSortedRuns(earlier.sortedRunRows());
    maxSlotCount = earlier.maxSlotCount();
    machineCount = Math.min(machineCount, earlier.machineCount());
    context.logEvent("continues an earlier load of " + locator.getLocation());
  }

  private void planSplits(TaskWork.Inspection found) {
    long byteCount = getSources().countBytes();
    int clusterSlotCount = workers.getClusterLimits().slotCount();
    maxSlotCount =
        WidthPolicy.chooseSlotCount(
            byteCount, context.environment.getClusterView().activeJobCount(), clusterSlotCount);
    int slotCount = Math.min(maxSlotCount, clusterSlotCount);
    boolean hasStringIds = found.schema().hasStringIds();
    long maxTaskBytes = hasStringIds ? MAX_STRING_ID_TASK_BYTES : MAX_TASK_BYTES;
    long tasksPerSlot =
        Math.clamp(Math.ceilDiv(byteCount, maxTaskBytes * slotCount), 1, MAX_TASKS_PER_SLOT);
    long taskBytes = Math.max(MIN_TASK_BYTES, Math.ceilDiv(byteCount, tasksPerSlot * slotCount));
    groups =
        SplitPolicy.splitSources(
            getSources(),
            hasStringIds
                ? taskBytes
                : Math.min(
                    taskBytes,
                    SplitPolicy.getMaxLocalTaskBytes(
                        getSources(),
                        getCappingFraction(),
                        machineCount,
                        workers.getUpMachineCount())),
            slotCount,
            getMaxTaskCount(),
            mainLoader == null
                && !consecutivePartsRequired
                && SplitPolicy.isInterleavable(context.assignment.spec(), shape, hasStringIds));
    inspection =
        hasStringIds
            ? found.withNameCache(WriterMemory.chooseNameCacheBytes(workers, found, groups))
            : found;
  }

  /**
   * Counts the first records of some splits. The cap depends on the record count, so without a
   * proven lower bound the first blocks would have to fit the cap's floor.
   */
  private void startCount(TaskWork.Inspection found) {
    restorePlan(found);
    if (plan == null) {
      planSplits(found);
    }
    stage = new Stage("counting records", Stage.Output.NONE);
    counter.clearTasks();
    if (requiresSample()) {
      SourcePart part = getSources().getLargestPart();
      sampleTask =
          new SourceTask(
              stage,
              describeSource(
                  List.of(new SourceSet.FileRange(part, 0, part.file().sizeBytes())),
                  RecordCounter.COUNTED_BYTES),
              worker -> new TaskWork.SampleFile(found, SourceSet.locateFile(part, worker, null)),
              null);
      if (inspectionKey != null) {
        sampleTask.setWorkKey(
            TaskKey.ROOT.deriveKey(SampleWork.class, new SampleWork(inspectionKey)));
      }
      stage.tasks.add(sampleTask);
    }
    double fraction = getCappingFraction();
    if (plan == null && CountPolicy.needsCountStage(getSources(), fraction, inspectedCount)) {
      counter.addTasks(this, found, groups, fraction, workers);
    }
    scheduler.submitStage(stage);
  }

  /** Lets the load tasks sort their edges by weight, unless they already have a plan. */
  public void allowSortedRuns() {
    TaskWork.Inspection found = getInspection();
    if (plan == null && found.schema().getTypes().equals(WeightSorter.TYPES)) {
      int slotCount = Math.min(maxSlotCount, workers.getClusterLimits().slotCount());
      inspection =
          found.withSortedRuns(
              SortedRunSize.chooseRowCount(
                  getSources().countBytes() / Math.max(1, slotCount),
                  WriterMemory.getMaxBytes(workers, found),
                  context.assignment.maxInputFraction(),
                  countedRecords));
    }
  }

  /** Appends this input's load tasks to {@code loadStage}. */
  public void addLoadTasks(
      Stage loadStage, SketchOptions sketch, Consumer<byte[]> statisticsConsumer) {
    TaskWork.Inspection found = Objects.requireNonNull(inspection);
    OutputKind kind = getOutputKind();
    loadTasks.clear();
    seal = new SealVerifier();
    observations = InputObservations.NONE;
    discardComparison();
    var workKeys = publishPlan(sketch, loadStage.tasks.size());
    numbering =
        shape == InputShape.POINTS && isInterleaved(describeExtents())
            ? new RowNumbering(getSources())
            : null;
    for (List<SourceSet.FileRange> group : groups) {
      int index = loadStage.tasks.size();
      // A rerun is compared with the digest of the first run.
      SourceTask task =
          new SourceTask(
              loadStage,
              describeSource(group, Long.MAX_VALUE),
              found,
              worker ->
                  new TaskWork.LoadInput(
                      found,
                      SourceSet.locateSplits(
                          loadStage.tasks.get(index).isFinished()
                              ? SourceSet.removeChangeTimes(group)
                              : locator.selectCopies(group, worker),
                          worker,
                          getUpload()),
                      kind,
                      sketch),
              encodedSummary -> {
                var summary = RecordCodec.decode(TaskWork.LoadSummary.class, encodedSummary);
                statisticsConsumer.accept(summary.statisticsState());
                seal.addTerms(group, summary.checksumTerms());
                if (numbering != null) {
                  numbering.addRowCounts(group, summary.splitRecordCounts());
                }
                observations = observations.mergeWith(summary.observations());
              });
      task.setWorkKey(workKeys.apply(group));
      if (workers.getUpMachineCount() > NetworkModel.CONNECTED_PEER_COUNT) {
        counter.findTask(group).ifPresent(task::followTask);
      }
      if (rowBytes > 0) {
        task.setRowBytes(rowBytes);
      }
      loadStage.tasks.add(task);
      loadTasks.add(task);
    }
  }

  /** Returns each load task's work key, or null for an upload, which no successor continues. */
  private Function<List<SourceSet.FileRange>, @Nullable TaskKey> publishPlan(
      SketchOptions sketch, int firstTaskIndex) {
    if (getUpload() != null) {
      return _ -> null;
    }
    if (plan == null) {
      plan =
          new LoadPlan(
              ListingFingerprint.create(getSources()),
              LoadPlan.computeLayoutKey(getInspection()),
              comparison != null,
              describeExtents(),
              getInspection().nameCacheBytes(),
              maxSlotCount,
              machineCount,
              countedRecords,
              getInspection().sortedRunRows());
    }
    scheduler.adoption.publishPlan(LoadPlan.Name.class, getPlanName(), LoadPlan.class, plan);
    var work = new LoadWork(plan, getOutputKind(), sketch, firstTaskIndex);
    return plan.deriveWorkKeys(TaskKey.ROOT.deriveKey(LoadWork.class, work), getSources());
  }

  private List<SourceExtent> describeExtents() {
    if (plan != null) {
      return plan.extents();
    }
    Map<Long, Integer> partIndexes = SourceExtent.indexParts(getSources());
    return groups.stream()
        .map(group -> SourceExtent.describeRanges(getSources(), partIndexes, group))
        .toList();
  }

  /** Returns what a later driver needs in order to repeat the load tasks. */
  public LoadedSource describeLoad() {
    return new LoadedSource(
        getUpload() == null ? locator.getLocation() : null,
        Objects.requireNonNull(inspection),
        getOutputKind(),
        describeExtents(),
        locator.getSelection());
  }

  /** Returns what the finished load has assumed about the input. */
  public List<String> listNotes() {
    return observations.listNotes(
        context.assignment.spec(), getSchema(), getSourceColumns(), locator.isCommitted());
  }

  public SourceLocator getLocator() {
    return locator;
  }

  /**
   * Returns the most tasks of one load. They take a third of this process's heap, which leaves a
   * margin for reruns and for other drivers.
   */
  public static long getMaxTaskCount() {
    return Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_TASK / 3;
  }

  /** Returns the input fraction, or 1 for a side input, whose records no cap counts. */
  private double getCappingFraction() {
    return mainLoader == null ? context.assignment.maxInputFraction() : 1;
  }

  private LoadPlan.Name getPlanName() {
    return new LoadPlan.Name(side == null ? null : side.name());
  }

  OutputKind getOutputKind() {
    return mainLoader == null ? OutputKind.ROUND_RECORDS : OutputKind.ROUND_STATE;
  }

  SourceTask.Source describeSource(List<SourceSet.FileRange> ranges, long maxByteCount) {
    return SourceTask.Source.describeRanges(ranges, maxByteCount, getUpload(), locator.getAccess());
  }
}
