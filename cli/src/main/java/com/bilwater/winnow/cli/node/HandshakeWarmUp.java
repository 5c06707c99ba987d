package com.bilwater.winnow.cli.node;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.server.node.ResourceStack;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs TLS handshakes on loopback so that the JIT compiles them. In a large cluster, a reduce task
 * has a thousand to do at once.
 */
final class HandshakeWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(HandshakeWarmUp.class);

  private static final int NODE_HANDSHAKE_COUNT = 160;

  /** More than the transport's platform threads, so that virtual threads take the rest. */
  private static final int CONCURRENT_HANDSHAKE_COUNT = 40;

  /** Enough to load the classes of the JDK's TLS, which a node uses only for clients. */
  private static final int HTTPS_HANDSHAKE_COUNT = 8;

  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private HandshakeWarmUp() {}

  /**
   * A failure is logged, and does not stop the node. A coordinator is serving already, and so
   * leaves the node transport to its workers' connections.
   */
  static void runHandshakes(Path credentialsDirectory, NodeRole role) {
    try {
      ClusterCredentials credentials = ClusterCredentials.load(credentialsDirectory);
      runHttpsHandshakes(credentials.getSslContext());
      if (role == NodeRole.WORKER) {
        runNodeHandshakes(credentials);
      }
    } catch (IOException | CompletionException e) {
      LOG.warn("The handshake warm-up failed", e);
    }
  }

  private static void runNodeHandshakes(ClusterCredentials credentials) throws IOException {
    TransportOptions options = TransportOptions.createDefault(true);
    try (RpcServer<Message> server =
        RpcServer.bind("127.0.0.1:0", Message.class, credentials, options)) {
      server.start(request -> request);
      String address = "127.0.0.1:" + server.getPort();
      for (int count = 0; count < NODE_HANDSHAKE_COUNT; count += CONCURRENT_HANDSHAKE_COUNT) {
        try (ResourceStack clients = new ResourceStack()) {
          Stream.generate(() -> clients.add(RpcClient.create(Message.class, credentials, options)))
              .limit(CONCURRENT_HANDSHAKE_COUNT)
              .map(client -> client.callAsync(address, new Message.Ack(), TIMEOUT))
              .toList()
              .forEach(CompletableFuture::join);
        }
      }
    }
  }

  private static void runHttpsHandshakes(SSLContext context) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket listener =
        context.getServerSocketFactory().createServerSocket(0, 1, loopback)) {
      for (int index = 0; index < HTTPS_HANDSHAKE_COUNT; index++) {
        Thread.startVirtualThread(() -> answerConnection(listener));
        try (Socket socket =
            context.getSocketFactory().createSocket(loopback, listener.getLocalPort())) {
          socket.setTcpNoDelay(true);
          socket.setSoTimeout((int) TIMEOUT.toMillis());
          socket.getInputStream().read();
        }
      }
    }
  }

  private static void answerConnection(ServerSocket listener) {
    try (Socket socket = listener.accept()) {
      socket.setTcpNoDelay(true);
      socket.getOutputStream().write(0);
    } catch (IOException e) {
      LOG.debug("A warm-up connection failed", e);
    }
  }
}
