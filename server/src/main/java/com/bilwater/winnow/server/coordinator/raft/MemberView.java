package com.bilwater.winnow.server.coordinator.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What one member knows of all: its own summary, the replies to its probes, and the summaries that
 * those relay of the other members.
 */
record MemberView(int memberCount, MemberSummary local, List<MemberReport> replies) {
  int getMajorityCount() {
    return memberCount / 2 + 1;
  }

  /** Returns the peers that replied themselves, and so after the local process started. */
  List<MemberSummary> listDirectPeers() {
    return replies.stream().map(MemberReport::toSummary).toList();
  }

  /** Returns one summary of each known member, the local one included, by index. */
  List<MemberSummary> listMembers() {
    Map<Integer, MemberSummary> members = new TreeMap<>();
    replies.forEach(reply -> reply.peers().forEach(peer -> members.put(peer.memberIndex(), peer)));
    listDirectPeers().forEach(peer -> members.put(peer.memberIndex(), peer));
    members.put(local.memberIndex(), local);
    return List.copyOf(members.values());
  }

  Optional<MemberSummary> findMember(int memberIndex) {
    return listMembers().stream().filter(member -> member.memberIndex() == memberIndex).findFirst();
  }

  Map<Integer, Long> getProcessIds() {
    return listMembers().stream()
        .collect(
            Collectors.toUnmodifiableMap(MemberSummary::memberIndex, MemberSummary::processId));
  }

  /** Returns the indexes of the members that {@code members} lacks. */
  List<Integer> listOtherIndexes(List<MemberSummary> members) {
    return IntStream.range(0, memberCount)
        .filter(index -> members.stream().noneMatch(member -> member.memberIndex() == index))
        .boxed()
        .toList();
  }

  /**
   * Returns the summaries of the members with {@code indexes}, if each lists the processes of all
   * of them. Each was then written after all those processes had started, whoever relayed it.
   */
  Optional<List<MemberSummary>> findConcurrentMembers(Collection<Integer> indexes) {
    List<MemberSummary> members =
        listMembers().stream().filter(member -> indexes.contains(member.memberIndex())).toList();
    boolean concurrent =
        members.size() == indexes.size()
            && members.stream()
                .filter(member -> member.memberIndex() != local.memberIndex())
                .allMatch(member -> listsProcesses(member, members));
    return concurrent ? Optional.of(members) : Optional.empty();
  }

  /** Returns {@link #findConcurrentMembers} of all indexes. */
  Optional<List<MemberSummary>> findAllMembers() {
    return findConcurrentMembers(IntStream.range(0, memberCount).boxed().toList());
  }

  private static boolean listsProcesses(MemberSummary author, List<MemberSummary> members) {
    return members.stream()
        .allMatch(
            member ->
                Long.valueOf(member.processId())
                    .equals(author.gate().processIds().get(member.memberIndex())));
  }

  /** Returns those of {@code members} that share a log id, if they are a majority. */
  Optional<List<MemberSummary>> findMajorityLog(List<MemberSummary> members) {
    return members.stream()
        .collect(Collectors.groupingBy(MemberSummary::getLogId))
        .values()
        .stream()
        .filter(group -> group.size() >= getMajorityCount())
        .findFirst();
  }

  /** Returns the one of {@code members}, which is not empty, that has the most recent log. */
  static MemberSummary getMostRecent(List<MemberSummary> members) {
    return members.stream().max(Comparator.comparing(MemberSummary::lastEntry)).orElseThrow();
  }

  MemberView withGate(GateState gate) {
    return new MemberView(memberCount, local.withGate(gate), replies);
  }
}
