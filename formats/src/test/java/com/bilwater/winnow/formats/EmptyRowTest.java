package com.bilwater.winnow.formats;

import static com.bilwater.winnow.core.error.ErrorCode.INPUT_MALFORMED;
import static com.bilwater.winnow.formats.MemoryInput.createEdges;
import static com.bilwater.winnow.formats.MemoryInput.createPoints;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows whose values are all null. */
class EmptyRowTest {
  private static void assertCounts(MemoryInput input, int rowCount, int skippedCount) {
    LongAdder skippedRows = new LongAdder();
    InputLayout layout =
        input.skipInvalidRows(rows -> skippedRows.add(rows.skippedCount())).inspectInput();
    for (int splitBytes : new int[] {1, 2, 3, 7, 50, 1 << 20}) {
      assertThat(input.readRows(layout, splitBytes)).hasSize(rowCount);
      assertThat(skippedRows.sumThenReset())
          .as("splitBytes %d", splitBytes)
          .isEqualTo(skippedCount);
    }
  }

  @ParameterizedTest
  @ValueSource(chars = {',', ';', '\t', '|', '\1'})
  void refusesOrCountsEmptyRows(char delimiter) {
    String points =
        "lat,lon\n1,2\n,\n\n# note\n\"\",\"\"\n\ufeff3,4\n,\n\n,".replace(',', delimiter);
    createPoints(points).assertRefused(INPUT_MALFORMED, "line 3:", "--max-invalid-fraction");
    assertCounts(createPoints(points), 2, 4);
    String edges = ",,\na,b,1\n,,\nb,c,2\n,,\n".replace(',', delimiter);
    createEdges(edges).assertRefused(INPUT_MALFORMED, "line 1:");
    assertCounts(createEdges(edges, edges), 4, 6);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\"\""})
  void countsNullOfSingleColumn(String nullValue) {
    String text = "x\n1\n" + nullValue + "\n2\n\n";
    createPoints(text).assertRefused(INPUT_MALFORMED, "line 3:");
    assertCounts(createPoints(text), 2, 1);
  }

  @Test
  void samplesRecordsAfterManyEmptyRows() {
    assertCounts(createEdges("source,target\n" + ",\n".repeat(500) + "a,b\n"), 1, 500);
  }

  @Test
  void ignoresPaddingOfSpreadsheet() {
    assertThat(createPoints(",\nSites,\n,\nlat,lon\n1,2\n\n3,4\n" + ",\n".repeat(300)).readRows())
        .hasSize(2);
  }

  @Test
  void countsTrailingNullsIfInvalidRowsAreAllowed() {
    assertCounts(createPoints(",\nSites,\n,\nlat,lon\n1,2\n\n3,4\n" + ",\n".repeat(300)), 2, 300);
    assertCounts(createPoints("x\n1\n\n\"\"\n\n"), 1, 2);
  }
}
