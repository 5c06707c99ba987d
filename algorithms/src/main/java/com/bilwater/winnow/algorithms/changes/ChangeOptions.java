package com.bilwater.winnow.algorithms.changes;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.error.ParameterChecks;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Parameter;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The options and the outputs that all job types have for a previous result. */
public final class ChangeOptions {
  /** The name of the side input. */
  public static final String PREVIOUS = JobSpec.PREVIOUS_SIDE_INPUT;

  public static final String TABLE_NAME = "changes";
  public static final Column CHANGE_COLUMN = new Column("change", ColumnType.STRING);
  public static final String ADDED = "added";
  public static final String REMOVED = "removed";

  private static final double DEFAULT_THRESHOLD = 0.1;

  private static final Parameter THRESHOLD =
      Parameter.createValue(
          "change_threshold",
          Parameter.Type.NUMBER,
          "F",
          "Replace a part of --previous only to gain more than this share of its cost, from 0 to 1."
              + " Default: 0.1.");

  public static final List<Parameter> PARAMETERS =
      List.of(
          Parameter.createTable(
                  PREVIOUS,
                  "Change this earlier result as little as is useful, and list the changes in"
                      + " NAME.changes.csv.")
              .withResultTable(TABLE_NAME),
          THRESHOLD);

  private ChangeOptions() {}

  /** Returns {@code parameters} and {@link #PARAMETERS}. */
  public static List<Parameter> appendParameters(List<Parameter> parameters) {
    return Stream.concat(parameters.stream(), PARAMETERS.stream()).toList();
  }

  public static boolean hasPrevious(JobSpec spec) {
    return spec.getSideInputs().containsKey(PREVIOUS);
  }

  /** Returns the change threshold, or refuses the job. */
  public static double parseThreshold(JobSpec spec) {
    double threshold =
        Parameter.parseNumber(spec.parameters(), THRESHOLD.name(), DEFAULT_THRESHOLD);
    String value = spec.parameters().get(THRESHOLD.name());
    ParameterChecks.requireValid(
        threshold >= 0 && threshold <= 1, THRESHOLD.name(), value, "a number from 0 to 1");
    ParameterChecks.requireValid(
        value == null || hasPrevious(spec), THRESHOLD.name(), value, "omitted without --previous");
    return threshold;
  }

  /** Returns the result fields of a table of changes. */
  public static Map<String, Long> createCounts(long addedCount, long removedCount) {
    return Map.of("added_count", addedCount, "removed_count", removedCount);
  }
}
