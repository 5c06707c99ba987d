package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.TaskMessage;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stage costs one message per worker each way, and a lost message or relay costs little time. */
class StageMessageTest extends ScriptedScenario {
  private static final int ROUND_COUNT = 6;
  private static final long REPORT_INTERVAL_MILLIS = 1000;
  private static final long LOST_MILLIS = 600_000;

  @Test
  void shortAttemptCostsOneMessageEachWay() {
    startCluster(16, 1, LARGE_DISK_BYTES);
    submitJob(new JobShape(2, 8, 4, 30, false, 8), 100_000, 1);

    assertJobSucceeds();
    int attemptCount = getStartedAttempts().size();
    assertThat(getMessages(TaskMessage.RunStage.class)).hasSizeLessThanOrEqualTo(attemptCount);
    assertThat(getMessages(DriverMessage.StageReport.class)).hasSizeLessThanOrEqualTo(attemptCount);
  }

  @Test
  void longAttemptIsNotPolled() {
    startCluster(4, 1, LARGE_DISK_BYTES);
    delayTasks(SyntheticTask::isReduceTask, 30_000);
    submitJob(new JobShape(1, 4, 1, 30, false, 8), 100_000, 1);
    waitUntil(
        "the reduce task starts", () -> !getStartedAttempts(SyntheticTask::isReduceTask).isEmpty());
    loop.advanceTime(1000);
    sentMessages.clear();

    loop.advanceTime(20_000);

    assertThat(getMessages(TaskMessage.RunStage.class)).hasSize(1);
    assertThat(getMessages(DriverMessage.StageReport.class)).hasSizeBetween(19, 22);
    assertJobSucceeds();
  }

  /** A host whose queue is full passes reports on without their outputs. */
  @Test
  void fetchesADroppedOutputBeforeTheNextReport() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    Set<Long> droppedIds = new HashSet<>();
    cluster.network.interceptor =
        (_, _, message) ->
            message instanceof DriverMessage.StageReport report
                    && droppedIds.addAll(
                        report.statuses().stream()
                            .filter(AttemptStatus::hasEnded)
                            .map(AttemptStatus::attemptId)
                            .toList())
                ? report.withoutOutputs()
                : message;
    submitJob(new JobShape(ROUND_COUNT, 8, 4, 30, false, 8), 100_000, 1);

    assertJobEndsWithin(ROUND_COUNT * REPORT_INTERVAL_MILLIS);
    assertThat(droppedIds).hasSizeGreaterThan(8 * ROUND_COUNT);
  }

  @ParameterizedTest
  @ValueSource(classes = {TaskMessage.RunStage.class, DriverMessage.StageReport.class})
  void recoversFromALostMessageWithoutARerun(Class<?> type) {
    startCluster(8, 1, LARGE_DISK_BYTES);
    AtomicInteger count = new AtomicInteger();
    cluster.network.delayRule =
        (_, _, message) ->
            type.isInstance(message) && count.incrementAndGet() == 5 ? LOST_MILLIS : 0;
    submitJob(new JobShape(1, 4, 1, 30, false, 8), 100_000, 1);

    assertJobEndsWithin(2 * REPORT_INTERVAL_MILLIS);
    assertThat(count).hasValueGreaterThan(5);
    assertThat(getStartedAttempts().stream().map(Attempt::attemptId).distinct())
        .hasSize(Math.toIntExact(job.executedAttemptCount));
  }

  /** With 300 active workers, the next periodic report is due only after 6 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bypassesARelayThatFailsDuringAStage(boolean killed) {
    startCluster(300, 1, LARGE_DISK_BYTES);
    delayTasks(task -> !task.isReduceTask(), 1000);
    submitJob(new JobShape(1, 300, 0, 30, false, 8), 30_000_000, 1);
    waitForAcceptance();
    waitUntil("the map tasks have started", () -> getStartedAttempts(_ -> true).size() > 250);
    loop.advanceTime(500);
    SimulatedWorker relay =
        cluster.getWorker(
            getMessages(DriverMessage.StageReport.class)
                .flatMap(report -> report.relayAddresses().stream())
                .filter(address -> !address.equals(getDriverHost().address))
                .toList()
                .getLast());

    if (killed) {
      relay.killProcess();
    } else {
      relay.pauseProcess(9000);
    }

    assertThat(loop.runUntil(() -> getEntry().isFinished(), 4000)).isTrue();
    assertThat(getStartedAttempts(_ -> true).size()).isLessThan(320);
    if (killed) {
      cluster.restartWorker(relay);
    }
    assertJobSucceeds();
  }

  private void assertJobEndsWithin(long timeoutMillis) {
    assertThat(loop.runUntil(() -> job.input.accepted && getEntry().isFinished(), timeoutMillis))
        .isTrue();
    assertJobSucceeds();
  }
}
