package com.bilwater.winnow.generator;

import com.bilwater.winnow.core.hash.Hashing;
import java.lang.reflect.Field;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/** An edge list with the columns source, target and optionally weight. */
public final class GraphDataset implements Dataset {
  private static final int WEIGHT_DECIMALS = 3;
  private static final long WEIGHT_UNIT = 1000;
  private static final int SITES_PER_CITY = 200;
  private static final int MAX_CITY_COUNT = 5000;
  private static final double LOCAL_EDGE_FRACTION = 0.6;

  /** Distances are in round-trip milliseconds. */
  private static final double MAP_WIDTH = 240;

  private static final double MAP_HEIGHT = 100;
  private static final double CITY_WIDTH = 8;
  private static final double MIN_LATENCY = 0.2;
  private static final double MAX_JITTER = 0.3;

  private final GraphSpec spec;
  private final long vertexCount;
  private final long edgeKey;
  private final long siteKey;
  private final long idKey;
  private final long idMultiplier;
  private final long gridWidth;
  private final ZipfRanges cities;
  private final double[] cityCoordinates;

  public GraphDataset(GraphSpec spec) {
    this.spec = spec;
    vertexCount = spec.vertexCount();
    edgeKey = Hashing.deriveKey(spec.seed(), 100);
    siteKey = Hashing.deriveKey(spec.seed(), 101);
    idKey = Hashing.deriveKey(spec.seed(), 102);
    idMultiplier = findCoprime((long) (vertexCount * 0.618), vertexCount);
    gridWidth = (long) Math.sqrt((double) vertexCount);
    int cityCount = Math.clamp(vertexCount / SITES_PER_CITY, 1, MAX_CITY_COUNT);
    cities = new ZipfRanges(vertexCount, cityCount);
    long cityKey = Hashing.deriveKey(spec.seed(), 103);
    cityCoordinates = new double[2 * cityCount];
    Arrays.setAll(
        cityCoordinates,
        index ->
            (index % 2 == 0 ? MAP_WIDTH : MAP_HEIGHT)
                * Sampling.sampleUniform(Hashing.hashLong(cityKey, index)));
  }

  private static long findCoprime(long start, long modulus) {
    long candidate = start;
    while (!BigInteger.valueOf(candidate).gcd(BigInteger.valueOf(modulus)).equals(BigInteger.ONE)) {
      candidate++;
    }
    return candidate;
  }

  @Override
  public long getRecordCount() {
    return spec.edgeCount();
  }

  @Override
  public List<Field> getFields() {
    Notation notation =
        switch (spec.ids()) {
          case DENSE, SPARSE, STRIDED -> Notation.INTEGER_ID;
          case NAMES -> Notation.SITE_NAME;
          case HOSTS -> Notation.HOST_NAME;
          case IPV4 -> Notation.IPV4_ADDRESS;
        };
    int decimalCount = spec.weights() == GraphSpec.Weights.INTEGER ? 0 : WEIGHT_DECIMALS;
    return List.of(
            new Field("source", notation, 0),
            new Field("target", notation, 0),
            new Field("weight", Notation.DECIMAL, decimalCount))
        .subList(0, spec.weights() == GraphSpec.Weights.NONE ? 2 : 3);
  }

  @Override
  public void generateRecord(long row, long[] values) {
    long pair = row / spec.log().probeCount();
    long pairKey = Hashing.hashLong(edgeKey, pair);
    long rowKey = Hashing.hashLong(edgeKey, row);
    long source = selectSource(pair, pairKey);
    boolean hubEdge = Sampling.sampleUniform(Hashing.hashLong(pairKey, 1)) < spec.hubFraction();
    long target = hubEdge ? 0 : selectTarget(pair, pairKey, source);
    values[0] = getId(source);
    values[1] = getId(target);
    long weightBits = Hashing.hashLong(rowKey, 2);
    switch (spec.weights()) {
      case LATENCY -> values[2] = computeLatency(source, target, weightBits);
      case INTEGER ->
          values[2] = Math.ceilDiv(computeLatency(source, target, weightBits), WEIGHT_UNIT);
      case UNIFORM -> values[2] = Sampling.sampleIndex(weightBits, 1000 * WEIGHT_UNIT);
      case EQUAL -> values[2] = WEIGHT_UNIT;
      case SORTED -> values[2] = row;
      case NONE -> {}
    }
    if (spec.weights() != GraphSpec.Weights.NONE
        && Sampling.sampleUniform(Hashing.hashLong(rowKey, 5)) < spec.log().invalidFraction()) {
      values[2] = INVALID_VALUE;
    }
  }

  private long selectSource(long pair, long pairKey) {
    return switch (spec.topology()) {
      case CITIES, CLIQUES, UNIFORM ->
          spec.log().groupedBySource()
              ? selectGroupedSource(pair)
              : Sampling.sampleIndex(pairKey, vertexCount);
      case GRID -> pair / 2 % vertexCount;
      case PATH, STAR -> 1 + pair % (vertexCount - 1);
    };
  }

  private long selectGroupedSource(long pair) {
    double progress =
        (double) pair / (double) Math.ceilDiv(spec.edgeCount(), spec.log().probeCount());
    return Math.min(vertexCount - 1, (long) (progress * (double) vertexCount));
  }

  private long selectTarget(long pair, long pairKey, long source) {
    long bits = Hashing.hashLong(pairKey, 3);
    return switch (spec.topology()) {
      case CITIES ->
          Sampling.sampleUniform(Hashing.hashLong(pairKey, 4)) < LOCAL_EDGE_FRACTION
              ? selectLocalSite(source, bits)
              : Sampling.sampleIndex(bits, vertexCount);
      case CLIQUES -> selectLocalSite(source, bits);
      case UNIFORM -> Sampling.sampleIndex(bits, vertexCount);
      case GRID -> (source + (pair % 2 == 0 ? 1 : gridWidth)) % vertexCount;
      case PATH -> source - 1;
      case STAR -> 0;
    };
  }

  private long selectLocalSite(long source, long bits) {
    int city = cities.findRange(source);
    return cities.getStart(city) + Sampling.sampleIndex(bits, cities.getLength(city));
  }

  private long computeLatency(long source, long target, long jitterBits) {
    int sourceCity = cities.findRange(source);
    int targetCity = cities.findRange(target);
    long sourceOffsets = Hashing.hashLong(siteKey, source);
    long targetOffsets = Hashing.hashLong(siteKey, target);
    double squaredDistance = 0;
    for (int axis = 0; axis < 2; axis++) {
      double siteDifference =
          (double) (int) (sourceOffsets >> (32 * axis)) - (int) (targetOffsets >> (32 * axis));
      double difference =
          cityCoordinates[2 * sourceCity + axis]
              - cityCoordinates[2 * targetCity + axis]
              + siteDifference * (CITY_WIDTH * 0x1p-32);
      squaredDistance += difference * difference;
    }
    double jitter = 1 + MAX_JITTER * Sampling.sampleUniform(jitterBits);
    return (long) ((MIN_LATENCY + Math.sqrt(squaredDistance)) * jitter * WEIGHT_UNIT);
  }

  /** Returns the id of vertex number {@code vertex}; different vertices have different ids. */
  public long getId(long vertex) {
    return switch (spec.ids()) {
      case DENSE, NAMES, HOSTS -> vertex * idMultiplier % vertexCount;
      case STRIDED -> vertex << Integer.SIZE;
      case IPV4 -> {
        int bits = (int) (vertex + idKey) * 0x9e3779b9;
        bits = (bits ^ (bits >>> 16)) * 0x85ebca6b;
        yield Integer.toUnsignedLong(bits ^ (bits >>> 13));
      }
      case SPARSE -> {
        // Odd multipliers and xor-shifts are bijections modulo 2^63.
        long bits = ((vertex + idKey) * 0x9e3779b97f4a7c15L) & Long.MAX_VALUE;
        bits = ((bits ^ (bits >>> 31)) * 0xd6e8feb86659fd93L) & Long.MAX_VALUE;
        yield bits ^ (bits >>> 29);
      }
    };
  }
}
