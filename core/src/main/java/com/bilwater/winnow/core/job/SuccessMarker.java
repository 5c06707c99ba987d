package com.bilwater.winnow.core.job;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * The file with which an export says that it is complete. It is in the input's directory: the input
 * itself, the directory of a single file, or the literal directory in which a glob starts.
 */
public record SuccessMarker(String location, Instant modificationTime, Duration maxPartDelay) {
  public static final String NAME = "_SUCCESS";

  /** Matches the characters that make a name a glob, unless that name exists. */
  public static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[{\\\\]");

  /**
   * A worker without parts has none to compare its marker with, so the other workers' times count.
   */
  public static final long MAX_WORKER_SPREAD_MILLIS = 3_600_000;

  /** A copy of a directory may write the marker before the parts, and clocks differ. */
  private static final Duration MAX_PART_DELAY = Duration.ofMinutes(1);

  public SuccessMarker(String location, Instant modificationTime) {
    this(location, modificationTime, MAX_PART_DELAY);
  }

  /**
   * Returns this marker beside a {@code _temporary} that was written at {@code temporaryTime}. An
   * export may be appending there, so no part may be newer than the marker.
   */
  SuccessMarker withTemporaryDirectory(Instant temporaryTime) {
    requireCurrent(InputPattern.TEMPORARY_NAME, temporaryTime);
    return new SuccessMarker(location, modificationTime, Duration.ZERO);
  }

  /** Throws {@code INPUT_NOT_READY} if an entry shows that this marker is an earlier export's. */
  public void requireCurrent(String entryLocation, Instant entryTime) {
    if (entryTime.isAfter(modificationTime.plus(maxPartDelay))) {
      throw createNotReady("a %s that is not older than %s".formatted(location, entryLocation));
    }
  }

  /** Returns the path of the marker of a local input, which need not exist yet. */
  public static Path resolvePath(Path input) {
    Path path = input.toAbsolutePath();
    if (FileLookup.findAttributes(path).filter(BasicFileAttributes::isRegularFile).isPresent()) {
      return path.resolveSibling(NAME);
    }
    Path directory = Objects.requireNonNull(path.getRoot());
    for (Path name : path) {
      if (GLOB_CHARACTER.matcher(name.toString()).find()
          && !FileLookup.isPresent(directory.resolve(name))) {
        break;
      }
      directory = directory.resolve(name);
    }
    return directory.resolve(NAME);
  }

  /**
   * Returns a glob that matches only the file {@code location}. Its marker is beside that file even
   * on a machine that lacks the file, where {@code location} would count as a directory.
   */
  public static String toFileGlob(String location) {
    int nameStart = location.lastIndexOf('/') + 1;
    return location.substring(0, nameStart)
        + location.substring(nameStart).replaceAll("^.|" + GLOB_CHARACTER, "\\\\$0");
  }

  /**
   * Returns whether {@code location} is not ready until it has a part, because the marker of a glob
   * may be that of an export with other names. One worker may lack {@code worker://} parts.
   */
  public static boolean requiresParts(String location) {
    return !location.startsWith(WorkerPartMode.SCHEME) && GLOB_CHARACTER.matcher(location).find();
  }

  /** Returns the failure for a {@code location} that {@link #requiresParts} and has none. */
  public static WinnowException createMissingParts(String location) {
    return createNotReady(
        "a part of %s, whose %s may be an earlier export's".formatted(location, NAME));
  }

  /** Returns the failure that reports an absent marker. Its message is the marker's location. */
  public static WinnowException createNotReady(String markerLocation) {
    return new WinnowException(ErrorCode.INPUT_NOT_READY, markerLocation);
  }
}
