package com.bilwater.winnow.server.coordinator.raft;

import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Explains why there is no leader, and names the remedy. */
final class OutageDiagnosis {
  private static final Logger LOG = LoggerFactory.getLogger(OutageDiagnosis.class);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(5);

  private final RaftConfiguration configuration;
  private long previousNanos = System.nanoTime();
  private String loggedMessage = "";

  OutageDiagnosis(RaftConfiguration configuration) {
    this.configuration = configuration;
  }

  /** Logs each distinct cause of an outage that lasts. One thread calls this periodically. */
  void logOutage(List<MemberReport> reports, List<MemberReport> foreignPeers) {
    if (isServed(configuration, reports)) {
      previousNanos = System.nanoTime();
      loggedMessage = "";
    } else if (System.nanoTime() - previousNanos > LOG_INTERVAL.toNanos()) {
      previousNanos = System.nanoTime();
      String message = describeOutage(configuration, reports, foreignPeers);
      if (!message.equals(loggedMessage)) {
        LOG.warn("{}", message);
        loggedMessage = message;
      }
    }
  }

  /** {@code reports} are those of the reachable members, this one included. */
  static String describeOutage(
      RaftConfiguration configuration,
      List<MemberReport> reports,
      List<MemberReport> foreignPeers) {
    if (isServed(configuration, reports)) {
      return "This coordinator is catching up with the leader; retry";
    }
    if (!foreignPeers.isEmpty()) {
      return describeForeignLogs(configuration, foreignPeers);
    }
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

  static String describeForeignLogs(
      RaftConfiguration configuration, List<MemberReport> foreignPeers) {
    return ("The log of %s in %s is unrelated to that of %s: one of them began on empty data"
            + " directories, or with a restore or recovery. Neither log was changed. If a disk"
            + " was not mounted, stop all coordinators, and then start them on their data."
            + " Otherwise move the obsolete data directory away, and start its coordinator with"
            + " an empty one")
        .formatted(
            RaftConfiguration.getNodeId(configuration.memberIndex()),
            configuration.directory(),
            formatMembers(foreignPeers.stream().map(MemberReport::memberIndex).toList()));
  }

  /** A leader stays one for some seconds after its followers have restarted without a floor. */
  private static boolean isServed(RaftConfiguration configuration, List<MemberReport> reports) {
    return reports.stream().anyMatch(MemberReport::leader)
        && reports.stream().filter(report -> report.gate().hasFloor()).count()
            >= configuration.getMajorityCount();
  }

  private static String formatMembers(List<Integer> indexes) {
    return indexes.stream()
        .sorted()
        .map(RaftConfiguration::getNodeId)
        .collect(Collectors.joining(" and "));
  }
}
