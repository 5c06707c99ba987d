package com.bilwater.winnow.server.node;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a path leads to another {@link DataDirectory} than at first, as when a disk is
 * mounted under a running node. The node's state in memory does not describe the files there.
 */
public final class DirectoryGuard {
  private final Path directory;
  private final Map<Path, Object> initialFileKeys = new ConcurrentHashMap<>();

  public DirectoryGuard(Path directory) {
    this.directory = directory;
    watchPath(directory.resolve(DataDirectory.IDENTITY_FILE_NAME));
  }

  /** Also detects the replacement of {@code path}, which may be a mount point of its own. */
  public void watchPath(Path path) {
    Object fileKey = findFileKey(path);
    if (fileKey != null) {
      initialFileKeys.put(path, fileKey);
    }
  }

  /** Returns a guard of the data directory that contains {@code path}. */
  public static DirectoryGuard createForParent(Path path) {
    return new DirectoryGuard(path.toAbsolutePath().resolveSibling(""));
  }

  /** Throws if the directory was replaced. One that is absent or unreadable may return. */
  public void requireSameDirectory() throws IOException {
    for (Map.Entry<Path, Object> initial : initialFileKeys.entrySet()) {
      Object fileKey = findFileKey(initial.getKey());
      if (fileKey != null && !fileKey.equals(initial.getValue())) {
        throw new IOException(
            "Data directory %s was replaced, as by a late mount; restart this node to use it"
                .formatted(directory));
      }
    }
  }

  /**
   * Checks the directory once per {@code interval}, until that fails or the thread is interrupted.
   */
  public Thread startWatcher(Duration interval, Consumer<Throwable> failureHandler) {
    return NodeRuntime.getCurrent()
        .startServiceThread(
            "directory-guard",
            () -> {
              try {
                while (true) {
                  NodeRuntime.getCurrent().sleep(interval);
                  requireSameDirectory();
                }
              } catch (IOException exception) {
                failureHandler.accept(exception);
              } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
              }
            });
  }

  private static @Nullable Object findFileKey(Path file) {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    } catch (IOException _) {
      return null;
    }
  }
}
