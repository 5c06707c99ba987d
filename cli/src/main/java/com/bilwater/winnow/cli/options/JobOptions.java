package com.bilwater.winnow.cli.options;

import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The options of a job other than its type and input. A manifest has the same ones in snake case.
 */
public final class JobOptions {

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The job's name in lists and logs. Default: its type.")
  private @Nullable String name;

  @Option(names = "--seed", paramLabel = "N", description = "Any 64-bit integer. Default: 0.")
  private long seed;

  @Option(names = "--max-rounds", paramLabel = "N", description = "The round limit. Default: 6.")
  private int maxRounds = JobSpec.DEFAULT_MAX_ROUNDS;

  @Option(
      names = "--task-memory",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "The memory budget of a task. Default: what a worker has.")
  private @Nullable Long taskMemoryBytes;

  @Option(
      names = "--max-input-fraction",
      paramLabel = "F",
      description =
          "The largest fraction of the input on one machine. Default and upper limit: the"
              + " cluster's.")
  private @Nullable Double maxInputFraction;

  @Option(
      names = "--min-records",
      paramLabel = "N",
      description = "Refuse an input with fewer records.")
  private long minRecords;

  @Option(
      names = "--priority",
      paramLabel = "N",
      description = "Higher values run first, and take cores from running tasks. Default: 0.")
  private int priority;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Units.DurationConverter.class,
      description = "Fail the job if it takes longer, not counting its wait for input.")
  private @Nullable Duration timeout;

  @Option(
      names = "--wait-for-input",
      paramLabel = "DURATION",
      converter = Units.DurationConverter.class,
      description = "Wait this long at most until the input's directory has a _SUCCESS file.")
  private @Nullable Duration inputTimeout;

  @Option(
      names = "--reuse-input",
      description = "Let an export that an earlier batch has consumed end the wait.")
  private boolean inputReused;

  @Option(
      names = "--input-version",
      paramLabel = "TOKEN",
      description = "Require the parts that 'winnow seal' recorded with this token.")
  private @Nullable String inputVersion;

  @Option(
      names = "--strict-input",
      description = "Require --input-version, --columns and, for text, --header.")
  private boolean inputStrict;

  @Option(
      names = "--input-replicas",
      paramLabel = "2|3",
      description = "The machines that store the input before acceptance; at least the cluster's.")
  private @Nullable Integer inputReplicas;

  @Mixin private final ParameterOptions parameters = new ParameterOptions();

  @Mixin private final ReaderOptions reader = new ReaderOptions();

  /** Returns the job, with relative paths resolved against {@code baseDirectory}. */
  public JobSpec createSpec(String type, String input, Path baseDirectory) {
    if (maxInputFraction != null && !(maxInputFraction > 0 && maxInputFraction <= 1)) {
      throw new UsageException(
          "--max-input-fraction is " + maxInputFraction + " but must be above 0 and at most 1");
    }
    try {
      JobSpec.validateInputReplicas("--input-replicas", inputReplicas);
    } catch (WinnowException e) {
      throw new UsageException(e.getReason().message(), e);
    }
    Map<String, String> sideInputs = parameters.collectSideInputs();
    sideInputs.replaceAll((_, location) -> resolveLocation(location, baseDirectory));
    return JobSpec.builder(type, resolveLocation(input, baseDirectory))
        .name(name)
        .inputOptions(reader.toInputOptions())
        .sideInputs(sideInputs)
        .seed(seed)
        .maxRounds(maxRounds)
        .taskMemoryBytes(taskMemoryBytes)
        .maxInputFraction(maxInputFraction)
        .minRecords(minRecords)
        .priority(priority)
        .timeout(timeout)
        .waitForInput(inputTimeout)
        .reuseInput(inputReused)
        .inputVersion(inputVersion)
        .strictInput(inputStrict)
        .inputReplicas(inputReplicas)
        .parameters(parameters.collectParameters())
        .build();
  }

  private static String resolveLocation(String location, Path baseDirectory) {
    if (location.isEmpty()) {
      throw new UsageException("An input path is empty");
    }
    // Only "." is removed: removing ".." would change the meaning of a path through a symbolic
    // link. A trailing slash restricts a glob to directories.
    String slash = location.matches("(?s).*[*?\\]}][^/]*/+") ? "/" : "";
    return location.contains("://")
        ? location
        : baseDirectory.toAbsolutePath().resolve(location).toString().replace("/./", "/") + slash;
  }
}
