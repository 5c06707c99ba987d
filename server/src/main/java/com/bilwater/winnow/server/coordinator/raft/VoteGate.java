package com.bilwater.winnow.server.coordinator.raft;

import com.bilwater.winnow.server.node.ConfigurationRejectedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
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
 *
 * <p>Terms and entries are comparable only within one {@link LogIdentity}. A member with another
 * one is foreign, and counts as unreachable. So does one that the {@link OmissionTracker}
 * separates.
 */
final class VoteGate {
  static final Duration MISSING_PEER_TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(VoteGate.class);

  private final RaftConfiguration configuration;
  private final OmissionTracker omissions;
  private boolean hasFloor;
  private boolean caughtUp;
  private long termFloor;
  private LogPosition entryFloor = LogPosition.EMPTY;
  private List<Long> lossAcceptedProcessIds = List.of();
  private LogIdentity identity = LogIdentity.LEGACY;
  private LogPosition lastEntry = LogPosition.EMPTY;

  VoteGate(RaftConfiguration configuration) {
    this.configuration = configuration;
    omissions = new OmissionTracker(configuration);
  }

  /** Reads or creates the identity of the log, which ends with {@code storedEntry}. */
  synchronized void loadIdentity(LogPosition storedEntry) throws IOException {
    lastEntry = storedEntry;
    omissions.loadState();
    Optional<LogIdentity> stored = LogIdentity.readFile(configuration.directory());
    if (stored.isPresent()) {
      identity = stored.get();
    } else if (!getStatus().isIdentityFixed(storedEntry)) {
      storeIdentity(LogIdentity.createRandom(false));
    }
  }

  private void storeIdentity(LogIdentity newIdentity) throws IOException {
    newIdentity.writeFile(configuration.directory());
    identity = newIdentity;
  }

  /**
   * Throws if the sender of a Raft message is foreign.
   *
   * @param currentLeader whether its entries will be stored, so that its identity must be adopted
   */
  synchronized void admitSender(LogIdentity sender, boolean currentLeader, LogPosition localEntry)
      throws IOException {
    if (sender.id() == identity.id()) {
      return;
    }
    if (getStatus().isIdentityFixed(localEntry)) {
      throw new IOException(
          "The sender has log %x but this member has log %x".formatted(sender.id(), identity.id()));
    }
    if (currentLeader) {
      storeIdentity(sender);
    }
  }

  synchronized boolean isForeign(MemberReport peer) {
    return peer.gate().identity().id() != identity.id()
        && peer.isIdentityFixed()
        && getStatus().isIdentityFixed(lastEntry);
  }

  /** Returns whether the report of {@code peer} counts. */
  synchronized boolean isAdmitted(MemberReport peer) {
    return !isForeign(peer) && !omissions.isSeparated(peer.memberIndex(), peer.gate().omissions());
  }

  /** Throws if a peer must acknowledge its omission before it exchanges votes or entries. */
  synchronized void requireNotOmitted(int peerIndex) throws IOException {
    if (isOmitted(peerIndex)) {
      throw new IOException(
          "Coordinator %d has not rejoined after a restart without it".formatted(peerIndex));
    }
  }

  /** Updates the floors from {@code replies}, those of all reachable peers, foreign or not. */
  synchronized void updateFloors(MemberReport local, List<MemberReport> replies, Duration uptime) {
    lastEntry = local.lastEntry();
    for (MemberReport peer : replies) {
      // A process that started later is not covered, so the next loss stops the cluster again.
      if (peer.gate().identity().recoveryCount() > identity.recoveryCount()
          && peer.gate().lossAcceptedProcessIds().contains(local.processId())) {
        recordAcceptance(peer.gate().identity(), peer.gate().lossAcceptedProcessIds());
      }
    }
    omissions.observePeers(local, replies.stream().filter(peer -> !isForeign(peer)).toList());
    if (caughtUp || (identity.restoring() && !acceptBackup(local, replies))) {
      return;
    }
    requireNoForeignMajority(replies);
    List<MemberReport> peers = replies.stream().filter(this::isAdmitted).toList();
    if (isSufficient(local, peers, uptime)) {
      List<MemberReport.Summary> relayed = findRelayedReports(replies);
      List<MemberReport.Summary> summaries =
          Stream.concat(peers.stream().map(MemberReport::toSummary), relayed.stream()).toList();
      LogPosition latestEntry =
          summaries.stream()
              .map(MemberReport.Summary::lastEntry)
              .max(Comparator.naturalOrder())
              .orElse(LogPosition.EMPTY);
      if (!hasFloor) {
        termFloor = summaries.stream().mapToLong(MemberReport.Summary::term).max().orElse(0);
        entryFloor = latestEntry;
        if (relayed.isEmpty()) {
          omissions.recordOmission(local, peers);
        }
        hasFloor = true;
      } else if (relayed.isEmpty() && abandonsEntryFloor(local.lastEntry(), latestEntry)) {
        omissions.recordOmission(local, peers);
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
   * Returns whether this member stops waiting for an entry that only a missing peer may have. An
   * empty member leaves the omission to the others, because they may still need that peer.
   */
  private boolean abandonsEntryFloor(LogPosition localEntry, LogPosition latestPeerEntry) {
    return !localEntry.equals(LogPosition.EMPTY)
        && localEntry.compareTo(entryFloor) < 0
        && latestPeerEntry.compareTo(entryFloor) < 0;
  }

  /**
   * Returns what {@code replies}, of which at most one is missing, relay about the missing member,
   * if it has enough links to be elected. It is then not omitted, and the floors include its log.
   */
  private List<MemberReport.Summary> findRelayedReports(List<MemberReport> replies) {
    List<MemberReport.Summary> relayed =
        replies.stream()
            .flatMap(peer -> peer.peers().stream())
            .filter(summary -> summary.memberIndex() != configuration.memberIndex())
            .filter(
                summary ->
                    replies.stream().noneMatch(peer -> peer.memberIndex() == summary.memberIndex()))
            .filter(summary -> !isOmitted(summary.memberIndex()))
            .toList();
    // Taking floors needs one more peer than winning an election.
    int ownVoteCount = relayed.stream().anyMatch(MemberReport.Summary::hasFloor) ? 1 : 0;
    return relayed.size() + ownVoteCount >= configuration.getMajorityCount() ? relayed : List.of();
  }

  private boolean isOmitted(int peerIndex) {
    return omissions.getState().isAwaiting(peerIndex, OmissionTracker.State.EMPTY);
  }

  private void requireNoForeignMajority(List<MemberReport> replies) {
    // A process that this member's acceptance covers is about to adopt its identity.
    Map<Long, List<MemberReport>> peersByLogId =
        replies.stream()
            .filter(peer -> isForeign(peer) && !lossAcceptedProcessIds.contains(peer.processId()))
            .collect(Collectors.groupingBy(peer -> peer.gate().identity().id()));
    for (List<MemberReport> peers : peersByLogId.values()) {
      if (peers.size() >= configuration.getMajorityCount()) {
        // A restart can help, because the disks of the others may be mounted later.
        throw new IllegalStateException(OutageDiagnosis.describeForeignLogs(configuration, peers));
      }
    }
  }

  private void recordAcceptance(List<MemberReport> members) {
    recordAcceptance(
        LogIdentity.createRecovered(members),
        members.stream().map(MemberReport::processId).toList());
  }

  private void recordAcceptance(LogIdentity newIdentity, List<Long> processIds) {
    try {
      storeIdentity(newIdentity);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    lossAcceptedProcessIds = processIds;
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

  static LogPosition getLatestEntry(List<MemberReport> reports) {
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
      recordAcceptance(reports);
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
    recordAcceptance(Stream.concat(Stream.of(local), peers.stream()).toList());
    return true;
  }

  private boolean isSufficient(MemberReport local, List<MemberReport> reports, Duration uptime) {
    if (reports.size() == configuration.memberCount() - 1) {
      List<MemberReport> members = Stream.concat(Stream.of(local), reports.stream()).toList();
      return !lossAcceptedProcessIds.isEmpty()
          || findLostMembers(members).size() < configuration.getMajorityCount();
    }
    // Peers do not count an empty log. Its member omits the missing peer only if its vote completes
    // a majority, because the others would otherwise still need that peer.
    boolean mayOmitPeer =
        !local.lastEntry().equals(LogPosition.EMPTY)
            || reports.stream().filter(report -> report.gate().hasFloor()).count() + 1
                >= configuration.getMajorityCount();
    boolean timedOut = mayOmitPeer && uptime.compareTo(MISSING_PEER_TIMEOUT) >= 0;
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
    return new MemberReport.GateStatus(
        hasFloor, caughtUp, entryFloor, lossAcceptedProcessIds, identity, omissions.getState());
  }

  synchronized long getTermFloor() {
    return termFloor;
  }
}
