package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import org.junit.jupiter.api.Test;

/** How a driver reacts to a catalog that has little room. */
class FullCatalogTest extends ScriptedScenario {
  private void submitJob(long maxCatalogBytes) {
    startCluster(4, 1, LARGE_DISK_BYTES);
    cluster.coordinator.killProcess();
    cluster.coordinator = new SimulatedLeader(cluster, maxCatalogBytes);
    delayTasks(_ -> true, 200);
    submitJob(new JobShape(20, 1, 1, 100, false, 8), 10_000, 1);
  }

  @Test
  void refusesAJobWhoseAcceptanceDoesNotFit() {
    submitJob(10_000);
    job.allowedRefusals.add(ErrorCode.INPUT_LIMIT_EXCEEDED);

    waitUntil("the job ends", () -> cluster.catalog.getLastJobId() > 0 && getEntry().isFinished());

    assertThat(getEntry().getState()).isEqualTo(JobState.REFUSED);
    assertThat(getEntry().getReason().code()).isEqualTo(ErrorCode.INPUT_LIMIT_EXCEEDED);
    assertThat(getEntry().driver().epoch()).isEqualTo(1);
  }

  @Test
  void storesManifestsInBlocksOnceInlineOnesFillTheirShare() {
    submitJob(20_000);

    assertJobSucceeds();

    assertThat(
            getMessages(CatalogMessage.CommitBatch.class)
                .flatMap(batch -> batch.requests().stream())
                .filter(CatalogMessage.CommitRound.class::isInstance)
                .map(request -> ((CatalogMessage.CommitRound) request).manifest()))
        .hasAtLeastOneElementOfType(ManifestPointer.Inline.class)
        .last()
        .isInstanceOf(ManifestPointer.Stored.class);
  }
}
