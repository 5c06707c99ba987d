package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.worker.relay.RelayLimits;
import java.util.Collection;
import java.util.List;

/** One seeded run. The seed selects the scenario, the cluster, the jobs and the faults. */
final class Simulation {
  /** The kinds of run. */
  enum Scenario {
    /** Concurrent jobs and no fault: no attempt may be wasted. */
    FAULT_FREE,
    /** A worker or the driver's host is destroyed, or the host is paused, in round 4 of 6. */
    ROUND_FOUR_FAILURE,
    /** A job whose result is as large as its input, on 64 machines at input fraction 0.1. */
    PATH_GRAPH,
    /** Jobs that each fit the disks but together do not, and one that can never fit. */
    SMALL_DISKS,
    /** Concurrent jobs under up to 16 overlapping faults. */
    RANDOM_FAULTS,
    /**
     * A wide job under up to 16 faults, on enough machines for batched block allocation, extended
     * prefetching and deferred deletion. It is slow, so no seed selects it.
     */
    WIDE_CLUSTER,
    /**
     * Jobs that reserve nearly all disk space while workers fail and return. No seed selects it.
     */
    FULL_DISKS,
    /**
     * Jobs while workers are degraded or racks are cut, beside other faults. No seed selects it.
     */
    DEGRADED_WORKERS,
    /** Workers lose their input parts around the submission of jobs. No seed selects it. */
    REPLACED_DISKS,
    /**
     * A worker that shares its machine stays down with its files, while a job with a result as
     * large as its input runs at the smallest fraction. No seed selects it.
     */
    SHARED_MACHINES;

    static Scenario selectScenario(long seed) {
      return switch (Math.floorMod(seed, 20)) {
        case 0, 1 -> FAULT_FREE;
        case 2, 3, 4 -> ROUND_FOUR_FAILURE;
        case 5 -> PATH_GRAPH;
        case 6 -> SMALL_DISKS;
        default -> RANDOM_FAULTS;
      };
    }
  }

  /** How a run ended: the state or reason code of each job, and a hash of all events. */
  record Outcome(List<String> jobOutcomes, long traceHash) {}

  private static final int JOB_TIMEOUT_MILLIS = 600_000;
  private static final long LARGE_DISK_BYTES = 1L << 40;
  private static final long SMALL_DISK_BYTES = 64 << 20;

  /** The faults that keep new blocks off one worker's disk. */
  private static final List<FaultInjector.Fault> OUTAGES =
      List.of(
          FaultInjector.Fault.CRASH,
          FaultInjector.Fault.POWER_LOSS,
          FaultInjector.Fault.EMPTY_DISK,
          FaultInjector.Fault.FULL_DISK,
          FaultInjector.Fault.PAUSE,
          FaultInjector.Fault.DRAIN);

  private final EventLoop loop;
  private final SimulatedCluster cluster;
  private final FaultInjector faults;

  private Simulation(long seed, Scenario scenario) {
    loop = new EventLoop(seed);
    int machineCount =
        switch (scenario) {
          case PATH_GRAPH -> 64;
          case WIDE_CLUSTER -> loop.drawLogUniform(72, 100);
          case ROUND_FOUR_FAILURE, SMALL_DISKS -> loop.drawLogUniform(4, 16);
          case FULL_DISKS -> loop.drawLogUniform(3, 10);
          case SHARED_MACHINES -> loop.drawLogUniform(8, 16);
          case DEGRADED_WORKERS, REPLACED_DISKS -> loop.drawLogUniform(4, 24);
          default -> loop.drawLogUniform(2, 20);
        };
    SimulatedCluster.Topology topology =
        new SimulatedCluster.Topology(
            machineCount,
            scenario == Scenario.SHARED_MACHINES || (machineCount <= 10 && loop.drawBoolean(0.25))
                ? 2
                : 1,
            loop.random.nextInt(5),
            loop.drawLogUniform(1, 3),
            switch (scenario) {
              case SMALL_DISKS -> SMALL_DISK_BYTES;
              case FULL_DISKS -> SMALL_DISK_BYTES * loop.drawLogUniform(1, 4);
              default -> LARGE_DISK_BYTES;
            });
    loop.logEvent(scenario.name(), topology);
    cluster =
        new SimulatedCluster(
            loop,
            topology,
            topology.machineCount() % 3 == 0 ? RelayLimits.MINIMAL : RelayLimits.DEFAULTS);
    faults = new FaultInjector(cluster);
  }

  /** Runs {@code seed}, and throws an {@link AssertionError} if it violates an invariant. */
  static Outcome runSeed(long seed) {
    return runScenario(Scenario.selectScenario(seed), seed);
  }

  static Outcome runScenario(Scenario scenario, long seed) {
    Simulation simulation = new Simulation(seed, scenario);
    switch (scenario) {
      case FAULT_FREE -> simulation.runFaultFree();
      case ROUND_FOUR_FAILURE -> simulation.runRoundFourFailure();
      case PATH_GRAPH -> simulation.runPathGraph();
      case SMALL_DISKS -> simulation.runSmallDisks();
      case RANDOM_FAULTS -> simulation.runRandomFaults();
      case WIDE_CLUSTER -> simulation.runWideCluster();
      case FULL_DISKS -> simulation.runFullDisks();
      case DEGRADED_WORKERS -> simulation.runDegradedWorkers();
      case REPLACED_DISKS -> simulation.runReplacedDisks();
      case SHARED_MACHINES -> simulation.runSharedMachines();
    }
    return new Outcome(
        simulation.cluster.catalog.getJobs().stream()
            .map(
                job ->
                    job.getReason() == null ? job.getState().name() : job.getReason().code().name())
            .toList(),
        simulation.loop.getTraceHash());
  }

  private void runFaultFree() {
    submitRandomJobs(0);
    awaitTermination();
    for (JobEntry entry : cluster.catalog.getJobs()) {
      JobCounters counters = entry.execution().counters();
      long attemptCount = cluster.getJob(entry.id()).executedAttemptCount;
      // The cap can exclude the other racks. The repair that follows takes an epoch.
      SimulatedJob job = cluster.getJob(entry.id());
      long driverCount =
          job.publishedInOneRack && job.capRecords < Long.MAX_VALUE
              ? entry.events().stream()
                  .filter(event -> event.type().equals("DRIVER_ASSIGNED"))
                  .count()
              : entry.driver().epoch();
      InvariantChecker.checkInvariant(
          driverCount == 1
              && counters.rerunTaskCount() == 0
              && attemptCount <= counters.taskCount(),
          "Waste: job %d ran %d attempts under %d drivers without a fault: %s",
          entry.id(),
          attemptCount,
          driverCount,
          counters);
    }
  }

  private void runRoundFourFailure() {
    submitJob(drawShape(6), 1, 0);
    RerunChecker reruns = new RerunChecker(cluster);
    boolean[] scheduled = {false};
    cluster.launchListener =
        (lease, attempt) -> {
          SyntheticTask task = SyntheticTask.findTask(attempt);
          if (task != null) {
            reruns.checkLaunch(lease, attempt.attemptId(), task);
            if (task.roundIndex() == 3 && !scheduled[0]) {
              scheduled[0] = true;
              SimulatedWorker host =
                  cluster.getWorker(
                      cluster.catalog.getJob(lease.jobId()).driver().host().workerId());
              faults.scheduleAction(loop.random.nextInt(150), () -> failOneWorker(host));
            }
          }
        };
    cluster.checker.checkTermination();
    awaitTermination();
  }

  private void failOneWorker(SimulatedWorker driverHost) {
    if (loop.drawBoolean(0.3)) {
      faults.injectFault(FaultInjector.Fault.PAUSE, driverHost, loop.drawLogUniform(1800, 4000));
    } else {
      faults.destroyWorker(faults.drawWorker());
    }
  }

  private void runPathGraph() {
    JobShape shape =
        new JobShape(1, loop.drawLogUniform(8, 128), loop.drawLogUniform(1, 16), 100, false, 0);
    cluster.submitJob(shape, drawInput(loop.drawLogUniform(1000, 20_000_000)), 0.1, 0);
    faults.scheduleRandomFaults(loop.random.nextInt(3), 3000);
    awaitTermination();
  }

  private void runWideCluster() {
    JobShape shape = drawShape(2 + loop.random.nextInt(3), 100, 200);
    submitJob(shape, 0, 0);
    faults.scheduleRandomFaults(loop.drawLogUniform(1, 16), loop.drawLogUniform(500, 8000));
    awaitTermination();
  }

  private void runSmallDisks() {
    for (int count = 0; count < 4; count++) {
      submitSmallResultJob(loop.drawLogUniform(20, 70));
    }
    submitSmallResultJob(loop.drawLogUniform(95, 200));
    faults.scheduleRandomFaults(loop.random.nextInt(3), 8000);
    awaitTermination();
  }

  private void runFullDisks() {
    int jobCount = loop.drawLogUniform(1, 4);
    int remainingPercent = 75 + loop.random.nextInt(15);
    for (int count = jobCount; count > 0; count--) {
      int diskPercent =
          count == 1 ? remainingPercent : loop.drawLogUniform(5, remainingPercent / 2);
      remainingPercent -= diskPercent;
      submitDiskBoundJob(
          loop.drawBoolean(0.5) ? drawSmallResultShape() : drawShape(1 + loop.random.nextInt(6)),
          diskPercent);
    }
    Collection<SimulatedJob> jobs = cluster.jobsByName.values();
    long resultBytes = jobs.stream().mapToLong(SimulatedJob::getResultDiskBytes).sum();
    jobs.forEach(job -> allowRefusalIfOversized(job, resultBytes - job.getResultDiskBytes()));
    for (int count = loop.drawLogUniform(1, 3); count > 0; count--) {
      faults.scheduleAction(
          loop.drawLogUniform(1, 3000),
          () ->
              faults.injectFault(
                  loop.drawElement(OUTAGES),
                  faults.drawWorker(),
                  loop.drawLogUniform(3000, 25_000)));
    }
    faults.scheduleRandomFaults(loop.random.nextInt(3), 30_000);
    awaitTermination();
  }

  private void submitSmallResultJob(int diskPercent) {
    allowRefusalIfOversized(submitDiskBoundJob(drawSmallResultShape(), diskPercent), 0);
  }

  private JobShape drawSmallResultShape() {
    return new JobShape(
        6,
        loop.drawLogUniform(4, 24),
        loop.drawLogUniform(2, 8),
        20 + loop.random.nextInt(36),
        false,
        8);
  }

  /** Submits a job whose plan needs {@code diskPercent} of all disks. */
  private SimulatedJob submitDiskBoundJob(JobShape shape, int diskPercent) {
    long plannedBytes = getCapacityBytes() * diskPercent / 100;
    long rowCount = SyntheticAlgorithm.getRowCount(shape, plannedBytes);
    return cluster.submitJob(shape, drawInput(rowCount), 1, loop.random.nextInt(500));
  }

  private long getCapacityBytes() {
    return cluster.addresses.size() * cluster.topology.diskBytes();
  }

  /** Allows the refusal of a job that needs over 80% of the disks beside {@code retainedBytes}. */
  private void allowRefusalIfOversized(SimulatedJob job, long retainedBytes) {
    long loadingBytes =
        job.input.getUploadBytes()
            + 2 * job.input.rows.recordCount() * SimulatedAttempt.STORED_RECORD_BYTES;
    if (Math.max(job.getPlan().diskBytes(), loadingBytes) + retainedBytes
        > 0.8 * getCapacityBytes()) {
      // A driver does not learn why a worker rejects a chunk.
      job.allowedRefusals.addAll(List.of(ErrorCode.INSUFFICIENT_DISK, ErrorCode.UPLOAD_TIMEOUT));
    }
  }

  private void runRandomFaults() {
    boolean destroying = cluster.topology.machineCount() > 3 && loop.drawBoolean(0.2);
    submitRandomJobs(destroying ? 1 : 0);
    int windowMillis = loop.drawLogUniform(500, 8000);
    faults.scheduleRandomFaults(loop.drawLogUniform(1, 16), windowMillis);
    if (destroying) {
      faults.scheduleAction(
          loop.random.nextInt(windowMillis), () -> faults.destroyWorker(faults.drawWorker()));
      for (SimulatedJob job : cluster.jobsByName.values()) {
        if (job.input.location == SimulatedInput.Location.WORKERS) {
          job.allowedRefusals.addAll(
              List.of(ErrorCode.INPUT_INCOMPLETE, ErrorCode.INSUFFICIENT_WORKERS));
        }
      }
    }
    awaitTermination();
  }

  private void runDegradedWorkers() {
    submitRandomJobs(0);
    for (int count = loop.drawLogUniform(1, 3); count > 0; count--) {
      int durationMillis = loop.drawLogUniform(1000, 90_000);
      faults.scheduleAction(
          loop.drawLogUniform(1, 3000),
          () -> {
            if (cluster.topology.rackCount() > 1 && loop.drawBoolean(0.3)) {
              faults.separateRacks("rack-0", "rack-1", durationMillis);
            } else {
              faults.degradeWorker(
                  loop.drawElement(List.of(WorkerFault.values())),
                  faults.drawWorker(),
                  durationMillis);
            }
          });
    }
    faults.scheduleRandomFaults(loop.random.nextInt(3), 20_000);
    awaitTermination();
  }

  private void runReplacedDisks() {
    for (int count = loop.drawLogUniform(1, 3); count > 0; count--) {
      long rowCount = loop.drawLogUniform(100_000, 10_000_000);
      SimulatedInput input =
          new SimulatedInput(
              cluster, SimulatedInput.Location.WORKERS, rowCount, loop.drawLogUniform(2, 10));
      input.versionByAddress = _ -> "0";
      input.minRecords = loop.drawElement(List.of(0L, 1L, rowCount));
      // Only this mode lets a count skip a worker.
      input.workerPartMode = rowCount % 2 == 0 ? "copies" : null;
      if (loop.drawBoolean(0.5)) {
        input.setHolders(0, List.of(loop.drawElement(cluster.addresses)));
      }
      cluster
          .submitJob(drawShape(1), input, 1, loop.drawLogUniform(1, 3000))
          .allowedRefusals
          .addAll(
              List.of(
                  ErrorCode.INPUT_INCOMPLETE, ErrorCode.INPUT_CHANGED, ErrorCode.INPUT_NOT_FOUND));
    }
    for (int count = loop.drawLogUniform(1, 3); count > 0; count--) {
      faults.scheduleAction(
          loop.drawLogUniform(1, 3000),
          () -> faults.replaceDisk(faults.drawWorker(), loop.drawLogUniform(20, 15_000)));
    }
    faults.scheduleRandomFaults(loop.random.nextInt(4), 3000);
    awaitTermination();
  }

  private void runSharedMachines() {
    JobShape shape =
        new JobShape(1, loop.drawLogUniform(8, 32), loop.drawLogUniform(4, 16), 100, false, 8);
    long rowCount = loop.drawLogUniform(100_000, 3_000_000);
    SimulatedJob job =
        cluster.submitJob(shape, drawInput(rowCount), findFraction(shape, rowCount, 1, 0), 0);
    if (loop.drawBoolean(0.3)) {
      job.spec = job.spec.toBuilder().output("s3://bucket/result.csv").build();
    }
    int delayMillis = loop.drawLogUniform(1, 3000);
    cluster.attemptDelayMillis =
        attempt -> SyntheticTask.findTask(attempt) == null ? 0 : delayMillis;
    loop.runUntil(() -> job.input.accepted, JOB_TIMEOUT_MILLIS);
    loop.advanceTime(loop.random.nextInt(2 * delayMillis));
    SimulatedWorker worker = faults.drawWorker();
    worker.killProcess();
    if (loop.drawBoolean(0.5)) {
      // A successor may or may not find the worker's record count in the log.
      loop.advanceTime(loop.drawLogUniform(1, 3000));
      cluster
          .getWorkers()
          .forEach(host -> List.copyOf(host.drivers.values()).forEach(HostedDriver::stopDriver));
    }
    InvariantChecker.checkInvariant(
        loop.runUntil(() -> cluster.catalog.getJob(1).isFinished(), JOB_TIMEOUT_MILLIS),
        "P1: the job does not end without %s",
        worker.address);
    loop.advanceTime(60_000);
    cluster.restartWorker(worker);
    awaitTermination();
  }

  private void awaitTermination() {
    loop.runUntil(faults::isFinished, Integer.MAX_VALUE);
    cluster.checker.checkTermination();
  }

  private void submitRandomJobs(int spareMachineCount) {
    for (int count = loop.drawLogUniform(1, 3); count > 0; count--) {
      submitJob(drawShape(1 + loop.random.nextInt(6)), spareMachineCount, loop.random.nextInt(500));
    }
  }

  /** Submits a job, often at the smallest input fraction that fits without the spare machines. */
  private void submitJob(JobShape shape, int spareMachineCount, long delayMillis) {
    long rowCount = loop.drawLogUniform(loop.drawBoolean(0.3) ? 10 : 100_000, 10_000_000);
    double fraction =
        findFraction(shape, rowCount, loop.drawElement(List.of(1, 1, 50, 100)), spareMachineCount);
    cluster.submitJob(shape, drawInput(rowCount), fraction, delayMillis);
  }

  private double findFraction(
      JobShape shape, long rowCount, int minPercent, int spareMachineCount) {
    long storedRecords = SyntheticAlgorithm.planJob(shape, rowCount).storedRecords();
    int machineCount = cluster.topology.machineCount() - spareMachineCount;
    int percent = minPercent;
    int reservedCount = cluster.topology.workersPerMachine() > 1 ? 1 : 0;
    while (RecordCap.create(percent / 100.0, rowCount, machineCount, reservedCount)
            .clusterStoredRecords()
        < Math.max(storedRecords, 4 * rowCount) * (1 + 0.3 * spareMachineCount)) {
      percent++;
    }
    return percent / 100.0;
  }

  private JobShape drawShape(int roundCount) {
    return drawShape(roundCount, 1, 24);
  }

  private JobShape drawShape(int roundCount, int minMapTaskCount, int maxMapTaskCount) {
    boolean accumulating = loop.drawBoolean(0.4);
    return new JobShape(
        roundCount,
        loop.drawLogUniform(minMapTaskCount, maxMapTaskCount),
        loop.drawLogUniform(1, 8),
        accumulating ? loop.drawLogUniform(1, 20) : 30 + loop.random.nextInt(71),
        accumulating,
        loop.drawBoolean(0.3) ? loop.drawLogUniform(2048, 100_000) : 8);
  }

  private SimulatedInput drawInput(long rowCount) {
    return new SimulatedInput(
        cluster,
        loop.drawElement(List.of(SimulatedInput.Location.values())),
        rowCount,
        loop.drawLogUniform(1, 10));
  }
}
