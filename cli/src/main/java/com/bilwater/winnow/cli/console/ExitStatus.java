package com.bilwater.winnow.cli.console;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.JobState;

/** The exit statuses of every command. */
public final class ExitStatus {
  public static final int SUCCESS = 0;
  public static final int FAILURE = 1;
  public static final int USAGE = 2;
  public static final int REFUSED = 3;
  public static final int STILL_RUNNING = 4;
  public static final int UNREACHABLE = 5;

  private ExitStatus() {}

  /** Returns the status of a command that needs the job to have succeeded. */
  public static int fromJobState(JobState state) {
    return switch (state) {
      case SUCCEEDED -> SUCCESS;
      case FAILED, CANCELLED -> FAILURE;
      case REFUSED -> REFUSED;
      case LOADING, ACCEPTED, RUNNING, EXPORTING -> STILL_RUNNING;
    };
  }

  /** Returns the status of a command whose request failed with {@code code}. */
  public static int fromErrorCode(ErrorCode code) {
    return code == ErrorCode.CLUSTER_UNAVAILABLE ? UNREACHABLE : FAILURE;
  }
}
