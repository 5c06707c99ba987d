package com.bilwater.winnow.cli.options;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** A complete job: its type, its input and its options. */
@Command
public final class JobArguments {
  /** Makes an unknown job type a usage error. */
  public static final class TypeConverter implements ITypeConverter<String> {
    @Override
    public String convert(String type) {
      try {
        return Algorithms.createRegistry().getAlgorithm(type).getType();
      } catch (WinnowException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  @Parameters(
      paramLabel = "TYPE",
      converter = TypeConverter.class,
      description = "msf, matching or kmeans.")
  private String type;

  @Option(
      names = "--input",
      paramLabel = "PATH",
      required = true,
      description =
          "A file, glob or directory of parts; s3://BUCKET/PREFIX; or worker:///PATH on the"
              + " workers' disks.")
  private String input;

  @Mixin private final JobOptions options = new JobOptions();

  /** Returns the job, with relative paths resolved against {@code baseDirectory}. */
  public JobSpec createSpec(Path baseDirectory) {
    return options.createSpec(type, input, baseDirectory);
  }
}
