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
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class NodePortSecurityTest {
  private static final TransportOptions PLAINTEXT = TransportOptions.createDefault(false);
  private static final TransportOptions TLS = TransportOptions.createDefault(true);

  private final TransportFixture fixture = new TransportFixture();
  private final AtomicInteger handledRequestCount = new AtomicInteger();
  @TempDir private Path directory;
  @TempDir private Path otherDirectory;
  private ClusterCredentials credentials;

  @BeforeEach
  void generateCredentials() throws IOException {
    credentials = ClusterCredentials.generateWithCertificates(directory, List.of());
    ClusterCredentials.generateWithCertificates(otherDirectory, List.of());
  }

  @AfterEach
  void checkThatNoRequestWasHandled() throws Exception {
    fixture.close();
    assertThat(handledRequestCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsClientTokenAsNodeSecret(boolean tlsEnabled) throws IOException {
    copyCredential("client.token", "node.secret");
    TransportOptions options = TransportOptions.createDefault(tlsEnabled);
    assertFailure(Kind.AUTHENTICATION_FAILED, () -> callServer(options, otherDirectory, options));
  }

  @Test
  void rejectsOtherTlsSetting() {
    assertFailure(Kind.AUTHENTICATION_FAILED, () -> callServer(TLS, directory, PLAINTEXT));
    assertFailure(Kind.AUTHENTICATION_FAILED, () -> callServer(PLAINTEXT, directory, TLS));
  }

  @Test
  void rejectsOtherNodeKeyWithSameNodeSecret() throws IOException {
    copyCredential("node.secret", "node.secret");
    assertFailure(Kind.AUTHENTICATION_FAILED, () -> callServer(TLS, otherDirectory, TLS));
  }

  @Test
  void rejectsClientWithoutPreSharedKey() throws IOException {
    try (Socket socket = connect(TLS)) {
      authenticate(socket, credentials, Handshake.PROTOCOL_VERSION, true);
      SSLSocket tlsSocket =
          (SSLSocket)
              credentials
                  .getSslContext()
                  .getSocketFactory()
                  .createSocket(socket, "localhost", socket.getPort(), true);
      assertThatThrownBy(tlsSocket::startHandshake).hasMessageContaining("handshake_failure");
    }
  }

  @Test
  void rejectsServerThatPresentsCertificateInsteadOfPreSharedKey() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var reply =
          fixture
              .createClient(credentials, TLS)
              .callAsync("127.0.0.1:" + listener.getLocalPort(), "request", TIMEOUT);
      try (Socket socket = listener.accept()) {
        byte[] greeting = socket.getInputStream().readNBytes(Handshake.GREETING_BYTES);
        socket.getOutputStream().write(greeting);
        byte[] proof =
            credentials
                .getNodeKeys(true)
                .getFirst()
                .computeMac(
                    ByteBuffer.allocate(1 + 2 * greeting.length)
                        .put((byte) 'S')
                        .put(greeting)
                        .put(greeting)
                        .array());
        socket.getOutputStream().write(proof);
        socket.getOutputStream().write(proof);
        socket.getInputStream().skipNBytes(Handshake.PROOF_BYTES);
        SSLSocket tlsSocket =
            (SSLSocket)
                credentials.getSslContext().getSocketFactory().createSocket(socket, null, true);
        assertThatThrownBy(tlsSocket::startHandshake).isInstanceOf(IOException.class);
      }
      assertThatThrownBy(reply::join).hasMessageContaining("did not use the pre-shared key");
    }
  }

  @Test
  void closesConnectionWithWrongProof() throws IOException {
    try (Socket socket = connect(PLAINTEXT)) {
      authenticate(socket, ClusterCredentials.load(otherDirectory), Handshake.PROTOCOL_VERSION);
      assertClosedAfter(socket, createCall(1));
    }
  }

  @Test
  void closesConnectionWithOtherProtocolVersion() throws IOException {
    try (Socket socket = connect(PLAINTEXT)) {
      authenticate(socket, credentials, Handshake.PROTOCOL_VERSION + 1);
      assertClosedAfter(socket, createCall(1));
    }
  }

  @Test
  void closesConnectionThatSkipsOrDelaysTheHandshake() throws IOException {
    try (Socket socket = connect(PLAINTEXT)) {
      assertClosedAfter(socket, createCall(1));
    }
    try (Socket socket = connect(new TransportOptions(false, 1024, 4, 4, Duration.ofMillis(50)))) {
      assertClosedAfter(socket, new byte[0]);
    }
  }

  @Test
  void closesConnectionOnMalformedFrame() throws IOException {
    for (byte[] frame :
        List.of(
            new byte[] {99, 0, 0, 0, 1, 0, 0, 0, 1, 1},
            createCall(-1),
            createCall(Integer.MAX_VALUE),
            FrameType.OPEN.encodeFrame(1, new byte[1]).array())) {
      try (Socket socket = connect(PLAINTEXT)) {
        authenticate(socket, credentials, Handshake.PROTOCOL_VERSION);
        assertClosedAfter(socket, frame);
      }
    }
  }

  @Test
  void closesTlsConnectionOnPlaintextFrame() throws IOException {
    try (Socket socket = connect(TLS)) {
      authenticate(socket, credentials, Handshake.PROTOCOL_VERSION, true);
      assertClosedAfter(socket, createCall(1));
    }
  }

  @Test
  void answersMalformedMessageWithError() throws IOException {
    try (Socket socket = connect(PLAINTEXT)) {
      authenticate(socket, credentials, Handshake.PROTOCOL_VERSION);
      socket.getOutputStream().write(FrameType.CALL.encodeFrame(1, new byte[0]).array());
      assertThat(FrameType.parseCode((byte) socket.getInputStream().read()))
          .isEqualTo(FrameType.ERROR);
    }
  }

  @Test
  void keepsCredentialsPrivateAndNeverOverwritesThem() throws IOException {
    for (String name : List.of("node.secret", "node.key", "client.token")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    assertThatThrownBy(() -> ClusterCredentials.generate(directory))
        .isInstanceOf(FileAlreadyExistsException.class);
  }

  private void copyCredential(String sourceName, String targetName) throws IOException {
    Files.copy(
        directory.resolve(sourceName),
        otherDirectory.resolve(targetName),
        StandardCopyOption.REPLACE_EXISTING);
  }

  private RpcServer<String> startServer(TransportOptions options) throws IOException {
    return fixture.startServer(
        "127.0.0.1:0",
        credentials,
        options,
        _ -> "request " + handledRequestCount.incrementAndGet());
  }

  private String callServer(
      TransportOptions serverOptions, Path clientDirectory, TransportOptions clientOptions)
      throws IOException {
    return fixture
        .createClient(ClusterCredentials.load(clientDirectory), clientOptions)
        .call(getAddress(startServer(serverOptions)), "request", TIMEOUT);
  }

  private Socket connect(TransportOptions options) throws IOException {
    Socket socket = new Socket("127.0.0.1", startServer(options).getPort());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    return socket;
  }

  private static void authenticate(Socket socket, ClusterCredentials secrets, int version)
      throws IOException {
    authenticate(socket, secrets, version, false);
  }

  private static void authenticate(
      Socket socket, ClusterCredentials secrets, int version, boolean tlsEnabled)
      throws IOException {
    byte[] greeting =
        ByteBuffer.allocate(Handshake.GREETING_BYTES)
            .putInt(Handshake.MAGIC_NUMBER)
            .putInt(version)
            .put((byte) (tlsEnabled ? 1 : 0))
            .array();
    socket.getOutputStream().write(greeting);
    byte[] reply =
        socket
            .getInputStream()
            .readNBytes(greeting.length + Handshake.SERVER_PROOF_COUNT * Handshake.PROOF_BYTES);
    byte[] transcript =
        ByteBuffer.allocate(1 + 2 * greeting.length)
            .put((byte) 'C')
            .put(greeting)
            .put(reply, 0, greeting.length)
            .array();
    socket
        .getOutputStream()
        .write(secrets.getNodeKeys(tlsEnabled).getFirst().computeMac(transcript));
  }

  /** Returns a header followed by the encoding of an empty string. */
  private static byte[] createCall(int messageLength) {
    return FrameType.CALL
        .putHeader(ByteBuffer.allocate(10), 1, messageLength)
        .put((byte) 1)
        .array();
  }

  private static void assertClosedAfter(Socket socket, byte[] bytes) throws IOException {
    try {
      socket.getOutputStream().write(bytes);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    } catch (SocketException e) {
      assertThat(e.getMessage()).containsAnyOf("reset", "Broken pipe");
    }
  }
}
