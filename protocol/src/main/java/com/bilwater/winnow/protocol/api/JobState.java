package com.bilwater.winnow.protocol.api;

/** The states of a job. */
public enum JobState {
  LOADING,
  REFUSED,
  ACCEPTED,
  RUNNING,
  /** The result is published, and the workers are writing it to the job's output. */
  EXPORTING,
  SUCCEEDED,
  FAILED,
  CANCELLED;

  public boolean isTerminal() {
    return this != LOADING && this != ACCEPTED && this != RUNNING && this != EXPORTING;
  }
}
