package com.bilwater.winnow.algorithms.pairs;

import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.core.error.ParameterChecks;
import com.bilwater.winnow.core.round.Parameter;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The statistics that give a pair of vertices its weight.
 *
 * @param pairStatistic combines the rows of one direction
 * @param directionStatistic then combines the two directions
 */
record PairOptions(Statistic pairStatistic, Statistic directionStatistic) {
  private static final String PAIR_WEIGHT = "pair_weight";
  private static final String DIRECTION_WEIGHT = "direction_weight";

  static final List<Parameter> PARAMETERS =
      List.of(
          Parameter.createValue(
              PAIR_WEIGHT,
              Parameter.Type.TEXT,
              "STATISTIC",
              "Graphs: combine the rows of one directed pair by min, mean, median or max. Default:"
                  + " min."),
          Parameter.createValue(
              DIRECTION_WEIGHT,
              Parameter.Type.TEXT,
              "STATISTIC",
              "Graphs: then combine the two directions by min, mean or max. Default: min."));

  /** Parses {@code parameters} for an input that is {@code weighted} or not, or refuses them. */
  static PairOptions parseParameters(Map<String, String> parameters, boolean weighted) {
    return new PairOptions(
        parseStatistic(parameters, PAIR_WEIGHT, weighted, List.of("min", "mean", "median", "max")),
        parseStatistic(parameters, DIRECTION_WEIGHT, weighted, List.of("min", "mean", "max")));
  }

  private static Statistic parseStatistic(
      Map<String, String> parameters, String name, boolean weighted, List<String> validValues) {
    String value = parameters.getOrDefault(name, "min");
    ParameterChecks.requireValid(
        validValues.contains(value.toLowerCase(Locale.ROOT)),
        name,
        "'" + value + "'",
        "one of " + String.join(", ", validValues));
    if (!weighted && parameters.containsKey(name)) {
      throw WeightRange.createMissingWeightsError(name, value);
    }
    return Statistic.valueOf(value.toUpperCase(Locale.ROOT));
  }

  /** Returns false for the least weight of all rows, which every graph algorithm uses by itself. */
  boolean needsRound() {
    return pairStatistic != Statistic.MIN || directionStatistic != Statistic.MIN;
  }
}
