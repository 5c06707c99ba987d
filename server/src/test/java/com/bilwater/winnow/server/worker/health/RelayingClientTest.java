package com.bilwater.winnow.server.worker.health;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.FrameHandler;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RequestHandler;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.server.node.CallFailures;
import com.bilwater.winnow.server.node.ResourceStack;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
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
  private static final byte[] PAGE = "page".repeat(50_000).getBytes(UTF_8);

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
    target = startServer(this::echoRequest, new PageSource());
    targetAddress = "127.0.0.1:" + target.getPort();
    RelayingClient relay = createClient();
    FrameForwarder forwarder = new FrameForwarder(relay);
    RpcServer<Message> relayServer =
        startServer(
            this::echoRequest,
            new FrameHandler<>() {
              @Override
              public Message unwrapRequest(Message request) {
                forwardCount.incrementAndGet();
                return request;
              }

              @Override
              public boolean handleMessage(Message message, int encodedBytes) {
                return forwarder.handleMessage(message, encodedBytes);
              }

              @Override
              public CompletableFuture<Message> startCall(Message request) {
                return forwarder.startCall(request);
              }

              @Override
              public StreamHandler<Message> acceptStream(
                  Message request, MessageStream<Message> stream) {
                return forwarder.acceptStream(request, stream);
              }
            });
    relayAddress = "127.0.0.1:" + relayServer.getPort();
  }

  @AfterEach
  void stopNodes() {
    testEnded.countDown();
    resources.close();
  }

  @Test
  void passesALargeRequestAndReplyThroughTheRelay() throws IOException {
    byte[] bytes = new byte[300_001];
    new Random(1).nextBytes(bytes);
    client.setRelays(Map.of(targetAddress, relayAddress));

    assertThat(client.call(targetAddress, new BlockMessage.RawBlock(bytes), TIMEOUT))
        .isInstanceOfSatisfying(
            BlockMessage.RawBlock.class, reply -> assertThat(reply.bytes()).isEqualTo(bytes));
    assertThat(forwardCount).hasValue(1);

    client.setRelays(Map.of());
    assertThat(client.call(targetAddress, new Message.Ack(), TIMEOUT)).isEqualTo(new Message.Ack());
    assertThat(forwardCount).hasValue(1);
  }

  @Test
  void reportsAnExitOnlyForTheClosedPortOfTheTarget() {
    target.close();
    assertThat(callStrictly(targetAddress)).isEqualTo(new Message.Unreachable(false));

    client.setRelays(Map.of(relayAddress, targetAddress));
    assertThat(callStrictly(relayAddress)).isEqualTo(new Message.Unreachable(true));
  }

  private Message callStrictly(String address) {
    return client
        .callAsync(address, new Message.Ack(), TIMEOUT)
        .exceptionally(CallFailures::convertFailureStrictly)
        .join();
  }

  @Test
  void repeatsWaitingCallsOnceThePathHasARelay() throws Exception {
    directPathBroken = true;
    Message request = new Message.Probe(1);
    List<Callable<Message>> calls =
        List.of(
            () -> client.call(targetAddress, request, TIMEOUT),
            () -> client.callAsync(targetAddress, request, TIMEOUT).get());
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

  @Test
  void forwardsOneWayMessages() throws InterruptedException {
    directPathBroken = true;
    client.setRelays(Map.of(targetAddress, relayAddress));

    client.sendMessage(targetAddress, new Message.Ack());

    droppedRequests.acquire();
    assertThat(forwardCount).hasValue(1);
  }

  /** The stream is larger than the relay's memory. */
  @Test
  void forwardsStreamsAndTheirResets() throws Exception {
    client.setRelays(Map.of(targetAddress, relayAddress));
    assertThat(readPages(40).get()).isEqualTo(new Message.Probe(40));
    assertThat(forwardCount).hasValue(1);

    target.close();

    assertThat(readPages(1).get())
        .isInstanceOfSatisfying(
            Message.Failure.class,
            failure ->
                assertThat(failure.reason().code()).isEqualTo(ErrorCode.CLUSTER_UNAVAILABLE));
  }

  /** Returns the number of intact pages that have arrived before the trailer, or the reset. */
  private CompletableFuture<Message> readPages(int pageCount) {
    CompletableFuture<Message> outcome = new CompletableFuture<>();
    var _ =
        client.openStream(
            targetAddress,
            new Message.Probe(pageCount),
            StreamPriority.TASK,
            0,
            new StreamHandler<>() {
              private int intactCount;

              @Override
              public void handleOpen(MessageStream<Message> stream) {
                for (int index = 0; index < pageCount; index++) {
                  stream.grantCredit(MemorySegment.ofArray(new byte[PAGE.length]), 1);
                }
              }

              @Override
              public void handlePages(MemorySegment pages, long recordCount) {
                intactCount += pages.mismatch(MemorySegment.ofArray(PAGE)) < 0 ? 1 : 0;
              }

              @Override
              public void handleEnd(Message trailer) {
                outcome.complete(new Message.Probe(intactCount));
              }

              @Override
              public void handleReset(Reason reason) {
                outcome.complete(new Message.Failure(reason));
              }
            });
    return outcome;
  }

  /** Sends as many pages as the request names. */
  private static final class PageSource implements FrameHandler<Message> {
    @Override
    public StreamHandler<Message> acceptStream(Message request, MessageStream<Message> stream) {
      return new StreamHandler<>() {
        private int remainingCount = ((Message.Probe) request).byteCount();

        @Override
        public void handleCredit(long byteCount, long recordCount) {
          if (stream.trySendPages(MemorySegment.ofArray(PAGE), 1, () -> {})
              && --remainingCount == 0) {
            stream.endStream(new Message.Ack());
          }
        }

        @Override
        public void handleEnd(Message trailer) {}

        @Override
        public void handleReset(Reason reason) {}
      };
    }
  }

  private Message echoRequest(Message request) throws Exception {
    if (directPathBroken) {
      droppedRequests.release();
      testEnded.await();
    }
    return request;
  }

  private RelayingClient createClient() {
    return resources.add(new RelayingClient(RpcClient.create(Message.class, credentials, OPTIONS)));
  }

  private RpcServer<Message> startServer(
      RequestHandler<Message> handler, FrameHandler<Message> frameHandler) throws IOException {
    RpcServer<Message> server =
        resources.add(RpcServer.bind("127.0.0.1:0", Message.class, credentials, OPTIONS));
    server.start(handler, frameHandler);
    return server;
  }
}
