package com.bilwater.winnow.server.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.Body;
import com.bilwater.winnow.protocol.transport.Reply;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DriverCallLimiterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Message DRIVER_REQUEST =
      new DriverMessage.ListUploads(new JobLease(1, 1), false);

  private final CountDownLatch driverUnblocked = new CountDownLatch(1);
  private RpcServer<Message> server;
  private RpcClient<Message> client;
  private String address;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    ClusterCredentials credentials =
        ClusterCredentials.generateWithCertificates(directory, List.of());
    TransportOptions options = TransportOptions.createDefault(false);
    server = RpcServer.bind("127.0.0.1:0", Message.class, credentials, options);
    server.start(
        (request, _) -> {
          if (request instanceof DriverMessage.Request) {
            driverUnblocked.await();
          }
          return new Reply<>(new Message.Ack(), Body.EMPTY);
        });
    address = "127.0.0.1:" + server.getPort();
    client = new DriverCallLimiter(RpcClient.create(Message.class, credentials, options), 1);
  }

  @AfterEach
  void stopServer() {
    driverUnblocked.countDown();
    client.close();
    server.close();
  }

  @Test
  void sendsConcurrentDriverRequestsOverOneConnection() throws IOException {
    List<CompletableFuture<Message>> replies =
        IntStream.range(0, 8)
            .mapToObj(_ -> client.callAsync(address, DRIVER_REQUEST, TIMEOUT))
            .toList();
    assertThatThrownBy(() -> client.call(address, DRIVER_REQUEST, Duration.ofMillis(100)))
        .isInstanceOfSatisfying(
            TransportException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(TransportException.Kind.TIMEOUT));
    driverUnblocked.countDown();

    assertThat(client.call(address, DRIVER_REQUEST, TIMEOUT)).isEqualTo(new Message.Ack());
    assertThat(replies).extracting(CompletableFuture::join).containsOnly(new Message.Ack());
    assertThat(server.getConnectionCount()).isEqualTo(1);
  }

  @Test
  void sendsOtherRequestsWhileDriverRequestIsPending() throws IOException {
    CompletableFuture<Message> pendingReply = client.callAsync(address, DRIVER_REQUEST, TIMEOUT);

    assertThat(client.call(address, new Message.Ack(), TIMEOUT)).isEqualTo(new Message.Ack());
    assertThat(pendingReply).isNotDone();
  }

  @Test
  void releasesPermitAfterFailure() {
    server.close();
    for (int index = 0; index < 2; index++) {
      assertThatThrownBy(() -> client.callAsync(address, DRIVER_REQUEST, TIMEOUT).join())
          .cause()
          .isInstanceOfSatisfying(
              TransportException.class,
              failure -> assertThat(failure.isConnectionFailure()).isTrue());
    }
  }
}
