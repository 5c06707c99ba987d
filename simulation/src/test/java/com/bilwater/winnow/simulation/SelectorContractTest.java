package com.bilwater.winnow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.StreamListener;
import com.bilwater.winnow.runtime.StreamSelector;
import com.bilwater.winnow.runtime.StreamSocket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The production selector and the simulated one pass the same tests. */
class SelectorContractTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(20);
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(2);

  @ParameterizedTest
  @EnumSource
  void oneThreadServesBothEndsOfSeveralConnections(RuntimeImplementation implementation)
      throws Exception {
    byte[] content = new byte[6 << 20];
    new SplittableRandom(1).nextBytes(content);
    implementation.runCheck(
        runtime -> {
          List<Transfer> receivers = new ArrayList<>();
          try (StreamSelector selector = runtime.openSelector();
              StreamListener listener = runtime.openListener(createLoopbackAddress(0))) {
            for (int index = 0; index < 3; index++) {
              StreamSocket socket = runtime.openSocket(createLoopbackAddress(listener.getPort()));
              var _ = new Transfer(selector, socket, ByteBuffer.wrap(content), true);
              ByteBuffer buffer = ByteBuffer.allocate(content.length + 1);
              receivers.add(new Transfer(selector, listener.acceptSocket(), buffer, false));
            }

            selectUntil(
                selector,
                () -> receivers.stream().filter(end -> !end.socket.isOpen()).count() == 3);
          }

          assertThat(receivers).allMatch(end -> end.buffer.flip().equals(ByteBuffer.wrap(content)));
        });
  }

  @ParameterizedTest
  @EnumSource
  void readinessFollowsTheInterestAndTheBuffers(RuntimeImplementation implementation)
      throws Exception {
    implementation.runCheck(
        runtime -> {
          try (StreamSelector selector = runtime.openSelector();
              StreamListener listener = runtime.openListener(createLoopbackAddress(0));
              StreamSocket client = runtime.openSocket(createLoopbackAddress(listener.getPort()))) {
            client.connect();
            List<String> events = new ArrayList<>();
            var registration =
                selector.registerSocket(
                    client, (readable, writable) -> events.add(readable + " " + writable));
            try (StreamSocket server = listener.acceptSocket()) {
              selector.selectSockets(SHORT_TIMEOUT);
              assertThat(client.read(ByteBuffer.allocate(1))).isZero();
              assertThat(events).isEmpty();

              server.write(ByteBuffer.allocate(1));
              selectUntil(selector, () -> !events.isEmpty());
              selector.selectSockets(Duration.ZERO);
              registration.setInterest(false, false);
              selector.selectSockets(SHORT_TIMEOUT);
              registration.setInterest(true, true);
              selector.selectSockets(Duration.ZERO);
              assertThat(events).containsExactly("true false", "true false", "true true");

              ByteBuffer bytes = ByteBuffer.allocate(1 << 16);
              long writtenBytes = 0;
              while (client.write(bytes.clear()) > 0) {
                writtenBytes += bytes.position();
              }
              assertThat(writtenBytes).isPositive();

              client.close();
              registration.setInterest(true, false);
              selector.selectSockets(SHORT_TIMEOUT);
              assertThat(events).hasSize(3);
            }
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void refusedConnectionFailsTheFirstRead(RuntimeImplementation implementation) throws Exception {
    implementation.runCheck(
        runtime -> {
          int port;
          try (StreamListener listener = runtime.openListener(createLoopbackAddress(0))) {
            port = listener.getPort();
          }
          try (StreamSelector selector = runtime.openSelector();
              StreamSocket socket = runtime.openSocket(createLoopbackAddress(port))) {
            AtomicInteger callCount = new AtomicInteger();
            selector.registerSocket(socket, (_, _) -> callCount.incrementAndGet());

            selectUntil(selector, () -> callCount.get() > 0);

            assertThatThrownBy(() -> socket.read(ByteBuffer.allocate(1)))
                .hasMessageContaining("Connection refused");
            assertThat(socket.isConnected()).isFalse();
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void selectionEndsWithItsTimeoutOrAWakeUp(RuntimeImplementation implementation) throws Exception {
    implementation.runCheck(
        runtime -> {
          try (StreamSelector selector = runtime.openSelector()) {
            long startNanos = runtime.getTimeNanos();
            selector.selectSockets(SHORT_TIMEOUT);
            assertThat(runtime.getTimeNanos() - startNanos)
                .isGreaterThanOrEqualTo(SHORT_TIMEOUT.toNanos());

            selector.wakeUp();
            selector.selectSockets(LONG_TIMEOUT);
            runtime.startVirtualThread(selector::wakeUp);
            selector.selectSockets(LONG_TIMEOUT);

            assertThat(runtime.getTimeNanos() - startNanos).isLessThan(LONG_TIMEOUT.toNanos());
          }
        });
  }

  private static void selectUntil(StreamSelector selector, BooleanSupplier condition)
      throws IOException {
    NodeRuntime runtime = NodeRuntime.getCurrent();
    long startNanos = runtime.getTimeNanos();
    while (!condition.getAsBoolean()) {
      selector.selectSockets(LONG_TIMEOUT);
      assertThat(runtime.getTimeNanos() - startNanos).isLessThan(LONG_TIMEOUT.toNanos());
    }
  }

  private static InetSocketAddress createLoopbackAddress(int port) {
    return InetSocketAddress.createUnresolved("127.0.0.1", port);
  }

  /** Sends all of a buffer, or receives into it until the stream ends, and closes the socket. */
  private static final class Transfer implements StreamSelector.Handler {
    private final StreamSocket socket;
    private final ByteBuffer buffer;

    Transfer(StreamSelector selector, StreamSocket socket, ByteBuffer buffer, boolean sending) {
      this.socket = socket;
      this.buffer = buffer;
      try {
        selector.registerSocket(socket, this).setInterest(!sending, sending);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void handleReadiness(boolean readable, boolean writable) {
      try {
        int byteCount = readable ? socket.read(buffer) : socket.write(buffer);
        if (byteCount < 0 || !buffer.hasRemaining()) {
          socket.close();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
