package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.job.WorkerPartMode;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** The location of input calls, and the path that its symbolic links last led them to. */
final class CallTarget {
  private static final Pattern GLOB_SUFFIX = Pattern.compile("[*?\\[{].*", Pattern.DOTALL);

  private final String location;
  private final String path;
  private final String literalPrefix;
  private volatile String resolvedPath;

  CallTarget(String location) {
    this.location = location;
    path = location.replace(WorkerPartMode.SCHEME, "");
    literalPrefix = String.join("/", GLOB_SUFFIX.matcher(path).replaceFirst("").split("/+"));
    resolvedPath = path;
  }

  String getLocation() {
    return location;
  }

  String getPath() {
    return path;
  }

  String getResolvedPath() {
    return resolvedPath;
  }

  /** Ignores a {@code requestedPath} outside the location, such as that of an ancestor's marker. */
  void recordResolution(Path requestedPath, Path resolved) {
    if (containsPath(requestedPath)) {
      resolvedPath = resolved.toString();
    }
  }

  boolean containsPath(Path requestedPath) {
    return requestedPath.toString().startsWith(literalPrefix);
  }
}
