package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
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
  private static final String EDGE_ORDER = "edge_order";
  private static final String LIST_UNMATCHED = "list_unmatched";
  private static final String MAXIMIZE_PAIRS = "maximize_pairs";
  private static final String WEIGHT_ORDER = "weight";
  private static final String RANDOM_ORDER = "random";
  private static final List<String> NAMES =
      List.of(
          EDGE_ORDER,
          WeightRange.MIN_WEIGHT,
          WeightRange.MAX_WEIGHT,
          LIST_UNMATCHED,
          MAXIMIZE_PAIRS);

  /** Parses {@code parameters} for an input that is {@code weighted} or not, or refuses them. */
  static MatchingOptions parseParameters(Map<String, String> parameters, boolean weighted) {
    boolean prefersLightEdges =
        parseChoice(parameters, EDGE_ORDER, weighted, WEIGHT_ORDER, RANDOM_ORDER);
    for (String name : new TreeSet<>(parameters.keySet())) {
      if (!NAMES.contains(name)) {
        throw new WinnowException(
            ErrorCode.INVALID_PARAMETER,
            "Parameter '%s' does not apply to matching, whose parameters are: %s"
                .formatted(name, String.join(", ", NAMES)));
      }
      boolean needsWeights =
          name.equals(EDGE_ORDER) ? prefersLightEdges : WeightRange.PARAMETER_NAMES.contains(name);
      if (needsWeights && !weighted) {
        throw WeightRange.createMissingWeightsError(name, parameters.get(name));
      }
    }
    return new MatchingOptions(
        prefersLightEdges,
        WeightRange.parseParameters(parameters),
        parseChoice(parameters, LIST_UNMATCHED, false, "true", "false"),
        parseChoice(parameters, MAXIMIZE_PAIRS, false, "true", "false"));
  }

  private static boolean parseChoice(
      Map<String, String> parameters,
      String name,
      boolean defaultValue,
      String trueText,
      String falseText) {
    String text = parameters.getOrDefault(name, defaultValue ? trueText : falseText);
    if (!text.equalsIgnoreCase(trueText) && !text.equalsIgnoreCase(falseText)) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "%s is '%s' but must be %s or %s".formatted(name, text, trueText, falseText));
    }
    return text.equalsIgnoreCase(trueText);
  }
}
