package com.bilwater.winnow.cli.cluster;

import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a cluster. */
public final class ConnectionOptions {
  @Option(
      names = "--cluster",
      paramLabel = "C",
      description =
          "A local cluster's directory, or comma-separated coordinator URLs. Default:"
              + " WINNOW_CLUSTER.")
  private String cluster = System.getenv().getOrDefault("WINNOW_CLUSTER", "");

  @Option(
      names = "--credentials",
      paramLabel = "DIRECTORY",
      description =
          "With URLs: the directory of client.token and ca.pem. Default: WINNOW_CREDENTIALS.")
  private String credentialsDirectory = System.getenv().getOrDefault("WINNOW_CREDENTIALS", "");

  @Option(
      names = "--retry-timeout",
      paramLabel = "DURATION",
      converter = Units.DurationConverter.class,
      description =
          "How long to retry while the cluster is unreachable. Default: 8s until its first"
              + " response or an unanswered submission, then 2m.")
  private @Nullable Duration retryTimeout;

  void setCluster(String cluster) {
    this.cluster = cluster;
  }

  boolean hasCluster() {
    return !cluster.isEmpty();
  }

  Optional<LocalCluster> findLocalCluster() throws IOException {
    return cluster.contains("://")
        ? Optional.empty()
        : Optional.of(LocalCluster.open(Path.of(cluster)));
  }

  public WinnowClient createClient() throws IOException {
    if (!hasCluster()) {
      throw new UsageException(
          "Missing --cluster: give a cluster directory or coordinator URLs, or set WINNOW_CLUSTER");
    }
    if (!cluster.contains("://")) {
      return LocalCluster.open(Path.of(cluster)).createClient(retryTimeout);
    }
    List<URI> urls =
        Arrays.stream(cluster.split(","))
            .map(String::strip)
            .map(ConnectionOptions::parseUrl)
            .toList();
    if (credentialsDirectory.isEmpty()) {
      throw new UsageException(
          "Coordinator URLs require --credentials or WINNOW_CREDENTIALS: the directory of"
              + " client.token and ca.pem");
    }
    return new WinnowClient(
        urls, ClientCredentials.load(Path.of(credentialsDirectory)), retryTimeout);
  }

  private static URI parseUrl(String text) {
    if (!text.matches("https?://([\\w.-]+|\\[[\\p{XDigit}:.]+])(:\\d{1,5})?(/[\\w.~-]+)*/?")) {
      throw new UsageException(
          "--cluster has '" + text + "', which is not a URL such as https://HOST:7400");
    }
    return URI.create(text);
  }
}
