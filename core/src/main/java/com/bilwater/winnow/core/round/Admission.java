package com.bilwater.winnow.core.round;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/** Plans a job, or refuses it with remedies that the planner has confirmed. */
public final class Admission {
  private static final long KIBIBYTE = 1024;
  private static final long MAX_REMEDY_ROUNDS = 64;
  private static final long MAX_REMEDY_KIBIBYTES = 1L << 30;
  private static final int FRACTION_STEPS = 1000;

  private final Algorithm algorithm;
  private final InputStatistics statistics;

  private Admission(Algorithm algorithm, InputStatistics statistics) {
    this.algorithm = algorithm;
    this.statistics = statistics;
  }

  /**
   * Returns the plan of a job.
   *
   * @throws WinnowException if the job is refused; the message names each single change of round
   *     limit, task memory or input fraction that would have it accepted
   */
  public static JobPlan admitJob(
      Algorithm algorithm, JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    algorithm.validateSpec(spec);
    Admission admission = new Admission(algorithm, statistics);
    try {
      return admission.planJob(spec, limits);
    } catch (WinnowException refusal) {
      throw switch (refusal.getCode()) {
        case ROUND_LIMIT_EXCEEDED, MEMORY_LIMIT_EXCEEDED, INPUT_FRACTION_EXCEEDED ->
            new WinnowException(
                refusal.getCode(),
                refusal.getMessage() + ". " + admission.describeRemedies(spec, limits),
                refusal);
        default -> refusal;
      };
    }
  }

  /** Returns the plan of a valid job, unless the planner refuses it under {@code limits}. */
  public static Optional<JobPlan> findPlan(
      Algorithm algorithm, JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    return new Admission(algorithm, statistics).findPlan(spec, limits);
  }

  private JobPlan planJob(JobSpec spec, ClusterLimits limits) {
    JobPlan plan = algorithm.planJob(spec, statistics, limits);
    long capacity =
        limits.fitRecordCap(statistics.recordCount(), plan.storedRecords()).clusterStoredRecords();
    if (plan.storedRecords() > capacity) {
      throw new WinnowException(
          ErrorCode.INPUT_FRACTION_EXCEEDED,
          "Job stores up to %d records with replicas, but %d machines hold %d at input fraction %s%s"
              .formatted(
                  plan.storedRecords(),
                  limits.machineCount(),
                  capacity,
                  limits.maxInputFraction(),
                  describeReserves(limits)));
    }
    return plan;
  }

  private static String describeReserves(ClusterLimits limits) {
    int machineCount = limits.reservedMachineCount();
    return (limits.extraInputCopyCount() == 0
            ? ""
            : " beside the third replica of --input-replicas 3")
        + (machineCount == 0
            ? ""
            : ", with %s in reserve because machines have several workers, or because one zone has more machines than all others"
                .formatted(machineCount == 1 ? "one" : Integer.toString(machineCount)));
  }

  private Optional<JobPlan> findPlan(JobSpec spec, ClusterLimits limits) {
    try {
      return Optional.of(planJob(spec, limits))
          .filter(plan -> plan.rounds().size() <= spec.maxRounds());
    } catch (WinnowException refusal) {
      return Optional.empty();
    }
  }

  private boolean isAccepted(JobSpec spec, ClusterLimits limits) {
    return findPlan(spec, limits).isPresent();
  }

  private String describeRemedies(JobSpec spec, ClusterLimits limits) {
    List<String> remedies = new ArrayList<>();
    long roundCount =
        findSmallest(
            spec.maxRounds(),
            MAX_REMEDY_ROUNDS,
            rounds -> isAccepted(spec.withMaxRounds((int) rounds), limits));
    if (roundCount > 0) {
      remedies.add("--max-rounds " + roundCount);
    }
    findMemoryRemedy(spec, limits).ifPresent(remedies::add);
    long fractionSteps =
        findSmallest(
            (long) (limits.maxInputFraction() * FRACTION_STEPS),
            FRACTION_STEPS,
            steps -> isAccepted(spec, limits.withInputFraction((double) steps / FRACTION_STEPS)));
    if (fractionSteps > 0) {
      remedies.add(describeFraction((double) fractionSteps / FRACTION_STEPS));
    }
    if (remedies.isEmpty()) {
      findMemoryRemedy(spec, limits.withInputFraction(1))
          .ifPresent(memory -> remedies.add(memory + " and " + describeFraction(1)));
    }
    return remedies.isEmpty()
        ? "No task memory up to 1 TiB fits within --max-rounds " + spec.maxRounds()
        : "It would fit with " + String.join(", or with ", remedies);
  }

  private static String describeFraction(double fraction) {
    return "--max-input-fraction " + fraction + " (on a cluster that allows it)";
  }

  private Optional<String> findMemoryRemedy(JobSpec spec, ClusterLimits limits) {
    LongPredicate fits = size -> isAccepted(spec, limits.withTaskMemory(size * KIBIBYTE));
    long kibibytes = findSmallest(limits.taskMemoryBytes() / KIBIBYTE, MAX_REMEDY_KIBIBYTES, fits);
    if (kibibytes == 0) {
      return Optional.empty();
    }
    long mebibytes = Math.ceilDiv(kibibytes, KIBIBYTE);
    String size = fits.test(mebibytes * KIBIBYTE) ? mebibytes + "m" : kibibytes + "k";
    return Optional.of("--task-memory " + size + " (on workers that have it)");
  }

  /**
   * Returns an accepted value in ({@code refused}, {@code limit}], or 0 if none is found. It is the
   * smallest one if acceptance is monotonic.
   */
  private static long findSmallest(long refused, long limit, LongPredicate accepted) {
    long low;
    long high = refused;
    do {
      if (high >= limit) {
        return 0;
      }
      low = high;
      high = Math.min(limit, 2 * high + 1);
    } while (!accepted.test(high));
    while (high - low > 1) {
      long middle = (low + high) >>> 1;
      if (accepted.test(middle)) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return high;
  }
}
