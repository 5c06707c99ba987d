package com.bilwater.winnow.core.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Looks up input paths. Unlike {@link Files#exists} and {@link Files#isDirectory}, it reports a
 * path as absent only if that is proven, and throws for any other error, such as EIO or EACCES.
 */
public final class FileLookup {
  /** Where it is bound, it counts the lookups, which are the progress of a listing. */
  public static final ScopedValue<AtomicLong> LOOKUP_COUNT = ScopedValue.newInstance();

  /** NAME_MAX and PATH_MAX of Linux. A glob may exceed them. */
  private static final int MAX_NAME_BYTES = 255;

  private static final int MAX_PATH_BYTES = 4095;

  private FileLookup() {}

  /**
   * Returns the attributes of {@code path}, or none if it is absent. Throws {@code
   * INPUT_UNREADABLE}.
   */
  public static Optional<BasicFileAttributes> findAttributes(Path path, LinkOption... options) {
    countLookup();
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class, options));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      // The JDK identifies ENAMETOOLONG and ENOTDIR only by a localized message.
      Path parent = path.getParent();
      if (countBytes(path) > MAX_PATH_BYTES
          || countBytes(path.getFileName()) > MAX_NAME_BYTES
          || (parent != null && !isDirectory(parent))) {
        return Optional.empty();
      }
      throw new WinnowException(
          ErrorCode.INPUT_UNREADABLE, "Cannot look up %s: %s".formatted(path, e), e);
    }
  }

  /** Each pass over the files of an input must call this, or it appears to hang on a slow mount. */
  static void countLookup() {
    if (LOOKUP_COUNT.isBound()) {
      LOOKUP_COUNT.get().incrementAndGet();
    }
  }

  public static boolean isPresent(Path path, LinkOption... options) {
    return findAttributes(path, options).isPresent();
  }

  public static boolean isDirectory(Path path) {
    return findAttributes(path).filter(BasicFileAttributes::isDirectory).isPresent();
  }

  public static boolean isSymbolicLink(Path path) {
    return findAttributes(path, LinkOption.NOFOLLOW_LINKS)
        .filter(BasicFileAttributes::isSymbolicLink)
        .isPresent();
  }

  private static int countBytes(@Nullable Path path) {
    return String.valueOf(path).getBytes(StandardCharsets.UTF_8).length;
  }
}
