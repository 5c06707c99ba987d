package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.protocol.api.JobExplanation.Activity;
import com.bilwater.winnow.server.driver.schedule.Stage;

/** One phase of a job: recovery or loading, then the rounds, then publication. */
public interface Phase {
  /** Does whatever the present state allows, and returns the phase that the job is now in. */
  Phase advancePhase();

  /** Returns the stage whose name and tasks describe the job's progress. */
  Stage getCurrentStage();

  /** Returns false while committed blocks still have the default target of one replica. */
  default boolean hasReplicaTargets() {
    return true;
  }

  /** Returns what the job is waiting for, for its critical path. */
  default Activity getActivity() {
    Stage stage = getCurrentStage();
    if (stage.hasWrittenAllBlocks()) {
      return Activity.REPLICATING;
    }
    return stage.writesBlocks && !stage.durable ? Activity.COMPUTING : Activity.LOADING;
  }

  /** Returns the task memory of the host that the driver waits to be moved to, or 0. */
  default long getMinHostTaskMemoryBytes() {
    return 0;
  }
}
