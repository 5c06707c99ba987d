package com.bilwater.winnow.protocol.api;

import static java.util.Objects.requireNonNullElse;

import com.bilwater.winnow.core.job.JobSpec;
import org.jspecify.annotations.Nullable;

/**
 * Values for some of the {@link ReplicatedSettings}: those in a coordinator's configuration, or the
 * body of {@code POST /v1/cluster/settings}. A null component keeps the cluster's value.
 */
public record SettingsOverrides(
    @Nullable Double maxInputFraction,
    @Nullable Long retentionMillis,
    @Nullable Integer maxRetainedJobs,
    @Nullable Long workerTimeoutMillis,
    @Nullable Boolean strictInput,
    @Nullable Integer inputReplicas) {
  public static final SettingsOverrides NONE = new SettingsOverrides(null, null, null, null);

  /** Creates overrides that keep {@code strictInput} and {@code inputReplicas}. */
  public SettingsOverrides(
      @Nullable Double maxInputFraction,
      @Nullable Long retentionMillis,
      @Nullable Integer maxRetainedJobs,
      @Nullable Long workerTimeoutMillis) {
    this(maxInputFraction, retentionMillis, maxRetainedJobs, workerTimeoutMillis, null, null);
  }

  /** Returns {@code base} with these values, or throws if one is invalid. */
  public ReplicatedSettings applyTo(ReplicatedSettings base) {
    JobSpec.validateInputReplicas("input-replicas", inputReplicas);
    return new ReplicatedSettings(
        requireNonNullElse(maxInputFraction, base.maxInputFraction()),
        requireNonNullElse(retentionMillis, base.retentionMillis()),
        requireNonNullElse(maxRetainedJobs, base.maxRetainedJobs()),
        requireNonNullElse(workerTimeoutMillis, base.workerTimeoutMillis()),
        requireNonNullElse(strictInput, base.strictInput()),
        requireNonNullElse(inputReplicas, base.inputReplicas()));
  }
}
