package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.options.JobArguments;
import com.bilwater.winnow.core.job.JobSpec;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code winnow verify}. */
@Command(
    name = "verify",
    description = "Check a result against its input, without a cluster.",
    footer = {
      "%nGive it the options of the job. It streams the input on all cores, with memory"
          + " proportional to the result, and shares no algorithm code with the cluster. Extra"
          + " tables take a second pass.",
      "%nmsf: the result must be the unique minimum forest in (weight, lower id, higher id) order."
          + " With string ids, any minimum forest in order of weight passes.",
      "%nmatching: the pairs must be disjoint input edges with their lightest weight, and no edge"
          + " may have two unmatched endpoints. In weight order, with K = max(65,536, 4 x matched"
          + " vertices), an input of at most K rows must give the greedy matching, and in a larger"
          + " one the lightest K/5 edges must be matched greedily. --json reports whether all are,"
          + " as exact_weight_order. Random order is not checked.",
      "%nkmeans: there must be k centers, and each point_count must be right; a point that is tied"
          + " within 1e-9 may count for either center. Distances and weights must be right to 1e-6."
          + " The cost is recomputed. With --previous, the replaced sites must together gain more"
          + " than the threshold times a lower bound on their own cost, unless they reduce the"
          + " overflow from above 0.2%%."
    })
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
    JobSpec spec = job.createSpec(Path.of(""));
    Verification.requireSeparatePrevious(spec, resultFile);
    Verification verification = Verification.verifyJob(spec, resultFile);
    output.printResult(verification.toJson(), verification::formatText);
    return verification.isValid() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
  }
}
