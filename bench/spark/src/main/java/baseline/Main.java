package baseline;

import java.io.IOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSession;

/** Runs the jobs of a manifest concurrently in one SparkSession and prints their metrics. */
public final class Main {
  private record JobResult(double seconds, String summary) {}

  private Main() {}

  /** Arguments: MANIFEST OUTPUT_DIRECTORY CORE_COUNT CONCURRENT_JOB_COUNT. */
  public static void main(String[] arguments) throws Exception {
    Locale.setDefault(Locale.ROOT);
    List<Job> jobs = Job.readManifest(Path.of(arguments[0]));
    Path outputDirectory = Files.createDirectories(Path.of(arguments[1]));
    SparkSession spark = createSession(Integer.parseInt(arguments[2]));
    MetricsListener listener = new MetricsListener();
    spark.sparkContext().addSparkListener(listener);
    System.out.printf(
        "startup_seconds=%.2f%n", ManagementFactory.getRuntimeMXBean().getUptime() / 1e3);

    List<Callable<JobResult>> tasks = new ArrayList<>();
    for (Job job : jobs) {
      tasks.add(() -> runJob(spark, job, outputDirectory));
    }
    long startNanos = System.nanoTime();
    List<Future<JobResult>> futures =
        Executors.newFixedThreadPool(Integer.parseInt(arguments[3])).invokeAll(tasks);
    double makespanSeconds = (System.nanoTime() - startNanos) / 1e9;

    if (!spark.sparkContext().isStopped()) {
      spark.sparkContext().listenerBus().waitUntilEmpty();
    }
    int exitCode = 0;
    for (int index = 0; index < jobs.size(); index++) {
      Job job = jobs.get(index);
      try {
        JobResult result = futures.get(index).get();
        System.out.printf(
            "job=%s type=%s status=completed seconds=%.2f %s %s%n",
            job.name(),
            job.type(),
            result.seconds(),
            listener.formatMetrics(job.name()),
            result.summary());
      } catch (ExecutionException exception) {
        exception.getCause().printStackTrace();
        System.out.printf("job=%s type=%s status=failed%n", job.name(), job.type());
        exitCode = 1;
      }
    }
    System.out.printf("makespan_seconds=%.2f%n", makespanSeconds);
    spark.stop();
    System.exit(exitCode);
  }

  private static SparkSession createSession(int coreCount) {
    SparkConf configuration =
        new SparkConf()
            .setAppName("spark-baseline")
            .setMaster("local[" + coreCount + "]")
            .set("spark.driver.host", "127.0.0.1")
            .set("spark.driver.bindAddress", "127.0.0.1")
            .set("spark.ui.enabled", "false")
            .set("spark.scheduler.mode", "FAIR")
            .set("spark.locality.wait", "0")
            .set("spark.driver.maxResultSize", "0")
            .set("spark.sql.shuffle.partitions", Integer.toString(coreCount))
            .set("spark.kryoserializer.buffer.max", "2047m")
            .registerKryoClasses(
                new Class<?>[] {
                  EdgeBlock.class, VertexSet.class, MatchingJob.PartitionSample.class
                });
    SparkSession spark = SparkSession.builder().config(configuration).getOrCreate();
    // Spark SQL initializes lazily; this query attributes that cost to start-up.
    spark.range(1).count();
    return spark;
  }

  private static JobResult runJob(SparkSession spark, Job job, Path outputDirectory)
      throws IOException {
    long startNanos = System.nanoTime();
    spark.sparkContext().setLocalProperty(MetricsListener.POOL_PROPERTY, job.name());
    Path temporaryPath = outputDirectory.resolve(job.name() + ".csv.tmp");
    String summary;
    try {
      try (Writer output = Files.newBufferedWriter(temporaryPath)) {
        summary =
            switch (job.type()) {
              case "msf" -> SpanningForestJob.writeForest(spark, job, output);
              case "matching" -> MatchingJob.writeMatching(spark, job, output);
              case "kmeans" -> KMeansJob.writeCenters(spark, job, output);
              default ->
                  throw new IllegalArgumentException(
                      "type must be msf, matching or kmeans: " + job.type());
            };
      }
      Files.move(
          temporaryPath,
          outputDirectory.resolve(job.name() + ".csv"),
          StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryPath);
    }
    return new JobResult((System.nanoTime() - startNanos) / 1e9, summary);
  }
}
