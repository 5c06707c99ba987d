package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/**
 * Connection setup. Each side sends a greeting: a magic number, the protocol version, its TLS
 * setting and a nonce. The server, then the client, proves that it has the node secret with an HMAC
 * of its role and both greetings. If TLS is on, a TLS 1.3 handshake follows, so a peer without the
 * secret costs no public-key operation.
 */
final class Handshake {
  static final int PROTOCOL_VERSION = 2;
  static final int MAGIC_NUMBER = 0x57494E57;
  static final int GREETING_BYTES = 25;
  static final int PROOF_BYTES = 32;
  private static final byte SERVER_ROLE = 'S';
  private static final byte CLIENT_ROLE = 'C';
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ClusterCredentials credentials;
  private final boolean tlsEnabled;

  private final @Nullable PreSharedKeyPeers tlsPeers;

  Handshake(ClusterCredentials credentials, boolean tlsEnabled) {
    this.credentials = credentials;
    this.tlsEnabled = tlsEnabled;
    tlsPeers = tlsEnabled ? new PreSharedKeyPeers(credentials.derivePreSharedKey()) : null;
  }

  Connection authenticateServer(SocketStream socket) throws IOException {
    byte[] clientGreeting = createGreeting();
    socket.write(ByteBuffer.wrap(clientGreeting));
    byte[] serverGreeting = readGreeting(socket);
    checkCompatibility(serverGreeting);
    verifyProof(socket, computeProof(SERVER_ROLE, clientGreeting, serverGreeting));
    byte[] proof = computeProof(CLIENT_ROLE, clientGreeting, serverGreeting);
    if (tlsPeers != null) {
      return new Connection(socket, TlsStream.connect(socket, proof, tlsPeers));
    }
    socket.write(ByteBuffer.wrap(proof));
    return new Connection(socket, socket);
  }

  Connection authenticateClient(SocketStream socket) throws IOException {
    byte[] clientGreeting = readGreeting(socket);
    byte[] serverGreeting = createGreeting();
    // Sent before the compatibility check, so that the client can name the mismatch too.
    socket.write(
        ByteBuffer.allocate(GREETING_BYTES + PROOF_BYTES)
            .put(serverGreeting)
            .put(computeProof(SERVER_ROLE, clientGreeting, serverGreeting))
            .flip());
    checkCompatibility(clientGreeting);
    verifyProof(socket, computeProof(CLIENT_ROLE, clientGreeting, serverGreeting));
    return new Connection(socket, tlsPeers == null ? socket : TlsStream.accept(socket, tlsPeers));
  }

  private byte[] createGreeting() {
    byte[] greeting = new byte[GREETING_BYTES];
    RANDOM.nextBytes(greeting);
    ByteBuffer.wrap(greeting)
        .putInt(MAGIC_NUMBER)
        .putInt(PROTOCOL_VERSION)
        .put((byte) (tlsEnabled ? 1 : 0));
    return greeting;
  }

  private static byte[] readGreeting(SocketStream socket) throws IOException {
    byte[] greeting = new byte[GREETING_BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(greeting).limit(Integer.BYTES);
    socket.readFully(buffer);
    if (buffer.getInt(0) != MAGIC_NUMBER) {
      throw new TransportException(
          Kind.PROTOCOL_ERROR, "The peer does not speak the Winnow node protocol");
    }
    socket.readFully(buffer.limit(GREETING_BYTES));
    return greeting;
  }

  private void checkCompatibility(byte[] peerGreeting) throws TransportException {
    int peerVersion = ByteBuffer.wrap(peerGreeting).getInt(Integer.BYTES);
    if (peerVersion != PROTOCOL_VERSION) {
      throw new TransportException(
          Kind.VERSION_MISMATCH,
          "The peer uses protocol version %d but this node uses %d; run compatible releases"
              .formatted(peerVersion, PROTOCOL_VERSION));
    }
    if ((peerGreeting[2 * Integer.BYTES] == 1) != tlsEnabled) {
      throw new TransportException(
          Kind.AUTHENTICATION_FAILED,
          "TLS is %s on this node but not on the peer; give all nodes the same TLS setting"
              .formatted(tlsEnabled ? "enabled" : "disabled"));
    }
  }

  private byte[] computeProof(byte role, byte[] clientGreeting, byte[] serverGreeting) {
    byte[] transcript = new byte[1 + 2 * GREETING_BYTES];
    ByteBuffer.wrap(transcript).put(role).put(clientGreeting).put(serverGreeting);
    return credentials.computeNodeMac(transcript);
  }

  private static void verifyProof(SocketStream socket, byte[] expectedProof) throws IOException {
    byte[] proof = new byte[PROOF_BYTES];
    socket.readFully(ByteBuffer.wrap(proof));
    if (!MessageDigest.isEqual(expectedProof, proof)) {
      throw new TransportException(
          Kind.AUTHENTICATION_FAILED,
          "The peer has another node secret; give all nodes the same credentials directory");
    }
  }
}
