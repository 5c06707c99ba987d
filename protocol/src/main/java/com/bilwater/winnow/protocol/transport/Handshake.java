package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.security.NodeKey;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.StreamSocket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Connection setup. Each side sends a greeting: a magic number, the protocol version, its TLS
 * setting, the kind of connection and a nonce. The server, then the client, proves that it has a
 * node key with an HMAC of its role and both greetings. The server sends a proof for its newest and
 * its oldest key, which differ during a rotation, and the client answers with its newest key that
 * matches. If TLS is on, a TLS 1.3 handshake follows, so a peer without the key costs no public-key
 * operation.
 */
final class Handshake {
  static final int PROTOCOL_VERSION = 5;
  static final int MAGIC_NUMBER = 0x57494E57;
  static final int GREETING_BYTES = 25;
  static final int PROOF_BYTES = 32;
  static final int SERVER_PROOF_COUNT = 2;
  private static final int TLS_FLAG = 1;
  private static final int BULK_FLAG = 2;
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

  /**
   * What a handshake has established.
   *
   * @param knownKeys this node's keys at that time, of which {@code key} was used
   * @param ciphers null without TLS
   */
  record Session(
      boolean bulk, NodeKey key, List<NodeKey> knownKeys, TlsHandshake.@Nullable Ciphers ciphers) {}

  /** Returns the keys that this node accepts now. */
  List<NodeKey> listKeys() {
    return credentials.getNodeKeys(tlsEnabled);
  }

  Session authenticateServer(StreamSocket channel, boolean bulk) throws IOException {
    HandshakeSocket socket = new HandshakeSocket(channel);
    byte[] clientGreeting = createGreeting(bulk);
    socket.writeBytes(clientGreeting);
    byte[] serverGreeting = readGreeting(socket);
    checkCompatibility(serverGreeting);
    List<NodeKey> keys = listKeys();
    NodeKey key =
        verifyProofs(
            socket,
            SERVER_PROOF_COUNT,
            keys,
            createTranscript(SERVER_ROLE, clientGreeting, serverGreeting));
    socket.writeBytes(
        key.computeMac(createTranscript(CLIENT_ROLE, clientGreeting, serverGreeting)));
    var ciphers = tlsEnabled ? connectTls(socket, key) : null;
    socket.flushOutput();
    return new Session(bulk, key, keys, ciphers);
  }

  /** The peer has just answered, so a permit is rarely held for one that has stopped. */
  private static TlsHandshake.Ciphers connectTls(HandshakeSocket socket, NodeKey key)
      throws IOException {
    Semaphore permits = TransportResources.getInstance().outboundTlsPermits;
    permits.acquireUninterruptibly();
    try {
      return TlsHandshake.connect(socket, createPeers(key));
    } finally {
      permits.release();
    }
  }

  Session authenticateClient(StreamSocket channel) throws IOException {
    HandshakeSocket socket = new HandshakeSocket(channel);
    byte[] clientGreeting = readGreeting(socket);
    byte[] serverGreeting = createGreeting(false);
    List<NodeKey> keys = listKeys();
    byte[] transcript = createTranscript(SERVER_ROLE, clientGreeting, serverGreeting);
    socket.writeBytes(serverGreeting);
    socket.writeBytes(keys.getFirst().computeMac(transcript));
    socket.writeBytes(keys.getLast().computeMac(transcript));
    // Sent before the compatibility check, so that the client can name the mismatch too.
    socket.flushOutput();
    checkCompatibility(clientGreeting);
    NodeKey key =
        verifyProofs(
            socket, 1, keys, createTranscript(CLIENT_ROLE, clientGreeting, serverGreeting));
    var ciphers = tlsEnabled ? TlsHandshake.accept(socket, createPeers(key)) : null;
    socket.flushOutput();
    return new Session(hasFlag(clientGreeting, BULK_FLAG), key, keys, ciphers);
  }

  private static PreSharedKeyPeers createPeers(NodeKey key) {
    return new PreSharedKeyPeers(key.derivePreSharedKey());
  }

  private byte[] createGreeting(boolean bulk) {
    byte[] greeting = new byte[GREETING_BYTES];
    NodeRuntime.getCurrent().getSecureRandom().nextBytes(greeting);
    ByteBuffer.wrap(greeting)
        .putInt(MAGIC_NUMBER)
        .putInt(PROTOCOL_VERSION)
        .put((byte) ((tlsEnabled ? TLS_FLAG : 0) | (bulk ? BULK_FLAG : 0)));
    return greeting;
  }

  private static boolean hasFlag(byte[] greeting, int flag) {
    return (greeting[2 * Integer.BYTES] & flag) != 0;
  }

  private static byte[] readGreeting(HandshakeSocket socket) throws IOException {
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
    if (hasFlag(peerGreeting, TLS_FLAG) != tlsEnabled) {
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
      HandshakeSocket socket, int proofCount, List<NodeKey> keys, byte[] transcript)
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
