package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each of eight workers holds an eighth of the input, and has four or more tasks for it. */
class WorkStealingTest extends ScriptedScenario {
  private static final int WORKER_COUNT = 8;
  private static final int SLOWDOWN_FACTOR = 5;
  private static final int SCANS_PER_WORKER = 6;

  private long startMillis;

  @BeforeEach
  void submitJobOnWorkerParts() {
    startCluster(new SimulatedCluster.Topology(WORKER_COUNT, 1, 0, 1, LARGE_DISK_BYTES));
    SimulatedInput input =
        new SimulatedInput(
            cluster, SimulatedInput.Location.WORKERS, WORKER_COUNT * 48_000_000L, WORKER_COUNT, 16);
    for (int index = 0; index < WORKER_COUNT; index++) {
      input.setHolders(index, List.of(cluster.addresses.get(index)));
    }
    startMillis = loop.getTimeMillis();
    job =
        cluster.submitJob(
            new JobShape(1, SCANS_PER_WORKER * WORKER_COUNT, 1, 1, false, 8), input, 1, 0);
  }

  private long waitForScans() {
    waitUntil("the scans start", () -> !getStartedAttempts(_ -> true).isEmpty());
    return loop.getTimeMillis();
  }

  private long waitForReducers() {
    waitUntil(
        "the reducers start",
        () -> !getStartedAttempts(task -> task.partitionCount() == 0).isEmpty());
    return loop.getTimeMillis();
  }

  private long countRemoteLoads() {
    return getStartedAttempts().stream().filter(WorkStealingTest::isRemoteLoad).count();
  }

  private static boolean isRemoteLoad(Attempt attempt) {
    return attempt.work() instanceof TaskWork.LoadInput load
        && load.splits().getFirst().source().remoteCopies() != null;
  }

  /** Returns for each attempt of a scan whether its worker held most of its blocks. */
  private List<Boolean> listScanLocality() {
    List<Boolean> local = new ArrayList<>();
    for (SentMessage sent : sentMessages) {
      if (sent.message() instanceof TaskMessage.RunStage stage) {
        for (Attempt attempt : stage.started()) {
          if (attempt.work() instanceof TaskWork.Compute compute
              && SyntheticTask.findTask(attempt).partitionCount() > 0) {
            List<BlockSlice> slices =
                compute.inputs().stream().flatMap(run -> run.slices().stream()).toList();
            long heldCount =
                slices.stream().filter(slice -> slice.addresses().contains(sent.target())).count();
            local.add(2 * heldCount > slices.size());
          }
        }
      }
    }
    return local;
  }

  @Test
  void equalWorkersLoadAndScanTheirOwnInput() {
    assertJobSucceeds();

    List<Boolean> scansLocal = listScanLocality();
    System.out.printf("Remote scans: %d%n", Collections.frequency(scansLocal, false));
    assertThat(countRemoteLoads()).isZero();
    assertThat(scansLocal).hasSizeGreaterThanOrEqualTo(SCANS_PER_WORKER * WORKER_COUNT);
    assertThat(Collections.frequency(scansLocal, false)).isLessThanOrEqualTo(2);
  }

  @Test
  void idleWorkersLoadTheRemainingSplitsOfASlowHolder() {
    cluster.getWorker("worker-5").slowdownFactor = SLOWDOWN_FACTOR;

    long loadMillis = waitForScans() - startMillis;

    System.out.printf("Load with a slow holder: %d ms%n", loadMillis);
    assertThat(countRemoteLoads()).isPositive();
    assertThat(loadMillis).isLessThan(16_000);
    assertJobSucceeds();
  }

  @Test
  void holderIsReadRemotelyOnlyOnceIfThatIsSlowerThanItsOwnLoads() {
    cluster.getWorker("worker-5").slowdownFactor = SLOWDOWN_FACTOR;
    waitUntil("a split is loaded remotely", () -> countRemoteLoads() > 0);
    cluster.addresses.forEach(
        address -> cluster.getWorker(address).slowdownFactor = SLOWDOWN_FACTOR);

    waitForScans();

    assertThat(countRemoteLoads()).isOne();
    assertJobSucceeds();
  }

  @Test
  void slowRemoteLoadIsCancelledAndReturnsToItsHolder() {
    cluster.getWorker("worker-5").slowdownFactor = SLOWDOWN_FACTOR;
    cluster.attemptDelayMillis = attempt -> isRemoteLoad(attempt) ? 8000 : 0;

    waitForScans();

    List<Long> remoteIds =
        getStartedAttempts().stream()
            .filter(WorkStealingTest::isRemoteLoad)
            .map(Attempt::attemptId)
            .toList();
    assertThat(getFinalStatuses().filter(status -> remoteIds.contains(status.attemptId())))
        .singleElement()
        .matches(status -> status.output() == null && status.runMillis() < 8000);
    assertJobSucceeds();
    assertThat(getEntry().execution().counters().getRerunCauses().failedAttempt()).isZero();
  }

  @Test
  void otherWorkersTakeTheRemainingScansOfASlowHolder() {
    long scanStartMillis = waitForScans();
    cluster.getWorker("worker-5").slowdownFactor = SLOWDOWN_FACTOR;

    long scanMillis = waitForReducers() - scanStartMillis;

    System.out.printf("Scan with a slow holder: %d ms%n", scanMillis);
    assertThat(scanMillis).isLessThan(6_000);
    assertJobSucceeds();
  }

  @Test
  void loadSurvivesARestartOfTheHolderThatItReadsFrom() {
    SimulatedWorker holder = cluster.getWorker("worker-5");
    holder.slowdownFactor = SLOWDOWN_FACTOR;
    waitUntil("a split is loaded remotely", () -> countRemoteLoads() > 0);

    holder.killProcess();
    loop.advanceTime(5000);
    cluster.restartWorker(holder);

    assertJobSucceeds();
  }
}
