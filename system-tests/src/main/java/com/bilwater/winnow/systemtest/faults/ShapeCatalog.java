package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.generator.Dataset;
import com.bilwater.winnow.generator.GraphDataset;
import com.bilwater.winnow.generator.GraphSpec;
import com.bilwater.winnow.generator.GraphSpec.Ids;
import com.bilwater.winnow.generator.GraphSpec.Topology;
import com.bilwater.winnow.generator.GraphSpec.Weights;
import com.bilwater.winnow.generator.NightJob;
import com.bilwater.winnow.generator.PointDataset;
import com.bilwater.winnow.generator.PointSpec;
import com.bilwater.winnow.generator.PointSpec.Distribution;
import java.util.ArrayList;
import java.util.List;

/** Inputs that would break a plan that assumed an even distribution. */
final class ShapeCatalog {
  private final long seed;
  private final double scale;
  private final List<NightJob> jobs = new ArrayList<>();

  ShapeCatalog(long seed, double scale) {
    this.seed = seed;
    this.scale = scale;
  }

  List<NightJob> createJobs() {
    addGraph("hub", 53e6, 4e6, Topology.CITIES, Weights.LATENCY, Ids.DENSE, 0.95);
    addGraph("sparse-ids", 12e6, 4e6, Topology.UNIFORM, Weights.UNIFORM, Ids.SPARSE, 0);
    addGraph("cliques", 4e6, 2e4, Topology.CLIQUES, Weights.UNIFORM, Ids.DENSE, 0);
    addGraph("equal-weights", 4e6, 5e5, Topology.UNIFORM, Weights.EQUAL, Ids.DENSE, 0);
    addGraph("sorted-weights", 4e6, 5e5, Topology.CITIES, Weights.SORTED, Ids.DENSE, 0);
    addGraph("path", 4e6, 4e6, Topology.PATH, Weights.SORTED, Ids.DENSE, 0);
    addGraph("star", 4e6, 4e6, Topology.STAR, Weights.EQUAL, Ids.DENSE, 0);
    addGraph("duplicates", 16e6, 30, Topology.UNIFORM, Weights.EQUAL, Ids.DENSE, 0.5);
    addGraph("colliding-ids", 4e6, 1e6, Topology.UNIFORM, Weights.UNIFORM, Ids.STRIDED, 0);
    addPoints("outliers", Distribution.OUTLIERS, 0);
    addPoints("heavy-tails", Distribution.HEAVY_TAILED, 0);
    addPoints("offset", Distribution.OFFSET, 0);
    addPoints("few-distinct", Distribution.CITIES, 1);
    return jobs;
  }

  private void addGraph(
      String name,
      double edgeCount,
      double vertexCount,
      Topology topology,
      Weights weights,
      Ids ids,
      double hubFraction) {
    Dataset graph =
        new GraphDataset(
            new GraphSpec(
                seed,
                scaleCount(edgeCount),
                scaleCount(vertexCount),
                topology,
                weights,
                ids,
                hubFraction));
    for (String type : List.of("msf", "matching")) {
      jobs.add(new NightJob(type + "-" + name, type, seed, 0, graph));
    }
  }

  private void addPoints(String name, Distribution distribution, double repeatFraction) {
    long pointCount = scaleCount(2e6);
    Dataset points =
        new PointDataset(
            new PointSpec(seed, pointCount, 2, false, distribution, 300, repeatFraction, 10));
    jobs.add(
        new NightJob("kmeans-" + name, "kmeans", seed, Math.clamp(pointCount, 1, 200), points));
  }

  private long scaleCount(double count) {
    return Math.max(30, Math.round(count * scale));
  }
}
