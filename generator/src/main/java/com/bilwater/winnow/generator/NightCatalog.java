package com.bilwater.winnow.generator;

import static com.bilwater.winnow.generator.GraphSpec.Ids.DENSE;
import static com.bilwater.winnow.generator.GraphSpec.Ids.SPARSE;
import static com.bilwater.winnow.generator.GraphSpec.Topology.CITIES;
import static com.bilwater.winnow.generator.GraphSpec.Topology.CLIQUES;
import static com.bilwater.winnow.generator.GraphSpec.Topology.GRID;
import static com.bilwater.winnow.generator.GraphSpec.Topology.PATH;
import static com.bilwater.winnow.generator.GraphSpec.Topology.STAR;
import static com.bilwater.winnow.generator.GraphSpec.Weights.LATENCY;
import static com.bilwater.winnow.generator.GraphSpec.Weights.NONE;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.generator.GraphSpec.Ids;
import com.bilwater.winnow.generator.GraphSpec.Topology;
import com.bilwater.winnow.generator.GraphSpec.Weights;
import com.bilwater.winnow.generator.PointSpec.Distribution;
import java.util.ArrayList;
import java.util.List;

/** The 40 jobs of a night, whose sizes span four orders of magnitude. */
final class NightCatalog {
  private static final long MIN_RECORD_COUNT = 20;
  private static final int MIN_POINTS_PER_CENTER = 50;
  private static final double REPEAT_FRACTION = 0.05;
  private static final int PROBE_COUNT = 3;

  private final NightSpec spec;
  private final List<NightJob> jobs = new ArrayList<>();

  private NightCatalog(NightSpec spec) {
    this.spec = spec;
  }

  static List<NightJob> createJobs(NightSpec spec) {
    NightCatalog catalog = new NightCatalog(spec);
    catalog.addLargestJobs();
    catalog.addForests();
    catalog.addMatchings();
    catalog.addClusterings();
    return List.copyOf(catalog.jobs);
  }

  private void addLargestJobs() {
    switch (spec.preset()) {
      case STANDARD, PROBES -> addLargestJobs(100_000_000, 1_000_000, 0, 100_000_000, 80_000_000);
      case FLEET -> addLargestJobs(1_000_000_000, 4_000_000, 0.05, 1_000_000_000, 200_000_000);
      case PRODUCTION ->
          addLargestJobs(30_000_000_000L, 125_000_000, 1.0 / 600, 1_000_000_000, 2_000_000_000);
    }
  }

  private void addLargestJobs(
      long edgeCount, long vertexCount, double hubFraction, long pairCount, long pointCount) {
    addForest("backbone", edgeCount, vertexCount, CITIES, DENSE, hubFraction);
    addMatching("backups", pairCount, 4_000_000, CITIES, NONE, DENSE, 0);
    addPoints("caches", pointCount, 2, 5000, Distribution.CITIES);
  }

  private void addForests() {
    addForest("transit", 30_000_000, 500_000, CITIES, DENSE, 0.3);
    addForest("peering", 15_000_000, 400_000, CITIES, SPARSE, 0);
    addForest("datacenter", 8_000_000, 5_000, CITIES, DENSE, 0);
    addForest("fiber", 4_000_000, 2_000_000, GRID, DENSE, 0);
    addForest("access", 2_000_000, 600_000, CITIES, SPARSE, 0.1);
    addForest("campus", 1_000_000, 10_000, CLIQUES, DENSE, 0);
    addForest("metro", 500_000, 25_000, CITIES, SPARSE, 0);
    addForest("repeaters", 200_000, 200_001, PATH, DENSE, 0);
    addForest("mobile", 100_000, 20_000, CITIES, SPARSE, 0.5);
    addForest("origin", 30_000, 30_001, STAR, DENSE, 0);
    addForest("rural", 20_000, 30_000, CITIES, SPARSE, 0);
    addForest("staging", 10_000, 1_000, CITIES, DENSE, 0);
  }

  private void addMatchings() {
    addMatching("failover", 25_000_000, 1_000_000, CITIES, LATENCY, DENSE, 0);
    addMatching("mirrors", 12_000_000, 800_000, CITIES, NONE, SPARSE, 0.2);
    addMatching("probes", 6_000_000, 100_000, CITIES, LATENCY, SPARSE, 0);
    addMatching("neighbors", 3_000_000, 1_500_000, GRID, NONE, DENSE, 0);
    addMatching("racks", 1_500_000, 15_000, CLIQUES, LATENCY, DENSE, 0);
    addMatching("relays", 700_000, 200_000, CITIES, LATENCY, SPARSE, 0.3);
    addMatching("gateways", 300_000, 1_000, CITIES, NONE, DENSE, 0);
    addMatching("links", 150_000, 150_001, PATH, LATENCY, DENSE, 0);
    addMatching("resolvers", 80_000, 8_000, CITIES, NONE, SPARSE, 0);
    addMatching("archives", 25_000, 40_000, CITIES, NONE, DENSE, 0);
    addMatching("monitors", 15_000, 2_000, CITIES, LATENCY, SPARSE, 0);
    addMatching("canaries", 10_000, 1_000, CITIES, NONE, DENSE, 0);
  }

  private void addClusterings() {
    addLocations("viewers", 50_000_000, 5000);
    addLocations("regions", 10_000_000, 200);
    addPoints("sessions", 4_000_000, 8, 100, Distribution.CITIES);
    addPoints("profiles", 2_000_000, 32, 500, Distribution.CITIES);
    addPoints("bitrates", 2_000_000, 1, 16, Distribution.HEAVY_TAILED);
    addPoints("devices", 1_000_000, 16, 64, Distribution.CITIES);
    addPoints("coordinates", 600_000, 3, 300, Distribution.CITIES);
    addLocations("towers", 300_000, 1000);
    addPoints("traffic", 150_000, 4, 50, Distribution.HEAVY_TAILED);
    addPoints("titles", 80_000, 24, 40, Distribution.CITIES);
    addLocations("venues", 40_000, 100);
    addPoints("sensors", 25_000, 2, 25, Distribution.UNIFORM);
    addLocations("offices", 10_000, 20);
  }

  private void addForest(
      String name,
      long edgeCount,
      long vertexCount,
      Topology topology,
      Ids ids,
      double hubFraction) {
    addJob(
        "msf", name, 0, createGraph(edgeCount, vertexCount, topology, LATENCY, ids, hubFraction));
  }

  private void addMatching(
      String name,
      long edgeCount,
      long vertexCount,
      Topology topology,
      Weights weights,
      Ids ids,
      double hubFraction) {
    addJob(
        "matching",
        name,
        0,
        createGraph(edgeCount, vertexCount, topology, weights, ids, hubFraction));
  }

  private Dataset createGraph(
      long edgeCount,
      long vertexCount,
      Topology topology,
      Weights weights,
      Ids mixedIds,
      double hubFraction) {
    Ids ids =
        switch (spec.ids()) {
          case DENSE -> DENSE;
          case SPARSE -> SPARSE;
          case MIXED -> mixedIds;
        };
    // A dense graph keeps enough vertices that most of its scaled edges are distinct.
    long scaledVertexCount =
        Math.max(scaleCount(vertexCount), (long) Math.sqrt(3.0 * scaleCount(edgeCount)));
    Weights logWeights = weights;
    GraphSpec.ProbeLog log = GraphSpec.ProbeLog.NONE;
    if (spec.preset() == NightSpec.Preset.PROBES) {
      ids = mixedIds == DENSE ? Ids.IPV4 : Ids.HOSTS;
      logWeights = weights == NONE ? NONE : Weights.INTEGER;
      log = new GraphSpec.ProbeLog(topology == CITIES ? PROBE_COUNT : 1, true, 0);
    }
    return new GraphDataset(
        new GraphSpec(
            getNextSeed(),
            scaleCount(edgeCount),
            scaledVertexCount,
            topology,
            logWeights,
            ids,
            hubFraction,
            log));
  }

  private void addLocations(String name, long pointCount, int centerCount) {
    addClustering(name, pointCount, 2, true, centerCount, Distribution.CITIES);
  }

  private void addPoints(
      String name,
      long pointCount,
      int dimensionCount,
      int centerCount,
      Distribution distribution) {
    addClustering(name, pointCount, dimensionCount, false, centerCount, distribution);
  }

  private void addClustering(
      String name,
      long pointCount,
      int dimensionCount,
      boolean geographic,
      int centerCount,
      Distribution distribution) {
    long scaledCount = scaleCount(pointCount);
    int scaledCenterCount = Math.clamp(scaledCount / MIN_POINTS_PER_CENTER, 2, centerCount);
    int clusterCount = Math.min(2 * scaledCenterCount, 3000);
    PointSpec points =
        new PointSpec(
            getNextSeed(),
            scaledCount,
            dimensionCount,
            geographic,
            distribution,
            clusterCount,
            REPEAT_FRACTION,
            1 + scaledCount / 2000);
    addJob("kmeans", name, scaledCenterCount, new PointDataset(points));
  }

  private void addJob(String type, String name, int centerCount, Dataset dataset) {
    jobs.add(new NightJob(type + "-" + name, type, getNextSeed(), centerCount, dataset));
  }

  /** Returns the seed of the next job; 31 bits are exact in every JSON parser. */
  private long getNextSeed() {
    return Hashing.deriveKey(spec.seed(), jobs.size()) >>> 33;
  }

  private long scaleCount(long count) {
    return Math.max(MIN_RECORD_COUNT, Math.round(count * spec.scale()));
  }
}
