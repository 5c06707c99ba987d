package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputShape;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unordered, distinct integers beside fractions may be a key from 1,000 rows on. */
class KeyColumnTest {
  private static final String HEADER = "patient,dose\n";

  /** The integers are distinct for rows below 20,011, and have both signs. */
  private static String formatRows(int startRow, int endRow) {
    return IntStream.range(startRow, endRow)
        .mapToObj(row -> (row * 7919 % 20_011 - 100) + ",1.5\n")
        .collect(Collectors.joining());
  }

  private static void assertAmbiguous(MemoryInput input) {
    input.assertRefused(
        ErrorCode.INPUT_AMBIGUOUS, "distinct integers", "--columns patient,dose or --columns dose");
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 20_000})
  void refusesDistinctIntegers(int rowCount) {
    MemoryInput input = MemoryInput.createPoints(HEADER + formatRows(0, rowCount));

    assertAmbiguous(input);
    assertThat(input.setOption("columns", "patient,dose").readRows()).hasSize(rowCount);
  }

  @Test
  void countsTheRowsOfAllParts() {
    assertAmbiguous(
        MemoryInput.createPoints(
            IntStream.range(0, 20)
                .mapToObj(part -> HEADER + formatRows(50 * part, 50 * part + 50))
                .toArray(String[]::new)));
  }

  @Test
  void refusesDistinctIntegersInParquet(@TempDir Path directory) throws Exception {
    String query = "SELECT (hash(i) >> 1)::BIGINT AS patient, i / 7 AS dose FROM range(1000) t(i)";

    assertAmbiguous(new MemoryInput(InputShape.POINTS, DuckDb.exportParquet(directory, query, "")));
  }

  @Test
  void readsFewerRowsDuplicatesAxesAndIntegerPoints() {
    String rows = formatRows(0, 5000);

    assertThat(MemoryInput.createPoints(HEADER + formatRows(0, 999)).readRows()).hasSize(999);
    assertThat(MemoryInput.createPoints(HEADER + rows, HEADER + formatRows(7, 8)).readRows())
        .hasSize(5001);
    assertThat(MemoryInput.createPoints("x,y\n" + rows).readRows()).hasSize(5000);
    assertThat(MemoryInput.createPoints(HEADER + rows.replace(".5", "")).readRows()).hasSize(5000);
  }
}
