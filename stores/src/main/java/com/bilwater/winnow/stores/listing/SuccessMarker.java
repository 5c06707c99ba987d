package com.bilwater.winnow.stores.listing;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.FileLookup;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.job.JobSpec;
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
  public static final String NAME = MarkerIdentity.FILE_NAME;

  /** Matches the characters that make a name a glob, unless that name exists. */
  public static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[{\\\\]");

  /** Starts the message of a listing that has missed something, before the name of that. */
  public static final String NOT_READY_PREFIX = "The listing did not find ";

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

  /** Returns the refusal of a job whose last listing has missed {@code subject}. */
  public static Reason createRefusal(JobSpec spec, String subject) {
    return new Reason(
        ErrorCode.INPUT_INCOMPLETE,
        spec.waitForInputSeconds() == null
            ? NOT_READY_PREFIX
                + subject
                + "; check the export and --input-version, or use --wait-for-input"
            : "The job waited %d s for %s; check the export, or increase --wait-for-input"
                .formatted(spec.waitForInputSeconds(), subject));
  }

  /** Returns the failure for an awaited {@code location} that has a marker but no part. */
  public static WinnowException createMissingParts(String location) {
    return createNotReady(
        "a part of %s, whose %s may be an earlier export's".formatted(location, NAME));
  }

  /** Returns the failure for an awaited, sealed {@code location} that changes during a load. */
  public static WinnowException createChangingPart(String location) {
    return createNotReady(
        "the sealed content of %s, which changed during loading".formatted(location));
  }

  /** Returns the failure for an incomplete export. Its message only names what is missing. */
  public static WinnowException createNotReady(String subject) {
    return new WinnowException(ErrorCode.INPUT_NOT_READY, subject);
  }
}
