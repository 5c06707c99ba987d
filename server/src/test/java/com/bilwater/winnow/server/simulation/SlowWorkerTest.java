package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.policy.Timeouts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A worker slows down in the middle of a job. */
class SlowWorkerTest extends ScriptedScenario {
  private static final long HANG_MILLIS = 1_000_000;

  @Test
  void loadsWithoutAMessageToTheDriverPerBlock() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    submitJob(new JobShape(1, 8, 1, 1, false, 8), 60_000_000, 1);
    waitForAcceptance();

    assertThat(job.essentialBlocks).hasSizeGreaterThan(50);
    assertThat(getMessages(DriverMessage.RequestGrant.class)).isEmpty();
    assertThat(getMessages(BlockMessage.StoreBlock.class)).isEmpty();
    assertThat(getMessages(DriverMessage.CopyReport.class)).hasSize(8);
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

    assertThat(loop.getTimeMillis()).isLessThan(Timeouts.STORE_MILLIS / 4);
    assertThat(getMessages(DriverMessage.CopyReport.class))
        .anyMatch(report -> report.slowAddresses().contains("worker-3"));
    assertThat(getEntry().getResult().holderIds()).doesNotContain("worker-3");
    cluster.network.delayRule = (_, _, _) -> 0;
    assertJobSucceeds();
  }

  @Test
  void duplicatesAListingThatHangsOnOneWorker() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    List<Attempt> listings = new ArrayList<>();
    cluster.attemptDelayMillis =
        attempt ->
            attempt.work() instanceof TaskWork.ListInput
                    && listings.add(attempt)
                    && listings.size() == 1
                ? HANG_MILLIS
                : 0;
    submitJob(new JobShape(1, 8, 1, 1, false, 8), 1_000_000, 1);
    waitForAcceptance();

    assertThat(listings).hasSize(2);
    assertThat(loop.getTimeMillis()).isLessThan(10_000);
    assertJobSucceeds();
  }

  @Test
  void sendsNoInputReplicaToTheOtherHolderOfADegradedWorkersParts() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    SimulatedHealth health = cluster.getWorker("worker-0").health;
    WorkerFault.SLOW_LINK.injectInto(health);
    loop.advanceTime(15_000);
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 80_000_000, 80, 8);
    for (int index = 0; index < 80; index++) {
      input.setHolders(index, List.of("worker-" + index % 4, "worker-" + (4 + index % 4)));
    }
    job = cluster.submitJob(new JobShape(1, 8, 1, 1, false, 8), input, 1, 0);
    waitForAcceptance();

    assertThat(sentMessages)
        .filteredOn(
            sent ->
                sent.message() instanceof TaskMessage.StoreOutput
                    && !sent.source().equals(sent.target()))
        .extracting(SentMessage::target)
        .contains("worker-5")
        .doesNotContain("worker-0", "worker-4");
    health.removeFaults();
    assertJobSucceeds();
  }

  @Test
  void replacesRepairCopiesThatTheirTargetsNeverConfirm() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 50_000);
    submitJob(new JobShape(1, 1, 1, 10, false, 8), 300_000, 1);
    waitForAcceptance();
    assertThat(job.essentialBlocks).hasSize(1);
    SimulatedBlock block = job.essentialBlocks.iterator().next();
    // The driver orders the second and the third replica together.
    List<String> hungTargets = new ArrayList<>();
    cluster.network.delayRule =
        (_, target, message) -> {
          if (message instanceof BlockMessage.StoreBlock && hungTargets.size() < 2) {
            hungTargets.add(target);
            return HANG_MILLIS;
          }
          return 0;
        };
    faults.destroyWorker(
        getHolders(block).stream()
            .filter(holder -> !holder.equals(getDriverHost()))
            .findFirst()
            .orElseThrow());
    waitUntil("the driver orders two copies", () -> hungTargets.size() == 2);
    assertThat(getHolders(block)).hasSize(1);

    loop.advanceTime(Timeouts.STORE_MILLIS / 10);
    assertThat(getHolders(block))
        .extracting(holder -> holder.address)
        .hasSizeGreaterThanOrEqualTo(2)
        .doesNotContainAnyElementsOf(hungTargets);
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
            .filter(sent -> sent.message() instanceof TaskMessage.RunStage)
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
  void duplicatesARunningTaskOnceItsInputOnASilentWorkerIsRecomputed() {
    startCluster(12, 1, LARGE_DISK_BYTES);
    delayTasks(SyntheticTask::isReduceTask, 60_000);
    submitJob(new JobShape(1, 6, 3, 50, false, 8), 4_000_000, 1);
    waitUntil("the reduce tasks start", () -> listTargets(SyntheticTask::isReduceTask).size() == 3);
    List<String> readers = listTargets(SyntheticTask::isReduceTask);
    loop.advanceTime(100);
    delayTasks(_ -> false, 0);

    // The rerun of one reader finds that the input is unavailable.
    Stream.of(
            readers,
            listTargets(task -> !task.isReduceTask()).stream()
                .filter(address -> !readers.contains(address))
                .toList())
        .map(
            addresses ->
                addresses.stream()
                    .filter(address -> !address.equals(getDriverHost().address))
                    .findFirst()
                    .orElseThrow())
        .forEach(address -> cluster.getWorker(address).pauseProcess(25_000));

    waitUntil("the job has finished", () -> getEntry().isFinished());
    assertThat(loop.getTimeMillis()).isLessThan(20_000);
    assertJobSucceeds();
  }

  @Test
  void rerunsTheFinishedTaskOfASilentWorkerBeforeItsStageEnds() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    cluster.attemptDelayMillis = attempt -> attempt.label().endsWith("(map) task=0") ? 10_000 : 0;
    submitJob(new JobShape(1, 6, 3, 50, false, 8), 4_000_000, 1);
    Predicate<SyntheticTask> isMapTask = task -> !task.isReduceTask();
    waitUntil("five scans end", () -> getWrittenBlocks(getStartedAttempts(isMapTask)).size() >= 5);
    SimulatedBlock block =
        getWrittenBlocks(getStartedAttempts(isMapTask)).stream()
            .filter(written -> !getHolders(written).contains(getDriverHost()))
            .findFirst()
            .orElseThrow();
    getHolders(block).getFirst().pauseProcess(25_000);
    loop.advanceTime(3000);

    assertThat(getStartedAttempts(SyntheticTask::isReduceTask)).isEmpty();
    assertThat(getStartedAttempts(isMapTask))
        .extracting(Attempt::label)
        .filteredOn(label -> !label.endsWith("task=0"))
        .hasSize(6);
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
                        sent.message() instanceof TaskMessage.RunStage update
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
  void runsEveryTaskOfANarrowStageTwiceAndFirstOnTheFastestWorkers() {
    startCluster(32, 1, LARGE_DISK_BYTES);
    List<String> slowAddresses =
        IntStream.range(0, 16).mapToObj(index -> "worker-" + 2 * index).toList();
    slowAddresses.forEach(address -> cluster.getWorker(address).slowdownFactor = 2);
    delayTasks(SyntheticTask::isReduceTask, 5000);
    submitJob(new JobShape(1, 32, 6, 100, false, 8), 240_000_000, 1);
    waitUntil(
        "each reduce task has a duplicate",
        () -> listTargets(SyntheticTask::isReduceTask).size() == 12);

    assertThat(listTargets(SyntheticTask::isReduceTask))
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(slowAddresses);
    assertJobSucceeds();
  }

  /** Returns the worker of each started attempt of the tasks that match {@code filter}. */
  private List<String> listTargets(Predicate<SyntheticTask> filter) {
    return sentMessages.stream()
        .flatMap(
            sent ->
                sent.message() instanceof TaskMessage.RunStage update
                    ? update.started().stream()
                        .map(SyntheticTask::findTask)
                        .filter(task -> task != null && filter.test(task))
                        .map(_ -> sent.target())
                    : Stream.<String>empty())
        .toList();
  }

  @ParameterizedTest
  @EnumSource(names = {"SLOW_LINK", "TRICKLING_LINK", "HUNG_DISK", "DISK_ERRORS"})
  void duplicatesAScanOnItsDegradedHolderWithoutWaitingForIt(WorkerFault fault) {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(SyntheticTask::isReduceTask, 20_000);
    // The first job's driver keeps the second's away from the worker that becomes degraded.
    submitJob(new JobShape(1, 1, 1, 1, false, 8), 1000, 1);
    waitUntil("the first job reduces", () -> !listTargets(SyntheticTask::isReduceTask).isEmpty());
    sentMessages.clear();
    submitJob(new JobShape(2, 16, 1, 1, true, 8), 80_000_000, 1);
    waitUntil("the first round reduces", () -> !listTargets(SyntheticTask::isReduceTask).isEmpty());
    // The synthetic algorithm gives every run the locality group of the first worker.
    SimulatedWorker holder = cluster.getWorker("worker-0");

    assertThat(getDriverHost()).isNotEqualTo(holder);
    loop.advanceTime(5000);
    fault.injectInto(holder.health);
    waitUntil(
        "the worker is degraded",
        () -> getDriverHost().view.cluster().degradedWorkerIds().contains(holder.address));
    sentMessages.clear();
    delayTasks(_ -> false, 0);
    waitUntil(
        "the input is scanned again", () -> !listTargets(task -> !task.isReduceTask()).isEmpty());
    long scanStartMillis = loop.getTimeMillis();
    waitUntil("the job has finished", () -> getEntry().isFinished());

    assertThat(listTargets(task -> !task.isReduceTask()))
        .hasSizeGreaterThan(16)
        .contains(holder.address);
    assertThat(loop.getTimeMillis() - scanStartMillis).isLessThan(10_000);
    holder.health.removeFaults();
    assertJobSucceeds();
  }

  @Test
  void duplicatesARemoteScanOnItsHealthyWriterWithoutReportingTheWriter() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 60_000_000, 1, 8);
    // The synthetic algorithm gives every run the locality group of the first worker.
    input.setHolders(List.of("worker-0"));
    delayTasks(task -> !task.isReduceTask() && task.taskIndex() > 0, 10_000);
    // Faster workers would load some of the splits, and so become their writers.
    List<SimulatedWorker> others =
        cluster.addresses.stream().skip(1).map(cluster::getWorker).toList();
    others.forEach(worker -> worker.slowdownFactor = 9);
    job = cluster.submitJob(new JobShape(1, 4, 1, 1, false, 8), input, 1, 0);
    waitUntil("the scans start", () -> !listTargets(task -> !task.isReduceTask()).isEmpty());
    others.forEach(worker -> worker.slowdownFactor = 1);
    assertJobSucceeds();

    List<String> targets = listTargets(task -> !task.isReduceTask());
    assertThat(targets.subList(4, targets.size())).contains("worker-0");
    assertThat(getEntry().execution().rounds().getFirst().rerunWorkerIds())
        .doesNotContain("worker-0");
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "20000, false"})
  void duplicatesTheAttemptOfALateWorkerOnlyAfterHalfOfItsRunTime(
      long runMillis, boolean expectedDuplicate) {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(SyntheticTask::isReduceTask, 40_000);
    submitJob(new JobShape(1, 4, 1, 1, true, 8), 1_000_000, 1);
    waitUntil("the round reduces", () -> !listTargets(SyntheticTask::isReduceTask).isEmpty());
    loop.advanceTime(runMillis);
    List<String> targets = listTargets(SyntheticTask::isReduceTask);
    String late =
        targets.stream()
            .filter(address -> !address.equals(getDriverHost().address))
            .findFirst()
            .orElseThrow();
    cluster.network.delayRule =
        (source, _, message) ->
            message instanceof MembershipMessage.Heartbeat && source.equals(late) ? 5000 : 0;
    waitUntil(
        "the worker is late",
        () -> getDriverHost().view.cluster().suspectWorkerIds().contains(late));
    loop.advanceTime(2000);

    assertThat(listTargets(SyntheticTask::isReduceTask).size() > targets.size())
        .isEqualTo(expectedDuplicate);
    cluster.network.delayRule = (_, _, _) -> 0;
    assertJobSucceeds();
  }

  @Test
  void deletesTheUnreportedBlocksOfACancelledLoadWhileTheJobRuns() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 60_000);
    submitJob(new JobShape(1, 8, 1, 1, false, 8), 240_000_000, 1);
    waitUntil("the load writes", () -> job.blocks.size() > 32);
    cluster.getWorkers().stream()
            .filter(worker -> !worker.equals(getDriverHost()))
            .findFirst()
            .orElseThrow()
            .slowdownFactor =
        50;
    waitForAcceptance();
    loop.advanceTime(20_000);

    assertThat(getEntry().isFinished()).isFalse();
    assertThat(job.blocks.values())
        .filteredOn(block -> !job.essentialBlocks.contains(block))
        .isNotEmpty()
        .allMatch(block -> getHolders(block).isEmpty());
    assertJobSucceeds();
  }

  @Test
  void keepsUsingWorkersWhenASlowLeaderSuspectsManyOfThem() {
    startCluster(64, 1, LARGE_DISK_BYTES);
    delayTasks(SyntheticTask::isReduceTask, 6000);
    submitJob(new JobShape(2, 64, 1, 1, true, 8), 300_000_000, 1);
    waitUntil("the first round reduces", () -> !listTargets(SyntheticTask::isReduceTask).isEmpty());
    String host = getDriverHost().address;
    List<String> lateAddresses =
        cluster.addresses.stream().filter(address -> !address.equals(host)).limit(24).toList();
    loop.advanceTime(4000);
    cluster.network.delayRule =
        (source, _, message) ->
            message instanceof MembershipMessage.Heartbeat && lateAddresses.contains(source)
                ? 5000
                : 0;
    sentMessages.clear();
    waitUntil(
        "the input is scanned again", () -> listTargets(task -> !task.isReduceTask()).size() >= 64);

    assertThat(getDriverHost().view.cluster().suspectWorkerIds()).containsAll(lateAddresses);
    assertThat(listTargets(task -> !task.isReduceTask()))
        .filteredOn(lateAddresses::contains)
        .hasSizeGreaterThanOrEqualTo(20);
    cluster.network.delayRule = (_, _, _) -> 0;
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
