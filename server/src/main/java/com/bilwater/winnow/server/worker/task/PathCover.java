package com.bilwater.winnow.server.worker.task;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A bounded set of absolute paths, which has each added path or a directory above it. Beyond its
 * limit, it truncates the paths to fewer names.
 */
final class PathCover {
  private final int maxPathCount;
  private final Set<Path> paths = new TreeSet<>();
  private int maxNameCount = Integer.MAX_VALUE;

  PathCover(int maxPathCount) {
    this.maxPathCount = maxPathCount;
  }

  void addPath(Path path) {
    paths.add(findCover(path));
    while (paths.size() > maxPathCount) {
      List<Path> previousPaths = List.copyOf(paths);
      maxNameCount = previousPaths.stream().mapToInt(Path::getNameCount).max().orElseThrow() - 1;
      paths.clear();
      previousPaths.forEach(previous -> paths.add(findCover(previous)));
    }
  }

  /** Returns the element that represents an added {@code path}. */
  Path findCover(Path path) {
    Path cover = path;
    while (cover.getNameCount() > maxNameCount && cover.getParent() != null) {
      cover = cover.getParent();
    }
    return cover;
  }

  List<String> listPaths() {
    return paths.stream().map(Path::toString).toList();
  }
}
