package com.bilwater.winnow.core.round;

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
   * Returns the start of a result table if the {@code ROUND_RECORDS} of the latest planned stage
   * will probably follow it, in task order. The engine then hashes the output of the first tasks
   * while the others run. A wrong expectation costs only that work.
   */
  default Optional<ResultTable> findContinuedTable() {
    return Optional.empty();
  }
}
