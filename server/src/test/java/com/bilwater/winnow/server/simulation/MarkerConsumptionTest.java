package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A job consumes its markers when it lists them, because its driver may log nothing else. */
class MarkerConsumptionTest extends ScriptedScenario {
  private static final JobShape SHAPE = new JobShape(2, 8, 4, 30, false, 8);

  @ParameterizedTest
  @EnumSource(names = {"SHARED", "WORKERS"})
  void laterBatchWaitsAfterAJobIsCancelledWithoutItsDriver(SimulatedInput.Location location) {
    startCluster(4, 1, LARGE_DISK_BYTES);
    cluster.attemptDelayMillis =
        attempt -> attempt.work() instanceof TaskWork.ListInput ? 0 : 60_000;
    job = cluster.submitJob(SHAPE, createInput(location), 1, 0);
    loop.advanceTime(2000);
    assertThat(getMessages(CatalogMessage.DriverRequest.class))
        .hasOnlyElementsOfType(CatalogMessage.ConsumeMarkers.class);
    SimulatedWorker host = getDriverHost();
    host.killProcess();
    var _ =
        cluster.checker.applyRecord(
            new CatalogRecord.EndJob(getEntry().id(), new Reason(ErrorCode.CANCELLED, "Cancelled")),
            new LogTime(loop.getTimeMillis(), cluster.catalog.getClusterMillis()));
    assertThat(getEntry().getState()).isEqualTo(JobState.CANCELLED);
    cluster.restartWorker(host);
    cluster.attemptDelayMillis = _ -> 0;

    SimulatedInput input = createInput(location);
    input.inputWait = Duration.ofHours(1);
    job = cluster.submitJob(SHAPE, input, 1, 0);
    loop.advanceTime(60_000);
    assertThat(getEntry().isWaitingForInput()).isTrue();
  }

  private SimulatedInput createInput(SimulatedInput.Location location) {
    var input = new SimulatedInput(cluster, location, 1000, 1);
    input.setHolders(cluster.addresses);
    return input;
  }
}
