package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.core.error.ParameterChecks;
import com.bilwater.winnow.core.round.Parameter;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * The parameters of a matching job.
 *
 * @param prefersLightEdges whether the lightest edges are matched first, in weight order
 */
record MatchingOptions(
    boolean prefersLightEdges,
    WeightRange weightRange,
    boolean listsUnmatched,
    boolean maximizesPairs) {
  static final String UNMATCHED_TABLE = "unmatched";

  private static final String EDGE_ORDER = "edge_order";
  private static final String WEIGHT_ORDER = "weight";
  private static final String RANDOM_ORDER = "random";
  private static final Parameter LIST_UNMATCHED =
      Parameter.createTableFlag(
          UNMATCHED_TABLE, "Matching: also list the unmatched vertices, in NAME.unmatched.csv.");
  private static final Parameter MAXIMIZE_PAIRS =
      Parameter.createFlag(
          "maximize_pairs", "Matching: use one more round to leave fewer vertices unmatched.");

  static final List<Parameter> PARAMETERS =
      WeightRange.declareParameters(
          Parameter.createValue(
              EDGE_ORDER,
              Parameter.Type.TEXT,
              "ORDER",
              "Matching: weight or random. Default: weight if the input has weights."),
          LIST_UNMATCHED,
          MAXIMIZE_PAIRS);

  /** Parses {@code parameters} for an input that is {@code weighted} or not, or refuses them. */
  static MatchingOptions parseParameters(Map<String, String> parameters, boolean weighted) {
    String order = parameters.getOrDefault(EDGE_ORDER, weighted ? WEIGHT_ORDER : RANDOM_ORDER);
    boolean prefersLightEdges = order.equalsIgnoreCase(WEIGHT_ORDER);
    ParameterChecks.requireValid(
        prefersLightEdges || order.equalsIgnoreCase(RANDOM_ORDER),
        EDGE_ORDER,
        "'" + order + "'",
        "weight or random");
    for (String name : new TreeSet<>(parameters.keySet())) {
      boolean needsWeights =
          name.equals(EDGE_ORDER) ? prefersLightEdges : WeightRange.PARAMETER_NAMES.contains(name);
      if (needsWeights && !weighted) {
        throw WeightRange.createMissingWeightsError(name, parameters.get(name));
      }
    }
    return new MatchingOptions(
        prefersLightEdges,
        WeightRange.parseParameters(parameters),
        LIST_UNMATCHED.parseFlag(parameters),
        MAXIMIZE_PAIRS.parseFlag(parameters));
  }
}
