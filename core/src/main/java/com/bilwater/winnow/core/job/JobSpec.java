package com.bilwater.winnow.core.job;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job as submitted. Create one with {@link #builder}.
 *
 * @param input an absolute file, directory or glob; {@code s3://BUCKET/PREFIX}; or {@code
 *     worker:///PATH} for parts on the workers' own disks
 * @param sideInput the location of the side input {@link #DEFAULT_SIDE_INPUT}
 * @param priority higher values run first; 0 by default
 * @param parameters the algorithm's own options by snake-case name, such as {@code k}
 * @param waitForInputSeconds how long to wait for the {@code SuccessMarker} of the input; null to
 *     require none
 * @param output {@code s3://BUCKET/KEY} to which the workers write the result, or null
 * @param inputVersion the token that the input's seal must have; null to require no seal
 * @param strictInput whether the input's version, columns and header must be declared
 * @param reuseInput whether a wait for input accepts an export that another batch has consumed
 * @param inputReplicas the machines that store the input before it is accepted, unless the cluster
 *     requires more; null for the cluster's setting
 * @param sideInputs the locations of the other side inputs by snake-case name; {@link
 *     #getSideInputs} has all
 */
public record JobSpec(
    String name,
    String type,
    String input,
    InputOptions inputOptions,
    @Nullable String sideInput,
    long seed,
    int maxRounds,
    @Nullable Long taskMemoryBytes,
    @Nullable Double maxInputFraction,
    long minRecords,
    int priority,
    @Nullable Long timeoutSeconds,
    Map<String, String> parameters,
    @Nullable Long waitForInputSeconds,
    @Nullable String output,
    @Nullable String inputVersion,
    boolean strictInput,
    boolean reuseInput,
    @Nullable Integer inputReplicas,
    Map<String, String> sideInputs) {
  /**
   * The name of the side input that {@link #sideInput} locates, as it did before there were
   * several.
   */
  public static final String DEFAULT_SIDE_INPUT = "initial_centers";

  public static final String PREVIOUS_SIDE_INPUT = "previous";

  public static final int DEFAULT_MAX_ROUNDS = 6;
  public static final int DEFAULT_INPUT_REPLICAS = 2;

  /** Throws unless {@code replicaCount}, the value of {@code option}, is null, 2 or 3. */
  public static void validateInputReplicas(String option, @Nullable Integer replicaCount) {
    requireValid(
        replicaCount == null || replicaCount == 2 || replicaCount == 3,
        option,
        replicaCount,
        "2 or 3");
  }

  /** Returns a builder of a job that is named after its type and has the default options. */
  public static JobSpecBuilder builder(String type, String input) {
    return new JobSpecBuilder(type, input);
  }

  /** Returns the locations of all side inputs by name, in the order in which they are loaded. */
  public Map<String, String> getSideInputs() {
    Map<String, String> locations = new LinkedHashMap<>();
    if (sideInput != null) {
      locations.put(DEFAULT_SIDE_INPUT, sideInput);
    }
    locations.putAll(new TreeMap<>(sideInputs));
    return locations;
  }

  /** Returns the locations of the input and of the side inputs. */
  public List<String> listInputLocations() {
    return Stream.concat(Stream.of(input), getSideInputs().values().stream()).toList();
  }

  /**
   * Returns whether the side input {@code name} is an earlier result, which the job's own primary
   * table may therefore replace. No output may replace any other input.
   */
  public static boolean isEarlierResult(String name) {
    return name.equals(DEFAULT_SIDE_INPUT) || name.equals(PREVIOUS_SIDE_INPUT);
  }

  /** Returns the locations of the inputs that a table, {@code primary} or not, may not replace. */
  public static List<String> listProtectedLocations(
      String input, Map<String, String> sideInputs, boolean primary) {
    return Stream.concat(
            Stream.of(input),
            sideInputs.entrySet().stream()
                .filter(side -> !primary || !isEarlierResult(side.getKey()))
                .map(Map.Entry::getValue))
        .toList();
  }

  /** Returns a builder that starts from this job. */
  public JobSpecBuilder toBuilder() {
    return new JobSpecBuilder(this);
  }

  /** Returns a job with the default input options, limits and priority. */
  public static JobSpec createWithDefaults(
      String name, String type, String input, long seed, Map<String, String> parameters) {
    return builder(type, input).name(name).seed(seed).parameters(parameters).build();
  }

  /** Refuses an input with too few rows or too many invalid ones. */
  public void checkRowCounts(InputStatistics statistics, int fileCount) {
    if (statistics.countSourceRows() == 0
        && !inputOptions.parseSelection().conditions().isEmpty()) {
      throw new WinnowException(
          ErrorCode.INPUT_INCOMPLETE,
          "--where selects no row of %s in %d files".formatted(input, fileCount));
    }
    if (statistics.countSourceRows() < minRecords) {
      throw new WinnowException(
          ErrorCode.INPUT_INCOMPLETE,
          "%s has %d records in %d files, but --min-records is %d"
              .formatted(input, statistics.countSourceRows(), fileCount, minRecords));
    }
    inputOptions.checkSkippedRows(
        input,
        Objects.requireNonNull(statistics.omittedRows()).skippedCount(),
        statistics.countSourceRows());
  }

  /** Returns the replicas that the job asks for beyond the default. */
  public int countExtraInputReplicas() {
    return inputReplicas == null ? 0 : inputReplicas - DEFAULT_INPUT_REPLICAS;
  }

  /** Returns this job with another round limit. */
  public JobSpec withMaxRounds(int roundCount) {
    return toBuilder().maxRounds(roundCount).build();
  }
}
