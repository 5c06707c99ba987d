package com.bilwater.winnow.simulation;

import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.simulation.disk.SimulatedDisk;
import com.bilwater.winnow.simulation.network.NetworkHost;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies random faults to nodes, each for a random time. */
public final class FaultSchedule {
  /** What happens to a node. */
  public enum Fault {
    POWER_LOSS,
    KILL,
    PAUSE,
    PARTITION,
    CONNECTION_RESET,
    SLOW_DISK,
    HUNG_DISK,
    FULL_DISK,
    FAILING_WRITES,
    FAILING_FSYNCS,
    FAILING_READS,
    FAILING_METADATA,
    ONE_WAY_PARTITION,
    PARTIAL_PARTITION,
    SLOW_LINK,
    CLOCK_JUMP
  }

  private static final Logger LOG = LoggerFactory.getLogger(FaultSchedule.class);
  private static final List<Fault> BASIC_FAULTS =
      List.copyOf(EnumSet.range(Fault.POWER_LOSS, Fault.FAILING_FSYNCS));
  private static final long SLOW_LINK_BYTES_PER_SECOND = 64 << 10;
  private static final int MAX_CLOCK_JUMP_HOURS = 24;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final List<? extends SimulatedNode<?>> nodes;
  private final List<Fault> faults;
  private final Duration maxDuration;
  private final Duration maxInterval;
  private boolean stopped;

  public FaultSchedule(
      Simulation simulation,
      List<? extends SimulatedNode<?>> nodes,
      Duration maxDuration,
      Duration maxInterval) {
    this(simulation, nodes, BASIC_FAULTS, maxDuration, maxInterval);
  }

  public FaultSchedule(
      Simulation simulation,
      List<? extends SimulatedNode<?>> nodes,
      List<Fault> faults,
      Duration maxDuration,
      Duration maxInterval) {
    this.faults = faults;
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
      if (node.tryReserveNode()) {
        Fault fault = faults.get(random.nextInt(faults.size()));
        LOG.info("{} on {}", fault, node.getAddress());
        Runnable repair = startFault(fault, node);
        sleepRandomTime(maxDuration);
        LOG.info("{} on {} ends", fault, node.getAddress());
        repair.run();
        node.releaseNode();
      }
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
    String name = machine.getHost().getName();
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
        simulation.getNetwork().partitionHosts(Set.of(name));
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
      case FAILING_READS -> startDiskErrors(disk, SimulatedDisk.Operation.READ);
      case FAILING_METADATA -> startDiskErrors(disk, SimulatedDisk.Operation.METADATA);
      case ONE_WAY_PARTITION -> {
        boolean outbound = random.nextBoolean();
        yield blockLinks((source, target) -> name.equals(outbound ? source : target));
      }
      case PARTIAL_PARTITION -> {
        List<String> peers =
            nodes.stream()
                .filter(_ -> random.nextBoolean())
                .map(peer -> peer.getMachine().getHost().getName())
                .toList();
        yield blockLinks(
            (source, target) ->
                (name.equals(source) && peers.contains(target))
                    || (name.equals(target) && peers.contains(source)));
      }
      case SLOW_LINK -> {
        machine.getHost().setBandwidth(SLOW_LINK_BYTES_PER_SECOND);
        yield () -> machine.getHost().setBandwidth(NetworkHost.DEFAULT_BYTES_PER_SECOND);
      }
      case CLOCK_JUMP -> {
        Duration step =
            Duration.ofHours(random.nextInt(-MAX_CLOCK_JUMP_HOURS, MAX_CLOCK_JUMP_HOURS));
        machine.stepWallClock(step);
        yield () -> machine.stepWallClock(step.negated());
      }
    };
  }

  private Runnable blockLinks(BiPredicate<String, String> links) {
    simulation.getNetwork().blockLinks(links);
    return simulation.getNetwork()::healPartition;
  }

  private static Runnable startDiskErrors(SimulatedDisk disk, SimulatedDisk.Operation operation) {
    disk.setFailureProbability(operation, 0.5);
    return () -> disk.setFailureProbability(operation, 0);
  }

  private void sleepRandomTime(Duration maxTime) throws InterruptedException {
    NodeRuntime.getCurrent().sleep(Duration.ofNanos(random.nextLong(maxTime.toNanos())));
  }
}
