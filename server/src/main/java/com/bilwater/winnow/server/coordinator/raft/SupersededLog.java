package com.bilwater.winnow.server.coordinator.raft;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Preserves the log of a member without which the others completed a whole-cluster restart. If some
 * of them had old disks, it has the only copy of committed entries, and the others have reused
 * their terms and indexes. It must therefore be neither overwritten nor continued.
 *
 * <p>The archive of a log with entries that the others lacked has a marker file, and the member
 * reports the {@link Loss} until an operator removes the archive.
 */
final class SupersededLog {
  private static final Logger LOG = LoggerFactory.getLogger(SupersededLog.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final String ARCHIVE_INFIX = ".superseded-";

  /** What an archive shows about the entries that the others lacked, in ascending severity. */
  enum Loss {
    NONE,
    /** A commit and an entry that never reached a majority can leave the same disks. */
    POSSIBLE,
    /** The member had applied one of them, so it was committed. */
    PROVEN;

    private Path resolveMarker(Path directory) {
      return directory.resolve("loss-" + name().toLowerCase(Locale.ROOT));
    }

    /** Returns the report of the member with {@code memberIndex}, unless there is no loss. */
    Optional<String> describeLoss(int memberIndex) {
      return this == NONE
          ? Optional.empty()
          : Optional.of(
              ("The other coordinators restarted without %s, whose raft.superseded-* directory has"
                   + " changes that they lack. Those %s confirmed. Recover from that directory as"
                   + " docs/backup.md describes, or delete it to accept their loss")
                  .formatted(
                      RaftConfiguration.getNodeId(memberIndex),
                      this == PROVEN
                          ? "were"
                          : "may, if two of the others had old disks, have been"));
    }
  }

  private SupersededLog() {}

  /**
   * Renames the member's directory if peers restarted without some of its entries. Call it before
   * Ratis starts.
   */
  static void archiveIfOmitted(RaftConfiguration configuration, PeerChannel channel)
      throws IOException {
    Path directory = configuration.directory();
    boolean omittable = configuration.memberCount() - 2 >= configuration.getMajorityCount();
    if (!omittable || Files.notExists(directory)) {
      return;
    }
    // The directory may be an archive that an operator has put back.
    for (Loss loss : Loss.values()) {
      Files.deleteIfExists(loss.resolveMarker(directory));
    }
    long logId = LogIdentity.readFile(directory).orElse(LogIdentity.LEGACY).id();
    OmissionTracker.State state = OmissionTracker.readFile(directory);
    List<MemberReport> peers =
        IntStream.range(0, configuration.memberCount())
            .filter(index -> index != configuration.memberIndex())
            .mapToObj(index -> probePeer(channel, index))
            .flatMap(Optional::stream)
            .toList();
    List<OmissionTracker.Omission> omissions =
        peers.stream()
            .flatMap(peer -> findOmission(peer, configuration.memberIndex(), logId, state).stream())
            .toList();
    // A start on an empty directory, as before a mount, leaves no omission pending.
    Loss loss =
        isLossRecorded(configuration, peers) ? Loss.PROVEN : assessLoss(configuration, omissions);
    if (loss == Loss.NONE) {
      // An empty log would count as a lost disk. The OmissionTracker readmits this member.
      return;
    }
    Files.createFile(loss.resolveMarker(directory));
    DurableFiles.syncPath(directory);
    Path archive =
        directory.resolveSibling(
            directory.getFileName() + ARCHIVE_INFIX + System.currentTimeMillis());
    Files.move(directory, archive, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(archive.resolve(".."));
    LOG.warn(
        "The other coordinators restarted without this one, so its log was moved to {}. {}",
        archive,
        loss.describeLoss(configuration.memberIndex()).orElseThrow());
  }

  /** {@code omissions} has one element for each peer that awaits this member. */
  private static Loss assessLoss(
      RaftConfiguration configuration, List<OmissionTracker.Omission> omissions) {
    if (omissions.isEmpty()) {
      return Loss.NONE;
    }
    var directory = new LogDirectory(configuration);
    if (isLossProven(configuration, omissions)) {
      return Loss.PROVEN;
    }
    try {
      LogPosition lastEntry = directory.readLastEntry();
      return omissions.stream()
              .anyMatch(omission -> omission.latestEntry().compareTo(lastEntry) < 0)
          ? Loss.POSSIBLE
          : Loss.NONE;
    } catch (NoSuchFileException _) {
      return Loss.NONE;
    } catch (IOException | IllegalStateException exception) {
      LOG.warn("Cannot read the log in {}: {}", configuration.directory(), exception.toString());
      return Loss.POSSIBLE;
    }
  }

  /** Returns the most severe loss that an archive of the member's {@code directory} shows. */
  static Loss readLoss(Path directory) throws IOException {
    EnumSet<Loss> losses = EnumSet.of(Loss.NONE);
    for (Path archive : listArchives(directory)) {
      Stream.of(Loss.values())
          .filter(loss -> Files.exists(loss.resolveMarker(archive)))
          .forEach(losses::add);
    }
    return Collections.max(losses);
  }

  /** Marks each archive whose loss {@code peers} prove. Some may have been absent at the start. */
  static void reassessArchives(RaftConfiguration configuration, List<MemberReport> peers)
      throws IOException {
    int memberIndex = configuration.memberIndex();
    for (Path archive : listArchives(configuration.directory())) {
      try {
        var archived =
            new RaftConfiguration(
                memberIndex,
                configuration.memberCount(),
                archive,
                configuration.snapshotIntervalEntries());
        if (isLossRecorded(archived, peers)) {
          Files.write(Loss.PROVEN.resolveMarker(archive), new byte[0]);
          DurableFiles.syncPath(archive);
          Files.deleteIfExists(Loss.POSSIBLE.resolveMarker(archive));
          LOG.warn("{}", Loss.PROVEN.describeLoss(memberIndex).orElseThrow());
        }
      } catch (IOException exception) {
        // An operator may be deleting the archive.
        LOG.warn("Cannot assess the log in {}: {}", archive, exception.toString());
      }
    }
  }

  /** Returns whether the latest omissions of {@code peers}, pending or not, prove a loss. */
  private static boolean isLossRecorded(RaftConfiguration configuration, List<MemberReport> peers)
      throws IOException {
    long logId = LogIdentity.readFile(configuration.directory()).orElse(LogIdentity.LEGACY).id();
    List<Long> acknowledgedIds =
        OmissionTracker.readFile(configuration.directory()).acknowledgedIds();
    List<OmissionTracker.Omission> omissions =
        peers.stream()
            .filter(peer -> peer.gate().identity().id() == logId)
            .flatMap(peer -> Stream.ofNullable(peer.gate().omissions().latestRecorded()))
            .filter(omission -> omission.memberIndex() == configuration.memberIndex())
            .filter(omission -> !acknowledgedIds.contains(omission.id()))
            .toList();
    // With different ids, an earlier disk of this member may have acknowledged some of them.
    return omissions.stream().map(OmissionTracker.Omission::id).distinct().count() == 1
        && isLossProven(configuration, omissions);
  }

  /**
   * Some peer stored the applied entry before it separated from this member, and it can be any
   * peer. A loss is therefore proven only if every peer separated at an earlier entry.
   */
  private static boolean isLossProven(
      RaftConfiguration configuration, List<OmissionTracker.Omission> omissions) {
    LogPosition appliedEntry = new LogDirectory(configuration).readAppliedEntry();
    return omissions.size() == configuration.memberCount() - 1
        && omissions.stream()
            .allMatch(omission -> omission.separationEntry().compareTo(appliedEntry) < 0);
  }

  private static List<Path> listArchives(Path directory) throws IOException {
    String prefix = directory.toAbsolutePath() + ARCHIVE_INFIX;
    try (Stream<Path> paths = Files.list(directory.toAbsolutePath().resolveSibling(""))) {
      return paths.filter(path -> path.toString().startsWith(prefix)).toList();
    }
  }

  private static Optional<OmissionTracker.Omission> findOmission(
      MemberReport peer, int memberIndex, long logId, OmissionTracker.State state) {
    MemberReport.GateStatus gate = peer.gate();
    // The VoteGate stops this member for the omission of any peer that is not foreign.
    boolean foreign = gate.identity().id() != logId && peer.isIdentityFixed();
    return !foreign && gate.omissions().isAwaiting(memberIndex, state)
        ? Optional.ofNullable(gate.omissions().pending())
        : Optional.empty();
  }

  private static Optional<MemberReport> probePeer(PeerChannel channel, int peerIndex) {
    try {
      byte[] reply =
          channel.callMember(peerIndex, RaftEnvelope.Kind.PROBE, new byte[0], PROBE_TIMEOUT);
      return Optional.of(RecordCodec.decode(MemberReport.class, reply));
    } catch (IOException | RuntimeException _) {
      // The VoteGate checks the peers that become reachable later.
      return Optional.empty();
    }
  }
}
