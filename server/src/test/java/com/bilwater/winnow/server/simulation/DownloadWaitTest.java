package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.server.driver.cluster.DriverHeap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job reports its wait for the heap of downloads, which times out only before acceptance. */
class DownloadWaitTest extends ScriptedScenario {
  private static final long WAIT_TIMEOUT_MILLIS = HostedDriver.SETTINGS.waitTimeoutMillis();

  private final List<HeapAccount.Reservation> downloads = new ArrayList<>();

  @BeforeEach
  void startWorkers() {
    startCluster(4, 1, LARGE_DISK_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsAfterTheWaitTimeout(boolean driverBlocked) {
    submitBlockedJob(driverBlocked);
    job.allowedRefusals.add(ErrorCode.MEMORY_LIMIT_EXCEEDED);

    loop.advanceTime(WAIT_TIMEOUT_MILLIS + 5000);

    assertThat(getEntry().isFinished()).isTrue();
    assertThat(getEntry().getReason().code()).isEqualTo(ErrorCode.MEMORY_LIMIT_EXCEEDED);
    assertThat(getEntry().getReason().message()).contains("the downloads from");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void succeedsIfTheDownloadsEndBeforeTheWaitTimeout(boolean driverBlocked) {
    submitBlockedJob(driverBlocked);

    loop.advanceTime(WAIT_TIMEOUT_MILLIS - 5000);
    downloads.forEach(HeapAccount.Reservation::close);
    setRefusal(null);

    assertJobSucceeds();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsWithoutATimeoutAfterAcceptance(boolean driverBlocked) {
    delayTasks(_ -> true, 1000);
    submitWideJob();
    waitForAcceptance();
    if (driverBlocked) {
      SimulatedWorker host = getDriverHost();
      host.killProcess();
      cluster.restartWorker(host);
    }
    blockJob(driverBlocked);
    waitUntil("the wait is reported", () -> isWaitingFor("the downloads from"));

    loop.advanceTime(2 * WAIT_TIMEOUT_MILLIS);

    assertThat(getEntry().isFinished()).isFalse();
    assertThat(isWaitingFor("the downloads from")).isTrue();
    downloads.forEach(HeapAccount.Reservation::close);
    setRefusal(null);
    assertJobSucceeds();
  }

  @Test
  void waitsForOtherAttemptsWithoutATimeout() {
    setRefusal(AttemptStatus.WORKER_BUSY);
    submitWideJob();

    loop.advanceTime(2 * WAIT_TIMEOUT_MILLIS);

    assertThat(isWaitingFor("other tasks with many columns")).isTrue();
    setRefusal(null);
    assertJobSucceeds();
  }

  private void submitBlockedJob(boolean driverBlocked) {
    blockJob(driverBlocked);
    submitWideJob();
    waitUntil("the wait is reported", () -> isWaitingFor("the downloads from"));
  }

  private void blockJob(boolean driverBlocked) {
    if (driverBlocked) {
      for (SimulatedWorker worker : cluster.getWorkers()) {
        HeapAccount account = new HeapAccount(2 << 20);
        downloads.add(account.tryReserve(HeapUse.DOWNLOAD_BUFFERS, Long.MAX_VALUE));
        worker.driverHeap = new DriverHeap(account);
      }
    } else {
      setRefusal(AttemptStatus.BLOCKED_BY_DOWNLOADS);
    }
  }

  private void submitWideJob() {
    cluster.layoutBytes = 100_000;
    submitJob(new JobShape(1, 8, 2, 20, false, 8), 1_000_000, 1);
  }

  private void setRefusal(Reason refusal) {
    cluster.getWorkers().forEach(worker -> worker.executor.refusal = refusal);
  }

  private boolean isWaitingFor(String subject) {
    return cluster.getWorkers().stream()
        .flatMap(worker -> worker.drivers.values().stream())
        .anyMatch(driver -> String.valueOf(driver.getProgress().waitingFor()).contains(subject));
  }
}
