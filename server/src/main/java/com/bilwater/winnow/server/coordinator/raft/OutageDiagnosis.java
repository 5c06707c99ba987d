package com.bilwater.winnow.server.coordinator.raft;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Explains why there is no leader, and names the remedy. */
final class OutageDiagnosis {
  private OutageDiagnosis() {}

  /** {@code reports} are those of the reachable members, this one included. */
  static String describeOutage(RaftConfiguration configuration, List<MemberReport> reports) {
    List<Integer> unreachableIndexes =
        IntStream.range(0, configuration.memberCount())
            .filter(index -> reports.stream().noneMatch(report -> report.memberIndex() == index))
            .boxed()
            .toList();
    if (!unreachableIndexes.isEmpty()) {
      List<Integer> restartedIndexes =
          reports.stream()
              .filter(report -> !report.gate().caughtUp())
              .map(MemberReport::memberIndex)
              .toList();
      return ("There is no leader, and %s cannot be reached.%s Start the unreachable coordinators"
              + " or repair the network. If a disk is lost, start a replacement with the same"
              + " --index and an empty data directory")
          .formatted(
              formatMembers(unreachableIndexes),
              restartedIndexes.isEmpty()
                  ? ""
                  : " After a restart, %s cannot vote before comparing logs with the others."
                      .formatted(formatMembers(restartedIndexes)));
    }
    List<Integer> lostIndexes = VoteGate.findLostMembers(reports);
    if (lostIndexes.size() >= configuration.getMajorityCount()) {
      return ("Confirmed writes may be gone, because %s lost their logs, so no leader is elected."
              + " If their data directories still exist, restart them on those. Otherwise run"
              + " 'winnow cluster recover --accept-data-loss' to continue from the most recent"
              + " remaining log")
          .formatted(formatMembers(lostIndexes));
    }
    return "The coordinators are electing a leader; retry. If this persists, check their disks and"
        + " logs";
  }

  private static String formatMembers(List<Integer> indexes) {
    return indexes.stream()
        .sorted()
        .map(RaftConfiguration::getNodeId)
        .collect(Collectors.joining(" and "));
  }
}
