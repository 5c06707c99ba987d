package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.List;
import java.util.Map;

/**
 * The task of an earlier driver's running attempt, until this driver has planned the task with its
 * key. It is never submitted.
 */
final class OrphanTask extends Task {
  private final Resources resources;

  /** When its attempt first needed an answer that only the planned task can give, or -1. */
  long blockedSinceMillis = -1;

  OrphanTask(AdoptionMessage.RunningAttempt running) {
    super(
        new Stage(
            "stage %d of an earlier driver".formatted(running.identity().stageIndex()),
            running.identity().stageIndex() == 0
                ? Stage.Output.DURABLE
                : Stage.Output.RECOMPUTABLE));
    identity = running.identity();
    resources = new Resources(0, running.bufferedRecords(), running.maxThreadCount());
  }

  void recordBlockage(long nowMillis) {
    blockedSinceMillis = blockedSinceMillis < 0 ? nowMillis : blockedSinceMillis;
  }

  @Override
  protected Resources getResources(RecordCap cap) {
    return resources;
  }

  @Override
  protected long getWorkBytes() {
    return 0;
  }

  @Override
  protected boolean prepareInputs() {
    return false;
  }

  @Override
  protected Map<WorkerState, Long> getLocalBytes() {
    return Map.of();
  }

  @Override
  public List<WorkerState> getRequiredWorkers() {
    return List.of();
  }

  @Override
  protected TaskWork createWork(WorkerState worker) {
    throw new IllegalStateException(getLabel() + " cannot be started again");
  }

  @Override
  protected TaskOutput acceptOutput(TaskOutput attemptOutput) {
    return attemptOutput;
  }
}
