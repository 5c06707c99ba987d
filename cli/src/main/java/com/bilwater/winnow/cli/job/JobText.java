package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.console.TextTable;
import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.api.BatchStatus;
import com.bilwater.winnow.protocol.api.InputReport;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.RerunCauses;
import com.bilwater.winnow.protocol.api.RoundReport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The human-readable forms of jobs. */
public final class JobText {
  private static final int MAX_TABLE_COLUMN_COUNT = 5;

  private JobText() {}

  /** Prints the outcome of a command; the reason of a refusal or failure goes to standard error. */
  static void printJob(JobStatus job, OutputOptions output) {
    output.printResult(job, () -> formatSummary(job));
    if (job.reason() != null) {
      System.err.println("error: " + formatReason(job.reason()));
    }
  }

  static String formatJob(JobStatus job) {
    return formatSummary(job) + (job.reason() == null ? "" : formatReason(job.reason()));
  }

  private static String formatSummary(JobStatus job) {
    StringBuilder text = new StringBuilder();
    appendLine(
        text,
        "Job "
            + job.id()
            + " '"
            + job.name()
            + "' ("
            + job.type()
            + "): "
            + job.state()
            + (job.late() ? " (late)" : ""));
    if (!job.state().isTerminal()) {
      appendLine(text, "  Progress  " + formatProgress(job));
    }
    if (job.estimatedFinishMillis() != null) {
      appendLine(text, "  Estimate  finishes at %tT".formatted(job.estimatedFinishMillis()));
    }
    InputReport input = job.input();
    if (input != null) {
      appendLine(
          text,
          "  Input     %s records, %s in %d file(s); columns %s"
              .formatted(
                  Units.formatCount(input.recordCount()),
                  Units.formatSize(input.byteCount()),
                  input.fileCount(),
                  formatColumns(input, Integer.MAX_VALUE)));
      if (input.snapshotId() != null) {
        appendLine(text, "  Snapshot  " + input.snapshotId());
      }
      input.notes().forEach(note -> appendLine(text, "  Note      " + note));
    }
    if (job.plannedRounds() > 0) {
      appendLine(
          text,
          "  Rounds    %d committed, %d planned; %d tasks, %d rerun%s"
              .formatted(
                  job.committedRounds(),
                  job.plannedRounds(),
                  job.taskCount(),
                  job.rerunTaskCount(),
                  formatRerunCauses(job)));
      appendLine(
          text,
          "  Time      "
              + (job.inputWaitSeconds() > 0
                  ? Units.formatSeconds(job.inputWaitSeconds()) + " waiting for input, "
                  : "")
              + Units.formatSeconds(job.loadSeconds() - job.inputWaitSeconds())
              + " loading, "
              + Units.formatSeconds(job.computeSeconds())
              + " computing");
      // Without a cap the count is a loose bound, from the sizes of the tasks' buffers.
      if (job.maxInputFraction() < 1) {
        appendLine(
            text,
            "  Held      at most %s records on one machine; input fraction limit %s"
                .formatted(
                    Units.formatCount(job.peakHeldRecords()),
                    Units.formatDecimal(job.maxInputFraction(), 3)));
      }
    }
    if (job.result() != null) {
      appendLine(text, "  Result    " + formatResult(job.result()));
      boolean segmented =
          job.result().tables().stream()
              .limit(1)
              .anyMatch(table -> !table.segmentByteCounts().isEmpty());
      appendLine(
          text, "  SHA-256   " + job.result().digest() + (segmented ? " (of segments)" : ""));
      job.result().tables().stream()
          .filter(table -> table.location() != null)
          .forEach(table -> appendLine(text, "  Object    " + table.location()));
    }
    if (!job.rounds().isEmpty()) {
      text.append('\n').append(formatRoundTable(job).indent(2));
    }
    return text.toString();
  }

  private static String formatRoundTable(JobStatus job) {
    TextTable table =
        new TextTable(
            "ROUND",
            ">INPUT",
            ">OUTPUT",
            ">TASKS",
            ">MAX TASK INPUT",
            ">SHUFFLE",
            ">BROADCAST",
            ">TIME");
    for (RoundReport round : job.rounds()) {
      table.addRow(
          round.name(),
          round.inputRecords(),
          round.outputRecords(),
          round.taskCount(),
          round.maxTaskRecords(),
          Units.formatSize(round.shuffleBytes()),
          Units.formatSize(round.broadcastBytes()),
          Units.formatSeconds(round.seconds()));
    }
    return table.toString();
  }

  public static String formatJobTable(List<JobStatus> jobs) {
    TextTable table =
        new TextTable(
            ">ID",
            "NAME",
            "TYPE",
            "STATE",
            ">INPUT",
            ">ROUNDS",
            ">LOAD",
            ">COMPUTE",
            ">RESULT",
            "COLUMNS");
    for (JobStatus job : jobs) {
      table.addRow(
          job.id(),
          job.name(),
          job.type(),
          job.state()
              + (job.isResultLost() && !job.isResultAvailable() ? " (result unavailable)" : "")
              + (job.late() ? " (late)" : ""),
          job.input() == null ? "" : Units.formatCount(job.input().recordCount()),
          job.committedRounds() + "/" + job.plannedRounds(),
          Units.formatSeconds(job.loadSeconds() - job.inputWaitSeconds()),
          Units.formatSeconds(job.computeSeconds()),
          job.result() == null ? "" : Units.formatCount(job.result().recordCount()),
          job.input() == null ? "" : formatColumns(job.input(), MAX_TABLE_COLUMN_COUNT));
    }
    StringBuilder text = new StringBuilder(table.toString());
    for (JobStatus job : jobs) {
      String note = job.result() == null ? null : job.result().metrics().labels().get("note");
      if (job.progress() != null && job.progress().waitingFor() != null) {
        note = "waiting for " + job.progress().waitingFor();
      }
      if (note != null) {
        appendLine(text, job.name() + ": " + note);
      }
    }
    return text.toString();
  }

  /** Lists the input's columns in the order of their roles, and then the metric of points. */
  private static String formatColumns(InputReport input, int maxCount) {
    List<String> columns = input.columns();
    String names =
        columns.size() <= maxCount
            ? String.join(", ", columns)
            : "%s, %d more, %s"
                .formatted(
                    String.join(", ", columns.subList(0, maxCount - 2)),
                    columns.size() - maxCount + 1,
                    columns.getLast());
    return input.metric() == null ? names : names + " (" + input.metric() + ")";
  }

  static String formatProgress(JobStatus job) {
    JobStatus.Progress progress = job.progress();
    if (progress == null) {
      return "waiting for a driver";
    }
    if (job.isWaitingForInput()) {
      return "waiting for " + progress.waitingFor();
    }
    return progress.phase()
        + (progress.taskCount() > 0
            ? ", " + progress.finishedTaskCount() + "/" + progress.taskCount() + " tasks"
            : "")
        + (progress.waitingFor() == null ? "" : ", waiting for " + progress.waitingFor());
  }

  /** Returns one line for each distinct note about the inputs of {@code jobs}. */
  public static String formatInputNotes(List<JobStatus> jobs) {
    Map<String, List<String>> namesByNote = new LinkedHashMap<>();
    for (JobStatus job : jobs) {
      List<String> notes = job.input() == null ? List.of() : job.input().notes();
      notes.forEach(
          note -> namesByNote.computeIfAbsent(note, _ -> new ArrayList<>()).add(job.name()));
    }
    StringBuilder text = new StringBuilder();
    namesByNote.forEach(
        (note, names) ->
            appendLine(
                text,
                "Note for %s%s: %s"
                    .formatted(
                        names.getFirst(),
                        names.size() > 1 ? " and " + (names.size() - 1) + " more" : "",
                        note)));
    return text.toString();
  }

  public static String formatReason(Reason reason) {
    return reason.code() + ": " + TextTable.escapeControlCharacters(reason.message());
  }

  private static String formatResult(JobStatus.Result result) {
    List<String> parts =
        new ArrayList<>(List.of(Units.formatCount(result.recordCount()) + " records"));
    result
        .metrics()
        .counts()
        .forEach((name, count) -> parts.add(name + " " + Units.formatCount(count)));
    result.metrics().values().forEach((name, value) -> parts.add(name + " " + value));
    result.metrics().labels().forEach((name, label) -> parts.add(name + " " + label));
    return String.join("; ", parts);
  }

  private static String formatRerunCauses(JobStatus job) {
    RerunCauses causes = job.rerunCauses();
    return (job.rerunTaskCount() == 0
            ? ""
            : " (%d failed, %d lost, %d slow, %d after a driver change)"
                .formatted(
                    causes.failedAttempt(),
                    causes.lostOutput(),
                    causes.straggler(),
                    causes.driverChange()))
        + (job.adoptedTaskCount() == 0 ? "" : ", " + job.adoptedTaskCount() + " adopted");
  }

  private static void appendLine(StringBuilder text, String line) {
    text.append(TextTable.escapeControlCharacters(line)).append('\n');
  }

  private static String formatNonzeroCount(int count, String label) {
    return count > 0 ? ", " + count + " " + label : "";
  }

  /** Returns the totals of a batch and, in the local time zone, its estimated finish time. */
  static String formatBatch(BatchStatus batch) {
    String totals =
        "%d of %d jobs have ended"
                .formatted(
                    batch.jobCount() - batch.activeCount() - batch.unsubmittedCount(),
                    batch.jobCount())
            + formatNonzeroCount(batch.failedCount() + batch.lostCount(), "without a result")
            + formatNonzeroCount(batch.removedCount(), "expired or deleted")
            + formatNonzeroCount(batch.unsubmittedCount(), "not submitted")
            + formatNonzeroCount(batch.lateCount(), "late");
    Long finishMillis = batch.estimatedFinishMillis();
    if (batch.waitingCount() > 0 || batch.unsubmittedCount() > 0) {
      return totals
          + formatNonzeroCount(batch.waitingCount(), "waiting for input")
          + (finishMillis == null
              ? ""
              : "; finish not expected before %tT".formatted(finishMillis));
    }
    return finishMillis == null
        ? totals
        : "%s; %d%% done, estimated finish at %tT"
            .formatted(totals, (int) (100 * batch.progress()), finishMillis);
  }
}
