package com.bilwater.winnow.core.input;

import com.bilwater.winnow.core.job.JobSpec;
import org.jspecify.annotations.Nullable;

/**
 * What a listing requires of an input's {@code SuccessMarker}.
 *
 * @param waiting whether the job waits for its input
 * @param inputVersion the token of the required seal, or null
 * @param snapshotId the snapshot of a table that ends the wait instead of a marker, or null
 */
public record MarkerRequirement(
    boolean waiting, @Nullable String inputVersion, @Nullable String snapshotId) {
  public MarkerRequirement(boolean waiting, @Nullable String inputVersion) {
    this(waiting, inputVersion, null);
  }

  /** Returns the requirement on the main input of {@code spec}. */
  public static MarkerRequirement fromSpec(JobSpec spec) {
    boolean waiting = spec.waitForInputSeconds() != null;
    return new MarkerRequirement(
        waiting,
        spec.inputVersion(),
        waiting && spec.inputVersion() == null ? spec.inputOptions().snapshot() : null);
  }

  /** Returns whether the job waits for a sealed export, which may arrive in any order. */
  public boolean awaitsSeal() {
    return waiting && inputVersion != null;
  }

  /** If false, a listing only reports a marker that exists. */
  public boolean isMarkerRequired() {
    return waiting || inputVersion != null;
  }
}
