package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.storage.output.StoreLatency;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A worker slows down in the middle of a job. */
class SlowWorkerTest extends ScriptedScenario {
  private static final long HANG_MILLIS = 1_000_000;

  @Test
  void loadsWithoutAMessageToTheDriverPerBlock() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    submitJob(new JobShape(1, 8, 1, 1, false, 8), 60_000_000, 1);
    waitForAcceptance();

    assertThat(job.essentialBlocks).hasSizeGreaterThan(50);
    assertThat(getMessages(DriverMessage.RequestQuota.class)).isEmpty();
    assertThat(getMessages(BlockMessage.StoreBlock.class)).isEmpty();
    assertThat(getMessages(DriverMessage.QuotaReplicated.class)).hasSize(8);
    assertJobSucceeds();
  }

  /**
   * The leader's probes do not see this fault, so writers and the driver must notice it themselves.
   */
  @Test
  void replacesEveryCopyAndFsyncThatOneWorkerNeverConfirms() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    cluster.network.delayRule =
        (source, _, message) ->
            message instanceof BlockMessage.StoreOutcome && source.equals("worker-3")
                ? HANG_MILLIS
                : 0;
    submitJob(new JobShape(1, 8, 8, 50, false, 8), 30_000_000, 1);
    waitForAcceptance();
    waitUntil("the job has finished", () -> getEntry().isFinished());

    assertThat(loop.getTimeMillis()).isLessThan(StoreLatency.REQUEST_TIMEOUT_MILLIS / 4);
    assertThat(getMessages(DriverMessage.QuotaReplicated.class))
        .anyMatch(report -> report.slowAddresses().contains("worker-3"));
    assertThat(getEntry().getResult().holderIds()).doesNotContain("worker-3");
    cluster.network.delayRule = (_, _, _) -> 0;
    assertJobSucceeds();
  }

  @Test
  void rerunsASmallTaskWhoseOutputIsOnADegradedWorker() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(task -> !task.isReduceTask() && task.taskIndex() == 0, 20_000);
    submitJob(new JobShape(1, 4, 1, 50, false, 8), 4_000_000, 1);
    Predicate<SyntheticTask> secondMap = task -> !task.isReduceTask() && task.taskIndex() == 1;
    waitUntil(
        "the map task has finished",
        () -> !getWrittenBlocks(getStartedAttempts(secondMap)).isEmpty());
    SimulatedWorker holder =
        getHolders(getWrittenBlocks(getStartedAttempts(secondMap)).getFirst()).getFirst();
    WorkerFault.SLOW_DISK.injectInto(holder.health);
    waitUntil(
        "the worker is degraded",
        () -> getDriverHost().view.cluster().degradedWorkerIds().contains(holder.address));
    assertThat(getStartedAttempts(SyntheticTask::isReduceTask)).isEmpty();
    waitUntil(
        "the reduce task starts", () -> !getStartedAttempts(SyntheticTask::isReduceTask).isEmpty());

    TaskWork.Compute reduce =
        (TaskWork.Compute) getStartedAttempts(SyntheticTask::isReduceTask).getFirst().work();
    assertThat(holder.isAlive()).isTrue();
    assertThat(
            reduce.inputs().stream()
                .flatMap(run -> run.slices().stream())
                .flatMap(slice -> slice.addresses().stream()))
        .isNotEmpty()
        .doesNotContain(holder.address);
    assertJobSucceeds();
  }

  @Test
  void duplicatesARunningTaskWhoseInputIsOnADegradedWorker() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(SyntheticTask::isReduceTask, 60_000);
    submitJob(new JobShape(1, 4, 1, 50, false, 8), 4_000_000, 1);
    waitUntil(
        "the reduce task starts", () -> !getStartedAttempts(SyntheticTask::isReduceTask).isEmpty());
    String reader =
        sentMessages.stream()
            .filter(sent -> sent.message() instanceof TaskMessage.UpdateAttempts)
            .toList()
            .getLast()
            .target();
    SimulatedWorker holder =
        getWrittenBlocks(getStartedAttempts(_ -> true)).stream()
            .map(block -> getHolders(block).getFirst())
            .filter(worker -> !worker.address.equals(reader) && !worker.equals(getDriverHost()))
            .findFirst()
            .orElseThrow();
    loop.advanceTime(100);
    delayTasks(_ -> false, 0);
    WorkerFault.SLOW_DISK.injectInto(holder.health);
    waitUntil("the job has finished", () -> getEntry().isFinished());

    assertThat(loop.getTimeMillis()).isLessThan(30_000);
    assertThat(getStartedAttempts(SyntheticTask::isReduceTask)).hasSize(2);
    assertThat(getEntry().execution().rounds().getFirst().rerunWorkerIds())
        .contains(holder.address);
    assertJobSucceeds();
  }

  @Test
  void duplicatesTheLongestTaskOfANarrowStageFromItsStart() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(SyntheticTask::isReduceTask, 5000);
    submitJob(new JobShape(1, 8, 1, 100, false, 8), 40_000_000, 1);
    waitUntil(
        "the reduce task has a duplicate",
        () -> getStartedAttempts(SyntheticTask::isReduceTask).size() == 2);
    long firstId = getStartedAttempts(SyntheticTask::isReduceTask).getFirst().attemptId();
    faults.destroyWorker(
        cluster.getWorker(
            sentMessages.stream()
                .filter(
                    sent ->
                        sent.message() instanceof TaskMessage.UpdateAttempts update
                            && update.started().stream()
                                .anyMatch(attempt -> attempt.attemptId() >= firstId))
                .map(SentMessage::target)
                .filter(address -> !address.equals(getDriverHost().address))
                .findFirst()
                .orElseThrow()));

    assertThat(getStartedAttempts(task -> !task.isReduceTask())).hasSize(8);
    assertJobSucceeds();
  }

  @Test
  void reportsAJobThatWaitsForTheCoresOfAnother() {
    startCluster(4, 1, LARGE_DISK_BYTES);
    delayTasks(task -> !task.isReduceTask(), 10_000);
    submitJob(new JobShape(1, 4, 1, 1, false, 8), 4_000_000, 1);
    waitForAcceptance();
    submitJob(new JobShape(1, 1, 1, 1, false, 8), 1000, 1);

    waitUntil(
        "the second job reports its wait",
        () ->
            cluster.catalog.getLastJobId() == 2
                && String.valueOf(
                        cluster
                            .coordinator
                            .leader
                            .getJobStatus(cluster.catalog.getJob(2))
                            .progress())
                    .contains("a free core"));
    assertJobSucceeds();
  }
}
