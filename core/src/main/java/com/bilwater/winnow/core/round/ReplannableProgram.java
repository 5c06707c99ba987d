package com.bilwater.winnow.core.round;

import com.bilwater.winnow.core.job.ClusterLimits;

/** A program whose finished rounds stay valid under any limits that admit its job. */
public interface ReplannableProgram extends JobProgram {
  /**
   * Plans the remaining rounds for {@code limits}, and returns the replacement of the latest step.
   * That step must be a round whose reduce tasks have not been planned. The result does not change.
   */
  Step replanRounds(ClusterLimits limits);
}
