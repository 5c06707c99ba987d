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
public record SuccessMarker(String location, Instant modificationTime) {
  public static final String NAME = "_SUCCESS";

  /** Matches the characters that make a name a glob, unless that name exists. */
  public static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[{\\\\]");

  /** A copy of a directory may write the marker before the parts, and clocks differ. */
  private static final Duration MAX_PART_DELAY = Duration.ofMinutes(1);

  /**
   * Throws {@code INPUT_NOT_READY} if {@code part} shows that this marker is an earlier export's.
   */
  public void requireCurrent(InputFile part, Instant partModificationTime) {
    if (partModificationTime.isAfter(modificationTime.plus(MAX_PART_DELAY))) {
      throw createNotReady("a %s that is not older than %s".formatted(location, part.location()));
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

  /** Returns the failure that reports an absent marker. Its message is the marker's location. */
  public static WinnowException createNotReady(String markerLocation) {
    return new WinnowException(ErrorCode.INPUT_NOT_READY, markerLocation);
  }
}
