package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.cluster.ConnectionOptions;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code winnow list}. */
@Command(name = "list", description = "List the jobs of a cluster.")
public final class ListCommand implements Callable<Integer> {
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<JobStatus> jobs = connection.createClient().listJobs();
    output.printResult(new JobList(jobs), () -> JobText.formatJobTable(jobs));
    return ExitStatus.SUCCESS;
  }
}
