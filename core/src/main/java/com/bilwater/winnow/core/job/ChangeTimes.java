package com.bilwater.winnow.core.job;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether two machines see the same local files. A copy can keep a file's size and
 * modification time, but not its inode change time. That time is no part of the version, because
 * creating a hard link or changing a permission updates it too.
 */
public final class ChangeTimes {
  /** Every JSON parser represents 53 bits exactly. */
  private static final long SUM_MASK = (1L << 53) - 1;

  private ChangeTimes() {}

  /** Returns the sum in nanoseconds, modulo 2^53, or null on a platform without change times. */
  public static @Nullable Long computeSum(List<InputFile> files) {
    if (!FileSystems.getDefault().supportedFileAttributeViews().contains("unix")) {
      return null;
    }
    long sum = 0;
    for (InputFile file : files) {
      try {
        FileTime time = (FileTime) Files.getAttribute(Path.of(file.location()), "unix:ctime");
        sum += time.to(TimeUnit.NANOSECONDS);
      } catch (IOException e) {
        throw new WinnowException(
            ErrorCode.INPUT_UNREADABLE, "Cannot look up %s: %s".formatted(file.location(), e), e);
      }
    }
    return sum & SUM_MASK;
  }
}
