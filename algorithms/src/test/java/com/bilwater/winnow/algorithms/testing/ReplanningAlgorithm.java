package com.bilwater.winnow.algorithms.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Plans a job again under other limits before each of its later rounds. */
public final class ReplanningAlgorithm extends DelegatingAlgorithm {
  private final ClusterLimits newLimits;
  private final int keptRoundCount;

  private static final class RoundsDiscardedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private ReplanningAlgorithm(Algorithm algorithm, ClusterLimits newLimits, int keptRoundCount) {
    super(algorithm);
    this.newLimits = newLimits;
    this.keptRoundCount = keptRoundCount;
  }

  /**
   * Runs {@code keptRoundCount} rounds under {@code limits}, and checks that the others fit the
   * task memory of {@code newLimits} and the round limit. Returns nothing if the program cannot
   * keep its rounds.
   */
  public static Optional<JobOutcome> runJob(
      Algorithm algorithm,
      JobSpec spec,
      LoadedInput input,
      ClusterLimits limits,
      ClusterLimits newLimits,
      int keptRoundCount) {
    // The bounds of a plan do not apply to a job that changes it.
    long recordCount = Integer.MAX_VALUE;
    var bound =
        new RoundBound("any", limits.taskMemoryBytes(), recordCount, recordCount, recordCount);
    var plan = new JobPlan(Collections.nCopies(spec.maxRounds(), bound), recordCount, 0, 0);
    try {
      JobOutcome outcome =
          InProcessEngine.runPlan(
              new ReplanningAlgorithm(algorithm, newLimits, keptRoundCount),
              spec,
              input,
              plan,
              limits,
              1);
      assertThat(outcome.rounds().stream().skip(keptRoundCount))
          .allMatch(round -> round.taskMemoryBytes() <= newLimits.taskMemoryBytes());
      return Optional.of(outcome);
    } catch (RoundsDiscardedException _) {
      return Optional.empty();
    }
  }

  @Override
  public JobProgram createProgram(
      JobSpec spec,
      InputStatistics statistics,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput) {
    JobProgram program = super.createProgram(spec, statistics, limits, input, sideInput);
    return new ReplanningProgram(
        program,
        (roundCount, step) ->
            roundCount >= keptRoundCount && step instanceof Step.Round
                ? program.replanRounds(newLimits).orElseThrow(RoundsDiscardedException::new)
                : step);
  }
}
