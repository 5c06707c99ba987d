package com.bilwater.winnow.algorithms.kmeans.planning;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import java.util.TreeSet;

/** The validated parameters of a k-means job. */
public record KMeansParameters(int centerCount, boolean reportDistances) {
  static final int MAX_CENTER_COUNT = 10_000_000;

  private static final String CENTER_COUNT = "k";
  private static final String DISTANCES = "distances";

  public static KMeansParameters parseSpec(JobSpec spec) {
    for (String name : new TreeSet<>(spec.parameters().keySet())) {
      if (!name.equals(CENTER_COUNT) && !name.equals(DISTANCES)) {
        throw createError(
            "Parameter '%s' does not apply to kmeans, whose parameters are k and distances"
                .formatted(name));
      }
    }
    String distances = spec.parameters().getOrDefault(DISTANCES, "false");
    if (!distances.equalsIgnoreCase("true") && !distances.equalsIgnoreCase("false")) {
      throw createError(
          "Parameter distances is '%s' but must be true or false".formatted(distances));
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
    return new KMeansParameters(centerCount, Boolean.parseBoolean(distances));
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
