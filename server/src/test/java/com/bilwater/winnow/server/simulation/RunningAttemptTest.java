package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Attempts that are running when their driver fails. */
class RunningAttemptTest extends ScriptedScenario {
  private static final int WORKER_COUNT = 8;
  private static final long LONG_TASK_MILLIS = 10_000;
  private static final Predicate<Attempt> LOAD = attempt -> attempt.label().startsWith("loading");
  private static final Predicate<Attempt> REDUCE = attempt -> attempt.label().contains("(reduce)");

  private final List<Attempt> firstAttempts = new ArrayList<>();
  private final List<Attempt> successorAttempts = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void longReduceTaskContinuesUnderEachSuccessor(int failureCount) {
    startJob(4_000_000, 1, attempt -> REDUCE.test(attempt) ? LONG_TASK_MILLIS : 0);
    waitUntilRunning(REDUCE);
    long startMillis = loop.getTimeMillis();
    for (int count = 0; count < failureCount; count++) {
      loop.advanceTime(3000);
      stopDriver();
    }

    waitUntil("the job succeeds", () -> getEntry().getState() == JobState.SUCCEEDED);
    assertThat(loop.getTimeMillis() - startMillis).isLessThan(LONG_TASK_MILLIS + 2000);
    assertThat(successorAttempts).noneMatch(REDUCE);
    assertJobSucceeds();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 0.9})
  void loadTasksContinueWhileTheSuccessorInspectsTheInput(double fraction) {
    startJob(4_000_000, fraction, attempt -> LOAD.test(attempt) ? LONG_TASK_MILLIS : 0);
    waitUntilRunning(LOAD);
    int queuedCount =
        (int) cluster.getWorkers().stream().filter(worker -> worker.executor.hasFreeSlot()).count();
    stopDriver();

    loop.advanceTime(LONG_TASK_MILLIS / 2);
    assertThat(cluster.coordinator.leader.getJobStatus(getEntry()).progress().phase())
        .isEqualTo("loading");
    assertJobSucceeds();
    // A queued attempt has done nothing, and is cancelled.
    assertThat(successorAttempts).filteredOn(LOAD).hasSize(queuedCount);
    assertThat(queuedCount).isLessThanOrEqualTo(1);
  }

  @Test
  void adoptsAnAttemptThatEndsBeforeItsTaskIsPlanned() {
    startJob(
        4_000_000,
        1,
        attempt -> {
          boolean listing = attempt.work() instanceof TaskWork.ListInput;
          return LOAD.test(attempt) || (listing && !firstAttempts.contains(attempt)) ? 3000 : 0;
        });
    waitUntilRunning(LOAD);
    stopDriver();

    assertJobSucceeds();
    assertThat(getMessages(AdoptionMessage.WorkerInventory.class))
        .allMatch(inventory -> inventory.attempts().size() == 1)
        .flatMap(AdoptionMessage.WorkerInventory::outputs)
        .allMatch(output -> output.blockIds().length == 0);
    assertThat(successorAttempts).noneMatch(LOAD);
  }

  @Test
  void successorGrantsFurtherBlocks() {
    startJob(200_000_000, 1, attempt -> REDUCE.test(attempt) ? LONG_TASK_MILLIS : 0);
    waitUntilRunning(REDUCE);
    stopDriver();

    assertJobSucceeds();
    assertThat(getMessages(DriverMessage.RequestGrant.class))
        .anyMatch(request -> request.lease().isIssuedByPredecessor(request.attemptId()));
    assertThat(successorAttempts).noneMatch(REDUCE);
  }

  @Test
  void cancelsTheLoadOfAnInputThatHasChanged() {
    SimulatedInput input =
        startJob(
            4_000_000, 1, attempt -> LOAD.test(attempt) && isFirst(attempt) ? LONG_TASK_MILLIS : 0);
    input.rewrittenAddresses.addAll(cluster.addresses);
    waitUntilRunning(LOAD);
    stopDriver();
    input.rewrittenAddresses.clear();
    input.changeTimeByAddress = _ -> 8;

    waitUntil("the job succeeds", () -> getEntry().getState() == JobState.SUCCEEDED);
    assertThat(loop.getTimeMillis()).isLessThan(LONG_TASK_MILLIS);
    assertThat(successorAttempts).filteredOn(LOAD).hasSize(WORKER_COUNT);
    assertJobSucceeds();
  }

  @Test
  void duplicatesAnInheritedStraggler() {
    startJob(
        4_000_000,
        1,
        attempt -> attempt.label().equals("loading task=3") && isFirst(attempt) ? 60_000 : 0);
    waitUntilRunning(LOAD);
    loop.advanceTime(500);
    stopDriver();

    waitUntil("the job succeeds", () -> getEntry().getState() == JobState.SUCCEEDED);
    assertThat(loop.getTimeMillis()).isLessThan(10_000);
    assertThat(successorAttempts).filteredOn(LOAD).hasSize(1);
    assertJobSucceeds();
  }

  private static boolean isFirst(Attempt attempt) {
    return attempt.attemptId() >> Integer.SIZE == 1;
  }

  private SimulatedInput startJob(
      long rowCount, double fraction, ToLongFunction<Attempt> delayMillis) {
    startCluster(WORKER_COUNT, 1, LARGE_DISK_BYTES);
    cluster.getWorkers().forEach(worker -> worker.executor.shortLaneEnabled = true);
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.SHARED, rowCount, WORKER_COUNT, 16);
    job = cluster.submitJob(new JobShape(1, 8, 1, 50, false, 8), input, fraction, 0);
    cluster.attemptDelayMillis = delayMillis;
    cluster.launchListener =
        (lease, attempt) -> (lease.epoch() == 1 ? firstAttempts : successorAttempts).add(attempt);
    return input;
  }

  private void waitUntilRunning(Predicate<Attempt> filter) {
    waitUntil("the tasks start", () -> firstAttempts.stream().anyMatch(filter));
    loop.advanceTime(20);
  }

  private void stopDriver() {
    List.copyOf(getDriverHost().drivers.values()).forEach(HostedDriver::stopDriver);
  }
}
