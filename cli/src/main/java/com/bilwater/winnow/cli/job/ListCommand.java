package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.cluster.ConnectionOptions;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.protocol.api.BatchStatus;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code winnow list}. */
@Command(name = "list", description = "List the jobs of a cluster.")
public final class ListCommand implements Callable<Integer> {
  private record BatchReport(List<JobStatus> jobs, @Nullable BatchStatus batch) {}

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description =
          "List only the jobs of this batch, with its progress and estimated finish time.")
  private @Nullable String requestId;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    WinnowClient client = connection.createClient();
    List<JobStatus> jobs = requestId == null ? client.listJobs() : client.listJobs(requestId);
    if (requestId == null) {
      output.printResult(new JobList(jobs), () -> JobText.formatJobTable(jobs));
    } else {
      BatchStatus batch = findBatch(client, requestId, jobs);
      output.printResult(
          new BatchReport(jobs, batch),
          () -> JobText.formatJobTable(jobs) + (batch == null ? "" : JobText.formatBatch(batch)));
    }
    return ExitStatus.SUCCESS;
  }

  /** A single request counts as a batch of its one job. */
  private static @Nullable BatchStatus findBatch(
      WinnowClient client, String id, List<JobStatus> jobs) throws InterruptedException {
    for (BatchStatus batch : client.listBatches()) {
      if (batch.id().equals(id)) {
        return batch;
      }
    }
    return jobs.isEmpty() ? null : BatchStatus.summarizeJobs(id, jobs);
  }
}
