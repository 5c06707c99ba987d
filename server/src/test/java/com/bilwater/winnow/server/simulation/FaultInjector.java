package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Injects faults, each of which ends after a random time unless it destroys a worker. */
final class FaultInjector {
  /** The kinds of fault. */
  enum Fault {
    CRASH,
    POWER_LOSS,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPTION,
    FULL_DISK,
    PAUSE,
    SLOWDOWN,
    DRAIN,
    PARTITION,
    PACKET_FAULTS,
    LEADER_FAILOVER,
    LEADER_PAUSE,
    RACK_POWER_LOSS,
    CLUSTER_POWER_LOSS
  }

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private int pendingActionCount;

  FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    loop = cluster.loop;
  }

  boolean isFinished() {
    return pendingActionCount == 0;
  }

  /** Schedules {@code faultCount} faults of a few random kinds within {@code windowMillis}. */
  void scheduleRandomFaults(int faultCount, int windowMillis) {
    List<Fault> kinds =
        Stream.generate(() -> loop.drawElement(List.of(Fault.values())))
            .limit(loop.drawLogUniform(1, 8))
            .toList();
    for (int index = 0; index < faultCount; index++) {
      boolean prolonged = loop.drawBoolean(0.03);
      int durationMillis = loop.drawLogUniform(20, prolonged ? 70_000 : 15_000);
      scheduleAction(
          loop.random.nextInt(windowMillis),
          () -> injectFault(loop.drawElement(kinds), drawWorker(), durationMillis));
    }
  }

  /** Degrades {@code worker} for {@code durationMillis}, or until it restarts. */
  void degradeWorker(WorkerFault fault, SimulatedWorker worker, int durationMillis) {
    loop.logEvent("injects", List.of(fault, worker.address, durationMillis));
    fault.injectInto(worker.health);
    scheduleAction(durationMillis, worker.health::removeFaults);
  }

  void separateRacks(String rack, String otherRack, int durationMillis) {
    loop.logEvent("separates", List.of(rack, otherRack, durationMillis));
    addPartition(listAddresses(rack), listAddresses(otherRack), durationMillis);
    addPartition(listAddresses(otherRack), listAddresses(rack), durationMillis);
  }

  private Set<String> listAddresses(String rack) {
    return cluster.getWorkers().stream()
        .filter(worker -> worker.info.rack().equals(rack))
        .map(worker -> worker.address)
        .collect(Collectors.toSet());
  }

  /** Returns a random worker, with a bias toward the hosts of drivers. */
  SimulatedWorker drawWorker() {
    List<SimulatedWorker> hosts =
        cluster.getWorkers().stream().filter(worker -> !worker.drivers.isEmpty()).toList();
    return !hosts.isEmpty() && loop.drawBoolean(0.35)
        ? loop.drawElement(hosts)
        : cluster.getWorker(loop.drawElement(cluster.addresses));
  }

  void scheduleAction(long delayMillis, Runnable action) {
    pendingActionCount++;
    loop.scheduleAction(
        delayMillis,
        () -> {
          pendingActionCount--;
          action.run();
        });
  }

  /** Kills a running {@code worker} and erases its disk. It never restarts. */
  void destroyWorker(SimulatedWorker worker) {
    if (worker.isAlive()) {
      loop.logEvent("destroys", worker.address);
      worker.killProcess();
      worker.disk.restoreSnapshot(List.of());
    }
  }

  /** Crashes {@code worker}, which returns without its blocks and its parts of all inputs. */
  void replaceDisk(SimulatedWorker worker, int durationMillis) {
    loop.logEvent("replaces the disk of", worker.address);
    crashWorker(
        worker,
        durationMillis,
        disk -> {
          disk.restoreSnapshot(List.of());
          disk.directoryId++;
          cluster.jobsByName.values().forEach(job -> job.input.removeHolder(worker.address));
        });
  }

  void injectFault(Fault fault, SimulatedWorker worker, int durationMillis) {
    loop.logEvent("injects", List.of(fault, worker.address, durationMillis));
    switch (fault) {
      case CRASH -> crashWorker(worker, durationMillis, _ -> {});
      case POWER_LOSS -> {
        // A machine without power does not refuse connections.
        isolateNodes(Set.of(worker.address), true, true, durationMillis);
        crashWorker(worker, durationMillis, SimulatedDisk::losePower);
      }
      case EMPTY_DISK ->
          crashWorker(worker, durationMillis, disk -> disk.restoreSnapshot(List.of()));
      case OLD_DISK -> {
        List<SimulatedBlock> snapshot = worker.disk.listBlocks(SimulatedBlock.Replica::isIntact);
        scheduleAction(
            loop.drawLogUniform(50, 2000),
            () ->
                crashWorker(
                    cluster.getWorker(worker.address),
                    durationMillis,
                    disk -> disk.restoreSnapshot(snapshot)));
      }
      case CORRUPTION ->
          worker
              .disk
              .listBlocks(_ -> loop.drawBoolean(0.5))
              .forEach(block -> block.corruptReplica(worker.disk));
      case FULL_DISK -> {
        worker.disk.fullFaultCount++;
        scheduleAction(durationMillis, () -> worker.disk.fullFaultCount--);
      }
      case PAUSE -> pauseProcess(worker, durationMillis);
      case SLOWDOWN -> {
        worker.slowdownFactor = loop.drawLogUniform(3, 30);
        scheduleAction(durationMillis, () -> worker.slowdownFactor = 1);
      }
      case DRAIN -> {
        // Admission does not count a draining machine.
        cluster
            .jobsByName
            .values()
            .forEach(job -> job.allowedRefusals.add(ErrorCode.INPUT_FRACTION_EXCEEDED));
        setWorkerMode(worker, WorkerEntry.Mode.DRAINING);
        scheduleAction(durationMillis, () -> setWorkerMode(worker, WorkerEntry.Mode.ACTIVE));
      }
      case PARTITION -> partitionNetwork(worker, durationMillis);
      case PACKET_FAULTS -> {
        cluster.network.degradation =
            new SimulatedNetwork.Degradation(
                loop.drawLogUniform(1, 20) / 100.0, loop.drawLogUniform(10, 3000));
        scheduleAction(
            durationMillis, () -> cluster.network.degradation = SimulatedNetwork.Degradation.NONE);
      }
      case LEADER_FAILOVER -> replaceLeader(durationMillis / 4);
      case LEADER_PAUSE -> pauseProcess(cluster.coordinator, durationMillis / 4);
      case RACK_POWER_LOSS ->
          cutPower(other -> other.info.rack().equals(worker.info.rack()), durationMillis);
      case CLUSTER_POWER_LOSS -> {
        replaceLeader(durationMillis);
        cutPower(_ -> true, durationMillis);
      }
    }
  }

  private void pauseProcess(SimulatedProcess process, int durationMillis) {
    process.pauseProcess(durationMillis);
    scheduleAction(durationMillis + 500, () -> loop.logEvent("has resumed", process.address));
  }

  private void crashWorker(
      SimulatedWorker worker, int durationMillis, Consumer<SimulatedDisk> diskFault) {
    if (worker.isAlive()) {
      worker.killProcess();
      diskFault.accept(worker.disk);
      scheduleAction(durationMillis, () -> cluster.restartWorker(worker));
    }
  }

  private void cutPower(Predicate<SimulatedWorker> filter, int durationMillis) {
    cluster.getWorkers().stream()
        .filter(filter)
        .forEach(
            worker ->
                crashWorker(
                    worker, durationMillis + loop.random.nextInt(1000), SimulatedDisk::losePower));
  }

  void replaceLeader(int electionMillis) {
    if (cluster.coordinator.isAlive()) {
      cluster.coordinator.killProcess();
      scheduleAction(electionMillis, () -> cluster.coordinator = new SimulatedLeader(cluster));
    }
  }

  void setWorkerMode(SimulatedWorker worker, WorkerEntry.Mode mode) {
    cluster.checker.applyRecord(
        new CatalogRecord.SetWorkerMode(List.of(worker.info.id()), mode),
        new LogTime(loop.getTimeMillis(), cluster.catalog.getClusterMillis()));
  }

  private void partitionNetwork(SimulatedWorker worker, int durationMillis) {
    String peer = loop.drawBoolean(0.3) ? SimulatedLeader.ADDRESS : drawWorker().address;
    if (loop.drawBoolean(0.4) && !peer.equals(worker.address)) {
      addPartition(Set.of(worker.address), Set.of(peer), durationMillis);
      return;
    }
    Set<String> side = new HashSet<>(Set.of(worker.address));
    double share = loop.drawBoolean(0.5) ? 0 : 0.4;
    cluster.addresses.stream().filter(_ -> loop.drawBoolean(share)).forEach(side::add);
    int direction = loop.random.nextInt(4);
    isolateNodes(side, direction != 0, direction != 1, durationMillis);
  }

  private void isolateNodes(
      Set<String> side, boolean outgoing, boolean incoming, int durationMillis) {
    Set<String> others = new HashSet<>(cluster.addresses);
    others.add(SimulatedLeader.ADDRESS);
    others.removeAll(side);
    if (outgoing) {
      addPartition(side, others, durationMillis);
    }
    if (incoming) {
      addPartition(others, side, durationMillis);
    }
  }

  private void addPartition(Set<String> sources, Set<String> targets, int durationMillis) {
    SimulatedNetwork.Partition partition = new SimulatedNetwork.Partition(sources, targets);
    cluster.network.partitions.add(partition);
    scheduleAction(durationMillis, () -> cluster.network.partitions.remove(partition));
  }
}
