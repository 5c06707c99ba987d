package com.bilwater.winnow.protocol.api;

/**
 * The reply to {@code POST /v1/cluster/resume}.
 *
 * @param resumed false if the coordinators did not need the command, so that nothing was changed
 */
public record ResumeOutcome(boolean resumed) {
  /** Begins {@code /ready}'s reply and every error while the coordinators need the command. */
  public static final String WAITING_STATE = "Waiting for resume";
}
