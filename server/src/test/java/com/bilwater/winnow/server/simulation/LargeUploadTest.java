package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.DriverMessage;
import org.junit.jupiter.api.Test;

/** The size that a client offers does not determine the driver's heap. */
class LargeUploadTest extends ScriptedScenario {
  private void submitUpload(long byteCount, long diskBytes) {
    startCluster(4, 1, diskBytes);
    var input = new SimulatedInput(cluster, SimulatedInput.Location.CLIENT, byteCount / 8, 1, 8);
    job = cluster.submitJob(new JobShape(1, 1, 1, 100, false, 8), input, 1, 0);
  }

  private void assertRefused(ErrorCode expectedCode) {
    job.allowedRefusals.add(expectedCode);
    waitUntil("the job ends", () -> cluster.catalog.getLastJobId() > 0 && getEntry().isFinished());
    assertThat(getEntry().getReason().code()).isEqualTo(expectedCode);
  }

  @Test
  void refusesAnOfferBeyondTheDisksBeforeDividingIt() {
    submitUpload(1L << 62, LARGE_DISK_BYTES);
    assertRefused(ErrorCode.INSUFFICIENT_DISK);
  }

  @Test
  void refusesAnOfferThatNeedsTooManyOfTheLargestChunks() {
    submitUpload(1L << 44, 1L << 48);
    assertRefused(ErrorCode.INPUT_LIMIT_EXCEEDED);
  }

  @Test
  void enlargesTheChunksOfALargeUpload() {
    submitUpload(1L << 38, LARGE_DISK_BYTES);

    waitUntil(
        "the driver has listed its chunks",
        () ->
            getMessages(DriverMessage.PendingUploads.class)
                .anyMatch(pending -> !pending.chunks().isEmpty()));

    assertThat(
            getMessages(DriverMessage.PendingUploads.class).flatMap(list -> list.chunks().stream()))
        .allMatch(chunk -> chunk.length() == 32 << 20);
  }
}
