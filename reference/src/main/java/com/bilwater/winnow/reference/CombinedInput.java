package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.statistics.InputSchema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;

/**
 * An input in which each row within the weight range has the weight that the job's statistics give
 * its pair. It holds all of those weights, and about 150 bytes per directed pair.
 */
final class CombinedInput implements BatchInput {
  /** The ids are {@link Long}s or {@link String}s. */
  private record DirectedPair(Object source, Object target) {}

  private final BatchInput input;
  private final WeightRange range;
  private final String directionStatistic;
  private final Map<DirectedPair, Double> weightsByPair = new ConcurrentHashMap<>();

  private CombinedInput(BatchInput input, BatchInput copy, JobSpec job) {
    this.input = input;
    range = WeightRange.fromJob(job, input.getSchema());
    directionStatistic = getStatistic(job, "direction_weight");
    Map<DirectedPair, DoubleStream.Builder> rowsByPair = new ConcurrentHashMap<>();
    ParallelScan.scanRecords(
        copy,
        () ->
            batch -> {
              for (int row = 0; row < batch.getRowCount(); row++) {
                double weight = batch.getDoubles(2)[row];
                if (range.containsWeight(weight)) {
                  rowsByPair.compute(
                      new DirectedPair(getId(batch, 0, row), getId(batch, 1, row)),
                      (_, weights) ->
                          (weights == null ? DoubleStream.builder() : weights).add(weight));
                }
              }
            });
    String pairStatistic = getStatistic(job, "pair_weight");
    rowsByPair.keySet().parallelStream()
        .forEach(
            pair ->
                weightsByPair.put(
                    pair,
                    computeStatistic(
                        pairStatistic,
                        Objects.requireNonNull(rowsByPair.remove(pair)).build().toArray())));
  }

  /** Returns {@code input} with the job's statistics, which it computes from a second instance. */
  static BatchInput applyStatistics(
      BatchInput input, Supplier<BatchInput> copyFactory, JobSpec job) {
    boolean minimum =
        getStatistic(job, "pair_weight").equals("min")
            && getStatistic(job, "direction_weight").equals("min");
    return minimum || !input.getSchema().weighted()
        ? input
        : new CombinedInput(input, copyFactory.get(), job);
  }

  private static String getStatistic(JobSpec job, String name) {
    return job.parameters().getOrDefault(name, "min").toLowerCase(Locale.ROOT);
  }

  static Object getId(RecordBatch batch, int column, int row) {
    if (batch.getTypes().get(column) != ColumnType.STRING) {
      return batch.getLongs(column)[row];
    }
    StringColumn names = batch.getStrings(column);
    return new String(
        names.getBytes(), names.getOffset(row), names.getLength(row), StandardCharsets.ISO_8859_1);
  }

  /** Sums in units of 2^{@code exponent}. */
  private static double computeMean(double[] weights, int exponent) {
    double sum = 0;
    for (double weight : weights) {
      sum += Math.scalb(weight, -exponent);
    }
    return Math.scalb(sum / weights.length, exponent);
  }

  private static double computeStatistic(String name, double... weights) {
    Arrays.sort(weights);
    int count = weights.length;
    return switch (name) {
      case "min" -> weights[0];
      case "max" -> weights[count - 1];
      case "median" -> computeStatistic("mean", weights[(count - 1) / 2], weights[count / 2]);
      case "mean" -> {
        double mean = computeMean(weights, 0);
        mean = Double.isFinite(mean) ? mean : computeMean(weights, Long.SIZE);
        yield Math.clamp(mean, weights[0], weights[count - 1]) + 0.0;
      }
      default ->
          throw new WinnowException(
              ErrorCode.INVALID_PARAMETER,
              "Statistic '" + name + "' is not min, mean, median or max");
    };
  }

  @Override
  public InputSchema getSchema() {
    return input.getSchema();
  }

  @Override
  public int getSplitCount() {
    return input.getSplitCount();
  }

  @Override
  public void readSplit(int splitIndex, RecordWriter writer) {
    input.readSplit(
        splitIndex,
        batch -> {
          double[] weights = batch.getDoubles(2);
          for (int row = 0; row < batch.getRowCount(); row++) {
            if (range.containsWeight(weights[row])) {
              Object source = getId(batch, 0, row);
              Object target = getId(batch, 1, row);
              double forward =
                  Objects.requireNonNull(
                      weightsByPair.get(new DirectedPair(source, target)), "The input changed");
              double reverse =
                  weightsByPair.getOrDefault(new DirectedPair(target, source), forward);
              weights[row] = computeStatistic(directionStatistic, forward, reverse);
            }
          }
          writer.writeBatch(batch);
        });
  }
}
