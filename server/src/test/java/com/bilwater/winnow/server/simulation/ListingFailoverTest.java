package com.bilwater.winnow.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job with {@code worker://} parts loses its driver between its listing and its acceptance. */
class ListingFailoverTest {
  private static final JobShape SHAPE = new JobShape(2, 8, 4, 30, false, 8);

  /** Shorter than the worker timeout, so a paused worker is never declared down. */
  private static final int PAUSE_MILLIS = 9000;

  private static final int FAILOVER_TIMEOUT_MILLIS = 3000;

  private final EventLoop loop = new EventLoop(1);
  private SimulatedCluster cluster;
  private SimulatedInput input;

  @ParameterizedTest
  @ValueSource(ints = {8, 100})
  void proceedsWithoutASilentWorkerWhosePartsHaveCopies(int workerCount) {
    startCluster(workerCount);
    submitJobAndAwaitListing();
    getHolders(0).getFirst().pauseProcess(PAUSE_MILLIS);
    stopDriver();

    assertAcceptedAfterFailover();
    assertEquals(2, getJob().getLease().epoch());
    assertJobSucceeds();
  }

  @Test
  void proceedsWithoutAWorkerThatBecomesSilentWhenItIsCalled() {
    startCluster(32);
    submitJobAndAwaitListing();
    String silentAddress = getHolders(0).getFirst().address;
    cluster.network.interceptor =
        (_, target, message) -> {
          if (message instanceof ListingMessage.ListLocations && target.equals(silentAddress)) {
            cluster.getWorker(target).pauseProcess(PAUSE_MILLIS);
          }
          return message;
        };
    stopDriver();

    assertAcceptedAfterFailover();
    assertEquals(1, cluster.getWorkers().stream().filter(SimulatedWorker::isPaused).count());
    assertJobSucceeds();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 100})
  void waitsForAPartWhoseHoldersAreAllSilent(int workerCount) {
    startCluster(workerCount);
    submitJobAndAwaitListing();
    getHolders(0).forEach(holder -> holder.pauseProcess(PAUSE_MILLIS));
    stopDriver();

    assertFalse(loop.runUntil(this::isAccepted, PAUSE_MILLIS));
    assertJobSucceeds();
  }

  @Test
  void waitsForASilentWorkerThatWasDownDuringTheLoggedListing() {
    startCluster(8);
    input.minRecords = 1;
    input.workerPartMode = "copies";
    SimulatedWorker worker = getHolders(0).getFirst();
    worker.killProcess();
    submitJobAndAwaitListing();
    // Full disks prevent the acceptance until the driver has stopped.
    cluster.getWorkers().forEach(other -> other.disk.fullFaultCount++);
    cluster.restartWorker(worker);
    assertTrue(
        loop.runUntil(() -> !cluster.catalog.getWorkers().findWorker(worker.address).down(), 1000));
    loop.advanceTime(300);
    cluster.getWorker(worker.address).pauseProcess(PAUSE_MILLIS);
    stopDriver();
    cluster.getWorkers().forEach(other -> other.disk.fullFaultCount--);

    assertFalse(loop.runUntil(this::isAccepted, PAUSE_MILLIS));
    assertJobSucceeds();
  }

  @Test
  void listsAgainWhenOnlyASkippedWorkerStillHasAPart() {
    startCluster(8);
    submitJobAndAwaitListing();
    getHolders(0).getLast().pauseProcess(PAUSE_MILLIS);
    stopDriver();
    cluster.launchListener =
        (_, attempt) -> {
          if (attempt.work() instanceof TaskWork.InspectInput) {
            loop.scheduleAction(
                0, () -> new FaultInjector(cluster).destroyWorker(getHolders(0).getFirst()));
          }
        };

    assertFalse(loop.runUntil(this::isAccepted, PAUSE_MILLIS - 1));
    int stalledEpoch = getJob().getLease().epoch();
    assertAcceptedAfterFailover();
    assertEquals(stalledEpoch + 1, getJob().getLease().epoch());
    assertJobSucceeds();
  }

  @Test
  void keepsTheOtherLoadTasksWhenOnlyASkippedWorkerStillHasAPart() {
    startCluster(8);
    input.workerPartMode = "copies";
    input.minRecords = input.rows.recordCount();
    List<SimulatedWorker> holders =
        List.of(cluster.getWorker("worker-4"), cluster.getWorker("worker-5"));
    input.setHolders(0, List.of("worker-4", "worker-5"));
    input.setHolders(1, List.of("worker-6", "worker-7"));
    List<String> loadedParts = new ArrayList<>();
    cluster.attemptDelayMillis =
        attempt ->
            attempt.work() instanceof TaskWork.LoadInput load
                    && load.splits().getFirst().source().file().version().startsWith("worker-5")
                ? 60_000
                : 0;
    input.loadListener =
        (_, load) -> loadedParts.add(load.splits().getFirst().source().file().location());
    holders.getFirst().killProcess();
    submitJobAndAwaitListing();
    loop.advanceTime(3000);
    assertTrue(loadedParts.contains("/input/part-00001"));
    loadedParts.clear();
    cluster.restartWorker(holders.getFirst());
    holders.getLast().killProcess();

    assertTrue(loop.runUntil(this::isAccepted, 30_000));
    assertEquals(Set.of("/input/part-00000"), Set.copyOf(loadedParts));
    assertJobSucceeds();
  }

  private void startCluster(int workerCount) {
    cluster =
        new SimulatedCluster(loop, new SimulatedCluster.Topology(workerCount, 1, 0, 1, 1L << 40));
    input = new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 1_000_000, 2);
    assertEquals(2, getHolders(0).size());
    assertEquals(2, getHolders(1).size());
    assertNotEquals(getHolders(0), getHolders(1));
  }

  private void submitJobAndAwaitListing() {
    cluster.submitJob(SHAPE, input, 1, 0);
    assertTrue(
        loop.runUntil(
            () ->
                cluster.catalog.getLastJobId() == 1
                    && !getJob().execution().listingsByLocation().isEmpty(),
            30_000));
  }

  private void stopDriver() {
    JobEntry job = getJob();
    cluster.getWorker(job.driver().host().workerId()).drivers.get(job.getLease()).stopDriver();
  }

  private List<SimulatedWorker> getHolders(int partIndex) {
    return cluster.getWorkers().stream().filter(worker -> hasPart(worker, partIndex)).toList();
  }

  private boolean hasPart(SimulatedWorker worker, int partIndex) {
    try {
      return input.listVisibleFiles(worker.address).stream()
          .anyMatch(file -> file.location().endsWith(Integer.toString(partIndex)));
    } catch (WinnowException noParts) {
      return false;
    }
  }

  private JobEntry getJob() {
    return cluster.catalog.getJob(1);
  }

  private boolean isAccepted() {
    return getJob().execution().acceptance() != null;
  }

  private void assertAcceptedAfterFailover() {
    assertTrue(
        loop.runUntil(this::isAccepted, FAILOVER_TIMEOUT_MILLIS),
        () ->
            cluster.coordinator.leader.getJobStatus(getJob()).progress()
                + " after "
                + getJob().events());
  }

  /** The invariant checker compares the result with that of the complete input. */
  private void assertJobSucceeds() {
    cluster.checker.checkTermination();
    assertEquals(JobState.SUCCEEDED, getJob().getState());
  }
}
