package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.memory.MemoryPool;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.OmittedRows;
import com.bilwater.winnow.formats.compression.ZstdInputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reading with {@code --max-invalid-fraction}. */
class InvalidRowTest {
  private static final double SKIPPED = InputSchema.SKIPPED_WEIGHT;

  @TempDir Path directory;
  private OmittedRows omittedRows = OmittedRows.NONE;

  private MemoryInput enableSkipping(MemoryInput input) {
    omittedRows = OmittedRows.NONE;
    return input.skipInvalidRows(rows -> omittedRows = omittedRows.addCounts(rows));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "NaN", "timeout", "\"no, reply\"", "\"\"", "-inf", "NULL", "-", "error 504"})
  void skipsAnInvalidWeightInAnyRowAndSplit(String value) {
    for (String header : List.of("source,target,weight\n", "# source,target,weight\n")) {
      StringBuilder text = new StringBuilder(header);
      List<List<Object>> expected = new ArrayList<>();
      for (long row = 0; row < 3000; row++) {
        boolean invalid = row % 100 == 0;
        text.append("%d,%d,%s\n".formatted(row, row + 1, invalid ? value : row + ".5"));
        expected.add(List.of(row, row + 1, invalid ? SKIPPED : (double) row + 0.5));
      }
      for (int splitBytes : new int[] {101, 1 << 20}) {
        MemoryInput input = enableSkipping(MemoryInput.createEdges(text.toString()));
        assertThat(input.readRows(input.inspectInput(), splitBytes)).isEqualTo(expected);
        assertThat(omittedRows).isEqualTo(new OmittedRows(30, 0, 0));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "NaN", "timeout"})
  void firstRowWithoutAHeaderIsNeverTakenForOne(String value) {
    MemoryInput input =
        enableSkipping(
            MemoryInput.createEdges("1,2," + value + "\n2,3,4.5\n3,4,1.5\n")
                .setOption("header", "false"));
    assertThat(input.readRows()).hasSize(3).startsWith(List.of(1L, 2L, SKIPPED));
    assertThat(
            enableSkipping(MemoryInput.createEdges("1,2," + value + "\n2,3,4.5\n3,4,1.5\n"))
                .readRows())
        .hasSize(3);
  }

  @Test
  void keepsTheValidIdOfASkippedEdge() {
    assertThat(
            enableSkipping(
                    MemoryInput.createEdges(
                        "source,target,weight\n1,2,3\n,5,1\n6,none,1\n,,1\n,,\n"))
                .readRows())
        .containsExactly(List.of(1L, 2L, 3.0), List.of(5L, 5L, SKIPPED), List.of(6L, 6L, SKIPPED));
    assertThat(omittedRows).isEqualTo(new OmittedRows(4, 2, 0));
    assertThat(
            enableSkipping(MemoryInput.createEdges("source,target\na,b\nNULL,c\nd,\n")).readRows())
        .containsExactly(List.of("a", "b"), List.of("c", "c"), List.of("d", "d"));
  }

  @Test
  void dropsAnInvalidPoint() {
    assertThat(
            enableSkipping(MemoryInput.createPoints("latitude,longitude\n,2\n1,2\n3,n/a\n5,6\n"))
                .readRows())
        .containsExactly(List.of(1.0, 2.0), List.of(5.0, 6.0));
    assertThat(omittedRows).isEqualTo(new OmittedRows(2, 2, 0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,2",
        "1,2,3,4",
        "1.5,2,3",
        "1,2,\"1,234.5\"",
        "source,target,weight",
        "-9223372036854775808,2,3"
      })
  void stillRefusesRowsThatShowAMisreadFile(String row) {
    enableSkipping(
            MemoryInput.createEdges(
                "source,target,weight\n" + "1,2,3.5\n".repeat(300) + row + "\n"))
        .assertRefused(ErrorCode.INPUT_MALFORMED, "302");
  }

  @Test
  void stillRefusesNumbersOutOfRangeAndRepeatedHeadersBetweenNames() {
    enableSkipping(MemoryInput.createPoints("latitude,longitude\n1,2\n95,2\n"))
        .assertRefused(ErrorCode.INPUT_MALFORMED, "latitude in");
    enableSkipping(
            MemoryInput.createEdges(
                "source,target,weight\n" + "a,b,3\n".repeat(300) + "source,target,weight\n"))
        .assertRefused(ErrorCode.INPUT_MALFORMED, "repeated header");
  }

  @Test
  void refusalsNameTheOption() {
    MemoryInput.createEdges("source,target,weight\n1,2,3\n1,2,timeout\n")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "--max-invalid-fraction");
    MemoryInput.createEdges("1,2,3\n")
        .setOption("max-invalid-fraction", "5")
        .assertRefused(ErrorCode.INVALID_PARAMETER, "from 0 to 1");
  }

  @ParameterizedTest
  @CsvSource({"V1,i", "V2,i", "V1,'''h'' || i % 90'", "V2,'''h'' || i'"})
  void skipsParquetNullsAndNaNs(String version, String id) throws Exception {
    // The second row group has only null weights.
    String rows =
        ("SELECT CASE WHEN i %% 13 > 0 THEN %1$s END AS source, CASE WHEN i %% 17 > 0 THEN %1$s END"
             + " AS target, CASE WHEN i %% 11 = 0 THEN 'NaN'::DOUBLE WHEN i %% 300 < 200 AND i //"
             + " 4096 <> 1 THEN i END AS weight FROM range(10000) t(i)")
            .formatted(id);
    MemoryInput input =
        enableSkipping(
            new MemoryInput(
                InputShape.EDGES,
                DuckDb.exportParquet(
                    directory, rows, ", ROW_GROUP_SIZE 4096, PARQUET_VERSION " + version)));
    String valid =
        "coalesce(source IS NOT NULL AND target IS NOT NULL AND isfinite(weight), false)";
    assertThat(input.readRows())
        .isEqualTo(
            DuckDb.runQuery(
                "SELECT coalesce(source, target), coalesce(target, source), CASE WHEN %s THEN weight ELSE 'inf'::DOUBLE END FROM (%s) WHERE coalesce(source, target) IS NOT NULL"
                    .formatted(valid, rows)));
    assertThat(omittedRows.skippedCount())
        .isEqualTo(
            DuckDb.runQuery("SELECT 1 FROM (%s) WHERE NOT %s".formatted(rows, valid)).size());
  }

  @Test
  void skipsNullsOfWidePointsAcrossWindows() throws Exception {
    String columns =
        IntStream.range(0, 12)
            .mapToObj(
                column ->
                    "CASE WHEN hash(i + %1$d) %% 50 > 0 THEN (i + %1$d)::DOUBLE END AS x%1$d"
                        .formatted(column))
            .collect(Collectors.joining(", "));
    String rows = "SELECT %s FROM range(100000) t(i)".formatted(columns);
    MemoryInput input =
        new MemoryInput(InputShape.POINTS, DuckDb.exportParquet(directory, rows, ""));
    try (MemoryPool pool = new MemoryPool(ZstdInputStream.MAX_WORKSPACE_BYTES);
        MemoryReservation memory = pool.tryReserve(pool.getCapacityBytes())) {
      List<List<Object>> expected =
          DuckDb.runQuery("SELECT * FROM (%s) WHERE COLUMNS(*) IS NOT NULL".formatted(rows));
      assertThat(
              Arrays.mismatch(
                  enableSkipping(input.setTaskMemory(memory)).readRows().toArray(),
                  expected.toArray()))
          .isEqualTo(-1);
      assertThat(omittedRows.unstoredCount()).isEqualTo(100_000 - expected.size());
    }
  }
}
