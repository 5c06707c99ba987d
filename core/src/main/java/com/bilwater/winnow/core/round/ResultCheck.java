package com.bilwater.winnow.core.round;

import com.bilwater.winnow.core.statistics.DistinctCountSketch;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.Optional;

/** Compares the counts of a result with the expected ones, and keeps the first violation. */
public final class ResultCheck {
  public static final String VERTEX_COUNT = "vertex_count";
  public static final String UNLISTED_COUNT = "unlisted_vertex_count";

  private final Step.Finish result;
  private Optional<String> defect = Optional.empty();

  public ResultCheck(Step.Finish result) {
    this.result = result;
  }

  /** Returns a count of the result's metrics, or 0 if it has none of that {@code name}. */
  public long getCount(String name) {
    return result.metrics().counts().getOrDefault(name, 0L);
  }

  /** Returns the vertices of the result, without those that a header only declares. */
  public long countListedVertices() {
    return getCount(VERTEX_COUNT) - getCount(UNLISTED_COUNT);
  }

  /**
   * Checks the vertex count of a graph's result. Both endpoints of every stored row are vertices,
   * also if the job does not use that row. A sketch's bound may be too low, so only the row count
   * limits the vertices from above.
   */
  public void checkVertexCount(InputStatistics statistics) {
    long vertexCount = countListedVertices();
    long minCount = DistinctCountSketch.computeLowerBound(statistics.maxVertexCount());
    long maxCount = 2 * statistics.recordCount();
    if (vertexCount < minCount || vertexCount > maxCount) {
      addDefect(
          "it has %d vertices, but the input has between %d and %d"
              .formatted(vertexCount, minCount, maxCount));
    }
  }

  /** Checks the rows of the table {@code tableName}, if the result has it. */
  public void checkRowCount(String tableName, long expectedCount) {
    result.tables().stream()
        .filter(table -> table.name().equals(tableName))
        .forEach(
            table ->
                checkCount(
                    "the row count of table " + tableName,
                    Runs.countRecords(table.runs()),
                    expectedCount));
  }

  /** Checks that the count with {@code description} is {@code expectedCount}. */
  public void checkCount(String description, long count, long expectedCount) {
    if (count != expectedCount) {
      addDefect("%s is %d instead of %d".formatted(description, count, expectedCount));
    }
  }

  private void addDefect(String description) {
    defect = defect.or(() -> Optional.of(description));
  }

  public Optional<String> findDefect() {
    return defect;
  }
}
