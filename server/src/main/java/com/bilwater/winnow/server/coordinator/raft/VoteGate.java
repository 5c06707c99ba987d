package com.bilwater.winnow.server.coordinator.raft;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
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
 * not empty and the missing peer has been absent for {@link #MISSING_PEER_TIMEOUT}.
 */
final class VoteGate {
  static final Duration MISSING_PEER_TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(VoteGate.class);

  private final RaftConfiguration configuration;
  private boolean hasFloor;
  private boolean caughtUp;
  private long termFloor;
  private LogPosition entryFloor = LogPosition.EMPTY;

  VoteGate(RaftConfiguration configuration) {
    this.configuration = configuration;
  }

  /** Updates the floors from {@code reports}, the replies of the peers that are reachable now. */
  synchronized void updateFloors(
      List<MemberReport> reports, LogPosition localEntry, Duration uptime) {
    if (caughtUp) {
      return;
    }
    if (isSufficient(reports, uptime)) {
      if (!hasFloor) {
        termFloor = reports.stream().mapToLong(MemberReport::term).max().orElse(0);
        hasFloor = true;
      }
      // Every sufficient set gives a valid floor. An earlier one may name an uncommitted entry
      // that no longer exists, so it is replaced, not maximized.
      entryFloor =
          reports.stream()
              .map(MemberReport::lastEntry)
              .max(Comparator.naturalOrder())
              .orElse(LogPosition.EMPTY);
    }
    if (hasFloor && localEntry.compareTo(entryFloor) >= 0) {
      caughtUp = true;
      LOG.info(
          "Member {} caught up: termFloor={} lastEntry={}",
          configuration.memberIndex(),
          termFloor,
          localEntry);
    }
  }

  private boolean isSufficient(List<MemberReport> reports, Duration uptime) {
    if (reports.size() == configuration.memberCount() - 1) {
      return true;
    }
    boolean timedOut = uptime.compareTo(MISSING_PEER_TIMEOUT) >= 0;
    long trustedCount =
        reports.stream()
            .filter(
                report ->
                    report.caughtUp()
                        || (timedOut && !report.lastEntry().equals(LogPosition.EMPTY)))
            .count();
    return trustedCount >= configuration.getMajorityCount();
  }

  /** Returns whether this member may support a candidate, which may be itself. */
  synchronized boolean allowsCandidate(long electionTerm, LogPosition candidateEntry) {
    return hasFloor
        && electionTerm > termFloor
        && (caughtUp || candidateEntry.compareTo(entryFloor) >= 0);
  }

  /** Returns whether this member may accept entries from the leader of {@code leaderTerm}. */
  synchronized boolean allowsLeader(long leaderTerm) {
    return hasFloor && leaderTerm >= termFloor;
  }

  synchronized boolean hasFloor() {
    return hasFloor;
  }

  synchronized boolean isCaughtUp() {
    return caughtUp;
  }

  synchronized long getTermFloor() {
    return termFloor;
  }
}
