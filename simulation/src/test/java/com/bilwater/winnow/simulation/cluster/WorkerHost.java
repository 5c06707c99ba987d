package com.bilwater.winnow.simulation.cluster;

import com.bilwater.winnow.server.worker.WorkerConfiguration;
import com.bilwater.winnow.server.worker.WorkerNode;
import com.bilwater.winnow.simulation.FaultSchedule;
import com.bilwater.winnow.simulation.SimulatedMachine;
import com.bilwater.winnow.simulation.SimulatedProcess;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A real {@link WorkerNode} on a simulated machine. */
final class WorkerHost implements FaultSchedule.Node {
  private static final long MEMORY_BYTES = 256 << 20;
  private static final Instant INSTALL_TIME = Instant.parse("2029-01-01T00:00:00Z");

  private final SimulatedMachine machine;
  private final WorkerConfiguration configuration;
  private SimulatedProcess process;
  private @Nullable WorkerNode node;

  /**
   * Installs {@code textsByLocation}, which hold the credentials and inputs, and starts the worker.
   */
  WorkerHost(
      SimulatedMachine machine, String coordinatorAddress, Map<String, String> textsByLocation)
      throws IOException {
    this.machine = machine;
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

  @Override
  public SimulatedMachine getMachine() {
    return machine;
  }

  @Override
  public SimulatedProcess getProcess() {
    return process;
  }

  @Override
  public void startProcess() {
    node = null;
    process = machine.startProcess();
    process.startAction(this::startNode);
  }

  boolean isReady() {
    return node != null && node.isReady();
  }

  /** Retries after a disk error, as a service manager would. */
  private void startNode() throws InterruptedException {
    while (node == null) {
      try {
        node = WorkerNode.start(configuration, SimulatedCluster.ALGORITHMS);
      } catch (IOException _) {
        process.sleep(Duration.ofSeconds(1));
      }
    }
  }
}
