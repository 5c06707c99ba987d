package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.error.ParameterChecks;
import com.bilwater.winnow.core.job.InputSelection;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.server.driver.export.ObjectTask;
import com.bilwater.winnow.server.driver.schedule.Stage;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/** Refuses a job whose output cannot be written, before it loads anything. */
public final class OutputCheckPhase implements Phase {
  private final JobServices job;
  private final Queue<String> locations = new ArrayDeque<>();
  private final Supplier<Phase> nextPhase;
  private Stage stage;

  public OutputCheckPhase(
      JobServices job, Algorithm algorithm, String output, Supplier<Phase> nextPhase) {
    JobSpec spec = job.context.assignment.spec();
    locations.add(output);
    for (String tableName : algorithm.listExtraTables(spec)) {
      locations.add(ResultTable.formatLocation(output, tableName));
    }
    locations.forEach(location -> requireOutsideInput(spec, location));
    this.job = job;
    this.nextPhase = nextPhase;
    stage = startCheck(job, locations.remove());
  }

  private static Stage startCheck(JobServices job, String location) {
    Stage check =
        ObjectTask.createStage(
            "checking output", job.context, location, new ObjectOperation.CheckAccess());
    job.scheduler.submitStage(check);
    return check;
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
    if (stage.checkFinished() && !locations.isEmpty()) {
      stage = startCheck(job, locations.remove());
      job.context.requestAdvance();
    }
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
