package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.TaskWork;
import org.junit.jupiter.api.Test;

/** A driver retries an input that does not respond, and reports the wait. */
class HungMountTest extends ScriptedScenario {
  @Test
  void reportsTheWaitAndContinuesOnceOneWorkerResponds() {
    submitHungInput(SimulatedInput.Location.SHARED);
    loop.advanceTime(60_000);

    assertThat(getDriverHost().drivers.get(getEntry().getLease()).getProgress().waitingFor())
        .contains("does not respond");
    job.input.hungAddresses.remove(cluster.addresses.getLast());
    assertJobSucceeds();
  }

  @Test
  void refusesTheJobAfterTheWaitTimeout() {
    submitHungInput(SimulatedInput.Location.SHARED);
    job.allowedRefusals.add(ErrorCode.INPUT_UNRESPONSIVE);
    loop.advanceTime(HostedDriver.SETTINGS.waitTimeoutMillis() + 10_000);

    assertThat(getEntry().getReason().code()).isEqualTo(ErrorCode.INPUT_UNRESPONSIVE);
  }

  @Test
  void uploadsOfferedFilesThatTheWorkersCannotList() {
    submitHungInput(SimulatedInput.Location.CLIENT);

    assertJobSucceeds();
    assertThat(findWorkers(TaskWork.ListInput.class)).isNotEmpty();
  }

  private void submitHungInput(SimulatedInput.Location location) {
    startCluster(4, 1, LARGE_DISK_BYTES);
    SimulatedInput input = new SimulatedInput(cluster, location, 1_000_000, 4, 8);
    input.hungAddresses.addAll(cluster.addresses);
    job = cluster.submitJob(new JobShape(1, 4, 1, 20, false, 8), input, 1, 0);
  }
}
