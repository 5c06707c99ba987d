package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.List;

/** Creates workers without a {@link WorkerTable}. */
public final class WorkerFixtures {
  private WorkerFixtures() {}

  public static WorkerState createWorker(WorkerInfo info) {
    return new WorkerState(
        0, info, new MachineLedger(new SpareWorkerCounter(List.of())), DiskView.Fault.NONE, true);
  }
}
