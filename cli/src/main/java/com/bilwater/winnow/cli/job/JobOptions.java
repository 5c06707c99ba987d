package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.core.job.JobSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The options of a job other than its type and input. A manifest has the same ones in snake case.
 */
final class JobOptions {
  /** The table that --list-unmatched adds. */
  static final String UNMATCHED = "unmatched";

  /** The table that --list-assignments adds. */
  static final String ASSIGNMENTS = "assignments";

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
      description = "The largest fraction of the input on one machine. Default: the cluster's.")
  private @Nullable Double maxInputFraction;

  @Option(
      names = "--min-records",
      paramLabel = "N",
      description = "Refuse an input with fewer records.")
  private long minRecords;

  @Option(
      names = "--priority",
      paramLabel = "N",
      description = "Higher values run first. Default: 0.")
  private int priority;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Units.DurationConverter.class,
      description = "Fail the job if it is unfinished this long after submission.")
  private @Nullable Duration timeout;

  @Option(names = "--k", paramLabel = "K", description = "k-means: the number of centers.")
  private @Nullable Long centerCount;

  @Option(
      names = "--initial-centers",
      paramLabel = "PATH",
      description = "k-means: start from these k centers, such as an earlier result.")
  private @Nullable String initialCenters;

  @Option(
      names = "--distances",
      description = "k-means: add the mean and maximum distance of each center.")
  private boolean distances;

  @Option(
      names = "--list-assignments",
      description = "k-means: also list the nearest center of each row, in NAME.assignments.csv.")
  private boolean assignments;

  @Option(
      names = "--edge-order",
      paramLabel = "ORDER",
      description = "Matching: weight or random. Default: weight if the input has weights.")
  private @Nullable String edgeOrder;

  @Option(
      names = "--list-unmatched",
      description = "Matching: also list the unmatched vertices, in NAME.unmatched.csv.")
  private boolean unmatched;

  @Option(
      names = "--maximize-pairs",
      description = "Matching: use one more round to leave fewer vertices unmatched.")
  private boolean maximizePairs;

  @Option(names = "--min-weight", paramLabel = "W", description = "Graphs: ignore lighter edges.")
  private @Nullable Double minWeight;

  @Option(names = "--max-weight", paramLabel = "W", description = "Graphs: ignore heavier edges.")
  private @Nullable Double maxWeight;

  @Option(
      names = "--parameter",
      paramLabel = "KEY=VALUE",
      description = "Any other parameter of the algorithm. Repeatable.")
  private @Nullable Map<String, String> otherParameters;

  @Mixin private final ReaderOptions reader = new ReaderOptions();

  /** Returns the job, with relative paths resolved against {@code baseDirectory}. */
  JobSpec createSpec(String type, String input, Path baseDirectory) {
    if (maxInputFraction != null && !(maxInputFraction > 0 && maxInputFraction <= 1)) {
      throw new UsageException(
          "--max-input-fraction is " + maxInputFraction + " but must be above 0 and at most 1");
    }
    return new JobSpec(
        name == null ? type : name,
        type,
        resolveLocation(input, baseDirectory),
        reader.toInputOptions(),
        initialCenters == null ? null : resolveLocation(initialCenters, baseDirectory),
        seed,
        maxRounds,
        taskMemoryBytes,
        maxInputFraction,
        minRecords,
        priority,
        timeout == null ? null : Math.ceilDiv(timeout.toMillis(), 1000),
        collectParameters());
  }

  private Map<String, String> collectParameters() {
    Map<String, String> parameters =
        new TreeMap<>(otherParameters == null ? Map.of() : otherParameters);
    putParameter(parameters, "k", centerCount);
    putParameter(parameters, "list_assignments", assignments ? "true" : null);
    putParameter(parameters, "distances", distances ? "true" : null);
    putParameter(parameters, "edge_order", edgeOrder);
    putParameter(parameters, "list_unmatched", unmatched ? "true" : null);
    putParameter(parameters, "maximize_pairs", maximizePairs ? "true" : null);
    putParameter(parameters, "min_weight", minWeight);
    putParameter(parameters, "max_weight", maxWeight);
    return parameters;
  }

  private static void putParameter(
      Map<String, String> parameters, String key, @Nullable Object value) {
    if (value != null) {
      parameters.put(key, value.toString());
    }
  }

  private static String resolveLocation(String location, Path baseDirectory) {
    if (location.isEmpty()) {
      throw new UsageException("An input path is empty");
    }
    // Only "." is removed: removing ".." would change the meaning of a path through a symbolic
    // link. A trailing slash restricts a glob to directories.
    String slash = location.matches(".*[*?\\]}]/") ? "/" : "";
    return location.contains("://")
        ? location
        : baseDirectory.toAbsolutePath().resolve(location).toString().replace("/./", "/") + slash;
  }
}
