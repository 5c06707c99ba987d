package com.bilwater.winnow.server.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeoutsTest {
  @Test
  void ordersTheTimeoutsOfDifferentNodes() {
    assertThat(
            List.of(
                Timeouts.MAX_REPORT_INTERVAL_MILLIS,
                2 * Timeouts.ATTEMPT_KEEPALIVE_MILLIS,
                Timeouts.ORPHANED_ATTEMPT_MILLIS,
                Timeouts.LOST_ATTEMPT_MILLIS,
                Timeouts.ATTEMPT_STATUS_MILLIS))
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(
            List.of(
                Timeouts.REJECTION_RETRY_MILLIS,
                Timeouts.REGISTRATION_GRACE_MILLIS,
                Timeouts.LOSS_EVIDENCE_MILLIS))
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(Timeouts.IDLE_REPORT_MILLIS).isLessThanOrEqualTo(Timeouts.FAILOVER_GRACE_MILLIS);
  }

  @Test
  void triesTheCheaperRemedyFirst() {
    assertThat(
            List.of(
                Timeouts.LOGGED_COUNT_MILLIS,
                Timeouts.RELAXED_PLACEMENT_MILLIS,
                Timeouts.STALL_MILLIS,
                Timeouts.THIRD_REPLICA_MILLIS,
                Timeouts.SINGLE_ZONE_MILLIS,
                Timeouts.ISOLATED_DRIVER_MILLIS,
                Timeouts.EVICTION_MILLIS,
                Timeouts.RESTART_MILLIS))
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(
            List.of(
                Timeouts.READ_FAILOVER_MILLIS,
                Timeouts.READ_MILLIS,
                Timeouts.getOverdueMillis(60_000),
                Timeouts.LAST_READ_MILLIS,
                Timeouts.ATTEMPT_UPDATE_MILLIS,
                Timeouts.STORE_MILLIS,
                Timeouts.COPY_REPORT_MILLIS))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void makesAWorkerLateAfterItsHeartbeatIsDueAndBeforeItIsDown() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 10_000; index++) {
      var timeouts =
          new Timeouts(
              1L << random.nextInt(20),
              random.nextInt(1 << random.nextInt(15)),
              random.nextInt(1 << random.nextInt(10)),
              random.nextLong(1L << random.nextInt(16)));
      boolean driverHost = random.nextBoolean();
      int intervalMillis = timeouts.getHeartbeatIntervalMillis(driverHost);
      long gapMillis = (Timeouts.canSkipHeartbeat(intervalMillis) ? 2L : 1L) * intervalMillis;

      assertThat(timeouts.getMaxHeartbeatGapMillis(driverHost))
          .as("%s", timeouts)
          .isGreaterThanOrEqualTo(gapMillis)
          .isLessThan(timeouts.getLatenessMillis(driverHost))
          .isLessThan(timeouts.getStallMillis(driverHost));
      assertThat(timeouts.getLatenessMillis(driverHost))
          .as("%s", timeouts)
          .isLessThan(timeouts.getDownMillis(true, false))
          .isLessThan(timeouts.getLostWorkerMillis());
      assertThat(timeouts.getDriverSilenceMillis(1))
          .isLessThanOrEqualTo(timeouts.getDownMillis(true, false));
    }
  }

  @ParameterizedTest
  @CsvSource({"16, 500, 10000", "200, 700, 10000", "1000, 2300, 15000", "2000, 5300, 30000"})
  void hasTheDocumentedTimeoutsWithoutOverload(
      int workerCount, long latenessMillis, long downMillis) {
    Timeouts timeouts = new Timeouts(10_000, workerCount, 1, 30);

    assertThat(timeouts.getLatenessMillis(false)).isEqualTo(latenessMillis);
    assertThat(timeouts.getDownMillis(true, false)).isEqualTo(downMillis);
    assertThat(timeouts.getProbeMillis()).isEqualTo(1_000);
    assertThat(timeouts.getLatenessMillis(true)).isEqualTo(Math.min(latenessMillis, 2_300));
  }
}
