package com.bilwater.winnow.cli.cluster;

import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.node.Directories;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A local cluster that is stopped and deleted when this JVM exits, also on SIGINT and SIGTERM. */
final class TemporaryCluster {
  private final Path directory;
  private @Nullable LocalCluster cluster;
  private boolean removed;

  private TemporaryCluster(Path directory) {
    this.directory = directory;
  }

  /** Starts a cluster under {@code TMPDIR} and returns when it is ready. */
  static LocalCluster startCluster(ClusterSettings settings)
      throws IOException, InterruptedException {
    Path parent =
        Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));
    TemporaryCluster temporary = new TemporaryCluster(Files.createTempDirectory(parent, "winnow-"));
    Runtime.getRuntime().addShutdownHook(new Thread(temporary::removeCluster));
    System.err.printf(
        "Starting a temporary cluster in %s: %d coordinators, %d workers of %s%n",
        temporary.directory,
        settings.coordinatorCount(),
        settings.workerCount(),
        Units.formatSize(settings.memoryBytes()));
    LocalCluster started = temporary.startNodes(settings);
    started.awaitReadiness();
    return started;
  }

  private synchronized LocalCluster startNodes(ClusterSettings settings) throws IOException {
    if (removed) {
      throw new InterruptedIOException("Interrupted while starting the temporary cluster");
    }
    cluster = LocalCluster.configure(directory, settings);
    cluster.startNodes(true);
    return cluster;
  }

  private synchronized void removeCluster() {
    removed = true;
    try {
      if (cluster != null) {
        cluster.stopNodes(Duration.ZERO);
      }
      Directories.deleteTree(directory);
    } catch (IOException | InterruptedException e) {
      System.err.println("error: cannot remove the temporary cluster in " + directory + ": " + e);
    }
  }
}
