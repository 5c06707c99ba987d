package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.cluster.ConnectionOptions;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.options.JobArguments;
import com.bilwater.winnow.cli.options.ObjectOutputOption;
import com.bilwater.winnow.cli.options.SubmissionOptions;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code winnow submit}. */
@Command(name = "submit", description = "Submit one job and return when it is accepted or refused.")
public final class SubmitCommand implements Callable<Integer> {
  @Mixin private final JobArguments job = new JobArguments();
  @Mixin private final ObjectOutputOption objectOutput = new ObjectOutputOption();
  @Mixin private final SubmissionOptions submission = new SubmissionOptions();
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    JobSpec spec = objectOutput.applyTo(job.createSpec(Path.of("")));
    submission.validateOptions();
    JobStatus status =
        submission.submitJob(connection.createClient(), spec, new ProgressReporter(1));
    JobText.printJob(status, output);
    return status.state().isTerminal()
        ? ExitStatus.fromJobState(status.state())
        : ExitStatus.SUCCESS;
  }
}
