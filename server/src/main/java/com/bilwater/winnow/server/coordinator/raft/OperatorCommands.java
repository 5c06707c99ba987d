package com.bilwater.winnow.server.coordinator.raft;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides, as pure functions, when {@code cluster resume} and {@code cluster recover} apply. Both
 * begin an {@link IdentitySwitch}, and change nothing while the members can proceed without one.
 */
final class OperatorCommands {
  private OperatorCommands() {}

  /** Returns whether the members in {@code view} cannot elect a leader by themselves. */
  static boolean isStalled(MemberView view) {
    List<MemberSummary> members = view.listMembers();
    boolean restartable =
        members.size() == view.memberCount()
            && (RestartProtocol.permitsRestart(members) || RestartProtocol.isFirstStart(members));
    return !restartable
        && members.stream()
            .filter(candidate -> candidate.gate().caughtUp())
            .noneMatch(candidate -> countVoters(members, candidate) >= view.getMajorityCount());
  }

  private static long countVoters(List<MemberSummary> members, MemberSummary candidate) {
    return members.stream()
        .filter(voter -> !voter.isForeignTo(candidate))
        .filter(voter -> voter.gate().allowsCandidate(Long.MAX_VALUE, candidate.lastEntry()))
        .count();
  }

  /** Returns the majority with complete directories and one identity, if it needs a command. */
  static Optional<List<MemberSummary>> findResumableMembers(MemberView view) {
    List<MemberSummary> members = view.listMembers();
    return isStalled(view) && !isSwitching(members)
        ? view.findMajorityLog(
                members.stream()
                    .filter(member -> member.isComplete() && !isOmitted(member, members))
                    .toList())
            .filter(group -> !group.getFirst().gate().getIdentity().restoring())
        : Optional.empty();
  }

  /** Returns whether a member is about to follow another to a new identity. */
  static boolean isSwitching(List<MemberSummary> members) {
    return members.stream()
        .anyMatch(user -> members.stream().anyMatch(peer -> peer.isSwitchingTo(user.getLogId())));
  }

  /** Returns whether release 3.0.0 continued the log of {@code member} without it. */
  static boolean isOmitted(MemberSummary member, List<MemberSummary> members) {
    return members.stream()
        .filter(holder -> holder.getLogId() == member.getLogId())
        .flatMap(holder -> Stream.ofNullable(holder.gate().stored().omittedIndex()))
        .anyMatch(index -> index == member.memberIndex());
  }

  /**
   * Returns the state in which the local member begins to resume, unless that is unnecessary.
   *
   * @throws WinnowException {@code INVALID_PARAMETER} for other indexes than necessary, and {@code
   *     CLUSTER_UNAVAILABLE} if a later attempt or another member may succeed
   */
  static Optional<GateState> resumeWithout(
      MemberView view, Set<Integer> excludedIndexes, long randomId) {
    requireMinority(view, excludedIndexes);
    if (!isStalled(view)) {
      return Optional.empty();
    }
    List<MemberSummary> participants =
        findResumableMembers(view).orElseThrow(() -> createUnavailable(view));
    for (MemberSummary member : view.listMembers()) {
      boolean usable = participants.contains(member);
      if (usable == excludedIndexes.contains(member.memberIndex())) {
        throw new WinnowException(
            ErrorCode.INVALID_PARAMETER,
            "--without is %s, but %s %s. %s"
                .formatted(
                    OutageDiagnosis.formatIndexes(excludedIndexes),
                    RaftConfiguration.getNodeId(member.memberIndex()),
                    usable ? "is running with a complete log" : "cannot take part",
                    OutageDiagnosis.describeStall(view)));
      }
    }
    if (!participants.contains(view.local())) {
      throw new WinnowException(
          ErrorCode.CLUSTER_UNAVAILABLE,
          "--without names %s, which received the command; give --cluster another coordinator's URL"
              .formatted(RaftConfiguration.getNodeId(view.local().memberIndex())));
    }
    if (!excludedIndexes.containsAll(view.listOtherIndexes(participants))
        || view.findConcurrentMembers(listIndexes(participants)).isEmpty()) {
      throw createUnavailable(view);
    }
    // Accepted jobs continue, because the recovery id is unchanged.
    long recoveryId = view.local().gate().getIdentity().recoveryId();
    return Optional.of(
        RestartProtocol.beginSwitch(
            view, participants, new LogIdentity(randomId, recoveryId, false)));
  }

  private static void requireMinority(MemberView view, Set<Integer> indexes) {
    int maxCount = view.memberCount() - view.getMajorityCount();
    if (indexes.isEmpty()
        || indexes.size() > maxCount
        || indexes.stream().anyMatch(index -> index < 0 || index >= view.memberCount())) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          ("--without is '%s' but must name a minority of the %d coordinators, whose indexes are 0"
                  + " to %d. If a majority has lost its data, start replacements and run 'winnow"
                  + " cluster recover --accept-data-loss'")
              .formatted(
                  OutageDiagnosis.formatIndexes(indexes),
                  view.memberCount(),
                  view.memberCount() - 1));
    }
  }

  private static WinnowException createUnavailable(MemberView view) {
    return new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, OutageDiagnosis.describeStall(view));
  }

  /**
   * Returns the members that are incomplete, empty or wait for an entry that none has, if all
   * members are present with related logs, and a loss of committed entries stops them. Otherwise
   * returns none.
   */
  static List<MemberSummary> listLostMembers(MemberView view) {
    List<MemberSummary> members = view.listMembers();
    LogPosition latestEntry = MemberView.getMostRecent(members).lastEntry();
    List<MemberSummary> lost =
        members.stream()
            .filter(
                member ->
                    !member.isComplete()
                        || !member.lastEntry().hasCommands()
                        || member.gate().getEntryFloor().compareTo(latestEntry) > 0)
            .toList();
    boolean related =
        members.stream()
            .noneMatch(
                member ->
                    isOmitted(member, members) || members.stream().anyMatch(member::isForeignTo));
    return members.size() == view.memberCount()
            && related
            && !isSwitching(members)
            && lost.size() >= view.getMajorityCount()
            && isStalled(view)
        ? lost
        : List.of();
  }

  /** Returns the state in which all members continue from the most recent log, after a loss. */
  static Optional<GateState> acceptLoss(MemberView view, long randomId) {
    return view.findAllMembers()
        .filter(_ -> !listLostMembers(view).isEmpty())
        .map(
            members ->
                RestartProtocol.beginSwitch(view, members, LogIdentity.createRecovered(randomId)));
  }

  static List<Integer> listIndexes(List<MemberSummary> members) {
    return members.stream().map(MemberSummary::memberIndex).toList();
  }
}
