package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.policy.ClusterView;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;

/** Creates workers without a {@link WorkerTable}. */
public final class WorkerFixtures {
  private WorkerFixtures() {}

  public static WorkerState createWorker(WorkerInfo info) {
    return new WorkerState(
        0, info, new MachineLedger(new SpareWorkerCounter(List.of())), DiskView.Fault.NONE, true);
  }

  public static void updateMembership(WorkerState worker, WorkerInfo info) {
    worker.updateMembership(info);
  }

  /** Returns the context of a driver that sees {@code view} and sends nothing. */
  static DriverContext createContext(ClusterView view) {
    DriverEnvironment environment =
        (DriverEnvironment)
            Proxy.newProxyInstance(
                DriverEnvironment.class.getClassLoader(),
                new Class<?>[] {DriverEnvironment.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "getClusterView" -> view;
                      case "getHost" -> view.workers().get("w0");
                      case "getTimeMillis" -> 0L;
                      default -> throw new AssertionError("Unexpected call of " + method);
                    });
    JobAssignment assignment =
        new JobAssignment(
            new JobLease(1, 1),
            null,
            1,
            1,
            null,
            List.of(),
            JobCounters.ZERO,
            Map.of(),
            null,
            List.of(),
            0);
    return new DriverContext(assignment, environment, DriverSettings.DEFAULTS, () -> {});
  }
}
