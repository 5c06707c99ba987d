package com.bilwater.winnow.generator;

/**
 * The parameters of a {@link GraphDataset}.
 *
 * @param hubFraction the fraction of the edges whose target is replaced with one hub vertex
 */
public record GraphSpec(
    long seed,
    long edgeCount,
    long vertexCount,
    Topology topology,
    Weights weights,
    Ids ids,
    double hubFraction,
    ProbeLog log) {
  /**
   * The row structure of a log of measurements.
   *
   * @param probeCount the consecutive rows that measure one pair, each with its own jitter
   * @param groupedBySource whether the rows of a source are adjacent. Grids, paths and stars keep
   *     their order
   * @param invalidFraction the expected fraction of the rows whose weight is not a number
   */
  public record ProbeLog(int probeCount, boolean groupedBySource, double invalidFraction) {
    public static final ProbeLog NONE = new ProbeLog(1, false, 0);

    public ProbeLog {
      Parameters.checkRange("--probes", probeCount, 1, Integer.MAX_VALUE);
      Parameters.checkRange("--invalid-fraction", invalidFraction, 0, 1);
    }
  }

  /** Which vertices an edge connects. Every topology can repeat an edge. */
  public enum Topology {
    /** Sites in Zipf-sized cities; 60% of the edges stay within a city. */
    CITIES,
    /** Zipf-sized components, which become cliques as the edge count grows. */
    CLIQUES,
    /** Uniformly random endpoints. */
    UNIFORM,
    /** A square lattice, as in a road network; complete at 2 edges per vertex. */
    GRID,
    PATH,
    STAR
  }

  /** The weight column, which has 3 decimals unless it is {@link #INTEGER}. */
  public enum Weights {
    /** Round-trip milliseconds that follow the distance between the sites, with jitter. */
    LATENCY,
    /** Latencies rounded up to whole milliseconds, so most weights are tied. */
    INTEGER,
    UNIFORM,
    EQUAL,
    /** Ascending with the row number. */
    SORTED,
    /** No weight column. */
    NONE
  }

  /** How vertices are identified. Integer ids are never negative. */
  public enum Ids {
    /** A permutation of [0, vertex count). */
    DENSE,
    /** Spread over 63 bits. */
    SPARSE,
    /** Multiples of 2^32, which collide under hashes of the low bits. */
    STRIDED,
    /** Site names of 11 to 20 bytes. */
    NAMES,
    /** Host names of 28 bytes. */
    HOSTS,
    /** IPv4 addresses, spread over 32 bits. */
    IPV4
  }

  public GraphSpec {
    Parameters.checkRange("--edges", (double) edgeCount, 0, (double) Parameters.MAX_RECORD_COUNT);
    Parameters.checkRange("--vertices", (double) vertexCount, 2, Integer.MAX_VALUE);
    Parameters.checkRange("--hub-fraction", hubFraction, 0, 1);
  }

  public GraphSpec(
      long seed,
      long edgeCount,
      long vertexCount,
      Topology topology,
      Weights weights,
      Ids ids,
      double hubFraction) {
    this(seed, edgeCount, vertexCount, topology, weights, ids, hubFraction, ProbeLog.NONE);
  }
}
