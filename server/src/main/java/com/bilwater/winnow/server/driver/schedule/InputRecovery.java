package com.bilwater.winnow.server.driver.schedule;

/** Replaces the output of accepted load tasks, which cannot simply be rerun. */
public interface InputRecovery {
  /** Starts a reload of {@code task}, unless one is running, has a usable output or has failed. */
  void requestReload(Task task);

  /** Returns the task whose blocks readers of {@code task} should use. */
  Task selectProducer(Task task);
}
