package com.bilwater.winnow.protocol.transport;

import static com.bilwater.winnow.protocol.transport.TransportFixture.TIMEOUT;
import static com.bilwater.winnow.protocol.transport.TransportFixture.assertFailure;
import static com.bilwater.winnow.protocol.transport.TransportFixture.getAddress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "tlsEnabled={0}")
@ValueSource(booleans = {false, true})
@Timeout(120)
class RpcTest {
  private static ClusterCredentials credentials;

  private final TransportFixture fixture = new TransportFixture();
  private final Semaphore blockedRequests = new Semaphore(0);
  private final CountDownLatch release = new CountDownLatch(1);
  private final TransportOptions options;
  private final RpcClient<String> client;

  RpcTest(boolean tlsEnabled) {
    options = TransportOptions.createDefault(tlsEnabled);
    client = fixture.createClient(credentials, options);
  }

  @BeforeAll
  static void generateCredentials(@TempDir Path directory) throws IOException {
    credentials = ClusterCredentials.generateWithCertificates(directory, List.of());
  }

  @AfterEach
  void closeFixture() throws Exception {
    release.countDown();
    fixture.close();
  }

  @Test
  void reusesOneConnectionForMessagesOfAnySize() throws IOException {
    RpcServer<String> server = startServer(this::echoRequest);
    for (int length : new int[] {0, 241, 242, 8191, 16_384, 65_533, 65_534, 70_000, 3_000_000}) {
      String request = "x".repeat(length);
      assertThat(client.call(getAddress(server), request, TIMEOUT)).isEqualTo(request);
    }
    assertThat(server.getConnectionCount()).isEqualTo(1);
  }

  @Test
  void neverHandlesATruncatedRequest() throws Exception {
    List<String> handledRequests = new CopyOnWriteArrayList<>();
    RpcServer<String> server =
        startServer(
            request -> {
              handledRequests.add(request);
              return request;
            });
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket proxy = new ServerSocket(0, 1, loopback);
        Socket target = new Socket(loopback, server.getPort())) {
      var _ = client.callAsync("127.0.0.1:" + proxy.getLocalPort(), "x".repeat(50_000), TIMEOUT);
      try (Socket source = proxy.accept()) {
        FutureTask<Long> replies =
            new FutureTask<>(() -> target.getInputStream().transferTo(source.getOutputStream()));
        Thread.startVirtualThread(replies);
        for (int byteCount = 0; byteCount < 5000; byteCount++) {
          target.getOutputStream().write(source.getInputStream().read());
        }
        target.shutdownOutput();
        assertThat(replies.get()).as("the server closes the connection").isPositive();
      }
    }
    assertThat(client.call(getAddress(server), "next", TIMEOUT)).isEqualTo("next");
    assertThat(handledRequests).containsExactly("next");
  }

  @Test
  void distinguishesFailures() throws IOException {
    RpcServer<String> server = startServer(this::echoRequest);
    String address = getAddress(server);
    assertFailure(Kind.REMOTE_ERROR, () -> client.call(address, "fail", TIMEOUT));
    assertFailure(Kind.TIMEOUT, () -> client.call(address, "block", Duration.ofMillis(100)));
    assertFailure(Kind.PROTOCOL_ERROR, () -> client.call(address, "x".repeat(9 << 20), TIMEOUT));
    assertThat(client.call(address, "after", TIMEOUT)).isEqualTo("after");
    server.close();
    assertFailure(Kind.CONNECTION_REFUSED, () -> client.call(address, "closed", TIMEOUT));
  }

  @Test
  void failsPendingCallWhenServerStops() throws Exception {
    RpcServer<String> server = startServer(this::echoRequest);
    CompletableFuture<String> call = client.callAsync(getAddress(server), "block", TIMEOUT);
    blockedRequests.acquire();
    server.close();
    assertThatThrownBy(call::join)
        .cause()
        .hasFieldOrPropertyWithValue("kind", Kind.CONNECTION_RESET);
  }

  @Test
  void reconnectsAfterServerRestart() throws IOException {
    RpcServer<String> server = startServer(this::echoRequest);
    client.call(getAddress(server), "first", TIMEOUT);
    server.close();
    fixture.startServer(getAddress(server), credentials, options, this::echoRequest);
    assertThat(client.call(getAddress(server), "second", TIMEOUT)).isEqualTo("second");
  }

  @Test
  void servesRequestsWhileManyAreBlocked() throws Exception {
    String address = getAddress(startServer(this::echoRequest));
    List<CompletableFuture<String>> calls =
        IntStream.range(0, 150).mapToObj(_ -> client.callAsync(address, "block", TIMEOUT)).toList();
    blockedRequests.acquire(calls.size());
    assertThat(calls.getFirst().cancel(true)).isTrue();
    assertThat(client.call(address, "control", TIMEOUT)).isEqualTo("control");
    release.countDown();
    assertThat(calls.stream().skip(1).map(CompletableFuture::join)).containsOnly("block");
  }

  @Test
  void cancelsCallOnInterrupt() throws Exception {
    String address = getAddress(startServer(this::echoRequest));
    FutureTask<String> call = new FutureTask<>(() -> client.call(address, "block", TIMEOUT));
    Thread thread = Thread.ofPlatform().start(call);
    blockedRequests.acquire();
    thread.interrupt();
    assertThatThrownBy(call::get).cause().hasFieldOrPropertyWithValue("kind", Kind.CANCELLED);
  }

  @Test
  void recyclesConnectionsBeyondTheLimit() throws IOException {
    RpcServer<String> server =
        fixture.startServer(
            "127.0.0.1:0", credentials, options.withConnectionLimits(4, 4), this::echoRequest);
    List<RpcClient<String>> clients =
        IntStream.range(0, 10).mapToObj(_ -> fixture.createClient(credentials, options)).toList();
    for (int index = 0; index < 40; index++) {
      assertThat(clients.get(index % 10).call(getAddress(server), "r" + index, TIMEOUT))
          .isEqualTo("r" + index);
      assertThat(server.getConnectionCount()).isLessThanOrEqualTo(4);
    }
  }

  @Test
  void clientRetiresItsLongestIdleConnection() throws Exception {
    RpcClient<String> limitedClient =
        fixture.createClient(credentials, options.withConnectionLimits(2, 4));
    RpcServer<String> busy = startServer(this::echoRequest);
    RpcServer<String> idle = startServer(this::echoRequest);
    RpcServer<String> newest = startServer(this::echoRequest);
    CompletableFuture<String> reply = limitedClient.callAsync(getAddress(busy), "block", TIMEOUT);
    blockedRequests.acquire();
    limitedClient.call(getAddress(idle), "first", TIMEOUT);

    limitedClient.call(getAddress(newest), "second", TIMEOUT);

    while (idle.getConnectionCount() > 0) {
      Thread.sleep(1);
    }
    assertThat(List.of(busy, newest)).allMatch(server -> server.getConnectionCount() == 1);
    release.countDown();
    assertThat(reply.get()).isEqualTo("block");
  }

  private RpcServer<String> startServer(RequestHandler<String> handler) throws IOException {
    return fixture.startServer("127.0.0.1:0", credentials, options, handler);
  }

  private String echoRequest(String request) throws Exception {
    if (request.equals("block")) {
      blockedRequests.release();
      release.await();
    } else if (request.equals("fail")) {
      throw new IOException("requested failure");
    }
    return request;
  }
}
