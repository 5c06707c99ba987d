package com.bilwater.winnow.server.worker.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ProbePlan;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.FrameHandler;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.runtime.NodeCounter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class TransferProbeTest {
  private static final int BYTE_COUNT = ProbePlan.LARGE_TRANSFER_BYTES;

  @Test
  void succeedsOnlyAfterAllBytesHaveArrived() throws Exception {
    ClusterCredentials credentials = ClusterCredentials.generateInMemory();
    TransportOptions options = TransportOptions.createDefault(false);
    try (RpcClient<Message> client = RpcClient.create(Message.class, credentials, options)) {
      String address;
      try (RpcServer<Message> server =
          RpcServer.bind("127.0.0.1:0", Message.class, credentials, options)) {
        address = "127.0.0.1:" + server.getPort();
        server.start(
            request -> request,
            new FrameHandler<>() {
              @Override
              public StreamHandler<Message> acceptStream(
                  Message request, MessageStream<Message> stream) {
                return TransferProbe.acceptStream((Message.Probe) request, stream);
              }
            });
        long earlierBytes = NodeCounter.TRANSPORT_RECEIVED_BYTES.getTotal();

        assertThat(TransferProbe.fetchBytes(client, address, BYTE_COUNT).get()).isTrue();
        assertThat(NodeCounter.TRANSPORT_RECEIVED_BYTES.getTotal() - earlierBytes)
            .isGreaterThan(BYTE_COUNT);
      }

      assertThat(TransferProbe.fetchBytes(client, address, BYTE_COUNT).get()).isFalse();
    }
  }
}
