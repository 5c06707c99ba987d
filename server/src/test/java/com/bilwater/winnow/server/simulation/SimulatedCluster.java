package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import com.bilwater.winnow.server.worker.relay.RelayLimits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** The nodes and jobs of one simulation. A worker's id is also its address. */
final class SimulatedCluster {
  /** The size of a cluster; {@code diskBytes} is per worker. */
  record Topology(
      int machineCount, int workersPerMachine, int rackCount, int slotCount, long diskBytes) {}

  final EventLoop loop;
  final Topology topology;
  final SimulatedNetwork network;
  final Catalog catalog = new Catalog();
  final InvariantChecker checker = new InvariantChecker(this);
  final List<String> addresses = new ArrayList<>();
  final Map<String, SimulatedJob> jobsByName = new LinkedHashMap<>();
  SimulatedLeader coordinator;

  /** The algorithms of the drivers that start from now on. */
  AlgorithmRegistry algorithms = SyntheticAlgorithm.REGISTRY;

  /** The task memory of the workers that start from now on. */
  long taskMemoryBytes = 100 << 20;

  DriverSettings driverSettings = HostedDriver.SETTINGS;

  final RelayLimits relayLimits;

  /** Sees each attempt when a driver sends its start request. */
  BiConsumer<JobLease, Attempt> launchListener = (_, _) -> {};

  /** Sees each report when its driver receives it. */
  Consumer<DriverMessage.StageReport> reportListener = _ -> {};

  /** Returns the extra run time of an attempt. */
  ToLongFunction<Attempt> attemptDelayMillis = _ -> 0;

  /** The size of an inspected input's layout, which grows with its columns. */
  int layoutBytes;

  List<String> sourceColumns = List.of("x");

  /** False while the workers are of a release before 4.0.0. */
  boolean checksumsComputed = true;

  /** Runs each event of a driver; a benchmark times them. */
  Consumer<Runnable> driverExecutor = Runnable::run;

  Consumer<Runnable> leaderExecutor = Runnable::run;
  private final Map<String, SimulatedWorker> workers = new LinkedHashMap<>();
  private long lastIncarnation;

  /** Starts a cluster, and runs it until all workers have registered. */
  SimulatedCluster(EventLoop loop, Topology topology) {
    this(loop, topology, RelayLimits.DEFAULTS);
  }

  SimulatedCluster(EventLoop loop, Topology topology, RelayLimits relayLimits) {
    this.relayLimits = relayLimits;
    this.loop = loop;
    this.topology = topology;
    network = new SimulatedNetwork(loop);
    coordinator = new SimulatedLeader(this);
    for (int index = 0; index < topology.machineCount() * topology.workersPerMachine(); index++) {
      int machineIndex = index / topology.workersPerMachine();
      addresses.add("worker-" + index);
      startWorker(
          addresses.getLast(),
          topology.rackCount() == 0 ? "" : "rack-" + machineIndex % topology.rackCount(),
          "",
          new SimulatedDisk(checker, "machine-" + machineIndex, topology.diskBytes()),
          topology.slotCount());
    }
    loop.runUntil(() -> catalog.getWorkers().getEntries().size() == addresses.size(), 60_000);
    loop.advanceTime(200);
  }

  /** Starts a further worker on the machine of {@code sibling}. */
  void addWorker(String address, SimulatedWorker sibling) {
    addresses.add(address);
    var disk = new SimulatedDisk(checker, sibling.disk.machineId, topology.diskBytes());
    startWorker(address, sibling.info.rack(), "", disk, sibling.info.slotCount());
  }

  private void startWorker(
      String address, String rack, String zone, SimulatedDisk disk, int slotCount) {
    WorkerInfo info =
        new WorkerInfo(
                address,
                ++lastIncarnation,
                address,
                "http://" + address,
                disk.machineId,
                rack,
                slotCount,
                taskMemoryBytes,
                disk.capacityBytes,
                WorkerInfo.State.UP)
            .withZone(zone);
    workers.put(address, new SimulatedWorker(this, info, disk));
  }

  /** Starts a new process on the disk of the killed {@code worker}. */
  void restartWorker(SimulatedWorker worker) {
    restartWorker(worker, worker.info.slotCount());
  }

  void restartInRack(SimulatedWorker worker, String rack) {
    worker.killProcess();
    startWorker(worker.address, rack, worker.info.zone(), worker.disk, worker.info.slotCount());
  }

  void restartInZone(SimulatedWorker worker, String zone) {
    worker.killProcess();
    startWorker(worker.address, worker.info.rack(), zone, worker.disk, worker.info.slotCount());
  }

  void restartWorker(SimulatedWorker worker, int slotCount) {
    startWorker(worker.address, worker.info.rack(), worker.info.zone(), worker.disk, slotCount);
  }

  /** Returns the latest process at {@code address}. */
  SimulatedWorker getWorker(String address) {
    return workers.get(address);
  }

  Collection<SimulatedWorker> getWorkers() {
    return workers.values();
  }

  SimulatedJob submitJob(JobShape shape, SimulatedInput input, double fraction, long delayMillis) {
    SimulatedJob job = new SimulatedJob("job-" + jobsByName.size(), shape, input, fraction);
    jobsByName.put(job.spec.name(), job);
    loop.logEvent("submits", List.of(job.spec.name(), shape, input.location, input.rows, fraction));
    loop.scheduleAction(delayMillis, new SimulatedClient(this, job)::pollJob);
    return job;
  }

  SimulatedJob getJob(long jobId) {
    SimulatedJob job = jobsByName.get(catalog.getJob(jobId).submission().requestId());
    job.id = jobId;
    return job;
  }

  /** Returns whether every job has finished, and no repair is requested or running. */
  boolean isQuiescent() {
    return catalog.getJobs().size() == jobsByName.size()
        && catalog.getJobs().stream()
            .allMatch(
                job ->
                    job.isFinished()
                        && job.driver().host() == null
                        && (job.getResult() == null || !job.driver().repairRequested()));
  }
}
