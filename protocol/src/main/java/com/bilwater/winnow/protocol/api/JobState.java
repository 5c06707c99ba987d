package com.bilwater.winnow.protocol.api;

/** The states of a job. */
public enum JobState {
  LOADING,
  REFUSED,
  ACCEPTED,
  RUNNING,
  SUCCEEDED,
  FAILED,
  CANCELLED;

  public boolean isTerminal() {
    return this != LOADING && this != ACCEPTED && this != RUNNING;
  }
}
