package com.bilwater.winnow.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.DelegatingRpcClient;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Calls a worker over a direct path with faults, with a real coordinator as the relay. */
@Timeout(120)
class RoutingWorkerClientTest {
  private static final Message ACK = new Message.Ack();

  private final AtomicInteger lostCallCount = new AtomicInteger();
  private volatile TransportException.Kind directFailure;
  private CoordinatorCluster cluster;
  private RoutingWorkerClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new CoordinatorCluster(directory, 1, false);
    List<String> followers = List.of(cluster.nodes.get(0).getNodeAddress());
    client = new RoutingWorkerClient(new FaultyClient());
    client.setFollowerSource(() -> followers);
  }

  @AfterEach
  void stopCluster() {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMEOUT", "CONNECTION_REFUSED"})
  void repeatsTheFirstLostCallThroughAFollower(TransportException.Kind failure) throws Exception {
    directFailure = failure;

    assertThat(callWorker()).isEqualTo(ACK);
    assertThat(lostCallCount.getAndSet(0)).isPositive();
  }

  @Test
  void returnsToTheDirectRouteWhenTheFollowerStops() throws Exception {
    directFailure = TransportException.Kind.CONNECTION_REFUSED;
    assertThat(callWorker()).isEqualTo(ACK);
    directFailure = null;
    cluster.stopNodes();

    assertThat(callWorker()).isEqualTo(ACK);
  }

  @Test
  void reportsARefusedConnectionIfNoRouteExists() {
    directFailure = TransportException.Kind.CONNECTION_REFUSED;
    cluster.stopNodes();

    assertThatThrownBy(this::callWorker).hasFieldOrPropertyWithValue("kind", directFailure);
  }

  private Message callWorker() throws TransportException {
    return client.call(cluster.workerAddress, ACK, Duration.ofSeconds(30));
  }

  private final class FaultyClient extends DelegatingRpcClient<Message> {
    FaultyClient() {
      super(
          RpcClient.create(
              Message.class, cluster.credentials, TransportOptions.createDefault(false)));
    }

    @Override
    public CompletableFuture<Message> callAsync(String address, Message request, Duration timeout) {
      TransportException.Kind kind = directFailure;
      if (kind == null || !address.equals(cluster.workerAddress)) {
        // The host's load must not fail a probe.
        return client.callAsync(address, extendTimeout(request), CoordinatorCluster.TIMEOUT);
      }
      lostCallCount.incrementAndGet();
      CompletableFuture<Message> reply = new CompletableFuture<>();
      CompletableFuture.delayedExecutor(
              kind == TransportException.Kind.TIMEOUT ? timeout.toMillis() : 0,
              TimeUnit.MILLISECONDS)
          .execute(() -> reply.completeExceptionally(new TransportException(kind, address)));
      return reply;
    }

    @Override
    public Message call(String address, Message request, Duration timeout) {
      throw new UnsupportedOperationException("The leader's calls do not block");
    }

    private static Message extendTimeout(Message request) {
      return request instanceof Message.Forward forward
          ? new Message.Forward(
              forward.address(), forward.request(), CoordinatorCluster.TIMEOUT.toMillis())
          : request;
    }
  }
}
