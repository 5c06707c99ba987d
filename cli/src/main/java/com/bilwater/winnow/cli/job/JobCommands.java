package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.cluster.ConnectionOptions;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.console.TextTable;
import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.output.JobInputs;
import com.bilwater.winnow.cli.output.ResultFiles;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.client.download.InputMatcher;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.api.JobEventList;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that act on one existing job. */
public final class JobCommands {
  private JobCommands() {}

  abstract static class JobCommand implements Callable<Integer> {
    @Parameters(paramLabel = "JOB", description = "The job id.")
    String jobId;

    @Mixin final ConnectionOptions connection = new ConnectionOptions();
    @Mixin final OutputOptions output = new OutputOptions();
  }

  /** {@code winnow status}. */
  @Command(name = "status", description = "Show a job and its rounds.")
  public static final class Status extends JobCommand {
    @Override
    public Integer call() throws IOException, InterruptedException {
      JobStatus status = connection.createClient().getJob(jobId);
      output.printResult(status, () -> JobText.formatJob(status));
      return ExitStatus.SUCCESS;
    }
  }

  /** {@code winnow wait}. */
  @Command(name = "wait", description = "Wait until a job ends.")
  public static final class Wait extends JobCommand {
    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        converter = Units.DurationConverter.class,
        description = "Exit with status 4 if the job is unfinished after this time.")
    private @Nullable Duration timeout;

    @Override
    public Integer call() throws IOException, InterruptedException {
      JobStatus status =
          connection.createClient().waitForJob(jobId, timeout, new ProgressReporter(1));
      JobText.printJob(status, output);
      return ExitStatus.fromJobState(status.state());
    }
  }

  /** {@code winnow result}. */
  @Command(name = "result", description = "Download the result of a job.")
  public static final class Result extends JobCommand {
    @Option(
        names = "--output",
        paramLabel = "FILE",
        required = true,
        description = "The result file: Parquet if it ends in .parquet, else CSV.")
    private Path outputFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
      WinnowClient client = connection.createClient();
      JobStatus status = client.getJob(jobId);
      // A job whose export is unfinished or has failed has a result too.
      if (status.result() != null) {
        JobInputs inputs = JobInputs.createForStatus(status);
        inputs.requireSeparateTables(status.result(), outputFile.toString());
        InputMatcher.requireOutsideInput(
            status,
            status.result().tables().stream()
                .map(table -> ResultFiles.getTableFile(outputFile, table.name()))
                .toList(),
            /* primary= */ true);
        ResultFiles.downloadTables(client, status, outputFile, inputs);
      }
      JobText.printJob(status, output);
      return status.result() != null ? ExitStatus.SUCCESS : ExitStatus.fromJobState(status.state());
    }
  }

  /** {@code winnow events}. */
  @Command(name = "events", description = "Show the history of a job.")
  public static final class Events extends JobCommand {
    @Override
    public Integer call() throws IOException, InterruptedException {
      List<JobEvent> events = connection.createClient().listEvents(jobId);
      TextTable table = new TextTable("TIME", "EVENT", "DETAILS");
      events.forEach(
          event ->
              table.addRow(
                  Instant.ofEpochMilli(event.timeMillis()), event.type(), event.message()));
      output.printResult(new JobEventList(events), table::toString);
      return ExitStatus.SUCCESS;
    }
  }

  /** {@code winnow delete}. */
  @Command(name = "delete", description = "Delete a job that has ended, and its result.")
  public static final class Delete extends JobCommand {
    private record Deletion(String id, boolean deleted) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
      connection.createClient().deleteJob(jobId);
      output.printResult(new Deletion(jobId, true), () -> "Deleted job " + jobId);
      return ExitStatus.SUCCESS;
    }
  }
}
