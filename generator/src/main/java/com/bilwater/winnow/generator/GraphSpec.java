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
    double hubFraction) {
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

  /** The weight column, which has 3 decimals. */
  public enum Weights {
    /** Round-trip milliseconds that follow the distance between the sites, with jitter. */
    LATENCY,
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
    /** Host names. */
    NAMES
  }

  public GraphSpec {
    Parameters.checkRange("--edges", (double) edgeCount, 0, (double) Parameters.MAX_RECORD_COUNT);
    Parameters.checkRange("--vertices", (double) vertexCount, 2, Integer.MAX_VALUE);
    Parameters.checkRange("--hub-fraction", hubFraction, 0, 1);
  }
}
