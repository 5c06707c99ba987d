package com.bilwater.winnow.core.input;

import com.bilwater.winnow.core.job.JobSpec;
import org.jspecify.annotations.Nullable;

/**
 * What a listing requires of an input's {@code SuccessMarker}.
 *
 * @param waiting whether the job waits for its input
 * @param inputVersion the token of the required seal, or null
 */
public record MarkerRequirement(boolean waiting, @Nullable String inputVersion) {
  /** Returns the requirement on the main input of {@code spec}. */
  public static MarkerRequirement fromSpec(JobSpec spec) {
    return new MarkerRequirement(spec.waitForInputSeconds() != null, spec.inputVersion());
  }

  /** If false, a listing only reports a marker that exists. */
  public boolean isMarkerRequired() {
    return waiting || inputVersion != null;
  }
}
