package baseline;

import java.io.IOException;
import java.io.Writer;
import java.util.Iterator;
import org.apache.spark.HashPartitioner;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.SparkSession;
import scala.Tuple2;

/** Minimum spanning forest by filtering: Kruskal's algorithm per partition, then a tree merge. */
final class SpanningForestJob {
  private static final int MERGE_FAN_IN = 4;

  private SpanningForestJob() {}

  /**
   * Writes the forest of {@code job} to {@code output} as CSV and returns a summary for the report.
   */
  static String writeForest(SparkSession spark, Job job, Writer output) throws IOException {
    // One partition per core minimizes the number of forests to merge.
    JavaRDD<EdgeBlock> forests =
        CsvInput.readEdges(spark, job.input(), true)
            .coalesce(spark.sparkContext().defaultParallelism())
            .mapPartitions(SpanningForestJob::computeForest);
    while (forests.getNumPartitions() > 1) {
      int partitionCount = (forests.getNumPartitions() + MERGE_FAN_IN - 1) / MERGE_FAN_IN;
      forests =
          forests
              .mapToPair(block -> new Tuple2<>(TaskContext.getPartitionId(), block))
              .partitionBy(new HashPartitioner(partitionCount))
              .values()
              .mapPartitions(SpanningForestJob::computeForest);
    }

    long edgeCount = 0;
    double totalWeight = 0;
    output.write("source,target,weight\n");
    for (EdgeBlock block : forests.collect()) {
      for (int index = 0; index < block.size; index++) {
        output.write(
            block.sources[index] + "," + block.targets[index] + "," + block.weights[index] + "\n");
        totalWeight += block.weights[index];
      }
      edgeCount += block.size;
    }
    return String.format("edge_count=%d total_weight=%.3f", edgeCount, totalWeight);
  }

  private static Iterator<EdgeBlock> computeForest(Iterator<EdgeBlock> blocks) {
    ForestAccumulator accumulator = new ForestAccumulator();
    blocks.forEachRemaining(accumulator::addEdges);
    return accumulator.buildForest().iterator();
  }
}
