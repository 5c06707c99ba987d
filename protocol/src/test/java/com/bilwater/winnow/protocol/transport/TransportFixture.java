package com.bilwater.winnow.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** Creates loopback clients and servers of string messages, and closes them. */
final class TransportFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final List<AutoCloseable> resources = new ArrayList<>();

  RpcServer<String> startServer(
      String address,
      ClusterCredentials credentials,
      TransportOptions options,
      RequestHandler<String> handler)
      throws IOException {
    RpcServer<String> server = RpcServer.bind(address, String.class, credentials, options);
    resources.add(server);
    server.start(handler);
    return server;
  }

  RpcClient<String> createClient(ClusterCredentials credentials, TransportOptions options) {
    RpcClient<String> client = RpcClient.create(String.class, credentials, options);
    resources.add(client);
    return client;
  }

  static String getAddress(RpcServer<?> server) {
    return "127.0.0.1:" + server.getPort();
  }

  static void assertFailure(TransportException.Kind expectedKind, Callable<?> call) {
    assertThatThrownBy(call::call)
        .isInstanceOfSatisfying(
            TransportException.class,
            failure ->
                assertThat(failure.getKind()).as(failure.getMessage()).isEqualTo(expectedKind));
  }

  @Override
  public void close() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }
}
