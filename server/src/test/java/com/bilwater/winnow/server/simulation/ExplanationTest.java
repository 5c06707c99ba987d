package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.bilwater.winnow.protocol.api.JobExplanation;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.Collections;
import java.util.Comparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ExplanationTest extends ScriptedScenario {
  private static final long DELAY_MILLIS = 3000;

  private void startJob() {
    startCluster(6, 1, LARGE_DISK_BYTES);
    delayTasks(task -> task.roundIndex() == 1 && task.isReduceTask(), DELAY_MILLIS);
    submitJob(new JobShape(3, 6, 1, 50, false, 8), 1_000_000, 1);
  }

  private JobExplanation finishJob() {
    assertJobSucceeds();
    JobExplanation explanation = getEntry().explainTime(0);
    JobStatus status = cluster.coordinator.leader.getJobStatus(getEntry());
    assertThat(explanation.steps().stream().mapToDouble(JobExplanation.Step::seconds).sum())
        .isCloseTo(status.loadSeconds() + status.computeSeconds(), within(0.001));
    return explanation;
  }

  private String waitForDelayedWorker() {
    waitUntil(
        "the delayed task runs",
        () -> !getStartedAttempts(task -> task.roundIndex() == 1 && task.isReduceTask()).isEmpty());
    return findWorkers(TaskWork.Compute.class).toList().getLast();
  }

  @Test
  void namesTheLongestStepAndItsWorker() {
    startJob();
    String workerId = waitForDelayedWorker();

    JobExplanation explanation = finishJob();

    JobExplanation.Step longest =
        Collections.max(
            explanation.steps(), Comparator.comparingDouble(JobExplanation.Step::seconds));
    assertThat(longest.name()).startsWith("round 2").endsWith("(reduce)");
    assertThat(longest.lastTaskSeconds()).isGreaterThan(0.9 * longest.seconds());
    assertThat(longest.worker()).isEqualTo(workerId);
    assertThat(explanation.steps())
        .extracting(JobExplanation.Step::activity)
        .containsSubsequence(
            JobExplanation.Activity.LOADING,
            JobExplanation.Activity.COMPUTING,
            JobExplanation.Activity.PUBLISHING);
  }

  @Test
  void keepsTheCommittedStepsOfAnEarlierDriver() {
    startJob();
    waitForAcceptance();
    waitUntil("a round is committed", () -> getEntry().execution().rounds().size() == 1);
    SimulatedWorker host = getDriverHost();
    faults.destroyWorker(host);

    assertThat(finishJob().steps())
        .anyMatch(
            step -> step.name().equals("until driver 2") && host.info.id().equals(step.worker()))
        .extracting(JobExplanation.Step::name)
        .containsSubsequence("loading", "until driver 2");
  }

  @Test
  void namesTheWorkerWhoseLossCausedARerun() {
    startJob();
    String victimId = waitForDelayedWorker();
    SimulatedWorker victim = cluster.getWorker(victimId);
    assertThat(victim).isNotSameAs(getDriverHost());
    faults.destroyWorker(victim);

    assertThat(finishJob().reruns())
        .anyMatch(rerun -> rerun.worker().equals(victimId) && rerun.step().startsWith("round 2"));
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "PAUSE"})
  void namesTheFaultyWorkerInsteadOfTheOneThatRerunsItsTask(FaultInjector.Fault fault) {
    startJob();
    String victimId = waitForDelayedWorker();
    faults.injectFault(fault, cluster.getWorker(victimId), 60_000);

    JobExplanation explanation = finishJob();

    assertThat(findDelayedStep(explanation).worker()).isEqualTo(victimId);
    assertThat(explanation.reruns())
        .anyMatch(rerun -> rerun.worker().equals(victimId) && rerun.step().endsWith("(reduce)"));
  }

  @Test
  void namesAPausedDriverHost() {
    startJob();
    var _ = waitForDelayedWorker();
    loop.advanceTime(DELAY_MILLIS - 500);
    SimulatedWorker host = getDriverHost();
    faults.injectFault(FaultInjector.Fault.PAUSE, host, 1500);

    assertThat(findDelayedStep(finishJob()).worker()).isEqualTo(host.info.id());
  }

  @Test
  void namesADriverHostWhosePauseIsTooShortForAReplacement() {
    startJob();
    var _ = waitForDelayedWorker();
    var attempts = getStartedAttempts(task -> task.roundIndex() == 1 && task.isReduceTask());
    waitUntil("the task's status is sent", () -> !getWrittenBlocks(attempts).isEmpty());
    SimulatedWorker host = getDriverHost();
    faults.injectFault(FaultInjector.Fault.PAUSE, host, 500);

    JobExplanation.Step step = findDelayedStep(finishJob());

    assertThat(getEntry().driver().epoch()).isOne();
    assertThat(step.worker()).isEqualTo(host.info.id());
  }

  @Test
  void namesTheWorkerIfThePauseOfTheDriverHostEndsBeforeItsTask() {
    startJob();
    String workerId = waitForDelayedWorker();
    assertThat(cluster.getWorker(workerId)).isNotSameAs(getDriverHost());
    loop.advanceTime(200);
    faults.injectFault(FaultInjector.Fault.PAUSE, getDriverHost(), 500);

    assertThat(findDelayedStep(finishJob()).worker()).isEqualTo(workerId);
  }

  private static JobExplanation.Step findDelayedStep(JobExplanation explanation) {
    return explanation.steps().stream()
        .filter(step -> step.name().matches("round 2.*\\(reduce\\)"))
        .max(Comparator.comparingDouble(JobExplanation.Step::seconds))
        .orElseThrow();
  }
}
