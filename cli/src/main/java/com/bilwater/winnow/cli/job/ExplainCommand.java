package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.cluster.ConnectionOptions;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.console.TextTable;
import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.client.download.AtomicFile;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.JobExplanation;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.DoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code winnow explain}. */
@Command(
    name = "explain",
    description = "Show the critical path of a job, or of the job that ended a batch.",
    footer = {
      "%nThe steps follow each other from the submission to the job's end, without the download."
          + " Each has an activity: queueing (for input, a driver or a core), loading, computing,"
          + " replicating (while no task was left), publishing (digests, an export and the last log"
          + " entry) or recovering (a new driver, and the time that the previous one had not"
          + " committed). A second table lists the first 16 causes of repeated tasks."
    })
public final class ExplainCommand implements Callable<Integer> {
  @Parameters(paramLabel = "JOB", arity = "0..1", description = "The job id.")
  private @Nullable String jobId;

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "Explain the job of this batch or request that ended last.")
  private @Nullable String requestId;

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Also write the steps of all selected jobs in Chrome's trace format.")
  private @Nullable Path traceFile;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  /** The steps start at the first submission of the selected jobs. */
  private record Report(
      String id,
      String name,
      double seconds,
      Map<String, Double> secondsByActivity,
      List<JobExplanation.Step> steps,
      List<JobExplanation.Rerun> reruns) {}

  /** A complete event of Chrome's trace format, whose times are microseconds. */
  private record TraceEvent(
      String name,
      String cat,
      String ph,
      long ts,
      long dur,
      String pid,
      String tid,
      JobExplanation.Step args) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((jobId == null) == (requestId == null)) {
      throw new UsageException("explain takes either a job id or --request-id");
    }
    WinnowClient client = connection.createClient();
    List<JobStatus> jobs =
        jobId != null
            ? List.of(client.getJob(jobId))
            : client.listJobs(Objects.requireNonNull(requestId));
    if (jobs.isEmpty()) {
      throw new WinnowException(
          ErrorCode.JOB_NOT_FOUND, "No retained job has the request id '%s'".formatted(requestId));
    }
    long startMillis = jobs.stream().mapToLong(JobStatus::submittedAtMillis).min().orElseThrow();
    if (traceFile != null) {
      List<TraceEvent> events = new ArrayList<>();
      for (JobStatus job : jobs) {
        addTraceEvents(client.explainJob(job.id()), startMillis, events);
      }
      AtomicFile.writeString(traceFile, OutputOptions.formatJson(events) + "\n");
    }
    JobStatus lastJob = Collections.max(jobs, Comparator.comparingLong(JobStatus::getEndMillis));
    Report report = createReport(client.explainJob(lastJob.id()), startMillis);
    output.printResult(report, () -> formatReport(report));
    return ExitStatus.SUCCESS;
  }

  private static void addTraceEvents(
      JobExplanation job, long startMillis, List<TraceEvent> events) {
    long micros = 1000 * (job.submittedAtMillis() - startMillis);
    for (JobExplanation.Step step : job.steps()) {
      long durationMicros = Math.round(1e6 * step.seconds());
      events.add(
          new TraceEvent(
              step.name(),
              step.activity().name(),
              "X",
              micros,
              durationMicros,
              "winnow",
              job.name() + " (" + job.id() + ")",
              step));
      micros += durationMicros;
    }
  }

  private static Report createReport(JobExplanation job, long startMillis) {
    List<JobExplanation.Step> steps = new ArrayList<>(job.steps());
    if (job.submittedAtMillis() > startMillis) {
      steps.addFirst(
          JobExplanation.Step.createWait(
              "until its submission",
              JobExplanation.Activity.QUEUEING,
              (job.submittedAtMillis() - startMillis) / 1e3));
    }
    Map<String, Double> secondsByActivity = new LinkedHashMap<>();
    for (JobExplanation.Activity activity : JobExplanation.Activity.values()) {
      double seconds = 0;
      for (JobExplanation.Step step : steps) {
        double queueSeconds = Math.min(step.seconds(), step.queueSeconds());
        seconds += step.activity() == activity ? step.seconds() - queueSeconds : 0;
        seconds += activity == JobExplanation.Activity.QUEUEING ? queueSeconds : 0;
      }
      secondsByActivity.put(activity.name().toLowerCase(Locale.ROOT), roundToMillis(seconds));
    }
    double seconds = roundToMillis(steps.stream().mapToDouble(JobExplanation.Step::seconds).sum());
    return new Report(job.id(), job.name(), seconds, secondsByActivity, steps, job.reruns());
  }

  private static double roundToMillis(double seconds) {
    return Math.rint(1000 * seconds) / 1000;
  }

  private static String formatReport(Report report) {
    TextTable steps =
        new TextTable(
            "STEP", "TIME", "TASKS", "MEAN TASK", "SLOWEST WORKER", "ITS QUEUE", "ITS TASK");
    for (JobExplanation.Step step : report.steps()) {
      DoubleFunction<String> formatTaskTime =
          seconds -> step.taskCount() == 0 ? "" : Units.formatSeconds(seconds);
      steps.addRow(
          step.name(),
          Units.formatSeconds(step.seconds()),
          step.taskCount() == 0 ? "" : step.taskCount(),
          formatTaskTime.apply(step.meanTaskSeconds()),
          Objects.requireNonNullElse(step.worker(), ""),
          formatTaskTime.apply(step.queueSeconds()),
          formatTaskTime.apply(step.lastTaskSeconds()));
    }
    TextTable reruns = new TextTable("RERUNS", "STEP", "WORKER", "CAUSE");
    report
        .reruns()
        .forEach(
            rerun -> reruns.addRow(rerun.taskCount(), rerun.step(), rerun.worker(), rerun.cause()));
    String totals =
        report.secondsByActivity().entrySet().stream()
            .filter(total -> total.getValue() > 0)
            .map(total -> total.getKey() + " " + Units.formatSeconds(total.getValue()))
            .collect(Collectors.joining(", "));
    return "Job %s (%s): %s, of which %s%n%n%s%s"
        .formatted(
            report.id(),
            TextTable.escapeControlCharacters(report.name()),
            Units.formatSeconds(report.seconds()),
            totals,
            steps,
            report.reruns().isEmpty() ? "" : "\n\n" + reruns);
  }
}
