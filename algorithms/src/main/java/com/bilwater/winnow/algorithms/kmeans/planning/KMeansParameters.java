package com.bilwater.winnow.algorithms.kmeans.planning;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import java.util.List;
import java.util.TreeSet;

/** The validated parameters of a k-means job. */
public record KMeansParameters(int centerCount, boolean reportDistances, boolean listAssignments) {
  static final int MAX_CENTER_COUNT = 10_000_000;

  private static final String CENTER_COUNT = "k";
  private static final String DISTANCES = "distances";
  private static final String LIST_ASSIGNMENTS = "list_assignments";

  public static KMeansParameters parseSpec(JobSpec spec) {
    for (String name : new TreeSet<>(spec.parameters().keySet())) {
      if (!List.of(CENTER_COUNT, DISTANCES, LIST_ASSIGNMENTS).contains(name)) {
        throw createError(
            "Parameter '%s' does not apply to kmeans, whose parameters are k, distances and list_assignments"
                .formatted(name));
      }
    }
    boolean reportDistances = parseFlag(spec, DISTANCES);
    boolean listAssignments = parseFlag(spec, LIST_ASSIGNMENTS);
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
    return new KMeansParameters(centerCount, reportDistances, listAssignments);
  }

  private static boolean parseFlag(JobSpec spec, String name) {
    String value = spec.parameters().getOrDefault(name, "false");
    if (!value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
      throw createError("Parameter %s is '%s' but must be true or false".formatted(name, value));
    }
    return Boolean.parseBoolean(value);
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
