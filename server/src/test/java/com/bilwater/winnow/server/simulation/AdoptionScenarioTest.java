package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.RerunCauses;
import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.AdoptionMessage.OutputEntry;
import com.bilwater.winnow.protocol.message.AdoptionMessage.WorkerInventory;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Takeovers in which a careless adoption would give a wrong answer, or a careless deletion would
 * lose data. The invariant checker compares each result, and sees each write and deletion.
 */
class AdoptionScenarioTest extends ScriptedScenario {
  private static final int WORKER_COUNT = 8;
  private static final int LOAD_TASK_COUNT = 8;

  private final List<Attempt> successorAttempts = new ArrayList<>();

  @ParameterizedTest
  @EnumSource(names = {"SHARED", "WORKERS"})
  void adoptsNothingOfAnInputThatWasRewrittenWithItsOldSizeAndTime(
      SimulatedInput.Location location) {
    SimulatedInput input = startJob(location);
    input.rewrittenAddresses.addAll(cluster.addresses);
    waitUntilMostOfTheLoadHasFinished();
    stopDriver();
    input.rewrittenAddresses.clear();
    input.changeTimeByAddress = _ -> 8;

    assertJobSucceeds();
    assertThat(listSuccessorLabels(TaskWork.LoadInput.class)).hasSize(LOAD_TASK_COUNT);
  }

  @Test
  void adoptsNothingAfterOneWorkersCopiesHaveChanged() {
    SimulatedInput input = startJob(SimulatedInput.Location.WORKERS);
    input.rewrittenAddresses.add("worker-3");
    waitUntilMostOfTheLoadHasFinished();
    stopDriver();
    input.rewrittenAddresses.clear();
    input.changeTimeByAddress = address -> address.equals("worker-3") ? 8 : 7;

    assertJobSucceeds();
    assertThat(listSuccessorLabels(TaskWork.LoadInput.class)).hasSize(LOAD_TASK_COUNT);
  }

  @Test
  void continuesALoadWithoutChangeTimesAndStillComparesIt() {
    SimulatedInput input = startJob(SimulatedInput.Location.SHARED);
    input.changeTimeByAddress = cluster.addresses::indexOf;
    input.rewrittenAddresses.add("worker-5");
    job.allowedRefusals.add(ErrorCode.INPUT_CHANGED);
    waitUntilMostOfTheLoadHasFinished();
    stopDriver();

    waitUntil("the job ends", () -> getEntry().isFinished());
    assertThat(getEntry().getReason().code()).isEqualTo(ErrorCode.INPUT_CHANGED);
    assertThat(listSuccessorLabels(TaskWork.LoadInput.class))
        .filteredOn(label -> label.startsWith("loading"))
        .hasSizeLessThan(LOAD_TASK_COUNT / 2);
  }

  @Test
  void loadsAnUploadAgain() {
    startJob(SimulatedInput.Location.CLIENT);
    waitUntilMostOfTheLoadHasFinished();
    stopDriver();

    assertJobSucceeds();
    assertThat(listSuccessorLabels(TaskWork.LoadInput.class)).hasSize(LOAD_TASK_COUNT);
  }

  @Test
  void fsyncsAdoptedInputBeforeItsAcceptance() {
    startJob(SimulatedInput.Location.SHARED);
    cluster.network.delayRule =
        (_, _, message) ->
            message instanceof TaskMessage.StoreOutput copy && copy.request().lease().epoch() == 1
                ? 60_000
                : 0;
    waitUntilMostOfTheLoadHasFinished();
    assertThat(job.blocks.values()).allMatch(block -> block.replicas.size() == 1);
    stopDriver();

    waitForAcceptance();
    cluster.getWorkers().forEach(this::cutPower);
    assertJobSucceeds();
    assertThat(listSuccessorLabels(TaskWork.LoadInput.class)).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void distrustsTheFsyncOfAFileWithAnotherChecksum() {
    startJob(SimulatedInput.Location.SHARED);
    waitUntilMostOfTheLoadHasFinished();
    loop.advanceTime(500);
    List<Long> blockIds = List.copyOf(job.blocks.keySet());
    changeInventories(
        inventory ->
            new WorkerInventory(
                new BlockMessage.BlockList(
                    inventory.blocks().blocks().stream()
                        .map(info -> info.withChecksum(info.checksum() + 2))
                        .toList(),
                    inventory.blocks().durableIds()),
                inventory.outputs(),
                inventory.plans(),
                inventory.attempts()));
    sentMessages.clear();
    stopDriver();

    assertJobSucceeds();
    assertThat(getMessages(BlockMessage.StoreBlock.class).map(BlockMessage.StoreBlock::blockId))
        .containsAll(blockIds);
  }

  @Test
  void rerunsATaskWhoseRecordOutlivedItsBlocks() {
    startJob(SimulatedInput.Location.SHARED);
    waitUntilMostOfTheLoadHasFinished();
    // The successor duplicates the last task only if it inherits a single attempt of it.
    cluster.network.delayRule =
        (_, _, message) ->
            message instanceof TaskMessage.RunStage stage
                    && stage.lease().epoch() == 1
                    && !stage.started().isEmpty()
                ? 60_000
                : 0;
    loop.advanceTime(500);
    stopDriver();
    SimulatedBlock block = job.blocks.values().iterator().next();
    List.copyOf(block.replicas.keySet()).forEach(disk -> disk.removeReplica(block));

    assertJobSucceeds();
    assertThat(listSuccessorLabels(TaskWork.LoadInput.class)).hasSize(2);
    assertThat(getStatus().rerunCauses()).isEqualTo(new RerunCauses(0, 1, 1, 0));
    assertThat(getStatus().adoptedTaskCount()).isGreaterThanOrEqualTo(LOAD_TASK_COUNT - 1);
  }

  @Test
  void failsIfTwoRecordsOfATaskDiffer() {
    startJob(SimulatedInput.Location.SHARED);
    assertRefusedForDifferentRecords();
  }

  /** The failure is thrown only once, before the successor's entry is committed. */
  @ParameterizedTest
  @EnumSource(names = {"SHARED", "WORKERS"})
  void reportsAFailureThatPrecedesTheConsumptionOfItsMarkers(SimulatedInput.Location location) {
    startJob(location);
    cluster.network.delayRule =
        (_, _, message) -> message instanceof CatalogMessage.ConsumeMarkers ? 500 : 0;
    assertRefusedForDifferentRecords();
  }

  private void assertRefusedForDifferentRecords() {
    job.allowedRefusals.add(ErrorCode.INPUT_CHANGED);
    waitUntilMostOfTheLoadHasFinished();
    changeInventories(
        inventory ->
            new WorkerInventory(
                inventory.blocks(),
                inventory.outputs().stream()
                    .flatMap(entry -> Stream.of(entry, changeDigest(entry)))
                    .toList(),
                inventory.plans(),
                inventory.attempts()));
    stopDriver();

    waitUntil("the job ends", () -> getEntry().isFinished());
    assertThat(getEntry().getState()).isEqualTo(JobState.REFUSED);
    assertThat(getEntry().getReason().code()).isEqualTo(ErrorCode.INPUT_CHANGED);
  }

  private static OutputEntry changeDigest(OutputEntry entry) {
    return new OutputEntry(
        entry.identity(), entry.attemptId() + 1, entry.digest() + 1, entry.blockIds(), 1);
  }

  @Test
  void runsTheTasksWhoseRecordsAreNotDelivered() {
    startJob(SimulatedInput.Location.SHARED);
    waitUntilMostOfTheLoadHasFinished();
    cluster.network.interceptor =
        (_, _, message) ->
            message instanceof AdoptionMessage.OutputRecords
                ? new AdoptionMessage.OutputRecords(List.of())
                : message;
    stopDriver();

    assertJobSucceeds();
    assertThat(listSuccessorLabels(TaskWork.LoadInput.class)).hasSize(LOAD_TASK_COUNT);
  }

  @Test
  void deletesEarlierOutputBeforeAcceptanceIfItsPlanIsLost() {
    startJob(SimulatedInput.Location.SHARED);
    waitUntilMostOfTheLoadHasFinished();
    List<SimulatedBlock> earlierBlocks = List.copyOf(job.blocks.values());
    changeInventories(
        inventory ->
            new WorkerInventory(
                inventory.blocks(), inventory.outputs(), List.of(), inventory.attempts()));
    stopDriver();

    waitForAcceptance();
    assertThat(earlierBlocks).isNotEmpty().allMatch(block -> block.replicas.isEmpty());
    assertJobSucceeds();
    assertThat(getStatus().rerunCauses().driverChange()).isEqualTo(LOAD_TASK_COUNT - 1);
  }

  @Test
  void adoptsRoundsThatRanAheadOfTheAcceptanceOnFewerWorkers() {
    startJob(SimulatedInput.Location.SHARED);
    cluster.attemptDelayMillis = _ -> 0;
    delayFirstDriversCommits();
    waitUntil("round 3 starts", () -> hasSucceeded(label -> label.startsWith("round 3")));
    assertThat(getEntry().getState()).isEqualTo(JobState.LOADING);
    getDriverHost().killProcess();
    RepeatedWork work = new RepeatedWork(cluster, job, 1);

    waitUntil("the job succeeds", () -> getEntry().getState() == JobState.SUCCEEDED);
    assertThat(work.getFinishedBytes()).isPositive();
    assertThat(work.listRepeatedLabels()).isEmpty();
    // The host's own load task is adopted from the copy of its record.
    assertThat(listSuccessorLabels(TaskWork.LoadInput.class)).isEmpty();
  }

  @Test
  void keepsCommittedBlocksThatNoRecordNames() {
    startJob(SimulatedInput.Location.SHARED).afterAcceptance =
        SimulatedInput.AfterAcceptance.DELETE;
    delayTasks(task -> task.roundIndex() == 1, 2000);
    waitUntil("round 1 is committed", () -> hasSucceeded(_ -> true) && countRounds() == 1);
    changeInventories(
        inventory ->
            new WorkerInventory(inventory.blocks(), List.of(), List.of(), inventory.attempts()));
    stopDriver();

    assertJobSucceeds();
    assertThat(successorAttempts)
        .isNotEmpty()
        .noneMatch(attempt -> attempt.label().matches("(loading|reloading|round 1).*"));
  }

  @Test
  void restartedWorkersRejectTheDeletionsOfAReplacedDriver() {
    startJob(SimulatedInput.Location.SHARED).afterAcceptance =
        SimulatedInput.AfterAcceptance.DELETE;
    waitUntilMostOfTheLoadHasFinished();
    List<Long> adoptedIds = List.copyOf(job.blocks.keySet());
    stopDriver();
    delayTasks(_ -> true, 10_000);
    waitForAcceptance();
    assertThat(job.essentialBlocks).anyMatch(block -> adoptedIds.contains(block.info.blockId()));

    // The successor must not be the one that raises the fences of the new processes.
    SimulatedWorker host = getDriverHost();
    cluster.network.delayRule = (source, _, _) -> source.equals(host.address) ? 1000 : 0;
    Message deletion = new BlockMessage.DeleteBlocks(new JobLease(1, 1), adoptedIds, List.of(), 0);
    List<Message> replies = new ArrayList<>();
    for (SimulatedWorker worker : List.copyOf(cluster.getWorkers())) {
      if (!worker.equals(host)) {
        worker.killProcess();
        cluster.restartWorker(worker);
        for (int delayMillis : List.of(0, 300)) {
          loop.scheduleAction(
              delayMillis,
              () -> cluster.coordinator.callNode(worker.address, deletion, 5000, replies::add));
        }
      }
    }
    waitUntil("the deletions are answered", () -> replies.size() == 2 * (WORKER_COUNT - 1));
    assertThat(replies).noneMatch(Message.Ack.class::isInstance);
    cluster.network.delayRule = (_, _, _) -> 0;
    assertJobSucceeds();
  }

  @Test
  void adoptsTheLateOfferOfAPausedWorker() {
    startJob(SimulatedInput.Location.SHARED);
    waitUntilMostOfTheLoadHasFinished();
    SimulatedWorker paused =
        cluster.getWorkers().stream()
            .filter(worker -> worker.drivers.isEmpty() && countLoads(worker) == 1)
            .toList()
            .getLast();
    paused.pauseProcess(8000);
    stopDriver();
    cluster.attemptDelayMillis =
        attempt ->
            attempt.work() instanceof TaskWork.LoadInput && isPausedTask(paused, attempt)
                ? 60_000
                : 0;

    waitUntil("the job succeeds", () -> getEntry().getState() == JobState.SUCCEEDED);
    assertThat(loop.getTimeMillis()).isLessThan(30_000);
    assertThat(successorAttempts).anyMatch(attempt -> isPausedTask(paused, attempt));
    assertJobSucceeds();
  }

  private static boolean isPausedTask(SimulatedWorker worker, Attempt attempt) {
    return worker.executor.successes.stream()
        .anyMatch(success -> success.label().equals(attempt.label()));
  }

  /** Starts a job with one load task per worker, the last of which does not end in epoch 1. */
  private SimulatedInput startJob(SimulatedInput.Location location) {
    startCluster(WORKER_COUNT, 1, LARGE_DISK_BYTES);
    SimulatedInput input = new SimulatedInput(cluster, location, 4_000_000, LOAD_TASK_COUNT, 16);
    input.afterAcceptance = SimulatedInput.AfterAcceptance.KEEP;
    for (int index = 0; index < LOAD_TASK_COUNT; index++) {
      input.setHolders(index, List.of(cluster.addresses.get(index)));
    }
    job = cluster.submitJob(new JobShape(3, 8, 4, 40, false, 8), input, 1, 0);
    String lastLabel = "loading task=" + (LOAD_TASK_COUNT - 1);
    cluster.attemptDelayMillis =
        attempt ->
            attempt.label().equals(lastLabel) && attempt.attemptId() >> Integer.SIZE == 1
                ? 60_000
                : 0;
    cluster.launchListener =
        (lease, attempt) -> {
          if (lease.epoch() > 1) {
            successorAttempts.add(attempt);
          }
        };
    return input;
  }

  private void delayFirstDriversCommits() {
    cluster.network.delayRule =
        (_, _, message) ->
            message instanceof CatalogMessage.CommitBatch batch && batch.lease().epoch() == 1
                ? 60_000
                : 0;
  }

  private void waitUntilMostOfTheLoadHasFinished() {
    waitUntil(
        "all load tasks but one have finished",
        () ->
            cluster.getWorkers().stream()
                    .flatMap(worker -> worker.executor.successes.stream())
                    .filter(success -> success.workType() == TaskWork.LoadInput.class)
                    .map(SimulatedExecutor.Success::label)
                    .distinct()
                    .count()
                >= LOAD_TASK_COUNT - 1);
  }

  private static long countLoads(SimulatedWorker worker) {
    return worker.executor.successes.stream()
        .filter(success -> success.workType() == TaskWork.LoadInput.class)
        .count();
  }

  private boolean hasSucceeded(Predicate<String> labelFilter) {
    return cluster.getWorkers().stream()
        .flatMap(worker -> worker.executor.successes.stream())
        .anyMatch(success -> labelFilter.test(success.label()));
  }

  private JobStatus getStatus() {
    return cluster.coordinator.leader.getJobStatus(getEntry());
  }

  private int countRounds() {
    return getEntry().execution().rounds().size();
  }

  private void stopDriver() {
    List.copyOf(getDriverHost().drivers.values()).forEach(HostedDriver::stopDriver);
  }

  private void cutPower(SimulatedWorker worker) {
    faults.injectFault(FaultInjector.Fault.POWER_LOSS, worker, 1000);
  }

  private void changeInventories(UnaryOperator<WorkerInventory> change) {
    SimulatedNetwork.Interceptor recorder = cluster.network.interceptor;
    cluster.network.interceptor =
        (source, target, message) ->
            recorder.interceptMessage(
                source,
                target,
                message instanceof WorkerInventory inventory ? change.apply(inventory) : message);
  }

  private Set<String> listSuccessorLabels(Class<? extends TaskWork> workType) {
    return Set.copyOf(
        successorAttempts.stream()
            .filter(attempt -> workType.isInstance(attempt.work()))
            .map(Attempt::label)
            .toList());
  }
}
