package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.NetworkModel;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.OmittedRows;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.commit.Manifest;
import com.bilwater.winnow.server.driver.input.SourceLoader;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Runs the job's program round by round. */
final class ComputePhase implements Phase {
  private static final long MAX_SMALL_RESULT_RECORDS = 1 << 16;

  private final JobServices job;
  private final Algorithm algorithm;
  private final InputStatistics statistics;
  private final Planner.Choice choice;
  private final ResultPreparation preparation;
  private final GrowthPolicy growth;
  private final int plannedRoundCount;
  private final Stage loadStage;
  private final JobProgram program;
  private final long startMillis;
  private final RecordCap cap;
  private final RoundBound lastRound;
  private final int maxRounds;

  /** The plan's stored records, with room for the input's third replica and its repair. */
  private final long plannedRecords;

  /** The most records that one round adds to the cluster's blocks. */
  private final long maxRoundRecords;

  /** The records of the input's replicas and of all finished rounds, as if none were retired. */
  private long writtenRecords;

  private boolean thirdReplicaPending;
  private boolean advanced;
  private int roundCount;
  private Step step;
  private @Nullable RoundExecution round;

  /**
   * Creates the program for the finished {@code loadStage} under {@code initialLimits}, which
   * differ from those of {@code choice} only if {@link #replayLimits} follows.
   */
  ComputePhase(
      JobServices job,
      Algorithm algorithm,
      Stage loadStage,
      InputStatistics statistics,
      ClusterLimits initialLimits,
      Planner.Choice choice) {
    JobPlan plan = choice.plan();
    this.job = job;
    this.algorithm = algorithm;
    this.statistics = statistics;
    this.choice = choice;
    this.loadStage = loadStage;
    preparation = new ResultPreparation(job);
    growth = new GrowthPolicy(job.context, job.workers, choice.limits(), statistics.byteCount());
    plannedRoundCount = plan.rounds().size();
    lastRound = plan.rounds().getLast();
    // Only the plan of a job that an earlier release accepted can exceed its max_rounds.
    maxRounds = Math.max(job.context.assignment.spec().maxRounds(), plan.rounds().size());
    startMillis = job.context.getTimeMillis();
    job.scheduler.setInputBytes(statistics.byteCount());
    assignRowNumbers(OutputKind.ROUND_RECORDS);
    assignRowNumbers(OutputKind.ROUND_STATE);
    job.scheduler.adoption.setLimits(
        choice.limits(), statistics.schema(), job.replanner.isResultRejected());
    StageOutput input = job.lineage.addStage(loadStage);
    program =
        algorithm.createProgram(
            job.context.assignment.spec().toBuilder()
                .parameters(job.replanner.getRestartParameters())
                .build(),
            statistics,
            initialLimits,
            input.getRuns(OutputKind.ROUND_RECORDS),
            input.getRuns(OutputKind.ROUND_STATE));
    step = program.planFirstStep();

    maxRoundRecords =
        plan.rounds().stream()
            .mapToLong(
                bound ->
                    bound.shuffleRecords() + ReplicaCounts.FULL_REPLICAS * bound.outputRecords())
            .max()
            .orElseThrow();
    cap = choice.limits().fitRecordCap(statistics.recordCount(), plan.storedRecords());
    plannedRecords = plan.storedRecords() + 2 * statistics.recordCount();
    if (plan.storedRecords() + cap.storedRecords() > cap.clusterStoredRecords()) {
      job.stoppedWorkers.logHost();
    }
    writtenRecords = ReplicaCounts.MIN_DURABLE_REPLICAS * statistics.recordCount();
    if (job.storage.replicator.getInputReplicaCount() == ReplicaCounts.FULL_REPLICAS) {
      requireThirdReplicas();
      long inputBytes = Block.countBytes(loadStage.getBlocks(_ -> true));
      job.storage.replicator.setThirdReplicaAdmission(
          new ThirdReplicaCapacity(job.workers, choice, statistics.recordCount(), inputBytes)
              ::isSufficient);
    } else if (plannedRecords <= cap.clusterStoredRecords()) {
      thirdReplicaPending = true;
      writtenRecords += statistics.recordCount();
    }
  }

  /**
   * On a large cluster, gives larger blocks the capacity that remains beside the plan, the input's
   * third replica and a round that runs ahead.
   */
  private RecordCap chooseCap() {
    return job.workers.getClusterLimits().machineCount() <= NetworkModel.CONNECTED_PEER_COUNT
        ? cap
        : cap.enlargeBlocks(Math.max(plannedRecords, writtenRecords + maxRoundRecords));
  }

  /** Returns whether one of the first {@code count} rounds is running or about to start. */
  boolean isWithinFirstRounds(int count) {
    return count > 0 && (!advanced || (round != null && roundCount <= count));
  }

  private void requireThirdReplicas() {
    thirdReplicaPending = false;
    loadStage
        .getBlocks(_ -> true)
        .forEach(
            block -> job.storage.blocks.requireReplicas(block, ReplicaCounts.FULL_REPLICAS, true));
  }

  /**
   * Numbers the rows of the main input or of all side inputs. Name bindings take the offset of
   * their task's rows.
   */
  private void assignRowNumbers(OutputKind kind) {
    long rowCount = 0;
    for (Task task : loadStage.tasks) {
      if (task.getStreams().containsKey(kind)
          && (kind.isCapped() || task.getStreams().size() == 1)) {
        task.setBaseOffset(rowCount);
        rowCount += Block.countRecords(task.getBlocks(kind));
      }
    }
  }

  /**
   * Replays a round that an earlier driver committed, and returns the blocks that outlive it.
   * Returns nothing if the program plans other tasks, and this phase is then unusable.
   */
  Optional<Set<Block>> replayRound(Manifest.Round manifest) {
    if (!(step instanceof Step.Round plan)) {
      return Optional.empty();
    }
    RoundExecution replayed = new RoundExecution(job, roundCount++, plan);
    if (!replayed.tryRestoreStage(manifest)) {
      return Optional.empty();
    }
    replayed.finishMapStage(program);
    if (!replayed.tryRestoreStage(manifest)) {
      return Optional.empty();
    }
    step = replayed.finishReduceStage(program);
    writtenRecords += replayed.countCappedReplicaRecords();
    replayed.retireOutputs();
    return Optional.of(replayed.getLiveBlocks());
  }

  /** Replays a change of limits, and returns whether the program can keep the rounds before it. */
  boolean replayLimits(ClusterLimits limits) {
    job.replanner.setLastKeptStageIndex(job.lineage.getStages().size() - 1);
    Optional<Step> newStep =
        step instanceof Step.Round ? program.replanRounds(limits) : Optional.of(step);
    step = newStep.orElse(step);
    return newStep.isPresent();
  }

  @Override
  public Phase advancePhase() {
    advanced = true;
    job.storage.placement.setCap(chooseCap());
    if (job.replanner.replanIfStalled() || replanIfGrown()) {
      return this;
    }
    if (thirdReplicaPending
        && job.commits.isEmpty()
        && job.context.getTimeMillis() - startMillis
            > job.context.settings.thirdReplicaDelayMillis()) {
      requireThirdReplicas();
    }
    while (round == null
        ? (hasCapacityForRound() && hasHeapForRound()) || job.commits.isEmpty()
        : round.getCurrentStage().checkFinished()) {
      if (round == null) {
        if (step instanceof Step.Finish finish) {
          return finishRounds(finish);
        }
        if (step instanceof Step.Restart restart) {
          // Rounds run ahead of the acceptance, which must precede a change of limits.
          if (job.commits.isEmpty()) {
            job.replanner.setRestartParameters(restart.parameters());
            job.replanner.repeatRounds(choice, restart.cause());
          }
          return this;
        }
        startRound((Step.Round) step);
      } else if (round.isMapping()) {
        round.finishMapStage(program);
        job.scheduler.submitStage(round.getCurrentStage());
      } else {
        step = round.finishReduceStage(program);
        writtenRecords += round.countCappedReplicaRecords();
        growth.recordScan(round.describeScan());
        job.commits.addCommit(round);
        round = null;
      }
    }
    if (round != null) {
      preparation.hashPrefixes(
          ((Step.Round) step).resultPrefixes(),
          program.findContinuedTable(),
          round.getCurrentStage());
    }

    return this;
  }

  /**
   * Publishes a result that agrees with the input's statistics. Otherwise repeats the rounds once.
   */
  private Phase finishRounds(Step.Finish finish) {
    Optional<String> defect =
        algorithm.findResultDefect(job.context.assignment.spec(), statistics, finish);
    if (defect.isEmpty()) {
      return new PublishPhase(job, preparation, addRowCounts(finish));
    }
    if (job.replanner.isResultRejected()) {
      throw new WinnowException(
          ErrorCode.INTERNAL_ERROR,
          "The result failed its check twice and was not published: %s. Report this with the logs"
              .formatted(defect.get()));
    }
    // Rounds run ahead of the acceptance, which must precede a change of limits.
    if (job.commits.isEmpty()) {
      job.replanner.markResultRejected();
      job.replanner.repeatRounds(choice, "The result failed its check: " + defect.get());
    }
    return this;
  }

  private boolean replanIfGrown() {
    if (round == null || !program.canWidenRounds()) {
      return false;
    }
    OptionalInt slotCount =
        growth.findSlotCount(plannedRoundCount - roundCount + 1, round.getElapsedMillis());
    return slotCount.isPresent() && job.replanner.widenPlan(slotCount.getAsInt());
  }

  private Step.Finish addRowCounts(Step.Finish finish) {
    OmittedRows omittedRows = statistics.omittedRows();
    if (omittedRows == null) {
      return finish;
    }
    ResultMetrics metrics = finish.metrics();
    Map<String, Long> counts = new TreeMap<>(metrics.counts());
    counts.put("skipped_record_count", omittedRows.skippedCount());
    counts.put("excluded_record_count", omittedRows.excludedCount());
    return new Step.Finish(
        finish.tables(), new ResultMetrics(counts, metrics.values(), metrics.labels()));
  }

  /** Returns whether the cap lets the next round start before the earlier commits. */
  private boolean hasCapacityForRound() {
    return writtenRecords + maxRoundRecords <= cap.clusterStoredRecords();
  }

  /**
   * Returns false if the heap needs the listing of a large load to be freed first, as its
   * acceptance does.
   */
  private boolean hasHeapForRound() {
    return roundCount > 0 || loadStage.tasks.size() <= SourceLoader.getMaxTaskCount();
  }

  private void startRound(Step.Round plan) {
    if (roundCount == maxRounds) {
      throw new WinnowException(
          ErrorCode.ROUND_LIMIT_EXCEEDED,
          "The job did not finish within --max-rounds " + maxRounds);
    }
    if (plan.name().equals(lastRound.name())
        && lastRound.outputRecords() <= MAX_SMALL_RESULT_RECORDS) {
      // Almost no serial work follows, so this round can wait for cores that other jobs leave idle.
      job.scheduler.setInputBytes(0);
    }
    job.storage.blocks.setDeletionDeferrable(hasCapacityForRound());
    round = new RoundExecution(job, roundCount++, plan);
    job.scheduler.submitStage(round.getCurrentStage());
    if (hasCapacityForRound()) {
      preparation.replicatePrefixes(plan.resultPrefixes());
    }
  }

  @Override
  public Stage getCurrentStage() {
    return round == null ? job.lineage.getStages().getLast() : round.getCurrentStage();
  }
}
