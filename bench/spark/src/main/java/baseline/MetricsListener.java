package baseline;

import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.apache.spark.executor.TaskMetrics;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;

/**
 * Counts Spark actions (passes) and shuffles per scheduler pool. Each manifest job has its own
 * pool.
 */
final class MetricsListener extends SparkListener {
  static final String POOL_PROPERTY = "spark.scheduler.pool";

  private static final class Metrics {
    int passCount;
    int shuffleCount;
    long shuffleBytes;
  }

  private final Map<String, Metrics> metricsByPool = new HashMap<>();
  private final Map<Integer, Metrics> metricsByStage = new HashMap<>();

  @Override
  public synchronized void onJobStart(SparkListenerJobStart event) {
    getMetrics(event.properties()).passCount++;
  }

  @Override
  public synchronized void onStageSubmitted(SparkListenerStageSubmitted event) {
    metricsByStage.put(event.stageInfo().stageId(), getMetrics(event.properties()));
  }

  @Override
  public synchronized void onStageCompleted(SparkListenerStageCompleted event) {
    Metrics metrics = metricsByStage.remove(event.stageInfo().stageId());
    TaskMetrics taskMetrics = event.stageInfo().taskMetrics();
    if (metrics != null
        && taskMetrics != null
        && taskMetrics.shuffleWriteMetrics().bytesWritten() > 0) {
      metrics.shuffleCount++;
      metrics.shuffleBytes += taskMetrics.shuffleWriteMetrics().bytesWritten();
    }
  }

  synchronized String formatMetrics(String pool) {
    Metrics metrics = metricsByPool.getOrDefault(pool, new Metrics());
    return String.format(
        "passes=%d shuffles=%d shuffle_bytes=%d",
        metrics.passCount, metrics.shuffleCount, metrics.shuffleBytes);
  }

  private Metrics getMetrics(Properties properties) {
    String pool = properties == null ? "" : properties.getProperty(POOL_PROPERTY, "");
    return metricsByPool.computeIfAbsent(pool, key -> new Metrics());
  }
}
