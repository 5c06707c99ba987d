package com.bilwater.winnow.server.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.protocol.message.DriverMessage;
import org.junit.jupiter.api.Test;

/** A host whose queue is full drops notifications, and has its driver poll those attempts. */
class DroppedNotificationTest extends ScriptedScenario {
  private static final int ROUND_COUNT = 6;
  private static final long KEEPALIVE_MILLIS = 1000;

  @Test
  void pollsAttemptBeforeItsKeepalive() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    cluster.network.interceptor =
        (_, target, message) -> {
          if (!(message instanceof DriverMessage.AttemptFinished finished)) {
            return message;
          }
          HostedDriver driver = cluster.getWorker(target).drivers.get(finished.lease());
          if (driver != null) {
            driver.pollAttempt(finished.status().attemptId());
          }
          // Replaces the notification with a request that changes no state.
          return new DriverMessage.ListUploads(finished.lease(), false);
        };
    long startMillis = loop.getTimeMillis();
    submitJob(new JobShape(ROUND_COUNT, 8, 4, 30, false, 8), 100_000, 1);
    waitUntil("the job has finished", () -> job.input.accepted && getEntry().isFinished());

    long simulatedMillis = loop.getTimeMillis() - startMillis;
    assertTrue(simulatedMillis < ROUND_COUNT * KEEPALIVE_MILLIS, simulatedMillis + " ms");
    assertJobSucceeds();
  }
}
