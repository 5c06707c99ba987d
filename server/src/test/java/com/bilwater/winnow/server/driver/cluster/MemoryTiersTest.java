package com.bilwater.winnow.server.driver.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryTiersTest {
  private final List<WorkerInfo> workers = new ArrayList<>();

  @Test
  void offersTheLargeWorkersAloneAfterAllWorkers() {
    addWorkers(3, 2000, WorkerInfo.State.UP);
    addWorkers(4, 100, WorkerInfo.State.UP);
    assertEquals(
        List.of(new ClusterLimits(7, 7, 7, 100, 100, 1), new ClusterLimits(3, 7, 3, 2000, 2000, 1)),
        MemoryTiers.listLimits(workers, Long.MAX_VALUE, 1));
    assertEquals(
        List.of(new ClusterLimits(7, 7, 7, 50, 50, 1)), MemoryTiers.listLimits(workers, 50, 1));
  }

  @Test
  void ignoresTheMemoryOfStoppedSmallWorkersAndOfAFewRunningOnes() {
    addWorkers(9, 2000, WorkerInfo.State.UP);
    addWorkers(1, 200, WorkerInfo.State.UP);
    addWorkers(20, 100, WorkerInfo.State.DOWN);
    assertEquals(
        List.of(new ClusterLimits(9, 30, 9, 2000, 2000, 1)),
        MemoryTiers.listLimits(workers, Long.MAX_VALUE, 1));
  }

  @Test
  void offersALargeWorkerThatIsDownLast() {
    addWorkers(2, 100, WorkerInfo.State.UP);
    addWorkers(1, 2000, WorkerInfo.State.DOWN);
    assertEquals(
        List.of(100L, 2000L),
        MemoryTiers.listLimits(workers, Long.MAX_VALUE, 1).stream()
            .map(ClusterLimits::taskMemoryBytes)
            .toList());
  }

  private void addWorkers(int count, long taskMemoryBytes, WorkerInfo.State state) {
    for (int index = 0; index < count; index++) {
      String id = "worker-" + workers.size();
      workers.add(new WorkerInfo(id, 1, id, id, id, "", 1, taskMemoryBytes, 1, state));
    }
  }
}
