package com.bilwater.winnow.protocol.message;

import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * Records that a worker registered with another disk than before, so it may have lost input parts.
 *
 * @param path the directory below which the worker's files are affected
 * @param intactPaths the directories below {@code path} that are on other, unchanged disks
 * @param timeMillis the leader's wall-clock time at the registration, for messages only
 */
public record DiskChange(Cause cause, String path, List<String> intactPaths, long timeMillis) {
  /** What differed from the worker's previous registration. */
  public enum Cause {
    /** The data directory was empty. */
    EMPTY_DIRECTORY,
    /** The data directory was a copy, or older than at the previous registration. */
    OLD_DIRECTORY,
    /** Another file system, or none, was mounted at the path. */
    MOUNT
  }

  /** Returns whether files at or below the absolute {@code inputPath} may have been lost. */
  public boolean affectsPath(Path inputPath) {
    return (inputPath.startsWith(path) || Path.of(path).startsWith(inputPath))
        && intactPaths.stream().noneMatch(inputPath::startsWith);
  }

  /** Returns a predicate phrase whose subject is the worker. */
  public String describeChange() {
    String difference =
        switch (cause) {
          case EMPTY_DIRECTORY -> "an empty data directory";
          case OLD_DIRECTORY -> "an old or copied data directory";
          case MOUNT -> "a missing or different mount at " + path;
        };
    return "registered with %s at %s"
        .formatted(difference, Instant.ofEpochMilli(timeMillis).truncatedTo(ChronoUnit.SECONDS));
  }
}
