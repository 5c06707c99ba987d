package com.bilwater.winnow.simulation;

import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.simulation.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Applies random faults to nodes, each for a random time. */
public final class FaultSchedule {
  /** What happens to a node. */
  private enum Fault {
    POWER_LOSS,
    KILL,
    PAUSE,
    PARTITION,
    CONNECTION_RESET,
    SLOW_DISK,
    HUNG_DISK,
    FULL_DISK,
    FAILING_WRITES,
    FAILING_FSYNCS
  }

  private final Simulation simulation;
  private final RandomGenerator random;
  private final List<? extends SimulatedNode<?>> nodes;
  private final Duration maxDuration;
  private final Duration maxInterval;
  private boolean stopped;

  public FaultSchedule(
      Simulation simulation,
      List<? extends SimulatedNode<?>> nodes,
      Duration maxDuration,
      Duration maxInterval) {
    this.simulation = simulation;
    this.nodes = nodes;
    this.maxInterval = maxInterval;
    this.maxDuration = maxDuration;
    random = simulation.getRandom();
  }

  /** Injects one fault after another, and returns after {@link #stopFaults} with none active. */
  public boolean injectFaults() throws InterruptedException {
    while (!stopped) {
      sleepRandomTime(maxInterval);
      SimulatedNode<?> node = nodes.get(random.nextInt(nodes.size()));
      Runnable repair = startFault(Fault.values()[random.nextInt(Fault.values().length)], node);
      sleepRandomTime(maxDuration);
      repair.run();
    }
    return true;
  }

  public void stopFaults() {
    stopped = true;
  }

  /** Returns the action that ends the fault. */
  private Runnable startFault(Fault fault, SimulatedNode<?> node) {
    SimulatedMachine machine = node.getMachine();
    SimulatedDisk disk = machine.getDisk();
    return switch (fault) {
      case POWER_LOSS -> {
        machine.losePower();
        yield node::startProcess;
      }
      case KILL -> {
        node.getProcess().kill();
        yield node::startProcess;
      }
      case PAUSE -> {
        node.getProcess().pause();
        yield node.getProcess()::resume;
      }
      case PARTITION -> {
        simulation.getNetwork().partitionHosts(Set.of(machine.getHost().getName()));
        yield simulation.getNetwork()::healPartition;
      }
      case CONNECTION_RESET -> {
        machine.getHost().resetConnections();
        yield () -> {};
      }
      case SLOW_DISK -> {
        disk.setSpeed(
            new SimulatedDisk.Speed(Duration.ofMillis(2), Duration.ofMillis(50), 1 << 20));
        yield () -> disk.setSpeed(SimulatedDisk.Speed.DEFAULT);
      }
      case HUNG_DISK -> {
        disk.setHung(true);
        yield () -> disk.setHung(false);
      }
      case FULL_DISK -> {
        disk.setCapacityBytes(0);
        yield () -> disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
      }
      case FAILING_WRITES -> startDiskErrors(disk, SimulatedDisk.Operation.WRITE);
      case FAILING_FSYNCS -> startDiskErrors(disk, SimulatedDisk.Operation.SYNC);
    };
  }

  private static Runnable startDiskErrors(SimulatedDisk disk, SimulatedDisk.Operation operation) {
    disk.setFailureProbability(operation, 0.5);
    return () -> disk.setFailureProbability(operation, 0);
  }

  private void sleepRandomTime(Duration maxTime) throws InterruptedException {
    NodeRuntime.getCurrent().sleep(Duration.ofNanos(random.nextLong(maxTime.toNanos())));
  }
}
