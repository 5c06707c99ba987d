package com.bilwater.winnow.generator;

import java.util.List;

/**
 * The parameters of a generated night.
 *
 * @param scale the factor on every record and vertex count
 * @param ids has no effect on {@link Preset#PROBES}
 */
public record NightSpec(long seed, double scale, Preset preset, IdMix ids) {
  /** The sizes of the three largest jobs at scale 1. */
  public enum Preset {
    /** A 100M-edge forest, a 100M-edge matching and 80M points; about 10 GB with mixed ids. */
    STANDARD,
    /** A 1B-edge forest with a 50M-edge hub, a 1B-edge matching and 200M points. */
    FLEET,
    /** A 30B-edge forest on 125M vertices, a 1B-edge matching and 2B points; about 800 GB. */
    PRODUCTION,
    /**
     * The standard sizes as probe logs: IPv4 ids or host names, whole milliseconds, 3 probes per
     * pair, and rows grouped by source.
     */
    PROBES
  }

  /** The vertex ids of the graph jobs. */
  public enum IdMix {
    DENSE,
    SPARSE,
    /** Sparse ids in 10 of the 26 graphs; the largest forest and matching have dense ids. */
    MIXED
  }

  public NightSpec {
    Parameters.checkRange("--scale", scale, 1e-9, 300);
  }

  /** Returns the 40 jobs of the night. */
  public List<NightJob> createJobs() {
    return NightCatalog.createJobs(this);
  }
}
