package com.bilwater.winnow.core.job;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;

/** What it means that several machines have a file at one {@code worker://} path. */
public enum WorkerPartMode {
  /** The files are copies, and are compared in full before one is read. */
  VERIFY,
  /** Each machine's file is a part of its own. */
  DISTINCT,
  /** The files are copies, and only their sizes are compared. */
  COPIES;

  /** The prefix of an input whose parts are on the workers' own disks. */
  public static final String SCHEME = "worker://";

  /** Returns the mode that {@code options} select, or refuses an unknown one. */
  public static WorkerPartMode parseMode(InputOptions options) {
    return switch (options.workerParts()) {
      case null -> VERIFY;
      case "verify" -> VERIFY;
      case "distinct" -> DISTINCT;
      case "copies" -> COPIES;
      default ->
          throw new WinnowException(
              ErrorCode.INVALID_PARAMETER,
              "--worker-parts must be verify, distinct or copies, not '%s'"
                  .formatted(options.workerParts()));
    };
  }
}
