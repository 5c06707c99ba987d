package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.cluster.ConnectionOptions;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code winnow cancel}. */
@Command(
    name = "cancel",
    description = "Cancel a job, or the jobs of a batch, unless they have ended.")
public final class CancelCommand implements Callable<Integer> {
  @Parameters(paramLabel = "JOB", arity = "0..1", description = "The job id.")
  private @Nullable String jobId;

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "Cancel every active job of this batch or request.")
  private @Nullable String requestId;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (jobId != null && requestId == null) {
      JobStatus status = connection.createClient().cancelJob(jobId);
      output.printResult(status, () -> JobText.formatJob(status));
    } else if (jobId == null && requestId != null) {
      List<JobStatus> jobs = cancelJobs(connection.createClient(), requestId);
      output.printResult(new JobList(jobs), () -> JobText.formatJobTable(jobs));
    } else {
      throw new UsageException("cancel takes either a job id or --request-id");
    }
    return ExitStatus.SUCCESS;
  }

  /** Repeats until none is active, because a client that declared no run may keep submitting. */
  private static List<JobStatus> cancelJobs(WinnowClient client, String requestId)
      throws InterruptedException {
    // A pending replacement has an empty request id, and is no longer listed once it has ended.
    Set<String> replacementIds = new LinkedHashSet<>();
    addPendingReplacements(client.listJobs(requestId), replacementIds);
    client.cancelBatch(requestId);
    while (true) {
      List<JobStatus> jobs = new ArrayList<>(client.listJobs(requestId));
      addPendingReplacements(jobs, replacementIds);
      if (jobs.isEmpty()
          && client.listBatches().stream().noneMatch(batch -> batch.id().equals(requestId))) {
        throw new WinnowException(
            ErrorCode.JOB_NOT_FOUND,
            "No retained job or batch has the request id '%s'".formatted(requestId));
      }
      List<JobStatus> activeJobs =
          jobs.stream()
              .filter(job -> !job.state().isTerminal() && job.state() != JobState.EXPORTING)
              .toList();
      if (activeJobs.isEmpty()) {
        jobs.forEach(job -> replacementIds.remove(job.id()));
        for (String replacementId : replacementIds) {
          jobs.add(client.getJob(replacementId));
        }
        return jobs;
      }
      for (JobStatus job : activeJobs) {
        client.cancelJob(job.id());
      }
    }
  }

  private static void addPendingReplacements(List<JobStatus> jobs, Set<String> jobIds) {
    jobs.stream().filter(job -> job.requestId().isEmpty()).map(JobStatus::id).forEach(jobIds::add);
  }
}
