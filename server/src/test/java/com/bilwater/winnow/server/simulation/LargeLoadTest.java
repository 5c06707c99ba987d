package com.bilwater.winnow.server.simulation;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobActivity;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A load in which every core parses for seconds. */
class LargeLoadTest extends ScriptedScenario {
  private static final int MACHINE_COUNT = 32;

  /** On 1,000 workers, the requests probably delay the driver until attempts time out. */
  @Test
  void fewWorkersRequestAGrantAtTheStartOfAWideLoad() {
    int machineCount = 1000;
    startCluster(new SimulatedCluster.Topology(machineCount, 1, 0, 1, LARGE_DISK_BYTES));
    job =
        cluster.submitJob(
            new JobShape(1, 4, 1, 1, false, 8),
            new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 10_000_000_000L, 64, 26),
            0.1,
            0);
    waitForAcceptance();

    assertThat(getMessages(DriverMessage.RequestGrant.class).count()).isLessThan(machineCount / 4);
  }

  /** The fraction gives each machine the headroom of 160 machines at 0.125. */
  @Test
  void writersSpreadTheirCopiesOverThreeSuccessors() {
    startCluster(new SimulatedCluster.Topology(MACHINE_COUNT, 1, 8, 3, LARGE_DISK_BYTES));
    job =
        cluster.submitJob(
            new JobShape(1, 3 * MACHINE_COUNT, 1, 1, false, 8),
            new SimulatedInput(
                cluster, SimulatedInput.Location.SHARED, MACHINE_COUNT * 180_000_000L, 384, 26),
            0.625,
            0);
    waitForAcceptance();

    List<SentMessage> stores = sentMessages.stream().filter(LargeLoadTest::storesInput).toList();
    List<SentMessage> syncs = stores.stream().filter(LargeLoadTest::isLocal).toList();
    assertThat(stores.subList(0, stores.indexOf(syncs.get(syncs.size() / 2))))
        .as("copies are deferred while every core parses")
        .allMatch(LargeLoadTest::isLocal);

    Map<String, Map<String, Long>> copyCounts =
        sentMessages.stream()
            .filter(sent -> storesInput(sent) && !isLocal(sent))
            .collect(groupingBy(SentMessage::source, groupingBy(SentMessage::target, counting())));
    assertThat(copyCounts).hasSize(MACHINE_COUNT);

    assertThat(copyCounts.values()).allMatch(counts -> counts.size() <= 3 && isBalanced(counts, 2));
    assertThat(copyCounts.values())
        .filteredOn(counts -> isBalanced(counts, 3))
        .hasSizeGreaterThanOrEqualTo(MACHINE_COUNT * 3 / 4);
    List<Attempt> loads =
        getStartedAttempts().stream()
            .filter(attempt -> attempt.work() instanceof TaskWork.LoadInput)
            .toList();
    assertThat(loads)
        .filteredOn(load -> load.grant().ranges().getFirst().copyTargets().size() == 3)
        .hasSizeGreaterThan(loads.size() * 4 / 5);

    assertThat(getMessages(DriverMessage.GrantDeferred.class)).isEmpty();
    assertThat(getMessages(BlockMessage.OpenWrite.class)).isEmpty();
    assertThat(getMessages(BlockMessage.StoreBlock.class))
        .as("writers copy their input themselves")
        .noneMatch(
            store ->
                store.cappedRecords() > 0
                    && job.essentialBlocks.contains(job.blocks.get(store.blockId())));
    assertJobSucceeds();
    TaskWork.Compute reduce =
        (TaskWork.Compute) getStartedAttempts(SyntheticTask::isReduceTask).getLast().work();
    assertThat(reduce.inputs().stream().flatMap(run -> run.slices().stream()))
        .as("the shuffle is replicated")
        .isNotEmpty()
        .allMatch(slice -> slice.addresses().size() == 2);
  }

  /** Gives 8 workers equal parts, so that their loads and scans end at about the same time. */
  private void submitEvenLoad(int scanCount) {
    startCluster(new SimulatedCluster.Topology(8, 1, 0, 3, LARGE_DISK_BYTES));
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 8 * 120_000_000L, 96, 26);
    for (int index = 0; index < 96; index++) {
      input.setHolders(index, List.of(cluster.addresses.get(index % 8)));
    }
    job = cluster.submitJob(new JobShape(1, scanCount, 1, 1, false, 8), input, 1, 0);
  }

  @Test
  void successorSpreadsTheDeferredCopiesOfEachWriter() {
    startCluster(new SimulatedCluster.Topology(8, 1, 0, 3, LARGE_DISK_BYTES));
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 8 * 120_000_000L, 24, 26);
    job = cluster.submitJob(new JobShape(1, 24, 1, 1, false, 8), input, 1, 0);
    waitUntil("the scans start", () -> !getStartedAttempts(_ -> true).isEmpty());
    getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
    waitForAcceptance();

    Map<String, Map<String, Long>> copyCounts = new HashMap<>();
    for (SentMessage sent : sentMessages) {
      if (sent.message() instanceof BlockMessage.StoreBlock store
          && !store.sourceAddresses().contains(sent.target())) {
        copyCounts
            .computeIfAbsent(store.sourceAddresses().getFirst(), _ -> new HashMap<>())
            .merge(sent.target(), 1L, Long::sum);
      }
    }
    assertThat(copyCounts.values()).hasSize(8).allMatch(counts -> isBalanced(counts, 3));
    assertJobSucceeds();
  }

  /** The driver orders the copies that were queued on a restarted writer, or under an old lease. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void driverOrdersNoCopyFromOrToAWorkerThatStillLoads(boolean driverHostRestarted) {
    submitEvenLoad(24);
    waitUntil("the load starts", () -> findWorkers(TaskWork.LoadInput.class).findAny().isPresent());
    String hostAddress = getDriverHost().address;
    String address =
        cluster.addresses.stream()
            .filter(candidate -> candidate.equals(hostAddress) == driverHostRestarted)
            .findFirst()
            .orElseThrow();
    waitUntil(
        "the worker has started most loads",
        () -> findWorkers(TaskWork.LoadInput.class).filter(address::equals).count() >= 16);
    cluster.getWorker(address).killProcess();
    loop.advanceTime(2000);
    cluster.restartWorker(cluster.getWorker(address));
    SimulatedWorker worker = cluster.getWorker(address);
    BooleanSupplier loading =
        () -> worker.getActivity(getEntry().getLease()) == JobActivity.READING_INPUT;
    waitUntil("the worker continues its load", loading);
    sentMessages.clear();
    waitUntil("the worker ends its load", () -> !loading.getAsBoolean());

    assertThat(sentMessages)
        .filteredOn(
            sent ->
                sent.message() instanceof BlockMessage.StoreBlock store
                    && store.sourceAddresses().contains(address) != sent.target().equals(address))
        .isEmpty();
    assertJobSucceeds();
  }

  @Test
  void onlyTheFirstScanOfARestartedWorkerIsDuplicatedAtOnce() {
    submitEvenLoad(8);
    waitUntil("the load starts", () -> findWorkers(TaskWork.LoadInput.class).findAny().isPresent());
    List<SimulatedWorker> workers = new ArrayList<>(cluster.getWorkers());
    workers.remove(getDriverHost());
    SimulatedWorker victim = workers.getFirst();
    // This load ends last, so the other workers copy their blocks before the scans.
    workers.getLast().slowdownFactor = 2;
    waitUntil(
        "the victim has sent copies",
        () ->
            countStoreRequests(sent -> sent.source().equals(victim.address) && !isLocal(sent))
                >= 80);
    victim.killProcess();
    waitUntil("the scans start", () -> !getStartedAttempts(_ -> true).isEmpty());
    loop.advanceTime(20_000);
    sentMessages.clear();
    cluster.restartWorker(victim);
    waitUntil("the remaining scans start", () -> !getStartedAttempts(_ -> true).isEmpty());
    loop.advanceTime(500);

    List<String> labels = getStartedAttempts(_ -> true).stream().map(Attempt::label).toList();
    String coldLabel =
        labels.get(findWorkers(TaskWork.Compute.class).toList().indexOf(victim.address));
    assertThat(labels)
        .filteredOn(label -> Collections.frequency(labels, label) > 1)
        .containsExactly(coldLabel, coldLabel);
    assertJobSucceeds();
  }

  @ParameterizedTest
  @CsvSource({"SLOW_LINK, false", "SLOW_DISK, true"})
  void degradedHolderWritesItsLoadRemotelyOnlyIfItsDiskIsAtFault(
      WorkerFault fault, boolean expectedRemote) {
    startCluster(8, 1, LARGE_DISK_BYTES);
    SimulatedWorker holder = cluster.getWorker("worker-3");
    fault.injectInto(holder.health);
    loop.advanceTime(15_000);
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 8 * 40_000_000L, 8, 16);
    for (int index = 0; index < 8; index++) {
      input.setHolders(index, List.of(cluster.addresses.get(index)));
    }
    job = cluster.submitJob(new JobShape(1, 8, 1, 1, false, 8), input, 1, 0);
    waitUntil(
        "the holder writes a block",
        () ->
            sentMessages.stream()
                .anyMatch(
                    sent ->
                        sent.source().equals(holder.address)
                            && (storesInput(sent)
                                || sent.message() instanceof BlockMessage.OpenWrite)));

    assertThat(getDriverHost().view.cluster().degradedWorkerIds()).contains(holder.address);
    assertThat(getMessages(BlockMessage.OpenWrite.class).count() > 0).isEqualTo(expectedRemote);
    holder.health.removeFaults();
    assertJobSucceeds();
  }

  /** The victim is a writer with a backlog, and also the successor of other writers. */
  @ParameterizedTest
  @CsvSource({"true, 60", "false, 60", "true, 100", "false, 100"})
  void survivesAFaultWhileCopiesAreDeferred(boolean destroyed, int syncCount) {
    startCluster(new SimulatedCluster.Topology(6, 1, 0, 3, LARGE_DISK_BYTES));
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 6 * 120_000_000L, 24, 26);
    input.afterAcceptance = SimulatedInput.AfterAcceptance.DELETE;
    job = cluster.submitJob(new JobShape(2, 8, 4, 1, false, 8), input, 1, 0);
    waitUntil("a worker writes blocks", () -> countStoreRequests(_ -> true) > 0);
    SimulatedWorker victim =
        cluster.getWorker(
            cluster.addresses.get(cluster.addresses.indexOf(getDriverHost().address) == 0 ? 1 : 0));
    Predicate<SentMessage> fromVictim = sent -> sent.source().equals(victim.address);
    waitUntil(
        "the victim has fsynced its blocks",
        () -> countStoreRequests(fromVictim.and(LargeLoadTest::isLocal)) >= syncCount);
    assertThat(job.input.accepted).isFalse();
    assertThat(countStoreRequests(fromVictim.and(sent -> !isLocal(sent))))
        .isLessThan(syncCount / 2);
    assertThat(job.blocks.values())
        .as("a block whose only replica is on the victim")
        .anyMatch(block -> getHolders(block).equals(List.of(victim)));

    if (destroyed) {
      faults.destroyWorker(victim);
    } else {
      faults.injectFault(FaultInjector.Fault.POWER_LOSS, victim, 2000);
    }
    waitForAcceptance();
    assertJobSucceeds();
  }

  @ParameterizedTest
  @CsvSource({"100000, 32, true", "100000, 64, true", "2000000, 32, false", "2000000, 64, false"})
  void smallPartsAreShortTasksOnlyInASmallInput(
      long rowCount, int partCount, boolean expectedShort) {
    startCluster(8, 1, LARGE_DISK_BYTES);
    job =
        cluster.submitJob(
            new JobShape(1, 1, 1, 1, false, 8),
            new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, rowCount, partCount, 8),
            1,
            0);
    assertJobSucceeds();

    assertThat(getStartedAttempts())
        .filteredOn(attempt -> attempt.work() instanceof TaskWork.LoadInput)
        // 64 parts share tasks, which may then be larger.
        .filteredOn(load -> partCount == 64 || load.workBytes() < 1 << 20)
        .isNotEmpty()
        .allMatch(load -> load.expectedShort() == expectedShort);
  }

  /** Returns whether the {@code targetCount} highest counts are within a factor of 2. */
  private static boolean isBalanced(Map<String, Long> countsByTarget, int targetCount) {
    List<Long> counts = countsByTarget.values().stream().sorted().toList().reversed();
    return counts.size() >= targetCount && counts.getFirst() < 2 * counts.get(targetCount - 1);
  }

  private long countStoreRequests(Predicate<SentMessage> filter) {
    return sentMessages.stream().filter(filter.and(LargeLoadTest::storesInput)).count();
  }

  private static boolean storesInput(SentMessage sent) {
    return sent.message() instanceof TaskMessage.StoreOutput store && store.request().durable();
  }

  private static boolean isLocal(SentMessage sent) {
    return sent.source().equals(sent.target());
  }
}
