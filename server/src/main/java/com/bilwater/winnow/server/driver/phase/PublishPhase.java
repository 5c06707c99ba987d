package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.result.TableDigestSink;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.protocol.api.JobExplanation.Activity;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.schedule.DigestTask;
import com.bilwater.winnow.server.driver.schedule.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Computes the result's digests, brings it to full replication, and publishes it in one entry. */
final class PublishPhase implements Phase {
  private final JobServices job;
  private final Step.Finish finish;
  private final ResultPreparation preparation;
  private final List<Run> resultRuns = new ArrayList<>();
  private Stage currentStage = DigestTask.createStage();
  private boolean otherOutputsRetired;
  private boolean hashing = true;

  /** False once the publication and the pending commits have exceeded the size of one entry. */
  private boolean batchable = true;

  PublishPhase(JobServices job, ResultPreparation preparation, Step.Finish finish) {
    this.job = job;
    this.finish = finish;
    this.preparation = preparation;
    finish.tables().forEach(table -> resultRuns.addAll(table.runs()));
    job.context.logEvent("prepares its result");
    preparation.requireFullReplication(job.lineage.getBlocks(resultRuns));
  }

  @Override
  public Phase advancePhase() {
    // The rounds' commits free the space for third replicas, so they must not depend on those.
    job.storage.replicator.setThirdReplicasRequired(false);
    if (job.replanner.replanIfStalled()) {
      return this;
    }
    if (!otherOutputsRetired && job.commits.isEmpty()) {
      otherOutputsRetired = true;
      job.lineage.retireOutputs(
          job.lineage.getStages().size() - 1, () -> job.lineage.getBlocks(resultRuns));
    }
    hashing = !advanceDigests();
    if (hashing) {
      return this;
    }
    // Reruns may have replaced some blocks.
    Set<Block> resultBlocks = job.lineage.getBlocks(resultRuns);
    if (!(batchable ? job.commits.prepareCommits() : job.commits.isEmpty())) {
      return this;
    }
    // The plan has no room for third replicas beside the inputs of a rerun.
    if (!job.lineage.ensureAvailable(resultRuns)) {
      return this;
    }
    preparation.requireFullReplication(resultBlocks);
    job.storage.replicator.setThirdReplicasRequired(true);
    if (resultBlocks.stream().allMatch(job.storage.replicator::isReplicated)) {
      List<ResultManifest.Table> tables = finish.tables().stream().map(this::createTable).toList();
      publishResult(tables, resultBlocks);
    }
    return this;
  }

  /** Returns whether every table is hashed. */
  private boolean advanceDigests() {
    boolean finished = true;
    for (ResultTable table : finish.tables()) {
      Stage stage = preparation.ensureDigestStage(table);
      if (stage == null || !stage.checkFinished()) {
        finished = false;
        currentStage = Objects.requireNonNullElse(stage, currentStage);
      }
    }
    return finished;
  }

  private ResultManifest.Table createTable(ResultTable table) {
    List<TaskWork.TableDigest> segments =
        Objects.requireNonNull(preparation.ensureDigestStage(table)).tasks.stream()
            .map(task -> task.decodeSummary(TaskWork.TableDigest.class))
            .toList();
    List<BlockSlice> slices =
        table.runs().stream()
            .flatMap(run -> job.lineage.getRanges(run).stream())
            .map(range -> range.toSlice(List.of()))
            .toList();
    return new ResultManifest.Table(
        table.name(),
        table.columns(),
        slices,
        Runs.countRecords(table.runs()),
        TableDigestSink.combineDigests(
            segments.stream().map(TaskWork.TableDigest::digest).toList()),
        segments.stream().mapToLong(TaskWork.TableDigest::csvBytes).sum(),
        segments.size() == 1
            ? List.of()
            : segments.stream().map(TaskWork.TableDigest::csvBytes).toList());
  }

  /** Ends the job with the entry that lists the result and its confirmed replicas. */
  private void publishResult(List<ResultManifest.Table> tables, Set<Block> blocks) {
    List<ResultManifest.Replicas> replicas = new ArrayList<>();
    for (Block block : blocks) {
      // The catalog counts the listed workers to decide whether a new machine prompts a repair.
      replicas.add(
          new ResultManifest.Replicas(
              block.getInfo(),
              block.listConfirmedWorkers().stream().map(worker -> worker.getInfo().id()).toList()));
    }
    ResultManifest manifest =
        new ResultManifest(
            tables, replicas, finish.metrics(), job.storage.placement.getCap().storedRecords());
    List<CatalogMessage.DriverRequest> publication =
        job.stoppedWorkers.prependChanges(
            new CatalogMessage.PublishResult(
                job.context.lease, manifest, job.context.getCounters()));
    if (!job.commits.fitsBatch(publication)) {
      job.stoppedWorkers.discardFinalChanges();
      batchable = false;
      job.context.requestAdvance();
      return;
    }
    job.context.logEvent("publishes its result");
    job.commits.commitPublication(publication);
  }

  @Override
  public Activity getActivity() {
    return hashing ? Activity.PUBLISHING : Activity.REPLICATING;
  }

  @Override
  public Stage getCurrentStage() {
    return currentStage;
  }
}
