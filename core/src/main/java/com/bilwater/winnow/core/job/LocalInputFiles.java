package com.bilwater.winnow.core.job;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Lists the files of an input on the local file system. A file that symbolic links give several
 * paths is listed once, under a path without links if there is one.
 */
public final class LocalInputFiles {
  private final InputPattern pattern;
  private final Consumer<Path> accessCheck;
  private final Set<Path> listedRealPaths = new HashSet<>();
  private final Set<LinkTarget> visitedTargets = new HashSet<>();
  private final Queue<Link> pendingLinks = new PriorityQueue<>(Comparator.comparing(Link::path));

  /** A symbolic link in {@code realDirectory}, whose glob state is {@code state}. */
  private record Link(Path path, Path realDirectory, GlobState state) {}

  private record LinkTarget(Path realPath, GlobState state) {}

  private LocalInputFiles(InputPattern pattern, Consumer<Path> accessCheck) {
    this.pattern = pattern;
    this.accessCheck = accessCheck;
  }

  /** Returns the files of a file, directory or glob, with absolute paths, in name order. */
  public static List<InputFile> listFiles(String location) {
    return listFiles(location, Long.MAX_VALUE, _ -> {});
  }

  /**
   * As {@link #listFiles(String)}. {@code accessCheck} may refuse the location, and each entry that
   * may hold a part, before anything depends on whether it exists.
   */
  public static List<InputFile> listFiles(
      String location, long maxListingBytes, Consumer<Path> accessCheck) {
    try {
      Path path = Path.of(location).toAbsolutePath();
      accessCheck.accept(path);
      Path base = path;
      for (Path parent = path.getParent();
          parent != null && !Files.exists(base);
          parent = parent.getParent()) {
        base = parent;
      }
      String glob = "";
      if (!base.equals(path)) {
        glob =
            path.subpath(base.getNameCount(), path.getNameCount())
                + (location.endsWith("/") ? "/" : "");
      } else if (!Files.isDirectory(path)) {
        return List.of(describeFile(path));
      }
      InputPattern pattern = new InputPattern(base.toString(), glob, maxListingBytes);
      if (Files.isDirectory(base)) {
        new LocalInputFiles(pattern, accessCheck).collectFiles(base);
      }
      return pattern.getFiles(marker -> Files.exists(Path.of(marker)));
    } catch (IOException | DirectoryIteratorException | InvalidPathException e) {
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

  private void collectFiles(Path base) throws IOException {
    visitDirectory(base, base.toRealPath(), pattern.getBaseState());
    while (!pendingLinks.isEmpty()) {
      Link link = pendingLinks.remove();
      // A dangling link is reported if it is selected as a file.
      Path realPath = Files.exists(link.path()) ? link.path().toRealPath() : link.path();
      if (!link.realDirectory().startsWith(realPath)) {
        visitEntry(link.path(), realPath, link.state(), true);
      }
    }
  }

  private void visitDirectory(Path directory, Path realDirectory, GlobState state)
      throws IOException {
    String directoryName = directory.toString().replaceFirst("/?$", "/");
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        String name = String.valueOf(entry.getFileName());
        pattern.checkEntry(directoryName, state, name);
        if (state.selectsFile(name) || state.enterDirectory(name).hasSegments()) {
          accessCheck.accept(entry);
          if (Files.isSymbolicLink(entry)) {
            pendingLinks.add(new Link(entry, realDirectory, state));
          } else {
            visitEntry(entry, realDirectory.resolve(entry.getFileName()), state, false);
          }
        }
      }
    }
  }

  /** Visits a file or subdirectory of a directory whose glob state is {@code state}. */
  private void visitEntry(Path entry, Path realPath, GlobState state, boolean link)
      throws IOException {
    String name = String.valueOf(entry.getFileName());
    if (Files.isDirectory(entry)) {
      GlobState nextState = state.enterDirectory(name);
      if (nextState.hasSegments()
          && (!link || visitedTargets.add(new LinkTarget(realPath, nextState)))) {
        visitDirectory(entry, realPath, nextState);
      }
    } else if (state.selectsFile(name) && listedRealPaths.add(realPath)) {
      pattern.addFile(describeFile(entry), state.selectsFileByEnding(name));
    }
  }
}
