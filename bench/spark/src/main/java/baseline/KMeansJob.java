package baseline;

import java.io.IOException;
import java.io.Writer;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.ml.clustering.KMeans;
import org.apache.spark.ml.clustering.KMeansModel;
import org.apache.spark.ml.feature.VectorAssembler;
import org.apache.spark.ml.linalg.Vector;
import org.apache.spark.ml.linalg.Vectors;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;

/**
 * spark.ml KMeans with its defaults, then one pass for the point counts and cost of the final
 * centers.
 */
final class KMeansJob {
  private static final class Evaluation {
    long[] pointCounts;
    double cost;
  }

  private KMeansJob() {}

  /**
   * Writes the centers of {@code job} to {@code output} as CSV and returns a summary for the
   * report.
   */
  static String writeCenters(SparkSession spark, Job job, Writer output) throws IOException {
    String[] columnNames = CsvInput.readColumnNames(job.input());
    StructType schema = new StructType();
    for (int index = 0; index < columnNames.length; index++) {
      schema = schema.add("coordinate_" + index, DataTypes.DoubleType);
    }
    // points is not cached here because KMeans.fit caches its own deserialized vectors and norms.
    Dataset<Row> points =
        new VectorAssembler()
            .setInputCols(schema.fieldNames())
            .setOutputCol("features")
            .transform(CsvInput.readRows(spark, job.input(), schema))
            .select("features");
    KMeansModel model = new KMeans().setK(job.k()).setSeed(job.seed()).fit(points);
    int iterationCount = model.summary().numIter();
    // The summary references a Dataset, which must not be broadcast.
    model.setSummary(scala.Option.empty());

    Broadcast<KMeansModel> broadcast =
        JavaSparkContext.fromSparkContext(spark.sparkContext()).broadcast(model);
    List<Evaluation> evaluations =
        points
            .javaRDD()
            .mapPartitions(rows -> List.of(evaluateModel(broadcast.value(), rows)).iterator())
            .collect();
    broadcast.destroy();

    Vector[] centers = model.clusterCenters();
    output.write("center," + String.join(",", columnNames) + ",point_count\n");
    for (int center = 0; center < centers.length; center++) {
      long pointCount = 0;
      for (Evaluation evaluation : evaluations) {
        pointCount += evaluation.pointCounts[center];
      }
      output.write(center + ",");
      for (double coordinate : centers[center].toArray()) {
        output.write(coordinate + ",");
      }
      output.write(pointCount + "\n");
    }
    double cost = evaluations.stream().mapToDouble(evaluation -> evaluation.cost).sum();
    return String.format(
        "center_count=%d iterations=%d cost=%.9e", centers.length, iterationCount, cost);
  }

  private static Evaluation evaluateModel(KMeansModel model, Iterator<Row> rows) {
    Vector[] centers = model.clusterCenters();
    Evaluation evaluation = new Evaluation();
    evaluation.pointCounts = new long[centers.length];
    while (rows.hasNext()) {
      Vector point = rows.next().getAs(0);
      int center = model.predict(point);
      evaluation.pointCounts[center]++;
      evaluation.cost += Vectors.sqdist(point, centers[center]);
    }
    return evaluation;
  }
}
