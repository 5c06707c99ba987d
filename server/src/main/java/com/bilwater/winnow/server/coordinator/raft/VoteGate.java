package com.bilwater.winnow.server.coordinator.raft;

import com.bilwater.winnow.server.node.ConfigurationRejectedException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member from contradicting the votes and acknowledgements of its earlier processes.
 *
 * <p>An old disk cannot be recognized from its contents, so every start distrusts the disk. A
 * quorum that included this member also included n/2 others, so any n/2 + 1 others (both of 3,
 * three of 5) include one of them. Their highest term and most recent entry are therefore floors
 * for everything that this member helped to decide. Until it knows the floors, the member takes
 * part in nothing. Afterwards it rejects leaders below the term floor, and it neither votes nor
 * stands in a term at or below the term floor or for a log below the entry floor. {@link
 * IncarnationTracker} covers quorums that were still forming.
 *
 * <p>Peers that are themselves catching up count, because a whole-cluster restart must recover.
 * They may have lost data too, so they count only if every peer has reported, or if their log is
 * not empty and the missing peer has been absent for {@link #MISSING_PEER_TIMEOUT}. If a majority
 * has evidently lost its log, the rest may lack committed entries, and no report counts until an
 * operator accepts that loss.
 */
final class VoteGate {
  static final Duration MISSING_PEER_TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(VoteGate.class);

  private final RaftConfiguration configuration;
  private boolean hasFloor;
  private boolean caughtUp;
  private long termFloor;
  private LogPosition entryFloor = LogPosition.EMPTY;
  private List<Long> lossAcceptedProcessIds = List.of();

  VoteGate(RaftConfiguration configuration) {
    this.configuration = configuration;
  }

  /** Updates the floors from {@code peers}, the replies of the peers that are reachable now. */
  synchronized void updateFloors(MemberReport local, List<MemberReport> peers, Duration uptime) {
    for (MemberReport peer : peers) {
      // A process that started later is not covered, so the next loss stops the cluster again.
      if (lossAcceptedProcessIds.isEmpty()
          && peer.gate().lossAcceptedProcessIds().contains(local.processId())) {
        lossAcceptedProcessIds = peer.gate().lossAcceptedProcessIds();
      }
    }
    if (caughtUp) {
      return;
    }
    if (configuration.restored()
        && lossAcceptedProcessIds.isEmpty()
        && !acceptBackup(local, peers)) {
      return;
    }
    if (isSufficient(local, peers, uptime)) {
      LogPosition latestEntry = getLatestEntry(peers);
      if (!hasFloor) {
        termFloor = peers.stream().mapToLong(MemberReport::term).max().orElse(0);
        entryFloor = latestEntry;
        hasFloor = true;
      }
      // Every sufficient set gives a valid floor, so the lowest is kept. An earlier one may name an
      // entry that was never flushed, and later ones would recede while the leader appends.
      entryFloor = Collections.min(List.of(entryFloor, latestEntry));
    }
    if (hasFloor && local.lastEntry().compareTo(entryFloor) >= 0) {
      caughtUp = true;
      entryFloor = LogPosition.EMPTY;
      LOG.info(
          "Member {} caught up: termFloor={} lastEntry={}",
          configuration.memberIndex(),
          termFloor,
          local.lastEntry());
    }
  }

  /**
   * Returns the indexes of the restarted members whose log is empty although another is not, or
   * that wait for an entry which none of {@code reports} has.
   */
  static List<Integer> findLostMembers(List<MemberReport> reports) {
    LogPosition latestEntry = getLatestEntry(reports);
    return reports.stream()
        .filter(report -> !report.gate().caughtUp())
        .filter(
            report ->
                report.gate().entryFloor().compareTo(latestEntry) > 0
                    || (report.lastEntry().equals(LogPosition.EMPTY)
                        && !latestEntry.equals(LogPosition.EMPTY)))
        .map(MemberReport::memberIndex)
        .toList();
  }

  private static LogPosition getLatestEntry(List<MemberReport> reports) {
    return reports.stream()
        .map(MemberReport::lastEntry)
        .max(Comparator.naturalOrder())
        .orElse(LogPosition.EMPTY);
  }

  /**
   * If {@code reports}, those of all members, show that committed entries may be gone, lets their
   * processes continue from the most recent log. Returns whether they do.
   */
  synchronized boolean acceptLoss(List<MemberReport> reports) {
    boolean lost = findLostMembers(reports).size() >= configuration.getMajorityCount();
    if (lost) {
      LOG.warn("An operator accepted the loss of the entries after {}", getLatestEntry(reports));
      lossAcceptedProcessIds = reports.stream().map(MemberReport::processId).toList();
    }
    return lost;
  }

  /** Accepts the loss of the entries after a backup, once no peer is known to have them. */
  private boolean acceptBackup(MemberReport local, List<MemberReport> peers) {
    for (MemberReport peer : peers) {
      if (!peer.lastEntry().equals(LogPosition.EMPTY)
          && !peer.lastEntry().equals(local.lastEntry())) {
        throw new ConfigurationRejectedException(
            ("The backup was not restored, because %s has a log. Stop every coordinator, move all"
                    + " their data directories away, and use --restore again")
                .formatted(RaftConfiguration.getNodeId(peer.memberIndex())));
      }
    }
    if (peers.size() < configuration.memberCount() - 1) {
      return false;
    }
    lossAcceptedProcessIds =
        Stream.concat(Stream.of(local), peers.stream()).map(MemberReport::processId).toList();
    return true;
  }

  private boolean isSufficient(MemberReport local, List<MemberReport> reports, Duration uptime) {
    if (reports.size() == configuration.memberCount() - 1) {
      List<MemberReport> members = Stream.concat(Stream.of(local), reports.stream()).toList();
      return !lossAcceptedProcessIds.isEmpty()
          || findLostMembers(members).size() < configuration.getMajorityCount();
    }
    boolean timedOut = uptime.compareTo(MISSING_PEER_TIMEOUT) >= 0;
    long trustedCount =
        reports.stream()
            .filter(
                report ->
                    report.gate().caughtUp()
                        || (timedOut && !report.lastEntry().equals(LogPosition.EMPTY)))
            .count();
    return trustedCount >= configuration.getMajorityCount();
  }

  /** Returns whether this member may support a candidate, which may be itself. */
  synchronized boolean allowsCandidate(long electionTerm, LogPosition candidateEntry) {
    return hasFloor && electionTerm > termFloor && candidateEntry.compareTo(entryFloor) >= 0;
  }

  /** Returns whether this member may accept entries from the leader of {@code leaderTerm}. */
  synchronized boolean allowsLeader(long leaderTerm) {
    return hasFloor && leaderTerm >= termFloor;
  }

  synchronized MemberReport.GateStatus getStatus() {
    return new MemberReport.GateStatus(hasFloor, caughtUp, entryFloor, lossAcceptedProcessIds);
  }

  synchronized long getTermFloor() {
    return termFloor;
  }
}
