package com.bilwater.winnow.simulation.cluster;

import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.worker.WorkerConfiguration;
import com.bilwater.winnow.server.worker.WorkerNode;
import com.bilwater.winnow.simulation.SimulatedMachine;
import com.bilwater.winnow.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** A real {@link WorkerNode} on a simulated machine. */
final class WorkerHost extends SimulatedNode<WorkerNode> {
  private static final long MEMORY_BYTES = 256 << 20;
  private static final int STEP_COUNT = 4;

  /** What a worker keeps when it moves to another address. Its id is also its machine id. */
  private record Identity(String id, String rack, String zone) {}

  private Identity identity;
  private final List<String> coordinatorAddresses;
  private final SimulatedCluster.Layout layout;

  /** Starts the worker on a machine that has the credentials and inputs. */
  WorkerHost(
      SimulatedMachine machine,
      String rack,
      String zone,
      List<String> coordinatorAddresses,
      SimulatedCluster.Layout layout) {
    super(machine);
    identity = new Identity(machine.getHost().getName(), rack, zone);
    this.coordinatorAddresses = coordinatorAddresses;
    this.layout = layout;
    startProcess();
  }

  String getId() {
    return identity.id();
  }

  String getUrl() {
    return "http://%s:%d".formatted(getMachine().getHost().getName(), CoordinatorHost.HTTP_PORT);
  }

  /** Takes effect with the next process of each. */
  void swapIdentity(WorkerHost other) {
    Identity previous = identity;
    identity = other.identity;
    other.identity = previous;
  }

  String getRack() {
    return identity.rack();
  }

  boolean isReady() {
    WorkerNode node = findService();
    return node != null && node.isReady();
  }

  private byte[] delayTask(TaskContext context, Supplier<byte[]> task) {
    NodeRuntime runtime = NodeRuntime.getCurrent();
    long stepNanos = runtime.getRandom().nextLong(layout.maxTaskDuration().toNanos()) / STEP_COUNT;
    for (int step = 0; step < STEP_COUNT; step++) {
      runtime.parkNanos(stepNanos);
      context.checkCancellation();
    }
    return task.get();
  }

  @Override
  protected WorkerNode startService() throws IOException {
    if (layout.maxTaskDuration().isPositive()) {
      ObservedAlgorithm.setObserver(this::delayTask);
    }
    Path root = NodeRuntime.getCurrent().getFileSystem().getPath("/");
    return WorkerNode.start(
        new WorkerConfiguration(
            getId(),
            root.resolve(SimulatedCluster.DATA_DIRECTORY),
            root.resolve(SimulatedCluster.CREDENTIALS_DIRECTORY),
            coordinatorAddresses,
            "0.0.0.0",
            getMachine().getHost().getName(),
            CoordinatorHost.NODE_PORT,
            CoordinatorHost.HTTP_PORT,
            false,
            getId(),
            identity.rack(),
            identity.zone(),
            MEMORY_BYTES,
            1,
            Long.MAX_VALUE,
            List.of(SimulatedCluster.INPUT_DIRECTORY),
            layout.environment().isEmpty() ? List.of() : List.of(SimulatedCluster.OUTPUT_ROOT),
            layout.environment(),
            false,
            Duration.ofMinutes(10)),
        SimulatedCluster.ALGORITHMS,
        layout.relayLimits());
  }
}
