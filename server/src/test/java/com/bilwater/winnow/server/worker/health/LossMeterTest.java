package com.bilwater.winnow.server.worker.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.HealthReport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class LossMeterTest {
  private final LossMeter meter = new LossMeter();

  @Test
  void sumsTheLossesOfTheLastThreeSamples() {
    for (int sample = 1; sample <= 6; sample++) {
      meter.addSample(List.of(createConnection(1, "a", 100 * sample, 10 * sample, false)));
    }

    assertThat(meter.getReport())
        .isEqualTo(new HealthReport.Loss(Set.of("local"), 300, 0, Map.of("a", 30)));
  }

  @Test
  void countsNeitherAnUnreachablePeerNorSpuriousRetransmissions() {
    meter.addSample(
        List.of(createConnection(1, "cut", 9, 8, true), createConnection(2, "late", 50, 5, false)));
    meter.addSample(List.of(createConnection(2, "late", 60, 0, false)));

    assertThat(meter.getReport())
        .isEqualTo(new HealthReport.Loss(Set.of("local"), 60, 0, Map.of()));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void readsTheSegmentsOfAConnectionFromTheKernel() throws IOException {
    try (ServerSocketChannel listener =
            ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.77", 0));
        SocketChannel sender = SocketChannel.open(listener.getLocalAddress());
        SocketChannel receiver = listener.accept()) {
      for (int count = 0; count < 3; count++) {
        sender.write(ByteBuffer.allocate(1));
        receiver.read(ByteBuffer.allocate(1));
      }

      List<TcpCounters.Connection> connections = TcpCounters.readConnections();
      assertThat(connections)
          .filteredOn(connection -> connection.peerHost().equals("127.0.0.77"))
          .extracting(TcpCounters.Connection::sentCount)
          .containsExactly(3);
      assertThat(connections)
          .filteredOn(connection -> connection.localHost().equals("127.0.0.77"))
          .extracting(TcpCounters.Connection::receivedCount)
          .containsExactly(3);
    }
  }

  private static TcpCounters.Connection createConnection(
      long id, String peerHost, int sentCount, int lostCount, boolean recovering) {
    return new TcpCounters.Connection(id, "local", peerHost, sentCount, 0, lostCount, recovering);
  }
}
