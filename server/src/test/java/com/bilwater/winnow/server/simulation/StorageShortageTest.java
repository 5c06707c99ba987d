package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Accepted jobs finish at the input-fraction cap and on full disks. */
class StorageShortageTest extends ScriptedScenario {
  @Test
  void extendsNoPrefetchOnASmallCluster() {
    startCluster(10, 1, LARGE_DISK_BYTES);
    submitJob(new JobShape(1, 10, 1, 100, false, 8), 200_000, 0.8);
    assertJobSucceeds();

    TaskWork.Compute reduce =
        (TaskWork.Compute) getStartedAttempts(SyntheticTask::isReduceTask).getFirst().work();
    assertThat(reduce.inputs().stream().mapToLong(input -> input.run().recordCount()).sum())
        .as("records of the reduce task")
        .isGreaterThan(RecordCap.create(0.8, 200_000, 10).storedRecords());
    assertThat(job.maxPrefetchRecords).isZero();
    assertThat(getEntry().execution().counters().rerunTaskCount()).isZero();
  }

  @Test
  void releasesOnlyTheShuffleReplicasThatAReaderMayNotKnow() {
    startCluster(16, 1, LARGE_DISK_BYTES);
    delayTasks(SyntheticTask::isReduceTask, 10_000);
    cluster.network.delayRule =
        (_, _, message) ->
            message instanceof BlockMessage.StoreBlock store && !store.durable() ? 3000 : 0;
    submitJob(new JobShape(1, 16, 1, 6, false, 8), 600_000_000, 0.5);
    waitUntil(
        "the reduce task starts", () -> !getStartedAttempts(SyntheticTask::isReduceTask).isEmpty());
    TaskWork.Compute reduce =
        (TaskWork.Compute) getStartedAttempts(SyntheticTask::isReduceTask).getFirst().work();
    List<BlockSlice> slices =
        reduce.inputs().stream().flatMap(run -> run.slices().stream()).toList();
    assertThat(slices).anyMatch(slice -> slice.addresses().size() == 1);
    Function<BlockSlice, List<String>> listHolders =
        slice ->
            getHolders(job.blocks.get(slice.blockId())).stream()
                .map(holder -> holder.address)
                .toList();
    waitUntil(
        "the shuffle is replicated",
        () -> slices.stream().map(listHolders).allMatch(holders -> holders.size() == 2));

    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount++);
    waitUntil(
        "the second replicas are deleted",
        () -> slices.stream().map(listHolders).allMatch(holders -> holders.size() == 1));

    assertThat(slices).allMatch(slice -> slice.addresses().containsAll(listHolders.apply(slice)));
    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount--);
    assertJobSucceeds();
  }

  @Test
  void movesReplicasToAReturnedWorkerThatHasAllFreeSpace() {
    long diskBytes = 64 << 20;
    startCluster(4, 1, diskBytes);
    JobShape shape = new JobShape(1, 16, 8, 30, false, 8);
    delayTasks(_ -> true, 1000);
    submitJob(shape, SyntheticAlgorithm.getRowCount(shape, 4 * diskBytes * 88 / 100), 1);
    waitForAcceptance();
    SimulatedWorker lost =
        cluster.getWorkers().stream()
            .filter(worker -> !worker.equals(getDriverHost()))
            .findFirst()
            .orElseThrow();
    faults.destroyWorker(lost);
    waitUntil("the input is repaired", () -> haveReplicaCount(job.essentialBlocks, 2));
    cluster
        .getWorkers()
        .forEach(
            worker ->
                worker.disk.capacityBytes =
                    worker.isAlive() ? worker.disk.getStoredBytes() : 2 * diskBytes);
    waitUntil(
        "the job waits for disk space",
        () ->
            String.valueOf(cluster.coordinator.leader.getJobStatus(getEntry()).progress())
                .contains("disk space"));
    assertTrue(haveReplicaCount(job.essentialBlocks, 2));

    cluster.restartWorker(lost);
    assertJobSucceeds();
  }

  @Test
  void deletesThirdInputReplicasWhenOtherJobsFillTheDisks() {
    fillDisksDuringSecondRound(8, block -> block.info.recordCount() > 0);
  }

  @Test
  void deletesThirdManifestReplicasWhenOtherJobsFillTheDisks() {
    fillDisksDuringSecondRound(100_000, block -> block.manifestBytes.length > 0);
  }

  private void fillDisksDuringSecondRound(int summaryBytes, Predicate<SimulatedBlock> filter) {
    startSecondRoundWithThirdReplicas(summaryBytes);
    List<SimulatedBlock> blocks = job.essentialBlocks.stream().filter(filter).toList();
    assertTrue(haveReplicaCount(blocks, 3));

    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount++);
    waitUntil("the third replicas are deleted", () -> haveReplicaCount(blocks, 2));
    assertThat(getMessages(Message.Failure.class)).as("failed writes").isEmpty();
    assertThat(getWrittenBlocks(getStartedAttempts(task -> task.roundIndex() == 1))).isEmpty();
    // A queued attempt may move to an idle worker, which cancels it before it runs.
    assertThat(getFinalStatuses())
        .filteredOn(status -> status.failure() != null)
        .allMatch(
            status -> status.runMillis() < 0 && status.failure().code() == ErrorCode.CANCELLED);

    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount--);
    assertJobSucceeds();
  }

  private void startSecondRoundWithThirdReplicas(int summaryBytes) {
    startCluster(6, 1, LARGE_DISK_BYTES);
    delayTasks(task -> task.roundIndex() == 1 && !task.isReduceTask(), 30_000);
    submitJob(new JobShape(2, 6, 2, 10, true, summaryBytes), 6_000_000, 1);
    waitUntil(
        "the committed blocks have 3 replicas", () -> haveReplicaCount(job.essentialBlocks, 3));
    assertThat(getEntry().execution().rounds()).hasSize(1);
  }

  @Test
  void keepsASurplusReplicaIfTheOthersAreCorrupt() {
    startSecondRoundWithThirdReplicas(8);
    List<SimulatedBlock> blocks = List.copyOf(job.essentialBlocks);
    for (int index = 0; index < blocks.size(); index++) {
      SimulatedBlock block = blocks.get(index);
      List<SimulatedWorker> holders = new ArrayList<>(getHolders(block));
      holders.remove(index % holders.size());
      holders.forEach(holder -> block.corruptReplica(holder.disk));
    }

    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount++);
    waitUntil(
        "each block has lost a file",
        () -> blocks.stream().allMatch(block -> block.replicas.size() < 3));
    assertThat(blocks).allMatch(block -> getHolders(block).size() == 1);

    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount--);
    assertJobSucceeds();
  }

  @Test
  void recoveringDriverDeletesNoReplicaAsSurplus() {
    startCluster(5, 1, 16 << 20);
    delayTasks(_ -> true, 2000);
    submitJob(new JobShape(1, 5, 1, 1, false, 8), 3_200_000, 1);
    waitForAcceptance();
    assertThat(cluster.getWorkers())
        .filteredOn(worker -> worker.disk.getFreeBytes() < 8 << 20)
        .hasSizeGreaterThanOrEqualTo(4);

    cluster.network.delayRule =
        (source, _, message) ->
            message instanceof AdoptionMessage.WorkerInventory && source.equals("worker-0")
                ? 4000
                : 0;
    getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
    waitUntil(
        "the successor has the other inventories",
        () -> getMessages(AdoptionMessage.WorkerInventory.class).count() == 5);
    loop.advanceTime(3500);
    assertThat(getDriverHost().drivers.get(getEntry().getLease()).getProgress().phase())
        .isEqualTo("recovering");
    assertThat(job.essentialBlocks).allMatch(block -> getHolders(block).size() >= 2);
    assertJobSucceeds();
  }

  @Test
  void commitCancelsTheRerunsOfItsRound() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    submitJob(new JobShape(2, 8, 1, 10, true, 8), 8_000_000, 1);
    Predicate<SyntheticTask> firstMap = task -> task.roundIndex() == 0 && !task.isReduceTask();
    delayTasks(SyntheticTask::isReduceTask, 500);
    waitUntil(
        "the reduce task starts", () -> !getStartedAttempts(SyntheticTask::isReduceTask).isEmpty());
    long reduceId = getStartedAttempts(SyntheticTask::isReduceTask).getFirst().attemptId();
    Set<String> delayedAddresses = new HashSet<>();
    cluster.network.delayRule =
        (source, _, message) -> {
          if (message instanceof DriverMessage.StageReport report
              && report.statuses().stream()
                  .anyMatch(status -> status.hasEnded() && status.attemptId() == reduceId)) {
            delayedAddresses.add(source);
          }
          return delayedAddresses.contains(source) && message instanceof DriverMessage.StageReport
              ? 8000
              : 0;
        };
    waitUntil("the reduce task has read its input", () -> !delayedAddresses.isEmpty());

    // The driver duplicates the reduce task, whose input is lost by then.
    delayTasks(task -> !task.isReduceTask(), 60_000);
    faults.destroyWorker(
        getWrittenBlocks(getStartedAttempts(firstMap)).stream()
            .map(block -> getHolders(block).getFirst())
            .filter(
                holder ->
                    !holder.equals(getDriverHost()) && !delayedAddresses.contains(holder.address))
            .findFirst()
            .orElseThrow());
    waitUntil("a map task is rerun", () -> getStartedAttempts(firstMap).size() > 8);
    long rerunId = getStartedAttempts(firstMap).get(8).attemptId();
    cluster.network.delayRule = (_, _, _) -> 0;
    waitUntil("the first round commits", () -> getEntry().execution().rounds().size() == 1);
    loop.advanceTime(500);

    assertThat(getWrittenBlocks(getStartedAttempts(firstMap))).as("map outputs").hasSize(8);
    assertThat(getMessages(TaskMessage.RunStage.class))
        .anyMatch(update -> update.cancelledIds().contains(rerunId));
    delayTasks(_ -> false, 0);
    assertJobSucceeds();
  }

  @Test
  void recomputedResultGetsThirdReplicasOnlyOnceItIsComplete() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 500);
    submitJob(new JobShape(2, 4, 2, 20, true, 8), 1_000_000, 1);
    waitForAcceptance();
    cluster.network.delayRule =
        (_, _, message) ->
            message instanceof BlockMessage.StoreBlock store && store.durable() ? 500 : 0;

    waitUntil(
        "the result is hashed",
        () ->
            getStartedAttempts().getLast().work() instanceof TaskWork.DigestTable table
                // The digest of a prefix saves a checkpoint.
                && table.savedCheckpointId() == 0);
    long digestId = getStartedAttempts().getLast().attemptId();
    waitUntil(
        "the digest is reported",
        () -> getFinalStatuses().anyMatch(status -> status.attemptId() == digestId));

    assertThat(getEntry().execution().rounds()).hasSize(1);
    Predicate<SyntheticTask> firstReduce = task -> task.isReduceTask() && task.roundIndex() == 0;
    delayTasks(firstReduce.and(task -> task.taskIndex() == 1), 30_000);
    for (SimulatedBlock block : getWrittenBlocks(getStartedAttempts(firstReduce))) {
      getHolders(block).forEach(holder -> block.corruptReplica(holder.disk));
    }
    Supplier<List<SimulatedBlock>> recomputedBlocks =
        () ->
            getWrittenBlocks(
                getStartedAttempts(firstReduce.and(task -> task.taskIndex() == 0)).stream()
                    .skip(1)
                    .toList());
    waitUntil("the first half is recomputed", () -> !recomputedBlocks.get().isEmpty());
    loop.advanceTime(10_000);

    assertThat(getEntry().isFinished()).isFalse();
    assertThat(getEntry().execution().rounds()).hasSize(2);
    assertThat(recomputedBlocks.get()).allMatch(block -> getHolders(block).size() == 2);
    assertJobSucceeds();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.22, 0.24, 0.28})
  void reloadsLostInputAtTheCap(double fraction) {
    startCluster(12, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 2000);
    submitJob(new JobShape(3, 12, 2, 1, true, 8), 200_000, fraction);
    job.input.afterAcceptance = SimulatedInput.AfterAcceptance.KEEP;
    waitForAcceptance();
    assertThat(3 * job.input.rows.recordCount())
        .as("records of the input's replicas and of one complete reload")
        .isGreaterThan(12 * RecordCap.create(fraction, 200_000, 12).storedRecords());

    // The second loss follows the reload of the first.
    for (int lossCount = 0; lossCount < 2; lossCount++) {
      SimulatedBlock block =
          job.essentialBlocks.stream()
              .filter(candidate -> !candidate.lost)
              .findFirst()
              .orElseThrow();
      List<SimulatedWorker> holders = getHolders(block);
      holders.forEach(faults::destroyWorker);
      holders.forEach(cluster::restartWorker);
      assertTrue(block.lost);
      int roundCount = getEntry().execution().rounds().size();
      waitUntil("a round commits", () -> getEntry().execution().rounds().size() > roundCount);
    }
    assertJobSucceeds();
  }

  @Test
  void shortageDeletesTheReloadedRecordsOfBlocksThatHaveReturned() {
    startCluster(16, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 5000);
    submitJob(new JobShape(3, 4, 2, 1, true, 8), 200_000, 0.6);
    job.input.afterAcceptance = SimulatedInput.AfterAcceptance.KEEP;
    waitForAcceptance();
    List<SimulatedBlock> input =
        job.essentialBlocks.stream()
            .filter(
                block -> block.cappedRecords > 0 && !getHolders(block).contains(getDriverHost()))
            .toList();
    List<SimulatedWorker> destroyedWorkers = getHolders(input.getFirst());
    List<SimulatedWorker> stoppedWorkers =
        input.stream()
            .map(this::getHolders)
            .filter(holders -> Collections.disjoint(holders, destroyedWorkers))
            .findFirst()
            .orElseThrow();
    destroyedWorkers.forEach(faults::destroyWorker);
    stoppedWorkers.forEach(SimulatedWorker::killProcess);
    LongSupplier reloadedRecords =
        () ->
            job.blocks.values().stream()
                .filter(
                    block ->
                        block.records.streamKey() == job.input.rows.streamKey()
                            && !job.essentialBlocks.contains(block)
                            && !block.replicas.isEmpty())
                .mapToLong(block -> block.cappedRecords)
                .sum();
    waitUntil("a round commits", () -> !getEntry().execution().rounds().isEmpty());
    long initialRecords = reloadedRecords.getAsLong();

    stoppedWorkers.forEach(cluster::restartWorker);
    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount++);
    loop.advanceTime(10_000);

    assertThat(reloadedRecords.getAsLong())
        .isBetween(input.getFirst().cappedRecords, initialRecords - 1);
    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount--);
    destroyedWorkers.forEach(cluster::restartWorker);
    assertJobSucceeds();
  }

  @Test
  void publishesThreeReplicasAfterTheThirdDiskWasFullForHalfAMinute() {
    startCluster(3, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 500);
    submitJob(new JobShape(2, 4, 2, 50, false, 8), 300_000, 1);
    waitForAcceptance();
    faults.injectFault(FaultInjector.Fault.FULL_DISK, cluster.getWorker("worker-0"), 30_000);
    loop.advanceTime(25_000);
    assertEquals(2, getEntry().execution().rounds().size());
    waitUntil("the job ends", () -> getEntry().isFinished());

    assertEquals(3, getEntry().getResult().minReplicaCount());
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 100_000})
  void commitsRoundsButNoResultWhileTheThirdDiskIsFull(int summaryBytes) {
    startCluster(3, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 500);
    submitJob(new JobShape(2, 4, 2, 50, false, summaryBytes), 300_000, 1);
    waitForAcceptance();
    SimulatedWorker fullWorker = cluster.getWorker("worker-0");
    fullWorker.disk.fullFaultCount++;
    waitUntil("both rounds commit", () -> getEntry().execution().rounds().size() == 2);
    loop.advanceTime(HostedDriver.SETTINGS.waitTimeoutMillis() * 2 / 3);
    assertEquals(JobState.RUNNING, getEntry().getState());

    fullWorker.disk.fullFaultCount--;
    assertJobSucceeds();
    assertTrue(haveReplicaCount(job.essentialBlocks, 3));
  }

  @Test
  void publishesThreeReplicasIfTheThirdDiskWasFullAtTheSubmission() {
    startCluster(3, 1, LARGE_DISK_BYTES);
    faults.injectFault(FaultInjector.Fault.FULL_DISK, cluster.getWorker("worker-0"), 30_000);
    submitJob(new JobShape(2, 4, 2, 50, false, 8), 300_000, 1);
    loop.advanceTime(25_000);
    assertThat(getEntry().isFinished()).isFalse();
    waitUntil("the job ends", () -> getEntry().isFinished());

    assertEquals(JobState.SUCCEEDED, getEntry().getState());
    assertTrue(haveReplicaCount(job.essentialBlocks, 3));
  }

  @Test
  void refusesAJobWhileTheThirdDiskIsFull() {
    startCluster(3, 1, LARGE_DISK_BYTES);
    cluster.getWorker("worker-0").disk.fullFaultCount++;
    loop.advanceTime(1000);
    submitJob(new JobShape(2, 4, 2, 50, false, 8), 300_000, 1);
    job.allowedRefusals.add(ErrorCode.INSUFFICIENT_DISK);
    loop.advanceTime(HostedDriver.SETTINGS.waitTimeoutMillis() + 10_000);

    assertEquals(JobState.REFUSED, getEntry().getState());
    assertThat(getEntry().getReason().message()).contains("on 3 machines");
  }

  @Test
  void refusesAJobWhoseResultManifestExceedsALogEntry() {
    startCluster(4, 1, 1L << 44);
    delayTasks(_ -> true, 60_000);
    // The plan has a result of 2.4 TB.
    submitJob(new JobShape(1, 4, 2, 100_000_000, false, 8), 300_000, 1);
    job.allowedRefusals.add(ErrorCode.INPUT_LIMIT_EXCEEDED);
    loop.advanceTime(1000);

    assertEquals(JobState.REFUSED, getEntry().getState());
    assertThat(getEntry().getReason().message()).contains("manifest");
  }

  @Test
  void movesInputOffTheThirdDiskToPublishThreeReplicas() {
    startCluster(3, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 500);
    submitJob(new JobShape(1, 4, 2, 10, false, 8), 3_000_000, 1);
    waitForAcceptance();
    SimulatedDisk disk = cluster.getWorker("worker-0").disk;
    disk.capacityBytes = disk.getStoredBytes();

    assertJobSucceeds();
    assertThat(getMessages(Message.Failure.class))
        .anyMatch(failure -> failure.reason().code() == ErrorCode.INSUFFICIENT_DISK);
  }
}
