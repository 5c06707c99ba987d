package com.bilwater.winnow.server.coordinator.raft;

import java.time.Duration;
import java.util.List;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;

/**
 * Starts an election as soon as a majority reports that it has no leader, on the reachable member
 * with the most recent log (ties go to the lowest index).
 *
 * <p>This is a pre-vote without random timers or split votes. Ratis's own timeouts also bound the
 * fsync of a vote, so they stay long and act only as a fallback. Safety does not depend on this
 * class.
 */
final class ElectionTrigger {
  private static final Duration MIN_ELECTION_INTERVAL = Duration.ofMillis(200);

  private final RaftConfiguration configuration;
  private final RaftServer.Division division;
  private long nextElectionNanos = System.nanoTime();
  private long observedTerm;

  ElectionTrigger(RaftConfiguration configuration, RaftServer.Division division) {
    this.configuration = configuration;
    this.division = division;
  }

  void startElectionIfNeeded(MemberReport local, List<MemberReport> peers)
      throws ReflectiveOperationException {
    if (local.term() != observedTerm) {
      // The peers' reports may predate this term's election, and standing would depose its winner.
      observedTerm = local.term();
      nextElectionNanos = System.nanoTime() + MIN_ELECTION_INTERVAL.toNanos();
    }
    if (System.nanoTime() - nextElectionNanos < 0 || !shouldStand(local, peers)) {
      return;
    }
    // The public startLeaderElection refuses unless the last entry has the current term, which is
    // false after any unsuccessful election.
    var changeToCandidate =
        division.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
    changeToCandidate.setAccessible(true);
    synchronized (division) {
      DivisionInfo info = division.getInfo();
      if (info.isAlive() && info.isFollower() && info.getCurrentTerm() <= local.term()) {
        changeToCandidate.invoke(division, true);
      }
    }
  }

  private boolean shouldStand(MemberReport local, List<MemberReport> peers) {
    if (local.hasLeader() || local.candidate() || !local.gate().caughtUp()) {
      return false;
    }
    List<MemberReport> voters =
        peers.stream()
            .filter(peer -> peer.gate().hasFloor() && !peer.hasLeader())
            .filter(peer -> peer.gate().getEntryFloor().compareTo(local.lastEntry()) <= 0)
            .toList();
    return voters.size() + 1 >= configuration.getMajorityCount()
        && voters.stream().noneMatch(voter -> voter.candidate() || hasPrecedence(voter, local));
  }

  private static boolean hasPrecedence(MemberReport peer, MemberReport local) {
    int order = peer.lastEntry().compareTo(local.lastEntry());
    return order > 0
        || (order == 0 && peer.gate().caughtUp() && peer.memberIndex() < local.memberIndex());
  }
}
