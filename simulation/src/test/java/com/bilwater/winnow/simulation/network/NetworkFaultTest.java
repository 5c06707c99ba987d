package com.bilwater.winnow.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.StreamListener;
import com.bilwater.winnow.runtime.StreamSocket;
import com.bilwater.winnow.simulation.SimulatedMachine;
import com.bilwater.winnow.simulation.SimulatedProcess;
import com.bilwater.winnow.simulation.Simulation;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NetworkFaultTest {
  private static final InetSocketAddress SERVER_ADDRESS =
      InetSocketAddress.createUnresolved("server", 1);
  private static final int MINUTE_MILLIS = 60_000;

  private Simulation simulation;
  private SimulatedMachine machine;
  private SimulatedProcess process;
  private long receivedBytes;

  @FunctionalInterface
  private interface ConnectionCheck {
    void checkConnection(StreamSocket socket) throws Exception;
  }

  @Test
  void roundTripTakesTwoDelays() {
    runWithEchoServer(
        socket -> {
          simulation.getNetwork().setDelay(Duration.ofSeconds(1), Duration.ofSeconds(2));
          Duration startTime = simulation.getElapsedTime();

          assertThat(exchangeByte(socket)).isOne();

          assertThat(simulation.getElapsedTime().minus(startTime).toMillis())
              .isBetween(2_000L, 4_100L);
        });
  }

  @Test
  void connectionsShareTheBandwidthOfAHost() {
    runWithEchoServer(
        socket -> {
          machine.getHost().setBandwidth(10_000);
          for (StreamSocket sender : List.of(socket, connectSocket())) {
            sender.write(ByteBuffer.allocate(50_000));
          }

          NodeRuntime.getCurrent().sleep(Duration.ofMillis(9_900));
          assertThat(receivedBytes).isEqualTo(50_000);
          NodeRuntime.getCurrent().sleep(Duration.ofMillis(200));
          assertThat(receivedBytes).isEqualTo(100_000);
        });
  }

  @Test
  void partitionDelaysBytesUntilItHeals() {
    runWithEchoServer(
        socket -> {
          simulation.getNetwork().partitionHosts(Set.of("server"));
          assertThat(exchangeByte(socket)).isZero();
          assertThat(receivedBytes).isZero();

          simulation.getNetwork().healPartition();

          assertThat(socket.read(ByteBuffer.allocate(1), 4_000)).isOne();
        });
  }

  @Test
  void oneWayPartitionDeliversOnlyTheRequest() {
    runWithEchoServer(
        socket -> {
          simulation.getNetwork().blockLinks((source, _) -> source.equals("server"));

          assertThat(exchangeByte(socket)).isZero();
          assertThat(receivedBytes).isOne();
        });
  }

  @Test
  void longPartitionFailsAConnectionAttempt() {
    runWithEchoServer(
        _ -> {
          simulation.getNetwork().partitionHosts(Set.of("server"));

          assertThatThrownBy(NetworkFaultTest::connectSocket).hasMessage("Connection timed out");
          assertThat(simulation.getElapsedTime().toMinutes()).isEqualTo(15);
        });
  }

  @Test
  void resetBreaksOnlyExistingConnections() {
    runWithEchoServer(
        socket -> {
          machine.getHost().resetConnections();

          assertThatThrownBy(() -> exchangeByte(socket)).hasMessage("Connection reset");
          assertThat(exchangeByte(connectSocket())).isOne();
        });
  }

  @Test
  void killClosesConnectionsAndThePort() {
    runWithEchoServer(
        socket -> {
          process.kill();

          assertThat(socket.read(ByteBuffer.allocate(1))).isEqualTo(-1);
          assertThatThrownBy(NetworkFaultTest::connectSocket).hasMessage("Connection refused");
        });
  }

  @Test
  void powerLossIsSilentUntilTheMachineIsBack() {
    runWithEchoServer(
        socket -> {
          machine.losePower();
          assertThat(exchangeByte(socket)).isZero();

          startEchoServer();

          assertThatThrownBy(() -> socket.read(ByteBuffer.allocate(1)))
              .hasMessage("Connection reset");
          assertThat(exchangeByte(connectSocket())).isOne();
        });
  }

  @Test
  void pausedProcessAcceptsConnectionsAndOneWindowOfBytes() {
    runWithEchoServer(
        _ -> {
          process.pause();
          StreamSocket socket = connectSocket();
          ByteBuffer bytes = ByteBuffer.allocate(1 << 20);
          socket.setDeadline(NodeRuntime.getCurrent().getTimeNanos() + 60_000_000_000L);

          assertThatThrownBy(() -> writeFully(socket, bytes)).isInstanceOf(IOException.class);

          assertThat(socket.isTimedOut()).isTrue();
          assertThat(bytes.position()).isEqualTo(256 << 10);
          assertThat(receivedBytes).isZero();
        });
  }

  @Test
  void unknownHostFails() {
    runWithEchoServer(
        _ -> {
          var address = InetSocketAddress.createUnresolved("absent", 1);
          assertThatThrownBy(NodeRuntime.getCurrent().openSocket(address)::connect)
              .isInstanceOf(UnknownHostException.class);
        });
  }

  private void runWithEchoServer(ConnectionCheck check) {
    for (long seed = 0; seed < 20; seed++) {
      Simulation.runSeed(
          seed,
          newSimulation -> {
            simulation = newSimulation;
            machine = simulation.addMachine("server");
            startEchoServer();
            StreamSocket socket = connectSocket();
            assertThat(exchangeByte(socket)).isOne();
            receivedBytes = 0;
            check.checkConnection(socket);
          });
    }
  }

  private void startEchoServer() throws IOException {
    process = machine.startProcess();
    StreamListener listener = process.openListener(SERVER_ADDRESS);
    process.startAction(
        () -> {
          while (true) {
            StreamSocket socket = listener.acceptSocket();
            process.submitTask(() -> echoFirstBytes(socket));
          }
        });
  }

  /** Answers each read with 1 byte. */
  private boolean echoFirstBytes(StreamSocket socket) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    while (socket.read(buffer.clear()) > 0) {
      receivedBytes += buffer.position();
      socket.write(buffer.flip().limit(1));
    }
    return true;
  }

  private static StreamSocket connectSocket() throws IOException {
    StreamSocket socket = NodeRuntime.getCurrent().openSocket(SERVER_ADDRESS);
    socket.connect();
    return socket;
  }

  /** Returns the number of bytes that came back within a minute. */
  private static int exchangeByte(StreamSocket socket) throws IOException {
    socket.write(ByteBuffer.allocate(1));
    return socket.read(ByteBuffer.allocate(1), MINUTE_MILLIS);
  }

  private static void writeFully(StreamSocket socket, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      socket.write(bytes);
    }
  }
}
