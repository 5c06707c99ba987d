package com.bilwater.winnow.protocol.transport;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.StreamSocket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.bouncycastle.tls.TlsServerProtocol;
import org.bouncycastle.tls.crypto.impl.bc.BcTlsCrypto;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the record layer against Bouncy Castle's, which is the other end of the connection. */
@Timeout(120)
class RecordCipherTest {
  private final PreSharedKeyPeers peers = new PreSharedKeyPeers(new byte[32]);
  private final IoBuffers buffers = IoBuffers.borrowBuffers();
  private final TlsServerProtocol library = new TlsServerProtocol();
  private TlsHandshake.Ciphers ciphers;

  @BeforeEach
  void runHandshake() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        StreamSocket socket =
            NodeRuntime.getCurrent()
                .openSocket((InetSocketAddress) listener.getLocalSocketAddress())) {
      socket.connect();
      FutureTask<TlsHandshake.Ciphers> client =
          new FutureTask<>(
              () -> {
                HandshakeSocket handshakeSocket = new HandshakeSocket(socket);
                var result = TlsHandshake.connect(handshakeSocket, peers);
                handshakeSocket.flushOutput();
                return result;
              });
      Thread.ofPlatform().start(client);
      try (Socket accepted = listener.accept()) {
        library.accept(peers.createServer(new BcTlsCrypto()));
        while (!library.isConnected()) {
          library.offerInput(accepted.getInputStream().readNBytes(1));
          accepted.getOutputStream().write(takeLibraryOutput());
        }
        ciphers = client.get();
      }
    }
  }

  @Test
  void exchangesRecordsWithTheLibraryAcrossKeyUpdates() throws IOException {
    Random random = new Random(1);
    for (long index = 0; index < RecordCipher.RECORDS_PER_KEY + 100; index++) {
      byte[] content = new byte[index % 50_000 == 0 ? RecordCipher.MAX_PLAINTEXT_BYTES : 3];
      random.nextBytes(content);
      System.arraycopy(content, 0, buffers.plaintext, 0, content.length);
      buffers.wire.clear();
      ciphers.encryptor().encryptRecord(buffers, content.length);
      byte[] record = new byte[buffers.wire.flip().remaining()];
      buffers.wire.get(record);
      library.offerInput(record);
      byte[] echo = new byte[library.getAvailableInputBytes()];
      library.readInput(echo, 0, echo.length);
      library.writeApplicationData(echo, 0, echo.length);

      buffers.wire.clear().put(takeLibraryOutput()).flip();
      ByteBuffer data;
      do {
        data = requireNonNull(ciphers.decryptor().decryptRecord(buffers));
      } while (!data.hasRemaining());
      if (!data.equals(ByteBuffer.wrap(content))) {
        throw new AssertionError("Record " + index + " differs");
      }
    }
    assertThat(buffers.wire.remaining()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 24})
  void rejectsChangedRecord(int changedIndex) throws IOException {
    library.writeApplicationData(new byte[3], 0, 3);
    byte[] record = takeLibraryOutput();
    record[changedIndex] ^= 1;
    buffers.wire.clear().put(record).flip();

    assertThatThrownBy(() -> ciphers.decryptor().decryptRecord(buffers))
        .hasMessageContaining("authentication");
  }

  @Test
  void rejectsReplayedRecord() throws IOException {
    library.writeApplicationData(new byte[3], 0, 3);
    byte[] record = takeLibraryOutput();
    buffers.wire.clear().put(record).put(record).flip();

    assertThat(ciphers.decryptor().decryptRecord(buffers)).isEqualTo(ByteBuffer.allocate(3));
    assertThatThrownBy(() -> ciphers.decryptor().decryptRecord(buffers))
        .hasMessageContaining("authentication");
  }

  private byte[] takeLibraryOutput() {
    byte[] bytes = new byte[library.getAvailableOutputBytes()];
    library.readOutput(bytes, 0, bytes.length);
    return bytes;
  }
}
