package com.bilwater.winnow.server.coordinator.raft;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Preserves the log of a member without which the others completed a whole-cluster restart. If some
 * of them had old disks, it has the only copy of committed entries, and the others have reused
 * their terms and indexes. It must therefore be neither overwritten nor continued.
 */
final class SupersededLog {
  private static final Logger LOG = LoggerFactory.getLogger(SupersededLog.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private SupersededLog() {}

  /** Renames the member's directory if a peer has omitted it. Call it before Ratis starts. */
  static void archiveIfOmitted(RaftConfiguration configuration, PeerChannel channel)
      throws IOException {
    Path directory = configuration.directory();
    boolean omittable = configuration.memberCount() - 2 >= configuration.getMajorityCount();
    if (!omittable || Files.notExists(directory)) {
      return;
    }
    long logId = LogIdentity.readFile(directory).orElse(LogIdentity.LEGACY).id();
    OmissionTracker.State state = OmissionTracker.readFile(directory);
    if (IntStream.range(0, configuration.memberCount())
        .filter(index -> index != configuration.memberIndex())
        .anyMatch(index -> hasOmitted(channel, index, configuration.memberIndex(), logId, state))) {
      Path archive =
          directory.resolveSibling(
              directory.getFileName() + ".superseded-" + System.currentTimeMillis());
      Files.move(directory, archive, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncPath(archive.resolve(".."));
      LOG.warn(
          "The other coordinators restarted without this one, so its log was moved to {}. Recover"
              + " from it if the cluster reports lost data; otherwise it can be deleted",
          archive);
    }
  }

  private static boolean hasOmitted(
      PeerChannel channel,
      int peerIndex,
      int memberIndex,
      long logId,
      OmissionTracker.State state) {
    try {
      byte[] reply =
          channel.callMember(peerIndex, RaftEnvelope.Kind.PROBE, new byte[0], PROBE_TIMEOUT);
      MemberReport.GateStatus gate = RecordCodec.decode(MemberReport.class, reply).gate();
      return gate.identity().id() == logId && gate.omissions().isAwaiting(memberIndex, state);
    } catch (IOException | RuntimeException _) {
      // The VoteGate checks the peers that become reachable later.
      return false;
    }
  }
}
