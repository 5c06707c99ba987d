package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Chooses the limits of a loaded job among the memory tiers of a set of workers.
 *
 * @param maxMachineCount the machines that the stored blocks were sized for; a plan counts more
 *     only if it needs them, and as far as a machine's share for blocks stays the same
 * @param preferredSlotCount a plan uses more slots only if it needs them
 */
record Planner(
    Algorithm algorithm,
    JobSpec spec,
    InputStatistics statistics,
    int maxMachineCount,
    int preferredSlotCount) {
  /** A plan and the limits that it was made for. */
  record Choice(ClusterLimits limits, JobPlan plan) {}

  Planner withPreferredSlotCount(int slotCount) {
    return new Planner(algorithm, spec, statistics, maxMachineCount, slotCount);
  }

  Planner withMaxMachineCount(int machineCount) {
    return new Planner(algorithm, spec, statistics, machineCount, preferredSlotCount);
  }

  /** Returns the plan for the first of {@code tiers} that admits the job. */
  Optional<Choice> findPlan(List<ClusterLimits> tiers) {
    return streamPlans(tiers).findFirst();
  }

  /** Lazily returns the plans for {@code tiers} that admit the job, the preferred one first. */
  Stream<Choice> streamPlans(List<ClusterLimits> tiers) {
    return Stream.concat(
            tiers.stream().map(tier -> tier.withMaxMachineCount(maxMachineCount)),
            tiers.stream()
                .filter(tier -> tier.machineCount() > maxMachineCount)
                .map(this::limitToSameShare))
        .flatMap(limits -> Stream.of(limits.withMaxSlotCount(preferredSlotCount), limits))
        .flatMap(
            limits ->
                Admission.findPlan(algorithm, spec, statistics, limits)
                    .map(plan -> new Choice(limits, plan))
                    .stream());
  }

  /** More machines can get a smaller share for blocks, which the stored ones may exceed. */
  private ClusterLimits limitToSameShare(ClusterLimits tier) {
    long storedRecords = computeStoredRecords(tier, maxMachineCount);
    int machineCount = tier.machineCount();
    while (computeStoredRecords(tier, machineCount) < storedRecords) {
      machineCount--;
    }
    return tier.withMaxMachineCount(machineCount);
  }

  private long computeStoredRecords(ClusterLimits tier, int machineCount) {
    return RecordCap.create(tier.maxInputFraction(), statistics.recordCount(), machineCount)
        .storedRecords();
  }

  /**
   * Returns the plan for {@code limits}, which were chosen for other workers, if its tasks fit one
   * of {@code tiers} and its blocks fit their machines.
   */
  Optional<Choice> repeatPlan(ClusterLimits limits, List<ClusterLimits> tiers) {
    int missingMachineCount = Math.max(0, limits.machineCount() - tiers.getFirst().machineCount());
    boolean fits =
        limits.machineCount() <= maxMachineCount
            && tiers.stream()
                .anyMatch(
                    tier ->
                        tier.taskMemoryBytes() >= limits.taskMemoryBytes()
                            && tier.getWorkerSlotCount() >= limits.getWorkerSlotCount())
            && Admission.findPlan(
                    algorithm,
                    spec,
                    statistics,
                    limits.withReservedMachines(
                        Math.max(
                            limits.reservedMachineCount() + missingMachineCount,
                            tiers.getFirst().reservedMachineCount())))
                .isPresent();
    return fits
        ? Admission.findPlan(algorithm, spec, statistics, limits)
            .map(plan -> new Choice(limits, plan))
        : Optional.empty();
  }

  /** Throws the refusal under the last of {@code tiers}, unless one of them admits the job. */
  void requirePlan(List<ClusterLimits> tiers) {
    if (findPlan(tiers).isEmpty()) {
      var _ =
          Admission.admitJob(
              algorithm, spec, statistics, tiers.getLast().withMaxMachineCount(maxMachineCount));
    }
  }
}
