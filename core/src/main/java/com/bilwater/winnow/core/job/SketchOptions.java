package com.bilwater.winnow.core.job;

/**
 * How loading counts the vertices. Collectors whose states are merged must have equal options.
 *
 * @param seed the job's seed, which also selects the hash of stored names
 * @param addsUnseededCount whether to compute {@link InputStatistics#unseededVertexCount} too
 */
public record SketchOptions(long seed, boolean addsUnseededCount) {
  /** For loads whose vertex count does not affect a job. */
  public static final SketchOptions DEFAULTS = new SketchOptions(0, false);
}
