package baseline;

import java.io.IOException;
import java.io.Writer;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.StorageLevel;

/**
 * Maximal matching by sample-and-filter. Each pass drops the edges that have a matched endpoint,
 * caches the rest and samples them; the driver extends the matching greedily and broadcasts the
 * matched set.
 */
final class MatchingJob {
  private static final int MINIMUM_SAMPLE_SIZE = 4_000_000;

  /** A uniform sample of a partition that has {@code populationSize} edges. */
  static final class PartitionSample {
    final EdgeBlock edges = new EdgeBlock(0, false);
    long populationSize;
  }

  private MatchingJob() {}

  /**
   * Writes the matching of {@code job} to {@code output} as CSV and returns a summary for the
   * report.
   */
  static String writeMatching(SparkSession spark, Job job, Writer output) throws IOException {
    JavaSparkContext context = JavaSparkContext.fromSparkContext(spark.sparkContext());
    SplittableRandom seeds = new SplittableRandom(job.seed());
    EdgeBlock matching = new EdgeBlock(0, false);
    JavaRDD<EdgeBlock> edges = CsvInput.readEdges(spark, job.input(), false);
    JavaRDD<EdgeBlock> cachedEdges = context.emptyRDD();
    // A partition is active until one sample has contained all of its remaining edges.
    long activePartitionCount = edges.getNumPartitions();
    while (activePartitionCount > 0) {
      long sampleSize =
          Math.max(MINIMUM_SAMPLE_SIZE, 4L * matching.size) / activePartitionCount + 1;
      long seed = seeds.nextLong();
      List<PartitionSample> samples =
          edges
              .persist(StorageLevel.MEMORY_AND_DISK())
              .mapPartitions(blocks -> List.of(sampleEdges(blocks, sampleSize, seed)).iterator())
              .collect();
      cachedEdges.unpersist(false);
      cachedEdges = edges;
      activePartitionCount =
          samples.stream().filter(sample -> sample.populationSize > sampleSize).count();
      VertexSet matchedVertices = extendMatching(matching, samples);
      if (activePartitionCount > 0) {
        Broadcast<VertexSet> broadcast = context.broadcast(matchedVertices);
        edges =
            edges
                .map(block -> filterEdges(block, broadcast.value()))
                .filter(block -> block.size > 0);
      }
    }
    cachedEdges.unpersist(false);

    output.write("source,target\n");
    for (int index = 0; index < matching.size; index++) {
      output.write(matching.sources[index] + "," + matching.targets[index] + "\n");
    }
    return "edge_count=" + matching.size;
  }

  /** Draws a reservoir sample of at most {@code sampleSize} edges. */
  private static PartitionSample sampleEdges(
      Iterator<EdgeBlock> blocks, long sampleSize, long seed) {
    SplittableRandom random = new SplittableRandom(seed + TaskContext.getPartitionId());
    PartitionSample sample = new PartitionSample();
    while (blocks.hasNext()) {
      EdgeBlock block = blocks.next();
      for (int index = 0; index < block.size; index++) {
        if (++sample.populationSize <= sampleSize) {
          sample.edges.addEdge(block.sources[index], block.targets[index]);
          continue;
        }
        long slot = random.nextLong(sample.populationSize);
        if (slot < sampleSize) {
          sample.edges.sources[(int) slot] = block.sources[index];
          sample.edges.targets[(int) slot] = block.targets[index];
        }
      }
    }
    return sample;
  }

  /**
   * Greedily adds edges of {@code samples} to {@code matching}. Returns the matched vertices as a
   * new set, because a broadcast value must not be mutated.
   */
  private static VertexSet extendMatching(EdgeBlock matching, List<PartitionSample> samples) {
    VertexSet matchedVertices = new VertexSet();
    for (int index = 0; index < matching.size; index++) {
      matchedVertices.addVertex(matching.sources[index]);
      matchedVertices.addVertex(matching.targets[index]);
    }
    for (PartitionSample sample : samples) {
      for (int index = 0; index < sample.edges.size; index++) {
        long source = sample.edges.sources[index];
        long target = sample.edges.targets[index];
        if (!matchedVertices.contains(source) && !matchedVertices.contains(target)) {
          matchedVertices.addVertex(source);
          matchedVertices.addVertex(target);
          matching.addEdge(source, target);
        }
      }
    }
    return matchedVertices;
  }

  private static EdgeBlock filterEdges(EdgeBlock block, VertexSet matchedVertices) {
    EdgeBlock remaining = new EdgeBlock(0, false);
    for (int index = 0; index < block.size; index++) {
      if (!matchedVertices.contains(block.sources[index])
          && !matchedVertices.contains(block.targets[index])) {
        remaining.addEdge(block.sources[index], block.targets[index]);
      }
    }
    return remaining;
  }
}
