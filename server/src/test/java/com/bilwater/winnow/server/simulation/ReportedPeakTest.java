package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.Message;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker admits blocks in the place of files whose deletion the driver has not seen yet. */
class ReportedPeakTest extends ScriptedScenario {
  private static final int REPLY_DELAY_MILLIS = 400;

  @ParameterizedTest
  @CsvSource({"4, 200", "16, 0"})
  void omitsDeletedFilesWhoseConfirmationIsLate(int taskCount, long taskMillis) {
    startCluster(12, 1, LARGE_DISK_BYTES);
    cluster.network.delayRule =
        (_, _, message) -> message instanceof Message.Ack ? REPLY_DELAY_MILLIS : 0;
    delayTasks(_ -> true, taskMillis);
    submitJob(new JobShape(3, taskCount, taskCount, 100, false, 8), 300_000, 0.9);

    assertJobSucceeds();
    assertThat(getEntry().execution().counters().peakHeldRecords())
        .isBetween(job.capRecords / 2, job.capRecords);
  }
}
