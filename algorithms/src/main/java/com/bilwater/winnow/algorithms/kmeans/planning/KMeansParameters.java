package com.bilwater.winnow.algorithms.kmeans.planning;

import com.bilwater.winnow.algorithms.changes.ChangeOptions;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Parameter;
import java.util.List;
import java.util.stream.Stream;

/** The validated parameters of a k-means job. */
public record KMeansParameters(int centerCount, boolean reportDistances, boolean listAssignments) {
  public static final String ASSIGNMENT_TABLE = "assignments";

  /** The columns of that table after the first, which identifies a row. */
  public static final List<Column> ASSIGNMENT_VALUES =
      List.of(new Column("center", ColumnType.INT64), new Column("distance", ColumnType.FLOAT64));

  static final int MAX_CENTER_COUNT = 10_000_000;

  public static final String CENTER_COUNT = "k";

  private static final Parameter DISTANCES =
      Parameter.createFlag(
          "distances", "k-means: add the mean and maximum distance of each center.");
  private static final Parameter LIST_ASSIGNMENTS =
      Parameter.createTableFlag(
          ASSIGNMENT_TABLE,
          "k-means: also list the nearest center of each row, in NAME.assignments.csv.");

  public static final List<Parameter> PARAMETERS =
      Stream.of(
              List.of(
                  Parameter.createValue(
                      CENTER_COUNT, Parameter.Type.INTEGER, "K", "k-means: the number of centers."),
                  Parameter.createTable(
                      JobSpec.DEFAULT_SIDE_INPUT,
                      "k-means: start from these k centers, such as an earlier result."),
                  DISTANCES,
                  LIST_ASSIGNMENTS),
              SiteParameters.PARAMETERS,
              ChangeOptions.PARAMETERS)
          .flatMap(List::stream)
          .toList();

  public static KMeansParameters parseSpec(JobSpec spec) {
    boolean reportDistances = DISTANCES.parseFlag(spec.parameters());
    boolean listAssignments = LIST_ASSIGNMENTS.parseFlag(spec.parameters());
    if (spec.inputOptions().idColumn() != null && !listAssignments) {
      throw createError(
          "--id-column is '%s', but only the table of assignments has ids; add --list-assignments or remove the option"
              .formatted(spec.inputOptions().idColumn()));
    }
    String count = spec.parameters().get(CENTER_COUNT);
    if (count == null) {
      throw createError("Parameter k is missing; set --k to the number of centers");
    }
    int centerCount = count.matches("[0-9]{1,9}") ? Integer.parseInt(count) : 0;
    if (centerCount < 1 || centerCount > MAX_CENTER_COUNT) {
      throw createError(
          "Parameter k is '%s' but must be an integer from 1 to %d"
              .formatted(count, MAX_CENTER_COUNT));
    }
    SiteParameters.checkSpec(spec);
    return new KMeansParameters(centerCount, reportDistances, listAssignments);
  }

  void checkRowCount(long rowCount) {
    if (centerCount > rowCount) {
      throw createError(
          "Parameter k is %d but the input has %d rows; --k must not exceed the row count"
              .formatted(centerCount, rowCount));
    }
  }

  public void checkInitialCenterCount(long initialCount) {
    if (initialCount != centerCount) {
      throw createError(
          "Parameter k is %d but --initial-centers has %d rows; the two must be equal"
              .formatted(centerCount, initialCount));
    }
  }

  private static WinnowException createError(String message) {
    return new WinnowException(ErrorCode.INVALID_PARAMETER, message);
  }
}
