package com.bilwater.winnow.protocol.message;

/**
 * Records that a worker registered with another disk than before, so it may have lost input parts.
 *
 * @param path the directory below which the worker's files are affected
 * @param timeMillis the leader's wall-clock time at the registration
 */
public record DiskChange(Cause cause, String path, long timeMillis) {
  /** What differed from the worker's previous registration. */
  public enum Cause {
    /** The data directory was empty. */
    EMPTY_DIRECTORY,
    /** The data directory was a copy, or older than at the previous registration. */
    OLD_DIRECTORY,
    /** Another file system, or none, was mounted at the path. */
    MOUNT
  }
}
