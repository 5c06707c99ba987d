package com.bilwater.winnow.core.round;

import com.bilwater.winnow.core.job.ClusterLimits;
import java.util.List;
import java.util.Optional;

/**
 * The driver's side of an algorithm: it plans each stage from the metadata of the previous ones.
 *
 * <p>The engine calls {@link #planFirstStep}, and for each round {@link #planReduceTasks} and then
 * {@link #planNextStep}. A program may keep state, but must be deterministic and fast: a successor
 * driver creates a new one and replays the committed outputs. It never sees a record.
 */
public interface JobProgram {
  Step planFirstStep();

  /**
   * Returns the reduce tasks of the current round, or none. They read this round's shuffle, and may
   * read earlier rounds' output. They write only round output.
   */
  List<TaskPlan> planReduceTasks(StageOutput mapOutput);

  /** Returns what follows the round that produced these outputs. */
  Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput);

  /**
   * Plans the remaining rounds for {@code limits}, which admit the job, and returns the replacement
   * of the latest step. That step is a round after the first, whose reduce tasks have not been
   * planned. The result does not change.
   *
   * <p>Returns nothing if no plan under {@code limits} can continue from the finished rounds. The
   * program is then unusable, and the engine repeats the rounds with a new one.
   */
  default Optional<Step> replanRounds(ClusterLimits limits) {
    return Optional.empty();
  }

  /**
   * Returns whether each remaining round scans the input in about the time of the previous one, and
   * {@link #replanRounds} always succeeds. The engine then plans again for workers that join.
   */
  default boolean canWidenRounds() {
    return false;
  }

  /**
   * Returns the start of a result table if the {@code ROUND_RECORDS} of the latest planned stage
   * will probably follow it, in task order. The engine then hashes the output of the first tasks
   * while the others run. A wrong expectation costs only that work.
   */
  default Optional<ResultTable> findContinuedTable() {
    return Optional.empty();
  }
}
