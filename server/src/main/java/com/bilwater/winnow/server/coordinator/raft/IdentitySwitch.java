package com.bilwater.winnow.server.coordinator.raft;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A command, of an operator or a first start, that some processes take their floors from each other
 * alone, under a new identity. It spreads with the members' reports, and ends with any of those
 * processes.
 *
 * @param sequence exceeds that of every command which its issuer knew
 * @param participants in the order of their indexes
 * @param firstStart whether the participants are all members, and none had a command in its log
 * @param cancelled whether the member that reports it has seen that it cannot take effect
 */
record IdentitySwitch(
    int sequence,
    LogIdentity nextIdentity,
    List<Participant> participants,
    boolean firstStart,
    boolean cancelled) {
  /** A member gives up a command only for a later one, so concurrent commands converge. */
  static final Comparator<IdentitySwitch> ORDER =
      Comparator.comparingInt(IdentitySwitch::sequence)
          .thenComparingLong(command -> command.nextIdentity().id());

  /**
   * A process as it was when the command was issued.
   *
   * @param logIds its log id, and those of the earlier switches which it may still complete
   */
  record Participant(int memberIndex, long processId, List<Long> logIds) {
    static Participant fromSummary(MemberSummary member) {
      StoredState stored = member.gate().stored();
      return new Participant(
          member.memberIndex(),
          member.processId(),
          Stream.concat(Stream.of(stored.identity()), stored.listPendingIdentities().stream())
              .map(LogIdentity::id)
              .toList());
    }
  }

  List<Integer> listMemberIndexes() {
    return participants.stream().map(Participant::memberIndex).toList();
  }

  /** Returns whether a participant has restarted, has another log, or obeys a later command. */
  boolean isObsolete(MemberView view) {
    for (Participant participant : participants) {
      Optional<MemberSummary> member = view.findMember(participant.memberIndex());
      if (member.isPresent() && !isFollowedBy(participant, member.get())) {
        return true;
      }
    }
    return false;
  }

  private boolean isFollowedBy(Participant participant, MemberSummary member) {
    IdentitySwitch latest = member.gate().command();
    return member.processId() == participant.processId()
        && (participant.logIds().contains(member.getLogId())
            || member.getLogId() == nextIdentity.id())
        && (latest == null || ORDER.compare(latest, this) <= 0);
  }

  IdentitySwitch markCancelled() {
    return new IdentitySwitch(sequence, nextIdentity, participants, firstStart, true);
  }
}
