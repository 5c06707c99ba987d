package com.bilwater.winnow.core.job;

import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Builds a {@link JobSpec}. A null argument selects the default. */
public final class JobSpecBuilder {
  private final String type;
  private final String input;
  private final Map<String, String> parameters = new TreeMap<>();
  private final Map<String, String> sideInputs = new TreeMap<>();
  private String name;
  private InputOptions inputOptions = InputOptions.DEFAULTS;

  private long seed;
  private int maxRounds = JobSpec.DEFAULT_MAX_ROUNDS;
  private @Nullable Long taskMemoryBytes;
  private @Nullable Double maxInputFraction;
  private long minRecords;
  private int priority;
  private @Nullable Long timeoutSeconds;
  private @Nullable Long waitForInputSeconds;
  private @Nullable String output;
  private @Nullable String inputVersion;
  private boolean strictInput;
  private boolean reuseInput;
  private @Nullable Integer inputReplicas;

  JobSpecBuilder(String type, String input) {
    this.type = type;
    this.input = input;
    name = type;
  }

  JobSpecBuilder(JobSpec spec) {
    this(spec.type(), spec.input());
    name = spec.name();
    inputOptions = spec.inputOptions();
    sideInputs.putAll(spec.getSideInputs());
    seed = spec.seed();
    maxRounds = spec.maxRounds();
    taskMemoryBytes = spec.taskMemoryBytes();
    maxInputFraction = spec.maxInputFraction();
    minRecords = spec.minRecords();
    priority = spec.priority();
    timeoutSeconds = spec.timeoutSeconds();
    parameters.putAll(spec.parameters());
    waitForInputSeconds = spec.waitForInputSeconds();
    output = spec.output();
    inputVersion = spec.inputVersion();
    strictInput = spec.strictInput();
    reuseInput = spec.reuseInput();
    inputReplicas = spec.inputReplicas();
  }

  /** Sets the name in lists and logs. Default: the type. */
  public JobSpecBuilder name(@Nullable String name) {
    this.name = Objects.requireNonNullElse(name, type);
    return this;
  }

  /** Sets how the input is read. Default: detected. */
  public JobSpecBuilder inputOptions(InputOptions inputOptions) {
    this.inputOptions = inputOptions;
    return this;
  }

  /** Sets the location of the initial centers of k-means. */
  public JobSpecBuilder sideInput(@Nullable String location) {
    return sideInput(JobSpec.DEFAULT_SIDE_INPUT, location);
  }

  /** Sets the location of a side input by its snake-case name, such as {@code vertex_table}. */
  public JobSpecBuilder sideInput(String key, @Nullable String location) {
    sideInputs.compute(key, (_, _) -> location);
    return this;
  }

  /** Sets the locations of several side inputs. */
  public JobSpecBuilder sideInputs(Map<String, String> locationsByKey) {
    sideInputs.putAll(locationsByKey);
    return this;
  }

  /** Sets the seed. Default: 0. */
  public JobSpecBuilder seed(long seed) {
    this.seed = seed;
    return this;
  }

  /** Sets the round limit. Default: 6. */
  public JobSpecBuilder maxRounds(int maxRounds) {
    this.maxRounds = maxRounds;
    return this;
  }

  /** Sets the memory budget of a task. Default: what a worker has. */
  public JobSpecBuilder taskMemoryBytes(@Nullable Long taskMemoryBytes) {
    this.taskMemoryBytes = taskMemoryBytes;
    return this;
  }

  /** Sets the largest fraction of the input on one machine. Default: the cluster's. */
  public JobSpecBuilder maxInputFraction(@Nullable Double maxInputFraction) {
    this.maxInputFraction = maxInputFraction;
    return this;
  }

  /** Refuses an input with fewer records. */
  public JobSpecBuilder minRecords(long minRecords) {
    this.minRecords = minRecords;
    return this;
  }

  /** Sets the priority; higher values run first. Default: 0. */
  public JobSpecBuilder priority(int priority) {
    this.priority = priority;
    return this;
  }

  /** Fails the job if it takes longer, not counting its wait for input. Default: no limit. */
  public JobSpecBuilder timeout(@Nullable Duration timeout) {
    timeoutSeconds = roundUpToSeconds(timeout);
    return this;
  }

  /** Waits this long at most for the {@code SuccessMarker} of the input. Default: none required. */
  public JobSpecBuilder waitForInput(@Nullable Duration waitForInput) {
    waitForInputSeconds = roundUpToSeconds(waitForInput);
    return this;
  }

  /** Requires the seal that {@code winnow seal} wrote with this token. Default: none required. */
  public JobSpecBuilder inputVersion(@Nullable String inputVersion) {
    this.inputVersion = inputVersion;
    return this;
  }

  /** Requires {@link #inputVersion}, the columns and, for text, whether there is a header. */
  public JobSpecBuilder strictInput(boolean strictInput) {
    this.strictInput = strictInput;
    return this;
  }

  /** Lets an export that an earlier batch has consumed end the wait for input. */
  public JobSpecBuilder reuseInput(boolean reuseInput) {
    this.reuseInput = reuseInput;
    return this;
  }

  /**
   * With 3, the job is accepted only once its input survives the loss of any two machines. Default:
   * the cluster's setting, which is also the minimum.
   */
  public JobSpecBuilder inputReplicas(@Nullable Integer inputReplicas) {
    this.inputReplicas = inputReplicas;
    return this;
  }

  /**
   * Has the workers write the result to {@code s3://BUCKET/KEY}: as Parquet if the key ends in
   * {@code .parquet}, else as CSV. Default: the result is only downloaded.
   */
  public JobSpecBuilder output(@Nullable String output) {
    this.output = output;
    return this;
  }

  /** Sets one of the algorithm's options by its snake-case name, such as {@code k}. */
  public JobSpecBuilder parameter(String key, Object value) {
    parameters.put(key, value.toString());
    return this;
  }

  /** Sets several of the algorithm's options. */
  public JobSpecBuilder parameters(Map<String, String> valuesByKey) {
    parameters.putAll(valuesByKey);
    return this;
  }

  public JobSpecBuilder removeParameter(String key) {
    parameters.remove(key);
    return this;
  }

  /** Returns the job. The cluster validates it on submission. */
  public JobSpec build() {
    Map<String, String> otherSideInputs = new TreeMap<>(sideInputs);
    String sideInput = otherSideInputs.remove(JobSpec.DEFAULT_SIDE_INPUT);
    return new JobSpec(
        name,
        type,
        input,
        inputOptions,
        sideInput,
        seed,
        maxRounds,
        taskMemoryBytes,
        maxInputFraction,
        minRecords,
        priority,
        timeoutSeconds,
        Collections.unmodifiableMap(new TreeMap<>(parameters)),
        waitForInputSeconds,
        output,
        inputVersion,
        strictInput,
        reuseInput,
        inputReplicas,
        Collections.unmodifiableMap(otherSideInputs));
  }

  private static @Nullable Long roundUpToSeconds(@Nullable Duration duration) {
    return duration == null ? null : duration.toSeconds() + (duration.toNanosPart() > 0 ? 1 : 0);
  }
}
