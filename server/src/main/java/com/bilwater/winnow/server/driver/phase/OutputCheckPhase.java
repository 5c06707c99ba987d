package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.error.ParameterChecks;
import com.bilwater.winnow.core.job.InputSelection;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.server.driver.export.ObjectTask;
import com.bilwater.winnow.server.driver.schedule.Stage;
import java.util.function.Supplier;

/** Refuses a job whose output cannot be written, before it loads anything. */
public final class OutputCheckPhase implements Phase {
  private final Stage stage;
  private final Supplier<Phase> nextPhase;

  public OutputCheckPhase(
      JobServices job, Algorithm algorithm, String output, Supplier<Phase> nextPhase) {
    JobSpec spec = job.context.assignment.spec();
    requireOutsideInput(spec, output);
    for (String tableName : algorithm.listExtraTables(spec)) {
      requireOutsideInput(spec, ResultTable.formatLocation(output, tableName));
    }
    this.nextPhase = nextPhase;
    stage =
        ObjectTask.createStage(
            "checking output", job.context, output, new ObjectOperation.CheckAccess());
    job.scheduler.submitStage(stage);
  }

  private static void requireOutsideInput(JobSpec spec, String location) {
    ParameterChecks.requireValid(
        !InputSelection.canSelect(spec.input(), location),
        "output",
        "'" + location + "'",
        "outside the input " + spec.input());
  }

  @Override
  public Phase advancePhase() {
    return stage.checkFinished() ? nextPhase.get() : this;
  }

  @Override
  public boolean hasReplicaTargets() {
    return false;
  }

  @Override
  public Stage getCurrentStage() {
    return stage;
  }
}
