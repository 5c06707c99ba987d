package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.security.NodeKey;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;

/**
 * Connection setup. Each side sends a greeting: a magic number, the protocol version, its TLS
 * setting and a nonce. The server, then the client, proves that it has a node key with an HMAC of
 * its role and both greetings. The server sends a proof for its newest and its oldest key, which
 * differ during a rotation, and the client answers with its newest key that matches. If TLS is on,
 * a TLS 1.3 handshake follows, so a peer without the key costs no public-key operation.
 */
final class Handshake {
  static final int PROTOCOL_VERSION = 4;
  static final int MAGIC_NUMBER = 0x57494E57;
  static final int GREETING_BYTES = 25;
  static final int PROOF_BYTES = 32;
  static final int SERVER_PROOF_COUNT = 2;
  private static final byte SERVER_ROLE = 'S';
  private static final byte CLIENT_ROLE = 'C';

  private final ClusterCredentials credentials;
  private final boolean tlsEnabled;

  Handshake(ClusterCredentials credentials, boolean tlsEnabled) {
    this.credentials = credentials;
    this.tlsEnabled = tlsEnabled;
    // Fails early if the certificates are missing.
    var _ = credentials.getNodeKeys(tlsEnabled);
  }

  Connection authenticateServer(SocketStream socket) throws IOException {
    byte[] clientGreeting = createGreeting();
    socket.write(ByteBuffer.wrap(clientGreeting));
    byte[] serverGreeting = readGreeting(socket);
    checkCompatibility(serverGreeting);
    NodeKey key =
        verifyProofs(
            socket,
            SERVER_PROOF_COUNT,
            credentials.getNodeKeys(tlsEnabled),
            createTranscript(SERVER_ROLE, clientGreeting, serverGreeting));
    byte[] proof = key.computeMac(createTranscript(CLIENT_ROLE, clientGreeting, serverGreeting));
    if (tlsEnabled) {
      return createConnection(socket, TlsStream.connect(socket, proof, createPeers(key)), key);
    }
    socket.write(ByteBuffer.wrap(proof));
    return createConnection(socket, socket, key);
  }

  Connection authenticateClient(SocketStream socket) throws IOException {
    byte[] clientGreeting = readGreeting(socket);
    byte[] serverGreeting = createGreeting();
    List<NodeKey> keys = credentials.getNodeKeys(tlsEnabled);
    byte[] transcript = createTranscript(SERVER_ROLE, clientGreeting, serverGreeting);
    // Sent before the compatibility check, so that the client can name the mismatch too.
    socket.write(
        ByteBuffer.allocate(GREETING_BYTES + SERVER_PROOF_COUNT * PROOF_BYTES)
            .put(serverGreeting)
            .put(keys.getFirst().computeMac(transcript))
            .put(keys.getLast().computeMac(transcript))
            .flip());
    checkCompatibility(clientGreeting);
    NodeKey key =
        verifyProofs(
            socket, 1, keys, createTranscript(CLIENT_ROLE, clientGreeting, serverGreeting));
    return createConnection(
        socket, tlsEnabled ? TlsStream.accept(socket, createPeers(key)) : socket, key);
  }

  private static PreSharedKeyPeers createPeers(NodeKey key) {
    return new PreSharedKeyPeers(key.derivePreSharedKey());
  }

  private Connection createConnection(SocketStream socket, ByteStream stream, NodeKey key) {
    return new Connection(socket, stream, () -> credentials.getNodeKeys(tlsEnabled).contains(key));
  }

  private byte[] createGreeting() {
    byte[] greeting = new byte[GREETING_BYTES];
    NodeRuntime.getCurrent().getSecureRandom().nextBytes(greeting);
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

  private static byte[] createTranscript(byte role, byte[] clientGreeting, byte[] serverGreeting) {
    return ByteBuffer.allocate(1 + 2 * GREETING_BYTES)
        .put(role)
        .put(clientGreeting)
        .put(serverGreeting)
        .array();
  }

  /** Reads the peer's proofs, and returns the first of {@code keys} that one of them matches. */
  private static NodeKey verifyProofs(
      SocketStream socket, int proofCount, List<NodeKey> keys, byte[] transcript)
      throws IOException {
    byte[] proofs = new byte[proofCount * PROOF_BYTES];
    socket.readFully(ByteBuffer.wrap(proofs));
    for (NodeKey key : keys) {
      byte[] expectedProof = key.computeMac(transcript);
      for (int offset = 0; offset < proofs.length; offset += PROOF_BYTES) {
        if (MessageDigest.isEqual(
            expectedProof, Arrays.copyOfRange(proofs, offset, offset + PROOF_BYTES))) {
          return key;
        }
      }
    }
    throw new TransportException(
        Kind.AUTHENTICATION_FAILED,
        "The peer has another node secret, client token or node key; give all nodes the same"
            + " credentials directory");
  }
}
