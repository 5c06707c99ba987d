package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.protocol.api.RoundReport;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.commit.CommitQueue;
import com.bilwater.winnow.server.driver.commit.Manifest;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.schedule.BroadcastTree;
import com.bilwater.winnow.server.driver.schedule.RunTask;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.driver.schedule.TaskKeys;
import com.bilwater.winnow.server.driver.schedule.TaskRecord;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The two stages of one round, and its commit. */
final class RoundExecution implements CommitQueue.Commit {

  private final JobServices job;
  private final int roundIndex;
  private final String name;
  private final List<Run> broadcast;
  private final long inputRecords;
  private final long inputBytes;
  private final Stage mapStage;
  private final Stage reduceStage;
  private final long broadcastBytes;
  private final BroadcastTree broadcastTree;
  private final long startMillis;

  private List<Run> retained;
  private long endMillis;
  private long maxTaskRecords;
  private long maxTaskMemoryBytes;

  RoundExecution(JobServices job, int roundIndex, Step.Round plan) {
    this.job = job;
    this.roundIndex = roundIndex;
    name = plan.name();
    broadcast = plan.broadcast();
    retained = plan.retained();
    inputRecords =
        plan.mapTasks().stream().mapToLong(task -> Runs.countRecords(task.inputs())).sum();
    inputBytes =
        plan.mapTasks().stream().mapToLong(task -> job.lineage.estimateBytes(task.inputs())).sum();
    String label = "round " + (roundIndex + 1) + ": " + name;
    mapStage = new Stage(label + " (map)", Stage.Output.RECOMPUTABLE);
    reduceStage = new Stage(label + " (reduce)", Stage.Output.RECOMPUTABLE);
    broadcastBytes = job.lineage.estimateBytes(plan.broadcast());
    broadcastTree =
        new BroadcastTree(broadcastBytes, plan.mapTasks().size(), job.workers.getRing());
    startMillis = job.context.getTimeMillis();
    addTasks(mapStage, plan.mapTasks());
  }

  Stage getCurrentStage() {
    return isMapping() ? mapStage : reduceStage;
  }

  long getElapsedMillis() {
    return job.context.getTimeMillis() - startMillis;
  }

  GrowthPolicy.Scan describeScan() {
    return new GrowthPolicy.Scan(mapStage.tasks.size(), mapStage.getMaxRunMillis(), inputBytes);
  }

  boolean isMapping() {
    return mapStage.getIndex() == Stage.UNFINISHED_INDEX;
  }

  /**
   * Gives the current stage its outputs from {@code manifest}. Returns false instead if they were
   * committed for other tasks.
   */
  boolean tryRestoreStage(Manifest.Round manifest) {
    Stage stage = getCurrentStage();
    List<TaskRecord> records = isMapping() ? manifest.mapTasks() : manifest.reduceTasks();
    TaskKey workKey = isMapping() ? manifest.mapWorkKey() : manifest.reduceWorkKey();
    if (records.size() != stage.tasks.size()
        || (workKey != null && !workKey.equals(TaskKeys.deriveStageWorkKey(stage)))) {
      return false;
    }
    stage.restoreOutputs(records, job.storage.blocks);
    return true;
  }

  /** Plans the reduce stage from the finished map stage. */
  void finishMapStage(JobProgram program) {
    addTasks(reduceStage, program.planReduceTasks(job.lineage.addStage(mapStage)));
  }

  /** Returns the step that follows the finished reduce stage. */
  Step finishReduceStage(JobProgram program) {
    endMillis = job.context.getTimeMillis();
    // The map output takes megabytes, so it is rebuilt instead of kept during the reduce stage.
    Step next = program.planNextStep(mapStage.createOutput(), job.lineage.addStage(reduceStage));
    if (next instanceof Step.Round nextRound) {
      retained = nextRound.selectLiveRuns(retained);
    }
    return next;
  }

  private void addTasks(Stage stage, List<TaskPlan> taskPlans) {
    long maxBufferedRecords = job.storage.placement.getCap().bufferedRecords();
    TaskKey broadcastKey = TaskKeys.deriveBroadcastKey(broadcast);
    for (TaskPlan task : taskPlans) {
      if (task.bufferedRecords() > maxBufferedRecords) {
        throw new IllegalStateException(
            "%s buffers %d records, above the cap of %d"
                .formatted(stage.name, task.bufferedRecords(), maxBufferedRecords));
      }
      long shuffleRecords = 0;
      for (Run run : task.inputs()) {
        shuffleRecords += run.kind().isShuffle() ? run.recordCount() : 0;
      }
      maxTaskRecords = Math.max(maxTaskRecords, shuffleRecords);
      maxTaskMemoryBytes = Math.max(maxTaskMemoryBytes, task.memoryBytes());
      Task.Resources resources =
          new Task.Resources(task.memoryBytes(), task.bufferedRecords(), task.maxThreadCount());
      byte[] arguments = task.arguments();
      stage.tasks.add(
          new RunTask(
              stage,
              job.lineage,
              task.inputs(),
              broadcast,
              resources,
              TaskKeys.deriveOperationKey(broadcastKey, arguments),
              (worker, inputs) -> createWork(arguments, worker, inputs)));
    }
  }

  private TaskWork createWork(
      byte[] arguments, WorkerState worker, List<TaskWork.LocatedRun> inputs) {
    JobAssignment assignment = job.context.assignment;
    return new TaskWork.Compute(
        assignment.spec().type(),
        job.context.getAlgorithmVersion(),
        arguments,
        inputs,
        job.lineage.locateRuns(broadcast),
        broadcast.isEmpty() ? List.of() : broadcastTree.getRelays(worker));
  }

  private List<Block> getBlocks(Predicate<OutputKind> kinds) {
    List<Block> blocks = mapStage.getBlocks(kinds);
    blocks.addAll(reduceStage.getBlocks(kinds));
    return blocks;
  }

  /** Returns the records that the round's blocks count against the cap at full replication. */
  long countCappedReplicaRecords() {
    return Block.countRecords(getBlocks(kind -> kind == OutputKind.SHUFFLE_RECORDS))
        + ReplicaCounts.FULL_REPLICAS
            * Block.countRecords(getBlocks(kind -> kind == OutputKind.ROUND_RECORDS));
  }

  /** Returns the round output that later rounds may read: this round's, and what it retains. */
  Set<Block> getLiveBlocks() {
    Set<Block> blocks = job.lineage.getBlocks(retained);
    blocks.addAll(getBlocks(kind -> !kind.isShuffle()));
    return blocks;
  }

  @Override
  public @Nullable Manifest prepareManifest() {
    boolean mapReplicated = job.lineage.ensureReplicated(mapStage);
    return job.lineage.ensureReplicated(reduceStage) && mapReplicated
        ? new Manifest.Round(
            mapStage.createRecords(),
            reduceStage.createRecords(),
            TaskKeys.deriveStageWorkKey(mapStage),
            TaskKeys.deriveStageWorkKey(reduceStage))
        : null;
  }

  @Override
  public CatalogMessage.DriverRequest createRequest(ManifestPointer manifest) {
    RoundReport report =
        new RoundReport(
            name,
            inputRecords,
            Block.countRecords(getBlocks(kind -> !kind.isShuffle())),
            maxTaskRecords,
            Block.countBytes(getBlocks(OutputKind::isShuffle)),
            broadcastBytes,
            (endMillis - startMillis) / 1e3,
            mapStage.tasks.size() + reduceStage.tasks.size(),
            maxTaskMemoryBytes,
            Math.max(mapStage.getMaxRunMillis(), reduceStage.getMaxRunMillis()) / 1e3,
            job.context.takeRerunWorkerIds());
    return new CatalogMessage.CommitRound(
        job.context.lease, roundIndex, manifest, report, job.context.getCounters());
  }

  /** Frees the memory and the blocks that the round's commit has made unnecessary. */
  void retireOutputs() {
    mapStage.discardRunTables();
    reduceStage.discardRunTables();
    job.scheduler.adoption.setCommittedStageCount(reduceStage.getIndex() + 1);
    job.lineage.retireOutputs(reduceStage.getIndex(), this::getLiveBlocks);
  }

  @Override
  public void finishCommit() {
    retireOutputs();
  }

  @Override
  public String describeCommit() {
    return "committed round " + (roundIndex + 1);
  }
}
