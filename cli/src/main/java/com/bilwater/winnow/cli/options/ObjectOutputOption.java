package com.bilwater.winnow.cli.options;

import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.stores.s3.S3Location;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The output of a job whose result the command does not download. It is also a manifest key. */
public final class ObjectOutputOption {
  @Option(
      names = "--output",
      paramLabel = "s3://BUCKET/KEY",
      description = "The object that the workers write: Parquet if it ends in .parquet, else CSV.")
  private @Nullable String output;

  public static boolean isObjectLocation(String output) {
    return output.startsWith(S3Location.SCHEME);
  }

  public static void requireValidOutput(String output) {
    try {
      S3Location.validateOutput(output);
    } catch (WinnowException e) {
      throw new UsageException(e.getReason().message(), e);
    }
  }

  /** Returns {@code spec} with {@code output}, or throws a usage error. */
  public static JobSpec setOutput(JobSpec spec, String output) {
    requireValidOutput(output);
    return spec.toBuilder().output(output).build();
  }

  public JobSpec applyTo(JobSpec spec) {
    return output == null ? spec : setOutput(spec, output);
  }
}
