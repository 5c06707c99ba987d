package com.bilwater.winnow.server.coordinator.raft;

import static com.bilwater.winnow.server.coordinator.raft.OperatorCommands.listIndexes;

import com.bilwater.winnow.protocol.api.ResumeOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Explains why there is no leader, and names the remedy. */
final class OutageDiagnosis {
  private static final Logger LOG = LoggerFactory.getLogger(OutageDiagnosis.class);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(5);

  private long previousNanos = System.nanoTime();
  private String loggedMessage = "";

  /** Logs each distinct cause of an outage that lasts. One thread calls this periodically. */
  void logOutage(MemberView view, List<MemberReport> reports) {
    if (isServed(view, reports)) {
      previousNanos = System.nanoTime();
      loggedMessage = "";
    } else if (System.nanoTime() - previousNanos > LOG_INTERVAL.toNanos()) {
      previousNanos = System.nanoTime();
      String message = describeOutage(view, reports);
      if (!message.equals(loggedMessage)) {
        LOG.warn("{}", message);
        loggedMessage = message;
      }
    }
  }

  /** {@code reports} are those of the reachable members that are not foreign, this one included. */
  static String describeOutage(MemberView view, List<MemberReport> reports) {
    if (isServed(view, reports)) {
      return view.local().gate().hasFloor()
          ? "This coordinator is catching up with the leader; retry"
          : ("This coordinator is catching up with the leader, once it reaches %d coordinators that"
                  + " have caught up; retry. If this persists, check its links")
              .formatted(view.getMajorityCount());
    }
    if (OperatorCommands.isStalled(view)) {
      return describeStall(view);
    }
    List<MemberSummary> uninformed =
        view.listMembers().stream()
            .filter(member -> member.gate().processIds().size() < view.memberCount())
            .toList();
    if (!view.local().gate().hasFloor()
        && view.listMembers().size() == view.memberCount()
        && !uninformed.isEmpty()) {
      return ("There is no leader, and %s cannot obtain the reports of all coordinators; retry. If"
              + " this persists, repair the network, or stop such a coordinator and resume"
              + " without it")
          .formatted(formatMembers(listIndexes(uninformed)));
    }
    List<Integer> unreachableIndexes =
        view.listOtherIndexes(
            Stream.concat(Stream.of(view.local()), view.listDirectPeers().stream()).toList());
    return "The coordinators are electing a leader; retry. If this persists, check their disks and"
        + " logs"
        + (unreachableIndexes.isEmpty()
            ? ""
            : ", and why %s cannot be reached".formatted(formatMembers(unreachableIndexes)));
  }

  /** Describes members that need another member or an operator's command to elect a leader. */
  static String describeStall(MemberView view) {
    List<MemberSummary> members = view.listMembers();
    if (OperatorCommands.isSwitching(members)) {
      return "The coordinators are carrying out a resume, restore or recovery; retry";
    }
    Optional<List<MemberSummary>> resumable = OperatorCommands.findResumableMembers(view);
    List<MemberSummary> foreign = members.stream().filter(view.local()::isForeignTo).toList();
    List<MemberSummary> lost = OperatorCommands.listLostMembers(view);
    List<String> sentences = new ArrayList<>();
    if (resumable.isPresent()) {
      sentences.add(ResumeOutcome.WAITING_STATE + ": there is no leader");
    } else if (lost.isEmpty()) {
      sentences.add("There is no leader");
    }
    List<Integer> absentIndexes = view.listOtherIndexes(members);
    if (!absentIndexes.isEmpty()) {
      sentences.add(
          "%s cannot be reached. Start the unreachable coordinators or repair the network"
              .formatted(formatMembers(absentIndexes)));
    }
    if (!foreign.isEmpty()) {
      sentences.add(describeForeignLogs(view.local(), foreign));
    }
    addCause(
        sentences,
        members.stream().filter(member -> OperatorCommands.isOmitted(member, members)).toList(),
        "Before the upgrade, the others restarted without %s, whose log cannot be continued");
    describeMissingEntry(members).ifPresent(sentences::add);
    if (!lost.isEmpty()) {
      sentences.add(
          ("Confirmed writes may be gone, because %s lost their logs, so no leader is elected. If"
                  + " their data directories still exist, restart them on those. Otherwise run"
                  + " 'winnow cluster recover --accept-data-loss' to continue from the most recent"
                  + " remaining log")
              .formatted(formatMembers(listIndexes(lost))));
    } else {
      addCause(
          sentences,
          members.stream().filter(member -> !member.isComplete()).toList(),
          "The data directory of %s started empty and has not caught up. If a disk was not mounted,"
              + " restart its coordinator on it");
    }
    if (resumable.isPresent()) {
      sentences.add(describeResume(view, resumable.get()));
    } else if (!absentIndexes.isEmpty()) {
      sentences.add(
          "If a disk is lost, start a replacement with the same --index and an empty data"
              + " directory");
    }
    return String.join(". ", sentences);
  }

  private static void addCause(List<String> sentences, List<MemberSummary> members, String format) {
    if (!members.isEmpty()) {
      sentences.add(format.formatted(formatMembers(listIndexes(members))));
    }
  }

  private static Optional<String> describeMissingEntry(List<MemberSummary> members) {
    LogPosition latestEntry = MemberView.getMostRecent(members).lastEntry();
    return members.stream()
        .flatMap(member -> Stream.ofNullable(member.gate().floor()))
        .filter(floor -> floor.entry().compareTo(latestEntry) > 0)
        .findFirst()
        .map(
            floor ->
                "Entry %d of term %d, which may have been confirmed, was only on %s"
                    .formatted(
                        floor.entry().index(),
                        floor.entry().term(),
                        RaftConfiguration.getNodeId(floor.holderIndex())));
  }

  private static String describeResume(MemberView view, List<MemberSummary> participants) {
    List<Integer> excludedIndexes = view.listOtherIndexes(participants);
    int tolerableCount = participants.size() - view.getMajorityCount();
    return ("To continue without %s, run 'winnow cluster resume --without %s'. That loses nothing"
            + " if %s of the others runs on an old copy of its disk")
        .formatted(
            formatMembers(excludedIndexes),
            formatIndexes(excludedIndexes),
            tolerableCount == 0 ? "none" : "at most " + tolerableCount);
  }

  static String describeForeignLogs(MemberSummary local, List<MemberSummary> foreignPeers) {
    return ("The log of %s is unrelated to that of %s: 'cluster resume' excluded one of them, or"
            + " one began on empty data directories, or with a restore or recovery. Neither log was"
            + " changed. If a disk was not mounted, stop all coordinators, and then start them on"
            + " their data. Otherwise move the obsolete data directory away, and start its"
            + " coordinator with an empty one")
        .formatted(
            RaftConfiguration.getNodeId(local.memberIndex()),
            formatMembers(listIndexes(foreignPeers)));
  }

  /** A leader stays one for some seconds after its followers have restarted without a floor. */
  private static boolean isServed(MemberView view, List<MemberReport> reports) {
    return reports.stream().anyMatch(MemberReport::leader)
        && reports.stream().filter(report -> report.gate().hasFloor()).count()
            >= view.getMajorityCount();
  }

  /** Returns the value of {@code --without}. */
  static String formatIndexes(Collection<Integer> indexes) {
    return indexes.stream().sorted().map(String::valueOf).collect(Collectors.joining(","));
  }

  private static String formatMembers(List<Integer> indexes) {
    return indexes.stream()
        .sorted()
        .map(RaftConfiguration::getNodeId)
        .collect(Collectors.joining(" and "));
  }
}
