package com.bilwater.winnow.protocol.api;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;

import com.bilwater.winnow.core.job.JobSpec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The settings on which all coordinators must agree, and which the catalog therefore stores.
 *
 * @param maxInputFraction the largest fraction of a job's input that one machine may hold
 * @param retentionMillis how long a finished job and its result are kept
 * @param maxRetainedJobs beyond this count, finished jobs are deleted early, oldest first
 * @param workerTimeoutMillis how long a worker may be silent before it is declared down
 * @param strictInput whether every job is treated as if it had {@code --strict-input}
 * @param inputReplicas the machines that store every job's input before it is accepted
 */
public record ReplicatedSettings(
    double maxInputFraction,
    long retentionMillis,
    int maxRetainedJobs,
    long workerTimeoutMillis,
    boolean strictInput,
    int inputReplicas) {
  /** What a new cluster uses where its first leader has no value. */
  public static final ReplicatedSettings DEFAULT =
      new ReplicatedSettings(1, 7 * 86_400_000L, 1_000, 10_000);

  /** Keeps multiples of the timeout from overflowing. */
  private static final long MAX_WORKER_TIMEOUT_MILLIS = 1L << 40;

  public ReplicatedSettings {
    // Absent from the settings of releases before 4.0.0.
    inputReplicas = inputReplicas == 0 ? JobSpec.DEFAULT_INPUT_REPLICAS : inputReplicas;
    requireValid(
        maxInputFraction > 0 && maxInputFraction <= 1,
        "max-input-fraction",
        maxInputFraction,
        "above 0 and at most 1");
    requireValid(retentionMillis > 0, "retention", retentionMillis + " ms", "positive");
    requireValid(maxRetainedJobs > 0, "max-retained-jobs", maxRetainedJobs, "positive");
    requireValid(
        workerTimeoutMillis > 0 && workerTimeoutMillis <= MAX_WORKER_TIMEOUT_MILLIS,
        "worker-timeout",
        workerTimeoutMillis + " ms",
        "from 1 to " + MAX_WORKER_TIMEOUT_MILLIS + " ms");
  }

  /** Creates settings with the default {@code strictInput} and {@code inputReplicas}. */
  public ReplicatedSettings(
      double maxInputFraction,
      long retentionMillis,
      int maxRetainedJobs,
      long workerTimeoutMillis) {
    this(
        maxInputFraction,
        retentionMillis,
        maxRetainedJobs,
        workerTimeoutMillis,
        false,
        JobSpec.DEFAULT_INPUT_REPLICAS);
  }

  /** Returns the values by option name, in the syntax of the command line. */
  public Map<String, String> formatOptions() {
    Map<String, String> options = new LinkedHashMap<>();
    options.put("max-input-fraction", Double.toString(maxInputFraction));
    options.put("retention", formatDuration(retentionMillis));
    options.put("max-retained-jobs", Integer.toString(maxRetainedJobs));
    options.put("worker-timeout", formatDuration(workerTimeoutMillis));
    options.put("strict-input", Boolean.toString(strictInput));
    options.put("input-replicas", Integer.toString(inputReplicas));
    return options;
  }

  /** Returns the options whose values differ from those of {@code other}, as a command line. */
  public String formatDifferences(ReplicatedSettings other) {
    Map<String, String> otherOptions = other.formatOptions();
    return formatOptions().entrySet().stream()
        .filter(option -> !option.getValue().equals(otherOptions.get(option.getKey())))
        .map(option -> "--" + option.getKey() + " " + option.getValue())
        .collect(Collectors.joining(" "));
  }

  private static String formatDuration(long millis) {
    for (TimeUnit unit :
        List.of(TimeUnit.DAYS, TimeUnit.HOURS, TimeUnit.MINUTES, TimeUnit.SECONDS)) {
      if (millis % unit.toMillis(1) == 0) {
        return Long.toString(millis / unit.toMillis(1))
            + Character.toLowerCase(unit.name().charAt(0));
      }
    }
    return millis + "ms";
  }
}
