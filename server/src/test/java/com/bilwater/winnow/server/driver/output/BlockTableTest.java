package com.bilwater.winnow.server.driver.output;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.DriverEnvironment;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import com.bilwater.winnow.server.driver.cluster.WorkerFixtures;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BlockTableTest {
  @Test
  void ignoresAMissingReplicaReportedByARequestThatPrecedesTheReplica() {
    DriverContext context = createContext();
    BlockTable blocks = new BlockTable(context);
    Block block = blocks.registerBlock(new BlockInfo(1, 1, 8, true));
    WorkerInfo info = new WorkerInfo("a", 1, "a:1", "", "a", "", 1, 1, 1, WorkerInfo.State.UP);
    WorkerState worker = WorkerFixtures.createWorker(info);
    List<ReplicaFailure> failures = List.of(new ReplicaFailure(1, info.address(), true));
    long earlierRequestId = context.createId();
    Replica replica = blocks.addReplica(block, worker, Replica.State.PRESENT);

    blocks.applyReplicaFailures(failures, earlierRequestId);
    assertThat(replica.state).isEqualTo(Replica.State.PRESENT);

    blocks.applyReplicaFailures(failures, context.createId());
    assertThat(replica.state).isEqualTo(Replica.State.DELETING);
  }

  private static DriverContext createContext() {
    DriverEnvironment environment =
        (DriverEnvironment)
            Proxy.newProxyInstance(
                DriverEnvironment.class.getClassLoader(),
                new Class<?>[] {DriverEnvironment.class},
                (_, method, _) -> {
                  assertThat(method.getName()).isEqualTo("getTimeMillis");
                  return 0L;
                });
    JobAssignment assignment =
        new JobAssignment(
            new JobLease(1, 1), null, 1, 1, null, List.of(), JobCounters.ZERO, Map.of(), null);
    return new DriverContext(assignment, environment, DriverSettings.DEFAULTS, () -> {});
  }
}
