package com.bilwater.winnow.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.cli.node.NodeOption;
import com.bilwater.winnow.cli.node.NodeRole;
import com.bilwater.winnow.cli.node.NodeSettings;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code winnow cluster up}. */
@Command(
    name = "up",
    description = "Start a local cluster, or restart the nodes of an existing one that are down.",
    footer = {
      "%nEach node is a process on loopback, and each worker counts as its own machine."
          + " Coordinators get --memory, but between 256m and 1g. The workers may read any file"
          + " that the user can, and any s3:// location, unless --worker-option sets input-roots"
          + " and output-roots. --worker-option warm-up=false starts faster.",
      "%nOn an existing directory, it can add workers and replace node options; the other options"
          + " are fixed. The directory holds cluster.json, credentials/, data/NODE/, logs/NODE.log"
          + " and pids/NODE.pid."
    })
final class ClusterUpCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIRECTORY",
      description = "Holds the settings, credentials, data and logs.")
  private Path directory;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Default: 4. An existing cluster can grow.")
  private @Nullable Integer workerCount;

  @Option(names = "--coordinators", paramLabel = "N", description = "1, 3 or 5. Default: 3.")
  private @Nullable Integer coordinatorCount;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "The peak resident memory of each node. Default: 256m.")
  private @Nullable Long memoryBytes;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description =
          "The cores of each worker. Default: its share of this machine, as far as --memory"
              + " allows.")
  private @Nullable Integer coreCount;

  @Option(
      names = "--max-input-fraction",
      paramLabel = "F",
      description =
          "The largest fraction of an input on one worker. Default: 12 / workers, within [0.1, 1].")
  private @Nullable Double maxInputFraction;

  @Option(names = "--racks", paramLabel = "N", description = "Spread the workers over N racks.")
  private @Nullable Integer rackCount;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description = "Spread the racks, or else the workers, over N zones.")
  private @Nullable Integer zoneCount;

  @Option(names = "--tls", description = "Encrypt all traffic.")
  private @Nullable Boolean tls;

  @Option(
      names = "--worker-option",
      paramLabel = "KEY=VALUE",
      description = "An option of 'winnow worker'. Repeatable.")
  private @Nullable List<String> workerOptions;

  @Option(
      names = "--coordinator-option",
      paramLabel = "KEY=VALUE",
      description = "An option of 'winnow coordinator'. Repeatable.")
  private @Nullable List<String> coordinatorOptions;

  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterSettings settings = resolveSettings();
    validateSettings(settings);
    LocalCluster.configure(directory, settings).saveBackupSettings();
    LocalCluster cluster = LocalCluster.open(directory);
    int stoppedCount = cluster.listNodes().size() - cluster.listRunningNodes().size();
    System.err.println("Starting " + stoppedCount + " of " + cluster.listNodes().size() + " nodes");
    cluster.startNodes(false);
    cluster.awaitReadiness(
        cluster.listNodes().stream().filter(node -> node.role() == NodeRole.COORDINATOR).toList(),
        System.err::println);
    // The fractions differ if an earlier command was interrupted during its restore.
    double inputFraction = cluster.createClient(null).getClusterStatus().maxInputFraction();
    if (cluster.isRestoring() || inputFraction != settings.maxInputFraction()) {
      cluster.saveReplicatedSettings(
          cluster.createClient(null).updateSettings(SettingsOverrides.NONE));
    }
    cluster.awaitReadiness();
    output.printResult(
        cluster.createClient(null).getClusterStatus(),
        () ->
            """
            Cluster %s is ready: %d coordinators, %d workers of %s, input fraction %s
            Each worker counts as a machine of its own, although all share this one.
            API: %s
            """
                .formatted(
                    directory,
                    settings.coordinatorCount(),
                    settings.workerCount(),
                    Units.formatSize(settings.memoryBytes()),
                    Units.formatDecimal(inputFraction, 3),
                    cluster.getCoordinatorUrls().stream()
                        .map(URI::toString)
                        .collect(Collectors.joining(","))));
    return ExitStatus.SUCCESS;
  }

  private ClusterSettings resolveSettings() throws IOException {
    if (!new ClusterDirectory(directory).hasCluster()) {
      return applyOptions(
          ClusterSettings.createDefault(
              requireNonNullElse(workerCount, ClusterSettings.DEFAULT_WORKER_COUNT),
              requireNonNullElse(memoryBytes, ClusterSettings.DEFAULT_MEMORY_BYTES)));
    }
    ClusterSettings saved = LocalCluster.open(directory).getSettings();
    if (workerCount != null && workerCount < saved.workerCount()) {
      requireUnchanged("--workers", workerCount, saved.workerCount());
    }
    requireUnchanged("--coordinators", coordinatorCount, saved.coordinatorCount());
    requireUnchanged("--memory", memoryBytes, saved.memoryBytes());
    requireUnchanged("--cores", coreCount, saved.coreCount());
    requireUnchanged("--max-input-fraction", maxInputFraction, saved.maxInputFraction());
    requireUnchanged("--racks", rackCount, saved.rackCount());
    requireUnchanged("--zones", zoneCount, saved.zoneCount());
    requireUnchanged("--tls", tls, saved.tls());
    return applyOptions(saved);
  }

  private ClusterSettings applyOptions(ClusterSettings base) {
    int totalCoreCount =
        requireNonNullElse(workerCount, base.workerCount())
            * requireNonNullElse(coreCount, base.coreCount());
    List<String> options = new ArrayList<>(requireNonNullElse(workerOptions, base.workerOptions()));
    if (options.stream().noneMatch(option -> option.startsWith("warm-up"))) {
      // The warm-up takes each worker's core for many seconds.
      options.addFirst("warm-up=" + (totalCoreCount <= Runtime.getRuntime().availableProcessors()));
    }
    return new ClusterSettings(
        requireNonNullElse(workerCount, base.workerCount()),
        requireNonNullElse(coordinatorCount, base.coordinatorCount()),
        requireNonNullElse(memoryBytes, base.memoryBytes()),
        requireNonNullElse(coreCount, base.coreCount()),
        requireNonNullElse(maxInputFraction, base.maxInputFraction()),
        requireNonNullElse(rackCount, base.rackCount()),
        requireNonNullElse(tls, base.tls()),
        options,
        requireNonNullElse(coordinatorOptions, listReusableOptions(base)),
        requireNonNullElse(zoneCount, base.zoneCount()));
  }

  /** A backup is restored once. */
  private static List<String> listReusableOptions(ClusterSettings saved) {
    return saved.coordinatorOptions().stream()
        .filter(option -> !NodeSettings.getKey(option).equals(NodeOption.RESTORE.getKey()))
        .toList();
  }

  private void requireUnchanged(String option, @Nullable Object value, Object savedValue) {
    if (value != null && !value.equals(savedValue)) {
      throw new UsageException(
          "%s is %s but the cluster in %s was created with %s; omit it or use a new directory"
              .formatted(option, value, directory, savedValue));
    }
  }

  /** Rejects the settings that could not be corrected once they are saved. */
  private static void validateSettings(ClusterSettings settings) {
    if (!Set.of(1, 3, 5).contains(settings.coordinatorCount())) {
      throw new UsageException(
          "--coordinators is " + settings.coordinatorCount() + " but must be 1, 3 or 5");
    }
    if (!(settings.maxInputFraction() > 0 && settings.maxInputFraction() <= 1)) {
      throw new UsageException(
          "--max-input-fraction is "
              + settings.maxInputFraction()
              + " but must be above 0 and at most 1");
    }
    int maxZoneCount =
        settings.rackCount() > 0
            ? Math.min(settings.rackCount(), settings.workerCount())
            : settings.workerCount();
    if (settings.zoneCount() < 0 || settings.zoneCount() > maxZoneCount) {
      throw new UsageException(
          "--zones is %d but must be from 0 to %d, so that each zone has a worker and no rack spans zones"
              .formatted(settings.zoneCount(), maxZoneCount));
    }
    try {
      MemoryBudget.create(settings.memoryBytes(), settings.coreCount(), settings.tls());
    } catch (WinnowException e) {
      throw new UsageException(e.getReason().message(), e);
    }
    settings.workerOptions().forEach(new NodeSettings(NodeRole.WORKER)::applyAssignment);
    settings.coordinatorOptions().forEach(new NodeSettings(NodeRole.COORDINATOR)::applyAssignment);
  }
}
