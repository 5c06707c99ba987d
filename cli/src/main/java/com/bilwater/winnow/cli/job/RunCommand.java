package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.cluster.TemporaryClusterOptions;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.LocalPathConverter;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.options.JobArguments;
import com.bilwater.winnow.cli.options.ObjectOutputOption;
import com.bilwater.winnow.cli.options.SubmissionOptions;
import com.bilwater.winnow.cli.output.JobInputs;
import com.bilwater.winnow.cli.output.ResultFiles;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.client.download.AtomicFile;
import com.bilwater.winnow.client.download.InputMatcher;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code winnow run}. */
@Command(
    name = "run",
    description = "Run one job and download its result.",
    footer = {
      "%nWithout a cluster, run and batch start a temporary one under TMPDIR, and remove it on"
          + " exit. After SIGKILL its nodes stop, but its directory stays. On any other cluster,"
          + " interrupting a command leaves its jobs running."
    })
public final class RunCommand implements Callable<Integer> {
  @Option(
      names = "--output",
      paramLabel = "FILE",
      required = true,
      description =
          "The result file, or s3://BUCKET/KEY for an object that the workers write: Parquet if it"
              + " ends in .parquet, else CSV.")
  private String outputLocation;

  @Mixin private final JobArguments job = new JobArguments();
  @Mixin private final SubmissionOptions submission = new SubmissionOptions();
  @Mixin private final TemporaryClusterOptions cluster = new TemporaryClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    JobSpec spec = job.createSpec(Path.of(""));
    submission.validateOptions();
    Path outputFile = null;
    if (ObjectOutputOption.isObjectLocation(outputLocation)) {
      spec = ObjectOutputOption.setOutput(spec, outputLocation);
    } else {
      outputFile = LocalPathConverter.parsePath("--output", outputLocation);
    }
    JobInputs inputs = new JobInputs(List.of(spec), InputMatcher::new);
    inputs.requireSeparateOutput(spec, outputFile == null ? outputLocation : outputFile.toString());
    if (outputFile != null) {
      AtomicFile.resolveTarget(outputFile);
    }
    WinnowClient client = cluster.createClient();
    client.checkConnection();
    ProgressReporter progress = new ProgressReporter(1);
    JobStatus status = submission.submitJob(client, spec, progress);
    if (!status.state().isTerminal()) {
      status = client.waitForJob(status.id(), null, progress);
    }
    if (status.state() == JobState.SUCCEEDED && outputFile != null) {
      ResultFiles.downloadTables(client, status, outputFile, inputs);
    }
    JobText.printJob(status, output);
    return ExitStatus.fromJobState(status.state());
  }
}
