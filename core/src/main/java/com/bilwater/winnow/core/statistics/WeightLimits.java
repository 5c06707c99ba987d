package com.bilwater.winnow.core.statistics;

/** The inclusive range of the weights of the edges that a job uses, as its parameters give it. */
public record WeightLimits(double min, double max) {
  /** Returns the range with the weights that a source of {@code schema} holds for its limits. */
  public WeightLimits includeRoundedLimits(InputSchema schema) {
    return new WeightLimits(
        Math.min(min, schema.roundWeight(min)), Math.max(max, schema.roundWeight(max)));
  }

  public boolean containsWeight(double weight) {
    return weight >= min && weight <= max;
  }
}
