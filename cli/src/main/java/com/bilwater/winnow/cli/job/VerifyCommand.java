package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.options.JobArguments;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code winnow verify}. */
@Command(name = "verify", description = "Check a result against its input, without a cluster.")
public final class VerifyCommand implements Callable<Integer> {
  @Option(
      names = "--result",
      paramLabel = "FILE",
      required = true,
      description = "The result to check.")
  private Path resultFile;

  @Mixin private final JobArguments job = new JobArguments();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    Verification verification = Verification.verifyJob(job.createSpec(Path.of("")), resultFile);
    output.printResult(verification.toJson(), verification::formatText);
    return verification.isValid() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
  }
}
