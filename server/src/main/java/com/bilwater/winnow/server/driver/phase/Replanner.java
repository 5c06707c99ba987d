package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.commit.CommitQueue;
import com.bilwater.winnow.server.driver.commit.Manifest;
import com.bilwater.winnow.server.driver.commit.StoppedWorkerLog;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import com.bilwater.winnow.server.policy.Timeouts;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans an accepted job again if its plan needs workers that are gone, degraded or have become
 * smaller.
 *
 * <p>The result does not depend on the plan, but the rounds can. A successor driver continues after
 * the committed rounds, unless the program has no plan for that under the new limits.
 */
final class Replanner {

  private final DriverContext context;
  private final WorkerTable workers;
  private final TaskScheduler scheduler;
  private final StoppedWorkerLog stoppedWorkers;
  private final CommitQueue commits;
  private @Nullable Planner planner;
  private @Nullable ClusterLimits limits;
  private Planner.@Nullable Choice recoveredChoice;
  private List<ClusterLimits> checkedTiers = List.of();
  private List<ClusterLimits> widenedTiers = List.of();

  /** The resources of a task that no healthy worker has had since {@link #missingSinceMillis}. */
  private Task.@Nullable Resources missingResources;

  private long missingSinceMillis;

  /** The last stage that was committed under earlier limits, or 0, which is the load. */
  private int lastKeptStageIndex;

  /** Whether a result has failed its check. Each later change of limits logs that again. */
  private boolean resultRejected;

  /** What the job was restarted with. Each later change of limits logs that again. */
  private Map<String, String> restartParameters = Map.of();

  Replanner(
      DriverContext context,
      WorkerTable workers,
      TaskScheduler scheduler,
      StoppedWorkerLog stoppedWorkers,
      CommitQueue commits) {
    this.context = context;
    this.workers = workers;
    this.scheduler = scheduler;
    this.stoppedWorkers = stoppedWorkers;
    this.commits = commits;
  }

  void setLastKeptStageIndex(int lastKeptStageIndex) {
    this.lastKeptStageIndex = lastKeptStageIndex;
  }

  Map<String, String> getRestartParameters() {
    return restartParameters;
  }

  void setRestartParameters(Map<String, String> restartParameters) {
    this.restartParameters = restartParameters;
  }

  boolean isResultRejected() {
    return resultRejected;
  }

  void markResultRejected() {
    resultRejected = true;
  }

  /** Records the plan that a successor driver follows. */
  void setRecoveredChoice(Planner.Choice recoveredChoice) {
    this.recoveredChoice = recoveredChoice;
  }

  /** Records the arguments of the plan that the log has accepted. */
  void enableReplans(Algorithm algorithm, InputStatistics statistics, ClusterLimits planLimits) {
    limits = planLimits;
    planner =
        new Planner(
            algorithm,
            context.assignment.spec(),
            statistics,
            planLimits.machineCount(),
            planLimits.slotCount());
  }

  /**
   * Ends the lease with a plan for the reachable workers if the job needs one, and returns whether
   * it did.
   */
  boolean replanIfStalled() {
    if (rerunsKeptRound()) {
      repeatRounds(
          Objects.requireNonNull(recoveredChoice), "Output of a round of an earlier plan is lost");
      return true;
    }
    boolean waiting = context.hasWaitedFor(ErrorCode.INSUFFICIENT_WORKERS, Timeouts.RESTART_MILLIS);
    if (planner == null
        || !(dependsOnDegradedWorkers() || waiting)
        || workers.isMajorityUnreachable()) {
      return false;
    }
    List<ClusterLimits> tiers = new ArrayList<>(workers.listDurableMemoryTiers(this::isHealthy));
    if (waiting) {
      tiers.addAll(
          workers.listDurableMemoryTiers(
              worker -> !worker.isLost() && !worker.getDiskFault().failing()));
    }
    if (tiers.equals(checkedTiers)) {
      return false;
    }
    checkedTiers = tiers;
    Planner.Choice choice = findPlan(tiers).orElse(null);
    if (choice != null && !choice.limits().equals(limits)) {
      changeLimits(choice, commits.areManifestsAvailable());
    } else if (choice != null && lastKeptStageIndex > 0) {
      // The plan fits the workers, so the blocks of the earlier plan may be what does not.
      repeatRounds(choice, "The output of an earlier plan may not fit the workers");
    }
    return context.isEnding();
  }

  /**
   * Ends the lease with a plan for {@code slotCount} slots if it is wider and keeps the committed
   * rounds, and returns whether it did.
   */
  boolean widenPlan(int slotCount) {
    if (planner == null || !commits.isEmpty() || !commits.areManifestsAvailable()) {
      return false;
    }
    List<ClusterLimits> tiers =
        workers.listDurableMemoryTiers(this::isHealthy).stream()
            .map(tier -> reserveInputCopies(tier).withMaxSlotCount(slotCount))
            .toList();
    if (!tiers.equals(widenedTiers)) {
      widenedTiers = tiers;
      int plannedSlotCount = Objects.requireNonNull(limits).slotCount();
      planner
          .withPreferredSlotCount(slotCount)
          .findPlan(tiers)
          .filter(choice -> choice.limits().slotCount() > plannedSlotCount)
          .ifPresent(choice -> changeLimits(choice, true, "Workers have joined"));
    }
    return context.isEnding();
  }

  /**
   * Returns whether lost output needs a task of an earlier plan, which may fit no worker or cap.
   */
  private boolean rerunsKeptRound() {
    return lastKeptStageIndex > 0
        && workers.isFullPass()
        && !workers.isMajorityUnreachable()
        && scheduler.getActiveTasks().stream()
            .mapToInt(task -> task.stage.getIndex())
            .anyMatch(index -> index > 0 && index <= lastKeptStageIndex);
  }

  /**
   * Returns whether tasks have fitted no healthy worker for the delay. Such a job reports no wait
   * while a degraded worker runs them, however slowly.
   */
  private boolean dependsOnDegradedWorkers() {
    if (context.environment.getClusterView().degradedWorkerIds().isEmpty()) {
      missingResources = null;
      return false;
    }
    if (!workers.isFullPass()) {
      return false;
    }
    Optional<Task.Resources> resources =
        scheduler.listRequiredResources().filter(this::fitsNoHealthyWorker).findFirst();
    if (missingResources == null || !fitsNoHealthyWorker(missingResources)) {
      missingResources = resources.orElse(null);
      missingSinceMillis = context.getTimeMillis();
    }
    return resources.isPresent()
        && context.getTimeMillis() - missingSinceMillis
            > Math.min(Timeouts.RESTART_MILLIS, context.settings.waitTimeoutMillis() / 2);
  }

  private boolean fitsNoHealthyWorker(Task.Resources resources) {
    return workers.getRing().stream()
        .filter(this::isHealthy)
        .map(WorkerState::getInfo)
        .noneMatch(info -> WorkerEligibility.isInService(info) && resources.fitsWorker(info));
  }

  private boolean isHealthy(WorkerState worker) {
    return !worker.isLost() && !workers.isFaulty(worker);
  }

  /** Returns a plan for the registered workers, which may still be restarting after an upgrade. */
  Optional<Planner.Choice> findPlanForMembers() {
    return findPlan(workers.listMemoryTiers());
  }

  /**
   * An accepted job gives up the reserved machine rather than fail. It keeps its third input
   * replica, so a plan without room for that is the last choice.
   */
  private Optional<Planner.Choice> findPlan(List<ClusterLimits> tiers) {
    Stream<ClusterLimits> unreservedTiers =
        tiers.stream().map(tier -> tier.withReservedMachines(0));
    List<ClusterLimits> allTiers = Stream.concat(tiers.stream(), unreservedTiers).toList();
    return Objects.requireNonNull(planner)
        .streamPlans(
            Stream.concat(allTiers.stream().map(this::reserveInputCopies), allTiers.stream())
                .distinct()
                .toList())
        .findFirst();
  }

  private ClusterLimits reserveInputCopies(ClusterLimits tier) {
    return tier.withExtraInputCopies(Objects.requireNonNull(limits).extraInputCopyCount());
  }

  /** Ends the lease with {@code choice}, which a successor driver then follows. */
  void changeLimits(Planner.Choice choice, boolean keepsRounds) {
    changeLimits(choice, keepsRounds, null);
  }

  /** Discards the committed rounds for {@code cause}, and ends the lease. */
  void repeatRounds(Planner.Choice choice, String cause) {
    changeLimits(choice, false, cause);
  }

  private void changeLimits(Planner.Choice choice, boolean keepsRounds, @Nullable String cause) {
    context.logEvent("is planned again for " + choice.limits());
    var change =
        new CatalogMessage.ChangeLimits(
            context.lease,
            new ManifestPointer.Inline(
                Manifest.encodeManifest(
                    new Manifest.Limits(choice.limits(), resultRejected, restartParameters))),
            choice.plan(),
            choice.limits().taskMemoryBytes(),
            keepsRounds,
            cause);
    context.endJob(
        new CatalogMessage.CommitBatch(context.lease, stoppedWorkers.prependChanges(change)),
        () -> {});
  }
}
