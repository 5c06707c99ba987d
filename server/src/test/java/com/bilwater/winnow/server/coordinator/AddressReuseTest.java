package com.bilwater.winnow.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.server.worker.EmbeddedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real worker listens on the address that an absent worker has registered. */
class AddressReuseTest {
  @Test
  void anotherProcessAtTheAddressDoesNotAnswerForAWorker(@TempDir Path directory) throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false);
        var workers =
            EmbeddedCluster.start(
                directory,
                directory.resolve("credentials"),
                false,
                CoordinatorFixtures.ALGORITHMS);
        RpcClient<Message> client =
            RpcClient.create(
                Message.class, cluster.credentials, TransportOptions.createDefault(false))) {
      WorkerInfo occupant = workers.getWorkers().getFirst();
      var absent = CoordinatorFixtures.createRegistration("absent", 1, occupant.address());
      cluster.sendAcknowledged(absent);

      // The worker timeout is an hour, so only the probe can declare it down.
      cluster.waitForResponse(0, "GET", "/v1/cluster", "\"DOWN\"");

      Message listing = new BlockMessage.ListBlocks(new JobLease(1, 1));
      assertThat(
              client.call(
                  occupant.address(),
                  Message.ForProcess.wrapRequest(absent.worker(), listing),
                  CoordinatorCluster.TIMEOUT))
          .isEqualTo(new Message.Unreachable(false));
      assertThat(
              client.call(
                  occupant.address(),
                  Message.ForProcess.wrapRequest(occupant, listing),
                  CoordinatorCluster.TIMEOUT))
          .isInstanceOf(BlockMessage.BlockList.class);
    }
  }
}
