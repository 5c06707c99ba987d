package com.bilwater.winnow.core.job;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Lists the files of an input on the local file system. */
public final class LocalInputFiles {
  private LocalInputFiles() {}

  /** Returns the files of a file, directory or glob, with absolute paths, in name order. */
  public static List<InputFile> listFiles(String location) {
    return listFiles(location, _ -> {});
  }

  /** As {@link #listFiles(String)}; {@code accessCheck} may refuse each directory and file. */
  public static List<InputFile> listFiles(String location, Consumer<Path> accessCheck) {
    try {
      Path path = Path.of(location).toAbsolutePath();
      Path existingPath = path;
      for (Path parent = path.getParent();
          parent != null && !Files.exists(existingPath);
          parent = parent.getParent()) {
        existingPath = parent;
      }
      accessCheck.accept(existingPath);
      InputPattern pattern = InputPattern.forDirectory(path.toString());
      if (!existingPath.equals(path)) {
        int baseLength =
            InputPattern.forDirectory(existingPath.toString()).getBaseDirectory().length();
        pattern = InputPattern.parseGlob(path.toString(), baseLength);
      } else if (!Files.isDirectory(path)) {
        return List.of(describeFile(path));
      }
      if (Files.isDirectory(existingPath)) {
        collectFiles(existingPath, pattern, accessCheck);
      }
      return pattern.getFiles();
    } catch (IOException | InvalidPathException e) {
      throw new WinnowException(
          ErrorCode.INPUT_UNREADABLE, "Cannot list input %s: %s".formatted(location, e), e);
    }
  }

  /** Returns the current size and version of the regular file at {@code path}. */
  public static InputFile describeFile(Path path) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    if (!attributes.isRegularFile()) {
      throw new WinnowException(
          ErrorCode.INPUT_UNREADABLE,
          "Input %s is not a regular file; save the contents of a pipe or device to a file first"
              .formatted(path));
    }
    long modificationNanos = attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS);
    return new InputFile(
        path.toString(), attributes.size(), Long.toString(modificationNanos, Character.MAX_RADIX));
  }

  private static void collectFiles(Path base, InputPattern pattern, Consumer<Path> accessCheck)
      throws IOException {
    Files.walkFileTree(
        base,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<Path>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            if (!directory.equals(base) && !pattern.mayContainParts(getRelativePath(directory))) {
              return FileVisitResult.SKIP_SUBTREE;
            }
            accessCheck.accept(directory);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (pattern.isSelected(getRelativePath(file))) {
              accessCheck.accept(file);
              pattern.addFile(describeFile(file));
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (file.equals(base) || pattern.mayContainParts(getRelativePath(file))) {
              throw failure;
            }
            return FileVisitResult.CONTINUE;
          }

          private Path getRelativePath(Path path) {
            return path.subpath(base.getNameCount(), path.getNameCount());
          }
        });
  }
}
