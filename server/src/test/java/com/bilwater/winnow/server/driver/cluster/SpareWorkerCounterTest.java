package com.bilwater.winnow.server.driver.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.policy.WorkerHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SpareWorkerCounterTest {
  @Test
  void equalsAFullScanAfterEveryChange() {
    SplittableRandom random = new SplittableRandom(1);
    List<WorkerState> workers = new ArrayList<>();
    SpareWorkerCounter counter = new SpareWorkerCounter(workers);
    WorkerInfo info = new WorkerInfo("", 1, "", "", "", "", 1, 1, 1, WorkerInfo.State.UP);
    for (int index = 0; index < 12; index++) {
      MachineLedger machine =
          index % 3 == 1 ? workers.getLast().getMachine() : new MachineLedger(counter);
      workers.add(new WorkerState(index, info, machine, DiskView.Fault.NONE, true));
    }

    for (int step = 0; step < 2000; step++) {
      WorkerState changed = workers.get(random.nextInt(workers.size()));
      long recordCount = random.nextInt(10) - changed.getMachine().getChargedRecords();
      if (step % 20 == 0) {
        changed.assessHealth(
            random.nextBoolean() ? WorkerHealth.OVERDUE : WorkerHealth.HEALTHY, false, 0, 0);
        counter.invalidateCount();
      } else if (random.nextBoolean()) {
        changed.getMachine().addStoredRecords(recordCount);
      } else {
        changed.getMachine().addReservedRecords(recordCount);
      }
      long maxRecords = step / 250;
      assertThat(workers)
          .filteredOn(
              worker -> worker.isUsable() && worker.getMachine().getChargedRecords() <= maxRecords)
          .hasSize(counter.countWorkers(maxRecords));
    }
  }
}
