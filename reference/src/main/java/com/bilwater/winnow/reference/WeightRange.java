package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.statistics.InputSchema;

/** The inclusive range of the weights of a job's edges. Other rows only add vertices. */
record WeightRange(double min, double max) {
  static final WeightRange ALL =
      new WeightRange(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

  static WeightRange fromJob(JobSpec job, InputSchema schema) {
    double min = Double.parseDouble(job.parameters().getOrDefault("min_weight", "-Infinity"));
    double max = Double.parseDouble(job.parameters().getOrDefault("max_weight", "Infinity"));
    return new WeightRange(
        Math.min(min, schema.roundWeight(min)), Math.max(max, schema.roundWeight(max)));
  }

  boolean containsWeight(double weight) {
    return weight >= min && weight <= max && weight != InputSchema.SKIPPED_WEIGHT;
  }
}
