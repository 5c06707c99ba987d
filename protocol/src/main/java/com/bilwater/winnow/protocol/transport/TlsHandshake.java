package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import java.io.IOException;
import java.security.SecureRandom;
import org.bouncycastle.tls.SecurityParameters;
import org.bouncycastle.tls.TlsClientProtocol;
import org.bouncycastle.tls.TlsException;
import org.bouncycastle.tls.TlsServerProtocol;
import org.bouncycastle.tls.crypto.TlsCrypto;
import org.bouncycastle.tls.crypto.TlsSecret;
import org.bouncycastle.tls.crypto.impl.bc.BcTlsCrypto;

/** Runs Bouncy Castle's TLS 1.3 handshake on a blocking socket, and keeps only its secrets. */
final class TlsHandshake {
  private static final TlsCrypto CRYPTO = new BcTlsCrypto(new SecureRandom());

  /** The ciphers of an established session. */
  record Ciphers(RecordCipher encryptor, RecordCipher decryptor) {}

  private TlsHandshake() {}

  static Ciphers connect(HandshakeSocket socket, PreSharedKeyPeers peers) throws IOException {
    var protocol =
        new TlsClientProtocol(socket.getInput(), socket.getOutput()) {
          SecurityParameters getParameters() {
            return getContext().getSecurityParametersConnection();
          }
        };
    try {
      protocol.connect(peers.createClient(CRYPTO));
    } catch (TlsException e) {
      throw reportFailure(socket, e);
    }
    SecurityParameters parameters = protocol.getParameters();
    return createCiphers(parameters.getTrafficSecretClient(), parameters.getTrafficSecretServer());
  }

  static Ciphers accept(HandshakeSocket socket, PreSharedKeyPeers peers) throws IOException {
    var protocol =
        new TlsServerProtocol(socket.getInput(), socket.getOutput()) {
          SecurityParameters getParameters() {
            return getContext().getSecurityParametersConnection();
          }
        };
    try {
      protocol.accept(peers.createServer(CRYPTO));
    } catch (TlsException e) {
      throw reportFailure(socket, e);
    }
    SecurityParameters parameters = protocol.getParameters();
    return createCiphers(parameters.getTrafficSecretServer(), parameters.getTrafficSecretClient());
  }

  private static Ciphers createCiphers(TlsSecret outputSecret, TlsSecret inputSecret)
      throws IOException {
    return new Ciphers(new RecordCipher(outputSecret), new RecordCipher(inputSecret));
  }

  /** Sends the buffered alert, so that the peer can name the failure too. */
  private static TransportException reportFailure(HandshakeSocket socket, TlsException cause) {
    try {
      socket.flushOutput();
    } catch (IOException e) {
      cause.addSuppressed(e);
    }
    return new TransportException(
        Kind.AUTHENTICATION_FAILED,
        "TLS handshake failed with " + cause.getMessage() + "; give all nodes the same node.key",
        cause);
  }
}
