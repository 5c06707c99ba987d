package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.server.driver.export.ObjectTask;
import com.bilwater.winnow.server.driver.schedule.Stage;
import java.util.function.Supplier;

/** Refuses a job whose output cannot be written, before it loads anything. */
public final class OutputCheckPhase implements Phase {
  private final Stage stage;
  private final Supplier<Phase> nextPhase;

  public OutputCheckPhase(JobServices job, String output, Supplier<Phase> nextPhase) {
    this.nextPhase = nextPhase;
    stage =
        ObjectTask.createStage(
            "checking output", job.context, output, new ObjectOperation.CheckAccess());
    job.scheduler.submitStage(stage);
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
