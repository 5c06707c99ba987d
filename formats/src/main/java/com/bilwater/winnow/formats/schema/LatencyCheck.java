package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.stores.source.InputErrors;
import java.math.BigDecimal;
import java.util.List;

/**
 * Refuses a negative latency, with which probes report that no reply came, until {@code
 * --min-weight} says whether it is an edge. It would otherwise be the best edge of the graph.
 */
public final class LatencyCheck {
  private LatencyCheck() {}

  /**
   * Throws {@code INPUT_AMBIGUOUS} if the input of {@code job} is a graph with a negative latency.
   *
   * @param sourceColumns the name in the files of each column of {@code schema}
   * @param minWeight the minimum over all rows, which is independent of how they were split
   */
  public static void checkWeights(
      JobSpec job, InputSchema schema, List<String> sourceColumns, double minWeight) {
    if (minWeight < 0
        && schema.weighted()
        && schema.getMetricName() == null
        && !job.parameters().containsKey("min_weight")
        && ColumnRole.isLatency(sourceColumns.getLast())) {
      throw InputErrors.createAmbiguous(
          job.input(),
          "column %s is a latency but has the value %s, which may mean that no reply came; pass --min-weight 0 to ignore the rows with a negative value, or --min-weight=%2$s to use them as edges"
              .formatted(
                  InputErrors.quoteText(sourceColumns.getLast()),
                  BigDecimal.valueOf(minWeight).stripTrailingZeros().toPlainString()));
    }
  }

  /** As {@link #checkWeights(JobSpec, InputSchema, List, double)}, after a load. */
  public static void checkWeights(
      JobSpec job, InputStatistics statistics, List<String> sourceColumns) {
    if (statistics.schema().weighted()) {
      checkWeights(job, statistics.schema(), sourceColumns, statistics.minValues().getLast());
    }
  }
}
