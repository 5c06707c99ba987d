package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker is destroyed at a moment that the test chooses. */
class WorkerLossTest extends ScriptedScenario {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void protectsShuffleAndReducersOnlyAfterRepeatedFailures(int failureCount) {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(task -> !task.isReduceTask(), 6000);
    submitJob(new JobShape(1, 2, 3, 50, false, 8), 400_000, 1);
    waitForAcceptance();
    for (int count = 0; count < failureCount; count++) {
      SimulatedWorker worker =
          cluster.getWorkers().stream()
              .filter(other -> other.executor.hasFreeSlot() && !other.equals(getDriverHost()))
              .findFirst()
              .orElseThrow();
      faults.injectFault(FaultInjector.Fault.CRASH, worker, 100);
      loop.advanceTime(2000);
    }
    delayTasks(SyntheticTask::isReduceTask, 3000);

    assertJobSucceeds();
    List<Attempt> reducers = getStartedAttempts(SyntheticTask::isReduceTask);
    assertThat(reducers).hasSize(3 * failureCount);
    assertThat(((TaskWork.Compute) reducers.getLast().work()).inputs())
        .flatMap(TaskWork.LocatedRun::slices)
        .isNotEmpty()
        .allMatch(slice -> slice.addresses().size() == failureCount);
  }

  @Test
  void keepsACopyWhoseReplyWasLost() {
    startCluster(5, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 5000);
    submitJob(new JobShape(1, 1, 1, 10, false, 8), 300_000, 1);
    waitForAcceptance();
    assertThat(job.essentialBlocks).hasSize(1);
    SimulatedBlock block = job.essentialBlocks.iterator().next();
    List<SimulatedWorker> holders = new ArrayList<>(getHolders(block));
    holders.sort(Comparator.comparing(getDriverHost()::equals));

    cluster.network.delayRule =
        (_, _, message) -> message instanceof BlockMessage.StoreOutcome ? 1_000_000 : 0;
    sentMessages.clear();
    faults.destroyWorker(holders.getFirst());
    waitUntil(
        "the repair's reply is lost",
        () ->
            getMessages(BlockMessage.StoreOutcome.class)
                .anyMatch(BlockMessage.StoreOutcome::stored));
    cluster.network.delayRule = (_, _, _) -> 0;
    block.corruptReplica(holders.getLast().disk);

    assertThat(getHolders(block)).hasSize(1).doesNotContainAnyElementsOf(holders);
    assertJobSucceeds();
  }

  @Test
  void longReduceTasksOutliveTheWritersOfTheirInput() {
    startCluster(32, 1, LARGE_DISK_BYTES);
    delayTasks(SyntheticTask::isReduceTask, 30_000);
    submitJob(new JobShape(1, 32, 1, 5, false, 8), 700_000_000, 1);
    waitUntil(
        "the reduce task has a duplicate",
        () -> getStartedAttempts(SyntheticTask::isReduceTask).size() == 2);
    List<Attempt> mapAttempts = getStartedAttempts(task -> !task.isReduceTask());
    TaskWork.Compute duplicate =
        (TaskWork.Compute) getStartedAttempts(SyntheticTask::isReduceTask).getLast().work();
    assertThat(duplicate.inputs().stream().flatMap(run -> run.slices().stream()))
        .hasSizeGreaterThanOrEqualTo(32)
        .allMatch(slice -> slice.addresses().size() == 2);
    List<String> readers = findWorkers(TaskWork.Compute.class).toList().reversed().subList(0, 2);
    loop.advanceTime(20_000);
    faults.destroyWorker(
        getWrittenBlocks(mapAttempts).stream()
            .flatMap(block -> getHolders(block).stream())
            .filter(worker -> !readers.contains(worker.address) && !worker.equals(getDriverHost()))
            .findFirst()
            .orElseThrow());
    assertJobSucceeds();

    assertThat(getStartedAttempts(task -> !task.isReduceTask())).isEqualTo(mapAttempts);
    assertThat(getStartedAttempts(SyntheticTask::isReduceTask)).hasSize(2);
  }

  @Test
  void attemptsOfADestroyedWorkerDoNotBlockItsMachine() {
    startCluster(8, 2, LARGE_DISK_BYTES);
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 2_000_000, 2, 8);
    job = cluster.submitJob(new JobShape(1, 2, 1, 10, false, 8), input, 0.8, 0);
    waitUntil(
        "the job has a driver",
        () -> cluster.catalog.getLastJobId() == 1 && getEntry().driver().host() != null);
    List<String> holders =
        getDriverHost().disk.machineId.equals("machine-0")
            ? List.of("worker-2", "worker-3")
            : List.of("worker-0", "worker-1");
    input.setHolders(holders);
    cluster.attemptDelayMillis =
        attempt -> attempt.work() instanceof TaskWork.InspectInput ? 2000 : 0;
    waitUntil(
        "the input is inspected",
        () -> findWorkers(TaskWork.InspectInput.class).findAny().isPresent());
    String lost = findWorkers(TaskWork.InspectInput.class).findFirst().orElseThrow();
    cluster.getWorker(holders.get(1 - holders.indexOf(lost))).pauseProcess(4000);

    // Two counting attempts take the machine's whole share of buffered records.
    waitUntil(
        "two splits are counted", () -> findWorkers(TaskWork.CountRecords.class).count() >= 2);
    assertThat(findWorkers(TaskWork.CountRecords.class)).containsExactly(lost, lost);
    assertThat(getStartedAttempts().getLast().bufferedRecords())
        .isEqualTo(RecordCap.create(0.8, 0, 8).bufferedRecords() / 2);
    faults.destroyWorker(cluster.getWorker(lost));
    assertJobSucceeds();
  }

  /** The new process would report the cancelled attempt as one that never ran. */
  @Test
  void deletesTheUnreportedBlocksOfAnAttemptWhoseWorkerRestarts() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 20_000);
    submitJob(new JobShape(1, 1, 1, 1, false, 8), 60_000_000, 1);
    waitUntil(
        "a block is copied",
        () -> getMessages(BlockMessage.StoreOutcome.class).findAny().isPresent());
    SentMessage copy =
        sentMessages.stream()
            .filter(
                sent ->
                    sent.message() instanceof TaskMessage.StoreOutput
                        && !sent.source().equals(getDriverHost().address))
            .findFirst()
            .orElseThrow();
    SimulatedWorker writer = cluster.getWorker(copy.source());
    SimulatedBlock block =
        job.blocks.get(((TaskMessage.StoreOutput) copy.message()).request().blockId());
    assertThat(getFinalStatuses())
        .noneMatch(status -> status.output() != null && !status.output().streams().isEmpty());
    assertThat(getHolders(block)).contains(writer);

    long lastAttemptId =
        getStartedAttempts().stream().mapToLong(Attempt::attemptId).max().orElseThrow();
    sentMessages.clear();
    faults.injectFault(FaultInjector.Fault.CRASH, writer, 1500);
    waitForAcceptance();
    loop.advanceTime(5000);
    assertThat(getEntry().isFinished()).isFalse();
    assertThat(block.replicas).isEmpty();
    assertThat(sentMessages)
        .filteredOn(sent -> sent.source().equals(writer.address))
        .isNotEmpty()
        .noneMatch(
            sent ->
                sent.message() instanceof DriverMessage.StageReport reply
                    && reply.statuses().stream()
                        .anyMatch(status -> status.attemptId() <= lastAttemptId));
    assertJobSucceeds();
  }
}
