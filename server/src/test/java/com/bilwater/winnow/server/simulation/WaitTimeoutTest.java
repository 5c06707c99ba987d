package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.AttemptWait;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A wait measures the thing that it waits for, and still ends. */
class WaitTimeoutTest extends ScriptedScenario {
  private static final int WAIT_TIMEOUT_MILLIS = (int) HostedDriver.SETTINGS.waitTimeoutMillis();
  private static final JobShape SHAPE = new JobShape(3, 12, 2, 1, true, 8);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pausesWhileTheClusterHasNoLeader(boolean holdersReturn) {
    startAcceptedJob(SimulatedInput.Location.SHARED, 1);
    job.input.afterAcceptance = SimulatedInput.AfterAcceptance.DELETE;
    List<SimulatedWorker> holders = findInputHolders();
    holders.forEach(holdersReturn ? SimulatedWorker::killProcess : faults::destroyWorker);
    waitUntil("the job waits", () -> getWaitSubject().contains("input block"));

    faults.replaceLeader(WAIT_TIMEOUT_MILLIS * 3 / 2);
    loop.advanceTime(WAIT_TIMEOUT_MILLIS * 2);
    assertThat(getEntry().isFinished()).isFalse();

    if (holdersReturn) {
      holders.forEach(cluster::restartWorker);
      assertJobSucceeds();
    } else {
      assertJobEndsWithin(WAIT_TIMEOUT_MILLIS, ErrorCode.INPUT_LOST);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void waitsWhileWorkersReturnFromARestart(boolean holdersReturn) {
    startAcceptedJob(SimulatedInput.Location.SHARED, 1);
    job.input.afterAcceptance = SimulatedInput.AfterAcceptance.DELETE;
    List<SimulatedWorker> holders = findInputHolders();
    holders.forEach(holdersReturn ? SimulatedWorker::killProcess : faults::destroyWorker);
    // The quorum is missing for two timeouts, and then one worker registers per half timeout.
    for (int step = 0; step < 8; step++) {
      cluster.coordinator.leader.recordMissingWorkers(step < 4 ? 8 : 10 - step, step >= 4);
      loop.advanceTime(WAIT_TIMEOUT_MILLIS / 2);
    }
    assertThat(getEntry().isFinished()).isFalse();

    if (holdersReturn) {
      holders.forEach(cluster::restartWorker);
      assertJobSucceeds();
    } else {
      assertJobEndsWithin(WAIT_TIMEOUT_MILLIS, ErrorCode.INPUT_LOST);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failoverKeepsTheTimeoutAfterTheLatestReturn(boolean holdersReturn) {
    startAcceptedJob(SimulatedInput.Location.SHARED, 1);
    job.input.afterAcceptance = SimulatedInput.AfterAcceptance.DELETE;
    List<SimulatedWorker> holders = findInputHolders();
    holders.forEach(holdersReturn ? SimulatedWorker::killProcess : faults::destroyWorker);
    for (int step = 0; step < 16; step++) {
      cluster.coordinator.leader.recordMissingWorkers(8, false);
      loop.advanceTime(WAIT_TIMEOUT_MILLIS / 8);
    }

    faults.replaceLeader(500);
    loop.advanceTime(WAIT_TIMEOUT_MILLIS / 2);
    assertThat(getEntry().isFinished()).isFalse();

    if (holdersReturn) {
      holders.forEach(cluster::restartWorker);
      assertJobSucceeds();
    } else {
      assertJobEndsWithin(WAIT_TIMEOUT_MILLIS / 2, ErrorCode.INPUT_LOST);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lostBlockWaitsForDiskSpaceOnlyIfItCanBeReloaded(boolean sourceExists) {
    startAcceptedJob(SimulatedInput.Location.SHARED, 1);
    if (!sourceExists) {
      job.input.afterAcceptance = SimulatedInput.AfterAcceptance.DELETE;
    }
    List<SimulatedWorker> holders = findInputHolders();
    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount = 1);
    holders.forEach(faults::destroyWorker);
    getDriverHost().drivers.get(getEntry().getLease()).stopDriver();

    if (sourceExists) {
      loop.advanceTime(3 * WAIT_TIMEOUT_MILLIS);
      assertThat(getEntry().isFinished()).isFalse();
      waitUntil("the status names the disks", () -> getWaitSubject().contains("free disk space"));
      cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount = 0);
      assertJobSucceeds();
    } else {
      assertJobEndsWithin(WAIT_TIMEOUT_MILLIS * 3 / 2, ErrorCode.INPUT_LOST);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SHARED", "WORKERS"})
  void reloadsFromASourceThatReturns(SimulatedInput.Location location) {
    startAcceptedJob(location, 1);
    job.input.blindAddresses.addAll(cluster.addresses);
    loseInputBlock();
    loop.advanceTime(WAIT_TIMEOUT_MILLIS / 2);
    assertThat(getWaitSubject()).contains("or for its source");

    job.input.blindAddresses.clear();

    assertJobSucceeds();
  }

  @Test
  void reloadsFromAChangedSourceOnceItIsRestored() {
    startAcceptedJob(SimulatedInput.Location.SHARED, 1);
    job.input.afterAcceptance = SimulatedInput.AfterAcceptance.OVERWRITE;
    loseInputBlock();
    loop.advanceTime(WAIT_TIMEOUT_MILLIS / 2);
    assertThat(getWaitSubject()).contains("other records");

    job.input.afterAcceptance = SimulatedInput.AfterAcceptance.KEEP;
    job.input.versionByAddress = _ -> "2";

    assertJobSucceeds();
  }

  @ParameterizedTest
  @EnumSource(names = {"SHARED", "WORKERS"})
  void repeatedListingsDoNotRestartTheTimeout(SimulatedInput.Location location) {
    startAcceptedJob(location, 1);
    job.input.afterAcceptance = SimulatedInput.AfterAcceptance.OVERWRITE;
    loseInputBlock();

    assertJobEndsWithin(WAIT_TIMEOUT_MILLIS + 30_000, ErrorCode.INPUT_LOST);
  }

  @Test
  void repairsOfOtherBlocksDoNotRestartTheTimeout() {
    startCluster(3, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 2000);
    submitJob(SHAPE, 6_000_000, 1);
    waitForAcceptance();
    loseInputBlock();
    waitUntil("the job waits", () -> getWaitSubject().contains("input block"));
    String address =
        cluster.addresses.stream()
            .filter(candidate -> !candidate.equals(getDriverHost().address))
            .findFirst()
            .orElseThrow();
    for (int count = 0; count < 4; count++) {
      loop.advanceTime(WAIT_TIMEOUT_MILLIS / 3);
      SimulatedWorker worker = cluster.getWorker(address);
      faults.destroyWorker(worker);
      cluster.restartWorker(worker);
    }

    assertJobEndsWithin(1, ErrorCode.INPUT_LOST);
  }

  @Test
  void stopsReloadingASourceThatKeepsChanging() {
    startAcceptedJob(SimulatedInput.Location.SHARED, 1);
    job.input.afterAcceptance = SimulatedInput.AfterAcceptance.OVERWRITE;
    job.input.changeTimeByAddress = _ -> loop.getTimeMillis();
    loseInputBlock();

    assertJobEndsWithin(2 * WAIT_TIMEOUT_MILLIS + 30_000, ErrorCode.INPUT_LOST);
  }

  @Test
  void reloadsForARerunAfterAStall() {
    startAcceptedJob(SimulatedInput.Location.SHARED, 0.22);
    waitUntil(
        "a reduce task starts", () -> !getStartedAttempts(SyntheticTask::isReduceTask).isEmpty());
    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount++);
    loop.advanceTime(30_000);

    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount--);
    loseAllBlocks();

    assertJobSucceeds();
  }

  @Test
  void waitingReadersGiveWayToTheListingAndTheReruns() {
    startCluster(2, 1, LARGE_DISK_BYTES);
    delayTasks(SyntheticTask::isReduceTask, 10 * WAIT_TIMEOUT_MILLIS);
    submitJob(new JobShape(1, 3, 24, 10, false, 8), 200_000, 1);
    job.input.afterAcceptance = SimulatedInput.AfterAcceptance.KEEP;
    waitUntil(
        "a reduce task starts", () -> !getStartedAttempts(SyntheticTask::isReduceTask).isEmpty());
    loop.advanceTime(2000);
    rewriteUnfinishedStatuses(this::addWaitForLostInput);

    for (int lossCount = 0; lossCount < 3; lossCount++) {
      int mapCount = getStartedAttempts(task -> !task.isReduceTask()).size();
      loseAllBlocks();
      loop.advanceTime(WAIT_TIMEOUT_MILLIS / 4);
      assertThat(getStartedAttempts(task -> !task.isReduceTask()))
          .as("map attempts after loss %d", lossCount)
          .hasSizeGreaterThan(mapCount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void progressSeparatesTwoPeriodsOfThrottling(boolean servedBetween) {
    startCluster(4, 1, LARGE_DISK_BYTES);
    rewriteUnfinishedStatuses(
        (_, status) -> createRunningStatus(status, status.runMillis(), List.of()));
    submitJob(SHAPE, 1000, 1);
    job.allowedRefusals.add(ErrorCode.INPUT_THROTTLED);
    long servedMillis = loop.getTimeMillis() + 10_000;
    long throttledMillis = servedMillis + (servedBetween ? WAIT_TIMEOUT_MILLIS : 0);
    long endMillis = servedMillis + WAIT_TIMEOUT_MILLIS + 20_000;
    cluster.attemptDelayMillis =
        attempt ->
            attempt.work() instanceof TaskWork.LoadInput && loop.getTimeMillis() < throttledMillis
                ? WAIT_TIMEOUT_MILLIS
                : 0;
    job.input.loadListener =
        (_, _) -> {
          long now = loop.getTimeMillis();
          if (now < servedMillis || (now >= throttledMillis && now < endMillis)) {
            throw new WinnowException(ErrorCode.INPUT_THROTTLED, "SlowDown");
          }
        };

    waitUntil("the status names the throttling", () -> getWaitSubject().contains("SlowDown"));
    if (servedBetween) {
      assertJobSucceeds();
    } else {
      assertJobEndsWithin(WAIT_TIMEOUT_MILLIS + 10_000, ErrorCode.INPUT_THROTTLED);
    }
  }

  @Test
  void inspectionWaitsForTheHolderOfALaterPart() {
    startCluster(5, 1, LARGE_DISK_BYTES);
    cluster.driverSettings =
        new DriverSettings(1_200_000, 1500, DriverSettings.DEFAULTS.requestLimits());
    SimulatedInput input = new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 1000, 1, 8);
    job = cluster.submitJob(SHAPE, input, 1, 0);
    waitUntil(
        "a driver is assigned",
        () -> cluster.catalog.getLastJobId() > 0 && getEntry().driver() != null);
    List<SimulatedWorker> others =
        cluster.getWorkers().stream().filter(worker -> !worker.equals(getDriverHost())).toList();
    SimulatedWorker holder = others.getFirst();
    input.setHolders(List.of(holder.address));
    input.emptyPartAddresses.add(others.get(1).address);
    input.emptyPartBytes = 10;
    // The listing ends only after this worker has answered.
    faults.injectFault(FaultInjector.Fault.PAUSE, others.getLast(), 5000);
    loop.advanceTime(2500);

    holder.killProcess();
    loop.advanceTime(600_000);

    assertThat(getWaitSubject()).contains(holder.address, "which hold");
    cluster.restartWorker(holder);
    assertJobSucceeds();
  }

  private void startAcceptedJob(SimulatedInput.Location location, double fraction) {
    startCluster(12, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 2000);
    SimulatedInput input = new SimulatedInput(cluster, location, 200_000, 1, 8);
    input.afterAcceptance = SimulatedInput.AfterAcceptance.KEEP;
    job = cluster.submitJob(SHAPE, input, fraction, 0);
    waitForAcceptance();
  }

  /** Returns the holders of an input block that the driver's host lacks. */
  private List<SimulatedWorker> findInputHolders() {
    loop.advanceTime(3000);
    return job.essentialBlocks.stream()
        .map(this::getHolders)
        .filter(holders -> !holders.contains(getDriverHost()))
        .findFirst()
        .orElseThrow();
  }

  private void loseInputBlock() {
    SimulatedBlock block = job.essentialBlocks.iterator().next();
    getHolders(block).forEach(holder -> block.corruptReplica(holder.disk));
  }

  private void loseAllBlocks() {
    cluster.getWorkers().forEach(worker -> worker.disk.restoreSnapshot(List.of()));
  }

  /** Simulated attempts neither wait for runs nor report continuous progress by themselves. */
  private void rewriteUnfinishedStatuses(
      BiFunction<Attempt, AttemptStatus, AttemptStatus> rewriter) {
    Map<Long, Attempt> attemptsById = new HashMap<>();
    getStartedAttempts().forEach(attempt -> attemptsById.put(attempt.attemptId(), attempt));
    SimulatedNetwork.Interceptor recorder = cluster.network.interceptor;
    cluster.network.interceptor =
        (source, target, message) -> {
          var _ = recorder.interceptMessage(source, target, message);
          if (message instanceof TaskMessage.RunStage request) {
            request.started().forEach(attempt -> attemptsById.put(attempt.attemptId(), attempt));
          }
          return message instanceof DriverMessage.StageReport report
              ? new DriverMessage.StageReport(
                  report.lease(),
                  report.workerId(),
                  report.incarnation(),
                  report.sequence(),
                  report.appliedSequence(),
                  report.elapsedMillis(),
                  report.relayAddresses(),
                  report.statuses().stream()
                      .map(
                          status ->
                              (status.state() == AttemptStatus.State.RUNNING
                                      || status.state() == AttemptStatus.State.QUEUED)
                                  ? rewriter.apply(attemptsById.get(status.attemptId()), status)
                                  : status)
                      .toList(),
                  report.freeDiskBytes(),
                  report.idle())
              : message;
        };
  }

  /** Also applies to a queued attempt, which a real worker starts while another one waits. */
  private AttemptStatus addWaitForLostInput(Attempt attempt, AttemptStatus status) {
    if (!(attempt.work() instanceof TaskWork.Compute work)
        || !SyntheticTask.findTask(attempt).isReduceTask()) {
      return status;
    }
    TaskWork.LocatedRun input = work.inputs().getFirst();
    List<TaskWork.LocatedRun> answers =
        getMessages(TaskMessage.RunStage.class)
            .flatMap(request -> request.updates().stream())
            .filter(update -> update.attemptId() == attempt.attemptId())
            .flatMap(update -> update.relocatedRuns().stream())
            .filter(located -> located.run().equals(input.run()))
            .toList();
    BlockSlice slice = (answers.isEmpty() ? input : answers.getLast()).slices().getFirst();
    if (!job.blocks.get(slice.blockId()).lost) {
      return status;
    }
    List<ReplicaFailure> failures =
        slice.addresses().stream()
            .map(address -> new ReplicaFailure(slice.blockId(), address, true))
            .toList();
    var wait = new AttemptWait.ForRun(input.run(), answers.size(), failures);
    return createRunningStatus(status, status.progress(), List.of(wait));
  }

  private static AttemptStatus createRunningStatus(
      AttemptStatus status, long progress, List<AttemptWait> waits) {
    return new AttemptStatus(
        status.attemptId(),
        AttemptStatus.State.RUNNING,
        status.runMillis(),
        progress,
        null,
        null,
        List.of(),
        status.lastBlockId(),
        waits);
  }

  private String getWaitSubject() {
    return String.valueOf(
        cluster.getWorkers().stream()
            .flatMap(worker -> worker.drivers.values().stream())
            .map(driver -> driver.getProgress().waitingFor())
            .toList());
  }

  private void assertJobEndsWithin(long timeoutMillis, ErrorCode expectedCode) {
    assertThat(loop.runUntil(() -> getEntry().isFinished(), timeoutMillis)).isTrue();
    assertThat(getEntry().getReason()).extracting(Reason::code).isEqualTo(expectedCode);
  }
}
