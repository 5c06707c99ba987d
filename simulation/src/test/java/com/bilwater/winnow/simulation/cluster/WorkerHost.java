package com.bilwater.winnow.simulation.cluster;

import com.bilwater.winnow.server.worker.WorkerConfiguration;
import com.bilwater.winnow.server.worker.WorkerNode;
import com.bilwater.winnow.simulation.SimulatedMachine;
import com.bilwater.winnow.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** A real {@link WorkerNode} on a simulated machine. */
final class WorkerHost extends SimulatedNode<WorkerNode> {
  private static final long MEMORY_BYTES = 256 << 20;
  private static final Instant INSTALL_TIME = Instant.parse("2029-01-01T00:00:00Z");

  private final WorkerConfiguration configuration;

  /**
   * Installs {@code textsByLocation}, which hold the credentials and inputs, and starts the worker.
   */
  WorkerHost(
      SimulatedMachine machine,
      String rack,
      String coordinatorAddress,
      Map<String, String> textsByLocation)
      throws IOException {
    super(machine);
    String name = machine.getHost().getName();
    Path root = machine.getDisk().getFileSystem().getPath("/");
    for (Map.Entry<String, String> file : textsByLocation.entrySet()) {
      machine
          .getDisk()
          .installFile(
              file.getKey(), file.getValue().getBytes(StandardCharsets.UTF_8), INSTALL_TIME);
    }
    configuration =
        new WorkerConfiguration(
            name,
            root.resolve("data"),
            root.resolve("credentials"),
            List.of(coordinatorAddress),
            "0.0.0.0",
            name,
            7000,
            8000,
            false,
            name,
            rack,
            "",
            MEMORY_BYTES,
            1,
            Long.MAX_VALUE,
            List.of(SimulatedCluster.INPUT_DIRECTORY),
            List.of(),
            Map.of(),
            false,
            Duration.ofMinutes(10));
    startProcess();
  }

  String getRack() {
    return configuration.rack();
  }

  boolean isReady() {
    WorkerNode node = findService();
    return node != null && node.isReady();
  }

  /** Retries after a disk error, as a service manager would. */
  @Override
  protected WorkerNode startService() throws InterruptedException {
    while (true) {
      try {
        return WorkerNode.start(configuration, SimulatedCluster.ALGORITHMS);
      } catch (IOException _) {
        getProcess().sleep(Duration.ofSeconds(1));
      }
    }
  }
}
