package com.bilwater.winnow.simulation.cluster;

import com.bilwater.winnow.core.io.DurableFiles;
import com.bilwater.winnow.server.worker.WorkerConfiguration;
import com.bilwater.winnow.server.worker.WorkerNode;
import com.bilwater.winnow.simulation.FaultSchedule;
import com.bilwater.winnow.simulation.SimulatedMachine;
import com.bilwater.winnow.simulation.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real {@link WorkerNode} on a simulated machine. */
final class WorkerHost implements FaultSchedule.Node {
  private static final long MEMORY_BYTES = 256 << 20;

  private final SimulatedMachine machine;
  private final WorkerConfiguration configuration;
  private SimulatedProcess process;
  private @Nullable WorkerNode node;

  /** Copies {@code credentialsSource} to the machine, and starts the worker. */
  WorkerHost(
      SimulatedMachine machine, Path credentialsSource, String coordinatorAddress, Path inputRoot)
      throws IOException {
    this.machine = machine;
    String name = machine.getHost().getName();
    Path root = machine.getDisk().getFileSystem().getPath("/");
    try (Stream<Path> files = Files.list(credentialsSource)) {
      for (Path file : files.toList()) {
        DurableFiles.writePrivateFile(
            root.resolve("credentials"), file.getFileName().toString(), Files.readString(file));
      }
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
            List.of(inputRoot.toString()),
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
