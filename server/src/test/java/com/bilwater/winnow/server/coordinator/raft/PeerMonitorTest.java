package com.bilwater.winnow.server.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.codec.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class PeerMonitorTest {
  @TempDir Path directory;

  @Test
  @Timeout(60)
  void discardsTheReportOfAReplacedProcessAtOnce() throws Exception {
    var gate = new VoteGate(_ -> {});
    var incarnations = new IncarnationTracker(3, new IncarnationTracker.Incarnation(0, 1));
    var report =
        new MemberReport(
            1, 7, 1, LogPosition.EMPTY, gate.getState(), false, false, false, List.of());
    var peerChannel =
        new PeerChannel(
            new RaftConfiguration(1, 3, directory, 1),
            (_, request, _) -> request,
            incarnations,
            gate);
    var replacementVersion = new AtomicLong();
    var network =
        new RaftNetwork() {
          @Override
          public byte[] callMember(int memberIndex, byte[] request, Duration timeout)
              throws IOException {
            if (replacementVersion.get() != 0) {
              throw new IOException("The replacement does not answer");
            }
            return peerChannel.handleMessage(
                request, _ -> RecordCodec.encode(MemberReport.class, report));
          }

          @Override
          public long getReplacementVersion(int memberIndex) {
            return replacementVersion.get();
          }
        };
    var configuration = new RaftConfiguration(0, 3, directory, 1);
    try (var monitor =
        new PeerMonitor(
            configuration,
            new PeerChannel(configuration, network, incarnations, gate),
            _ -> true)) {
      monitor.start();
      while (monitor.getReplies().isEmpty()) {
        Thread.sleep(1);
      }

      replacementVersion.set(1);

      assertThat(monitor.getReplies()).isEmpty();
    }
  }
}
