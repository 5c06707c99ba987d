package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.console.TextTable;
import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.protocol.api.BatchStatus;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Prints to standard error each job that ends and, every two seconds, what the others are doing.
 */
public final class ProgressReporter implements Consumer<JobStatus> {
  private static final long INTERVAL_NANOS = 2_000_000_000L;
  private static final int MAX_LISTED_JOBS = 3;

  private final int jobCount;
  private final long startNanos = System.nanoTime();
  private final Map<String, JobStatus> activeJobs = new LinkedHashMap<>();
  private final Map<String, JobStatus> allJobs = new HashMap<>();
  private int finishedCount;
  private long lastReportNanos = startNanos;
  private String lastReport = "";

  public ProgressReporter(int jobCount) {
    this.jobCount = jobCount;
  }

  @Override
  public synchronized void accept(JobStatus status) {
    allJobs.put(status.id(), status);
    if (status.state().isTerminal()) {
      activeJobs.remove(status.id());
      finishedCount++;
      if (jobCount > 1) {
        printLine(finishedCount + "/" + jobCount + " " + status.name() + ": " + status.state());
      }
    } else if (activeJobs.put(status.id(), status) == null && jobCount == 1) {
      printLine("job " + status.id() + ": " + status.state());
    } else if (System.nanoTime() - lastReportNanos >= INTERVAL_NANOS) {
      lastReportNanos = System.nanoTime();
      String report =
          activeJobs.values().stream()
                  .limit(MAX_LISTED_JOBS)
                  .map(job -> job.name() + ": " + JobText.formatProgress(job))
                  .collect(Collectors.joining("; "))
              + (activeJobs.size() > MAX_LISTED_JOBS
                  ? "; " + (activeJobs.size() - MAX_LISTED_JOBS) + " more"
                  : "");
      if (!report.equals(lastReport)) {
        lastReport = report;
        printLine(
            jobCount > 1
                ? JobText.formatBatch(
                        BatchStatus.summarizeJobs(
                            "", allJobs.values(), Math.max(0, jobCount - allJobs.size()), 0))
                    + "; "
                    + report
                : report);
      }
    }
  }

  private void printLine(String message) {
    System.err.println(
        "["
            + Units.formatSeconds((System.nanoTime() - startNanos) / 1e9)
            + "] "
            + TextTable.escapeControlCharacters(message));
  }
}
