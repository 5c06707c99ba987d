package com.bilwater.winnow.core.statistics;

import org.jspecify.annotations.Nullable;

/**
 * How loading counts the vertices and the excluded rows. Collectors whose states are merged must
 * have equal options.
 *
 * @param seed the job's seed, which also selects the hash of stored names
 * @param addsUnseededCount whether to compute {@link InputStatistics#unseededVertexCount} too
 * @param weightLimits null if no row is excluded
 */
public record SketchOptions(
    long seed, boolean addsUnseededCount, @Nullable WeightLimits weightLimits) {
  /** For loads whose vertex count does not affect a job. */
  public static final SketchOptions DEFAULTS = new SketchOptions(0, false);

  public SketchOptions(long seed, boolean addsUnseededCount) {
    this(seed, addsUnseededCount, null);
  }
}
