package com.bilwater.winnow.algorithms.graph;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Parameter;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.RangeChecks;
import com.bilwater.winnow.core.statistics.WeightLimits;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The inclusive range of weights that a graph job keeps, as {@link WeightKeys}. */
public record WeightRange(long minKey, long maxKey) {
  public static final String MIN_WEIGHT = "min_weight";
  public static final String MAX_WEIGHT = "max_weight";
  public static final List<String> PARAMETER_NAMES = List.of(MIN_WEIGHT, MAX_WEIGHT);
  private static final List<Parameter> PARAMETERS =
      List.of(
          Parameter.createValue(
              MIN_WEIGHT, Parameter.Type.NUMBER, "W", "Graphs: ignore lighter edges."),
          Parameter.createValue(
              MAX_WEIGHT, Parameter.Type.NUMBER, "W", "Graphs: ignore heavier edges."));

  /** Returns the parameters of a graph algorithm: the weight limits, then {@code others}. */
  public static List<Parameter> declareParameters(Parameter... others) {
    return Stream.concat(PARAMETERS.stream(), Stream.of(others)).toList();
  }

  /**
   * Reads the range from a job's parameters. Without them it contains every finite weight.
   *
   * @throws WinnowException if a limit is not a finite number or the range is empty
   */
  public static WeightRange parseParameters(Map<String, String> parameters) {
    double min = Parameter.parseNumber(parameters, MIN_WEIGHT, -Double.MAX_VALUE);
    double max = Parameter.parseNumber(parameters, MAX_WEIGHT, Double.MAX_VALUE);
    if (min > max) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "%s is %s but must not exceed %s, which is %s"
              .formatted(MIN_WEIGHT, min, MAX_WEIGHT, max));
    }
    return new WeightRange(WeightKeys.encodeWeight(min), WeightKeys.encodeWeight(max));
  }

  /** Returns the range with the weights that a source of {@code schema} holds for its limits. */
  public WeightRange includeRoundedLimits(InputSchema schema) {
    return new WeightRange(
        Math.min(minKey, roundKey(minKey, schema)), Math.max(maxKey, roundKey(maxKey, schema)));
  }

  /** Returns the range of a job's weights, or null if it excludes no row. */
  public static @Nullable WeightLimits findLimits(JobSpec spec, InputSchema schema) {
    if (!schema.weighted() || PARAMETER_NAMES.stream().noneMatch(spec.parameters()::containsKey)) {
      return null;
    }
    WeightRange range = parseParameters(spec.parameters());
    return new WeightLimits(
        WeightKeys.decodeWeight(range.minKey), WeightKeys.decodeWeight(range.maxKey));
  }

  private static long roundKey(long key, InputSchema schema) {
    return WeightKeys.encodeWeight(schema.roundWeight(WeightKeys.decodeWeight(key)));
  }

  /** Returns the refusal of a parameter that needs weights, for an input that has none. */
  public static WinnowException createMissingWeightsError(String name, @Nullable String value) {
    return new WinnowException(
        ErrorCode.INVALID_PARAMETER,
        "%s is '%s' but the input has no weight column; remove the option or select the column with --columns"
            .formatted(name, value));
  }

  /** Returns whether an edge is part of the graph: in the range, and not a self-loop. */
  public boolean includesEdge(EdgeBatch edges, int index) {
    long key = edges.getKeys()[index];
    return key >= minKey
        && key <= maxKey
        && edges.getLowerIds()[index] != edges.getHigherIds()[index];
  }

  /** Returns whether {@link #includesEdge} holds for all edges, in a vectorized loop. */
  public boolean includesAllEdges(EdgeBatch edges) {
    long[] keys = edges.getKeys();
    long[] lowerIds = edges.getLowerIds();
    long[] higherIds = edges.getHigherIds();
    long width = maxKey - minKey;
    long union = 0;
    for (int index = 0; index < edges.getSize(); index++) {
      long difference = lowerIds[index] ^ higherIds[index];
      union |=
          RangeChecks.markAbove(keys[index] - minKey, width) | ((difference - 1) & ~difference);
    }
    return union >= 0;
  }

  /** Removes self-loops and edges outside the range, keeping the order of the others. */
  public void removeExcludedEdges(EdgeBatch edges) {
    if (includesAllEdges(edges)) {
      return;
    }
    int keptCount = 0;
    while (keptCount < edges.getSize() && includesEdge(edges, keptCount)) {
      keptCount++;
    }
    for (int index = keptCount + 1; index < edges.getSize(); index++) {
      if (includesEdge(edges, index)) {
        edges.copyEdge(keptCount++, edges, index);
      }
    }
    edges.setSize(keptCount);
  }
}
