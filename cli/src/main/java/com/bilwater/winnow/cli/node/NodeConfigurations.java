package com.bilwater.winnow.cli.node;

import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.server.coordinator.CoordinatorConfiguration;
import com.bilwater.winnow.server.worker.WorkerConfiguration;
import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import com.bilwater.winnow.stores.s3.S3Location;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates a node's settings and converts them to the server's configuration records. */
final class NodeConfigurations {
  private NodeConfigurations() {}

  static CoordinatorConfiguration configureCoordinator(NodeSettings settings) throws IOException {
    List<CoordinatorAddress> coordinators = getCoordinators(settings);
    int index = settings.getValue(NodeOption.INDEX, Integer::valueOf);
    if (index < 0 || index >= coordinators.size()) {
      throw new UsageException(
          "--index is %d but must be from 0 to %d".formatted(index, coordinators.size() - 1));
    }
    return new CoordinatorConfiguration(
        index,
        coordinators.stream().map(CoordinatorAddress::getRaftAddress).toList(),
        getBindHost(settings),
        coordinators.get(index).nodePort(),
        coordinators.get(index).getHttpPort(),
        settings.getValue(NodeOption.DATA_DIRECTORY, Path::of).toAbsolutePath(),
        ClusterCredentials.load(settings.getValue(NodeOption.CREDENTIALS, Path::of)),
        isTlsEnabled(settings),
        settings.getValue(NodeOption.MEMORY, Units::parseSize),
        new SettingsOverrides(
            findInputFraction(settings),
            findMillis(settings, NodeOption.RETENTION),
            settings.findValue(NodeOption.MAX_RETAINED_JOBS, Integer::valueOf).orElse(null),
            findMillis(settings, NodeOption.WORKER_TIMEOUT),
            settings
                .findValue(
                    NodeOption.STRICT_INPUT, _ -> settings.isEnabled(NodeOption.STRICT_INPUT))
                .orElse(null),
            settings.findValue(NodeOption.INPUT_REPLICAS, Integer::valueOf).orElse(null)),
        settings.findValue(NodeOption.RESTORE, Path::of).orElse(null));
  }

  /** A new cluster has no default fraction, but a backup has its own. */
  private static @Nullable Double findInputFraction(NodeSettings settings) {
    return settings.findValue(NodeOption.RESTORE, Path::of).isPresent()
        ? settings.findValue(NodeOption.MAX_INPUT_FRACTION, Double::valueOf).orElse(null)
        : settings.getValue(NodeOption.MAX_INPUT_FRACTION, Double::valueOf);
  }

  private static @Nullable Long findMillis(NodeSettings settings, NodeOption option) {
    return settings.findValue(option, text -> Units.parseDuration(text).toMillis()).orElse(null);
  }

  static WorkerConfiguration configureWorker(NodeSettings settings) throws IOException {
    String bindHost = getBindHost(settings);
    boolean wildcard = InetAddress.getByName(bindHost).isAnyLocalAddress();
    long memoryBytes = settings.getValue(NodeOption.MEMORY, Units::parseSize);
    return new WorkerConfiguration(
        settings
            .findValue(NodeOption.ID, NodeConfigurations::parseName)
            .orElseGet(NodeConfigurations::getHostName),
        settings.getValue(NodeOption.DATA_DIRECTORY, Path::of).toAbsolutePath(),
        settings.getValue(NodeOption.CREDENTIALS, Path::of),
        getCoordinators(settings).stream().map(CoordinatorAddress::getNodeAddress).toList(),
        bindHost,
        settings
            .findValue(NodeOption.ADVERTISE, NodeConfigurations::parseName)
            .orElseGet(() -> wildcard ? getHostName() : bindHost),
        settings.getValue(NodeOption.PORT, NodeConfigurations::parsePort),
        settings.getValue(NodeOption.HTTP_PORT, NodeConfigurations::parsePort),
        isTlsEnabled(settings),
        settings
            .findValue(NodeOption.MACHINE_ID, NodeConfigurations::parseName)
            .orElseGet(NodeConfigurations::getHostName),
        settings.findValue(NodeOption.RACK, String::strip).orElse(""),
        settings.findValue(NodeOption.ZONE, String::strip).orElse(""),
        memoryBytes,
        settings
            .findValue(NodeOption.CORES, Integer::valueOf)
            .orElse(
                MemoryBudget.getDefaultCoreCount(
                    memoryBytes, Runtime.getRuntime().availableProcessors())),
        settings.findValue(NodeOption.MAX_DISK, Units::parseSize).orElse(Long.MAX_VALUE),
        settings.findValue(NodeOption.INPUT_ROOTS, NodeConfigurations::splitList).orElse(List.of()),
        settings
            .findValue(NodeOption.OUTPUT_ROOTS, NodeConfigurations::parseOutputRoots)
            .orElse(List.of()),
        System.getenv(),
        settings.isEnabled(NodeOption.WARM_UP),
        settings.getValue(NodeOption.WAIT_TIMEOUT, Units::parseDuration));
  }

  static String getLogLevel(NodeSettings settings) {
    return settings.getValue(NodeOption.LOG_LEVEL, NodeConfigurations::parseLogLevel);
  }

  private static String parseLogLevel(String value) {
    if (!value.strip().matches("(?i)off|error|warn|info|debug|trace")) {
      throw new IllegalArgumentException("expected error, warn, info or debug");
    }
    return value.strip();
  }

  private static String parseName(String value) {
    if (value.isBlank()) {
      throw new IllegalArgumentException("expected a name; omit the option to use its default");
    }
    return value.strip();
  }

  private static List<String> parseOutputRoots(String value) {
    List<String> roots = splitList(value);
    if (!roots.stream().allMatch(root -> root.startsWith(S3Location.SCHEME))) {
      throw new IllegalArgumentException("each root must start with " + S3Location.SCHEME);
    }
    return roots;
  }

  private static List<CoordinatorAddress> getCoordinators(NodeSettings settings) {
    return settings.getValue(
        NodeOption.COORDINATORS,
        value ->
            Arrays.stream(value.split(","))
                .map(String::strip)
                .map(CoordinatorAddress::parseAddress)
                .toList());
  }

  private static String getBindHost(NodeSettings settings) {
    return settings.getValue(NodeOption.BIND, String::strip);
  }

  private static boolean isTlsEnabled(NodeSettings settings) throws IOException {
    boolean loopback = InetAddress.getByName(getBindHost(settings)).isLoopbackAddress();
    return settings.isEnabled(NodeOption.TLS)
        || (!loopback && !settings.isEnabled(NodeOption.INSECURE_PLAINTEXT));
  }

  private static int parsePort(String value) {
    return new InetSocketAddress(Integer.parseInt(value)).getPort();
  }

  private static List<String> splitList(String value) {
    return Arrays.stream(value.split(","))
        .map(String::strip)
        .filter(element -> !element.isEmpty())
        .toList();
  }

  private static String getHostName() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (IOException e) {
      // Not a usage error: DNS may recover, and systemd does not restart a node after one.
      throw new UncheckedIOException(
          "The host name does not resolve; add it to DNS, or set --id, --machine-id and"
              + " --advertise",
          e);
    }
  }
}
