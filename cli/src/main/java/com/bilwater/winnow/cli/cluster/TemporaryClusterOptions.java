package com.bilwater.winnow.cli.cluster;

import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.client.WinnowClient;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of commands that start a temporary cluster unless they are given one. */
public final class TemporaryClusterOptions {
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Without --cluster: the workers of the temporary cluster. Default: 4.")
  private @Nullable Integer workerCount;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "Without --cluster: the memory of each worker. Default: 256m.")
  private @Nullable Long memoryBytes;

  /** Returns a client of the given cluster, or of a new one that lasts until this JVM exits. */
  public WinnowClient createClient() throws IOException, InterruptedException {
    if (connection.hasCluster()) {
      if (workerCount != null || memoryBytes != null) {
        throw new UsageException(
            "--workers and --memory configure a temporary cluster; omit them, or omit --cluster and"
                + " WINNOW_CLUSTER");
      }
      return connection.createClient();
    }
    ClusterSettings settings =
        ClusterSettings.createDefault(
            Objects.requireNonNullElse(workerCount, ClusterSettings.DEFAULT_WORKER_COUNT),
            Objects.requireNonNullElse(memoryBytes, ClusterSettings.DEFAULT_MEMORY_BYTES));
    return TemporaryCluster.startCluster(settings).createClient(null);
  }
}
