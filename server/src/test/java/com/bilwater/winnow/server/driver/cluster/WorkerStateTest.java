package com.bilwater.winnow.server.driver.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerStateTest {
  @Test
  void aMoveTransfersOnlyTheChargesOfTheWorker() {
    WorkerState worker =
        WorkerFixtures.createWorker(CoordinatorFixtures.createRegistration("a", 1, "a:1").worker());
    MachineLedger source = worker.getMachine();
    source.addStoredRecords(1000);
    worker.addStoredRecords(1);
    worker.addReservedRecords(2);
    worker.addBufferedRecords(4);
    worker.addRawBytes(8);
    worker.addUncountedChunks(1);

    MachineLedger target = new MachineLedger(new SpareWorkerCounter(List.of()));
    worker.moveToMachine(target);
    assertThat(listCharges(source)).containsExactly(1000L, 0L, 0L);
    assertThat(source.areStoredRecordsKnown()).isTrue();
    assertThat(listCharges(target)).containsExactly(3L, 4L, 8L);
    assertThat(target.areStoredRecordsKnown()).isFalse();

    worker.addReservedRecords(-2);
    assertThat(target.getChargedRecords()).isEqualTo(1);
  }

  private static List<Long> listCharges(MachineLedger machine) {
    return List.of(
        machine.getChargedRecords(), machine.getBufferedRecords(), machine.getRawBytes());
  }
}
