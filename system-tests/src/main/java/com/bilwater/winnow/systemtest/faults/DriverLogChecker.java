package com.bilwater.winnow.systemtest.faults;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Checks S2 and fencing from the drivers' log lines. Clients cannot see a repeated round, because
 * the catalog ignores its commit.
 */
final class DriverLogChecker {
  private static final Pattern EVENT =
      Pattern.compile(
          "job=(\\d+) epoch=(\\d+) (?:loaded |(accepted) with|(?:(committed)|resumes after) round"
              + " (\\d+))");

  private DriverLogChecker() {}

  /**
   * What a driver committed or started from.
   *
   * @param commitCount the job's log entries at that point: its acceptance, and one per round
   */
  private record Event(String jobId, int epoch, boolean commit, int commitCount, String text) {}

  /** Requires every driver to start from all that the drivers with lower epochs ever committed. */
  static List<String> checkLines(List<ClusterLog.Line> lines) {
    Map<String, List<Event>> eventsByJobId =
        lines.stream()
            .map(line -> EVENT.matcher(line.text()))
            .filter(Matcher::find)
            .map(DriverLogChecker::parseEvent)
            .collect(Collectors.groupingBy(Event::jobId));
    List<String> violations = new ArrayList<>();
    for (List<Event> events : eventsByJobId.values()) {
      for (Event commit : events) {
        for (Event start : events) {
          if (commit.commit()
              && !start.commit()
              && commit.epoch() < start.epoch()
              && commit.commitCount() > start.commitCount()) {
            violations.add("S2: '%s' conflicts with '%s'".formatted(start.text(), commit.text()));
          }
        }
      }
    }
    return violations;
  }

  private static Event parseEvent(Matcher match) {
    boolean accepted = match.group(3) != null;
    return new Event(
        match.group(1),
        Integer.parseInt(match.group(2)),
        accepted || match.group(4) != null,
        match.group(5) != null ? 1 + Integer.parseInt(match.group(5)) : accepted ? 1 : 0,
        match.group());
  }
}
