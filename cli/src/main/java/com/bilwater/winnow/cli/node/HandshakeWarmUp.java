package com.bilwater.winnow.cli.node;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.Reply;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/**
 * Runs TLS handshakes on loopback so that the JIT compiles them. In a large cluster, a new driver
 * or leader has a thousand to do at once.
 */
final class HandshakeWarmUp {
  private static final int HANDSHAKE_PEER_COUNT = 150;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);

  private HandshakeWarmUp() {}

  /** A failure is logged, and does not stop the node. */
  static void runHandshakes(Path credentialsDirectory) {
    try {
      connectToPeers(ClusterCredentials.load(credentialsDirectory));
    } catch (IOException e) {
      LoggerFactory.getLogger(HandshakeWarmUp.class).warn("The handshake warm-up failed", e);
    }
  }

  private static void connectToPeers(ClusterCredentials credentials) throws IOException {
    TransportOptions options = TransportOptions.createDefault(true).withConnectionLimits(0, 16);
    try (RpcClient<Message> client = RpcClient.create(Message.class, credentials, options)) {
      for (int index = 0; index < HANDSHAKE_PEER_COUNT; index++) {
        try (RpcServer<Message> server =
            RpcServer.bind("127.0.0.1:0", Message.class, credentials, options)) {
          server.start((request, _) -> Reply.of(request));
          // The first handshake with a port is a full one; the second may resume its session.
          for (int call = 0; call < 2; call++) {
            client.call("127.0.0.1:" + server.getPort(), new Message.Ack(), CALL_TIMEOUT);
          }
        }
      }
    }
  }
}
