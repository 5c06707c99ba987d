package com.bilwater.winnow.core.job;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * The file with which an export says that it is complete. It is in the input's directory: the input
 * itself, the directory of a single file, or the literal directory in which a glob starts.
 */
public final class SuccessMarker {
  public static final String NAME = "_SUCCESS";

  /** Matches the characters that make a name a glob, unless that name exists. */
  public static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[{\\\\]");

  private SuccessMarker() {}

  /** Returns the path of the marker of a local input, which need not exist yet. */
  public static Path resolvePath(Path input) {
    Path path = input.toAbsolutePath();
    if (Files.isRegularFile(path)) {
      return path.resolveSibling(NAME);
    }
    Path directory = Objects.requireNonNull(path.getRoot());
    for (Path name : path) {
      if (GLOB_CHARACTER.matcher(name.toString()).find()
          && !Files.exists(directory.resolve(name))) {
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
