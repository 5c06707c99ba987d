package baseline;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapred.TextInputFormat;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.StructType;

/** Reads a CSV file, or a directory of parts that each have a header, without schema inference. */
final class CsvInput {
  private CsvInput() {}

  static String[] readColumnNames(Path input) throws IOException {
    for (Path part : listParts(input)) {
      try (BufferedReader reader = Files.newBufferedReader(part)) {
        String header = reader.readLine();
        if (header != null) {
          return header.split(",");
        }
      }
    }
    throw new IOException("input has no CSV header: " + input);
  }

  static Dataset<Row> readRows(SparkSession spark, Path input, StructType schema) {
    return spark
        .read()
        .schema(schema)
        .option("header", true)
        .option("mode", "FAILFAST")
        .csv(input.toString());
  }

  /**
   * Returns the edges of {@code input} without self-loops. Weights are parsed only if {@code
   * weighted}. Uses {@link EdgeParser} because the Spark SQL CSV reader would dominate the run time
   * of graph jobs.
   */
  static JavaRDD<EdgeBlock> readEdges(SparkSession spark, Path input, boolean weighted)
      throws IOException {
    String header = String.join(",", readColumnNames(input));
    if (!header.equals("source,target,weight") && (weighted || !header.equals("source,target"))) {
      throw new IOException(
          "expected header source,target,weight in " + input + ", found: " + header);
    }
    JavaSparkContext context = JavaSparkContext.fromSparkContext(spark.sparkContext());
    int partitionCount = context.defaultParallelism();
    return context
        .hadoopFile(
            input.toString(), TextInputFormat.class, LongWritable.class, Text.class, partitionCount)
        .mapPartitions(lines -> new EdgeParser(lines, weighted));
  }

  private static List<Path> listParts(Path input) throws IOException {
    if (!Files.isDirectory(input)) {
      return List.of(input);
    }
    try (Stream<Path> paths = Files.list(input)) {
      // Spark ignores file names that start with '.' or '_'.
      return paths
          .filter(path -> !path.getFileName().toString().matches("[._].*"))
          .sorted()
          .toList();
    }
  }
}
