package com.bilwater.winnow.core.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Proves that two readers see the same local files. A copy or a rewrite can keep a file's size and
 * modification time, but not its inode change time. Another change time does not prove other
 * content, because creating a hard link or changing a permission updates it too.
 */
public final class ChangeTimes {
  /** Every JSON parser represents 53 bits exactly. */
  private static final long SUM_MASK = (1L << 53) - 1;

  private static final String SEPARATOR = "#";
  private static final Pattern VERSION_SUFFIX = Pattern.compile(SEPARATOR + "[0-9a-z]+");

  private ChangeTimes() {}

  /** Appends a local file's change time to its version, for its readers to compare. */
  public static InputFile addToVersion(InputFile file) {
    return addToVersion(file, _ -> {});
  }

  /** Also passes that time, in milliseconds since 1970, to {@code timeListener}. */
  public static InputFile addToVersion(InputFile file, LongConsumer timeListener) {
    if (!isSupported() || !isLocal(file)) {
      return file;
    }
    long nanos = readNanos(file);
    timeListener.accept(TimeUnit.NANOSECONDS.toMillis(nanos));
    String time = Long.toString(nanos & SUM_MASK, Character.MAX_RADIX);
    return new InputFile(file.location(), file.sizeBytes(), file.version() + SEPARATOR + time);
  }

  public static boolean isInVersion(InputFile file) {
    return isLocal(file) && file.version().contains(SEPARATOR);
  }

  public static InputFile removeFromVersion(InputFile file) {
    return isInVersion(file)
        ? new InputFile(
            file.location(),
            file.sizeBytes(),
            VERSION_SUFFIX.matcher(file.version()).replaceAll(""))
        : file;
  }

  public static List<InputFile> removeFromVersions(List<InputFile> files) {
    return files.stream().map(ChangeTimes::removeFromVersion).toList();
  }

  /** Returns the sum in nanoseconds, modulo 2^53, or null on a platform without change times. */
  public static @Nullable Long computeSum(List<InputFile> files) {
    if (!isSupported()) {
      return null;
    }
    return files.stream()
            .mapToLong(file -> isInVersion(file) ? parseNanos(file.version()) : readNanos(file))
            .sum()
        & SUM_MASK;
  }

  /** Returns the {@link #computeSum} of the union of two disjoint sets of files. */
  public static long addSums(long firstSum, long secondSum) {
    return (firstSum + secondSum) & SUM_MASK;
  }

  /** Returns the latest change time of {@code files} in milliseconds since 1970, or 0. */
  public static long findLatestMillis(List<InputFile> files) {
    return files.stream()
        .filter(file -> isSupported() && isLocal(file))
        .mapToLong(file -> TimeUnit.NANOSECONDS.toMillis(readNanos(file)))
        .max()
        .orElse(0);
  }

  private static long parseNanos(String version) {
    return Long.parseLong(version.substring(version.indexOf(SEPARATOR) + 1), Character.MAX_RADIX);
  }

  private static boolean isSupported() {
    return FileSystems.getDefault().supportedFileAttributeViews().contains("unix");
  }

  private static boolean isLocal(InputFile file) {
    return file.location().startsWith("/");
  }

  private static long readNanos(InputFile file) {
    FileLookup.countLookup();
    try {
      FileTime time =
          (FileTime) Files.getAttribute(NodeRuntime.parsePath(file.location()), "unix:ctime");
      return time.to(TimeUnit.NANOSECONDS);
    } catch (IOException e) {
      throw new WinnowException(
          ErrorCode.INPUT_UNREADABLE, "Cannot look up %s: %s".formatted(file.location(), e), e);
    }
  }
}
