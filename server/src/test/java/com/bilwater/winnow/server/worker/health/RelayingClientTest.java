package com.bilwater.winnow.server.worker.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.Body;
import com.bilwater.winnow.protocol.transport.BodyReader;
import com.bilwater.winnow.protocol.transport.Reply;
import com.bilwater.winnow.protocol.transport.RequestHandler;
import com.bilwater.winnow.protocol.transport.Response;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.server.node.ResourceStack;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RelayingClientTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(600);
  private static final TransportOptions OPTIONS = TransportOptions.createDefault(false);

  private final ResourceStack resources = new ResourceStack();
  private final AtomicInteger forwardCount = new AtomicInteger();
  private final Semaphore droppedRequests = new Semaphore(0);
  private final CountDownLatch testEnded = new CountDownLatch(1);
  private volatile boolean directPathBroken;
  private ClusterCredentials credentials;
  private RpcServer<Message> target;
  private String targetAddress;
  private String relayAddress;
  private RelayingClient client;

  @BeforeEach
  void startNodes(@TempDir Path directory) throws IOException {
    credentials = ClusterCredentials.generateWithCertificates(directory, List.of());
    client = createClient();
    target = startServer(this::echoRequest);
    targetAddress = "127.0.0.1:" + target.getPort();
    RelayingClient relay = createClient();
    RpcServer<Message> relayServer =
        startServer(
            (request, body) -> {
              forwardCount.incrementAndGet();
              return relay.forwardRequest((Message.Forward) request, body);
            });
    relayAddress = "127.0.0.1:" + relayServer.getPort();
  }

  @AfterEach
  void stopNodes() {
    testEnded.countDown();
    resources.close();
  }

  @Test
  void passesBothBodiesThroughTheRelay() throws IOException {
    byte[] bytes = new byte[300_001];
    new Random(1).nextBytes(bytes);
    client.setRelays(Map.of(targetAddress, relayAddress));

    try (Response<Message> response =
        client.exchange(
            targetAddress, new Message.Probe(7), Body.of(ByteBuffer.wrap(bytes)), TIMEOUT)) {
      ByteBuffer received = ByteBuffer.allocate((int) response.getRemainingBytes());
      response.readFully(received);
      assertThat(response.getMessage()).isEqualTo(new Message.Probe(7));
      assertThat(received.array()).isEqualTo(bytes);
    }
    assertThat(forwardCount).hasValue(1);

    client.setRelays(Map.of());
    assertThat(client.call(targetAddress, new Message.Ack(), TIMEOUT)).isEqualTo(new Message.Ack());
    assertThat(forwardCount).hasValue(1);
  }

  @Test
  void repeatsWaitingCallsOnceThePathHasARelay() throws Exception {
    directPathBroken = true;
    Message request = new Message.Probe(1);
    List<Callable<Message>> calls =
        List.of(
            () -> client.call(targetAddress, request, TIMEOUT),
            () -> client.callAsync(targetAddress, request, TIMEOUT).get(),
            () -> {
              try (Response<Message> response =
                  client.exchange(targetAddress, request, Body.EMPTY, TIMEOUT)) {
                return response.getMessage();
              }
            });
    List<FutureTask<Message>> replies = calls.stream().map(FutureTask::new).toList();
    replies.forEach(Thread::startVirtualThread);
    droppedRequests.acquire(calls.size());

    directPathBroken = false;
    client.setRelays(Map.of(targetAddress, relayAddress));

    for (FutureTask<Message> reply : replies) {
      assertThat(reply.get()).isEqualTo(request);
    }
    assertThat(forwardCount).hasValue(calls.size());
  }

  @Test
  void reportsAStoppedTargetAsAConnectionFailure() {
    client.setRelays(Map.of(targetAddress, relayAddress));
    target.close();

    assertThatThrownBy(() -> client.call(targetAddress, new Message.Ack(), TIMEOUT))
        .hasFieldOrPropertyWithValue("connectionFailure", true);
    assertThatThrownBy(client.callAsync(targetAddress, new Message.Ack(), TIMEOUT)::get)
        .cause()
        .hasFieldOrPropertyWithValue("connectionFailure", true);
  }

  private Reply<Message> echoRequest(Message request, BodyReader body) throws Exception {
    if (directPathBroken) {
      droppedRequests.release();
      testEnded.await();
    }
    ByteBuffer bytes = ByteBuffer.allocate((int) body.getRemainingBytes());
    body.readFully(bytes);
    return new Reply<>(request, Body.of(bytes.flip()));
  }

  private RelayingClient createClient() {
    return resources.add(new RelayingClient(RpcClient.create(Message.class, credentials, OPTIONS)));
  }

  private RpcServer<Message> startServer(RequestHandler<Message> handler) throws IOException {
    RpcServer<Message> server =
        resources.add(RpcServer.bind("127.0.0.1:0", Message.class, credentials, OPTIONS));
    server.start(handler);
    return server;
  }
}
