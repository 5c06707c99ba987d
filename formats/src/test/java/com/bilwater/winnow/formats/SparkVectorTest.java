package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Spark ML vectors are expanded, and no other struct is flattened without {@code --columns}. */
class SparkVectorTest {
  private static final String VECTOR_TYPE =
      "STRUCT(type TINYINT, size INTEGER, indices INTEGER[], \"values\" DOUBLE[])";
  private static final String SPARSE = "(0, 3, [0, 2], [1.5, 2.5])";

  @TempDir Path directory;

  private MemoryInput createInput(String query, String options) throws Exception {
    return new MemoryInput(InputShape.POINTS, DuckDb.exportParquet(directory, query, options));
  }

  private MemoryInput createVectors(String... vectors) throws Exception {
    return createInput(
        Stream.of(vectors)
            .map(vector -> "(%s::%s)".formatted(vector, VECTOR_TYPE))
            .collect(Collectors.joining(",", "FROM (VALUES ", ") t(features)")),
        "");
  }

  @Test
  void expandsSparseAndDenseVectors() throws Exception {
    MemoryInput input =
        createVectors(SPARSE, "(1, NULL, NULL, [4, 5, 6])", "(0, 3, [], [])", "(0, 3, [1], [7])");
    List<List<Object>> expectedRows =
        List.of(
            List.of(1.5, 0.0, 2.5),
            List.of(4.0, 5.0, 6.0),
            List.of(0.0, 0.0, 0.0),
            List.of(0.0, 7.0, 0.0));

    assertThat(input.readRows()).isEqualTo(expectedRows);
    assertThat(input.setOption("columns", "features").readRows()).isEqualTo(expectedRows);
    assertThat(input.setOption("columns", "features.values").readRows()).isEqualTo(expectedRows);
    input
        .setOption("columns", "features.indices")
        .assertRefused(ErrorCode.INVALID_PARAMETER, "Spark vector");
  }

  @ParameterizedTest
  @ValueSource(strings = {", ROW_GROUP_SIZE 2048", ", PARQUET_VERSION V2, COMPRESSION zstd"})
  void readsVectorsBesideOtherColumnsInAnySplits(String options) throws Exception {
    String rows =
        "(SELECT i, [j FOR j IN range(9) IF hash(i, j) % 3 = 0] AS used FROM range(7000) t(i))";
    String dense =
        "[(CASE WHEN list_contains(used, j) THEN i + j + 0.5 ELSE 0 END)::DOUBLE FOR j IN"
            + " range(9)]";
    String query =
        "SELECT 'p' || i AS name, [i / 2, 1.0] AS pair, %s AS features, i / 4 AS mass FROM "
            + rows.replace("%", "%%");
    String vector =
        "CASE WHEN i %% 5 = 1 THEN (1, NULL, NULL, %1$s)::%2$s ELSE (0, 9, used, [i + j + 0.5 FOR j IN used])::%2$s END"
            .formatted(dense, VECTOR_TYPE);
    MemoryInput lists = createInput(query.formatted(dense), "");
    MemoryInput vectors = createInput(query.formatted(vector), options);
    Stream.of(lists, vectors)
        .forEach(input -> input.setOption("id-column", "name").setOption("weight-column", "mass"));

    assertThat(vectors.readRows(vectors.inspectInput(), 10_000))
        .hasSize(7000)
        .isEqualTo(lists.readRows());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          (0, 4, [0], [1])        ; same size
          (1, NULL, NULL, [1, 2]) ; same size
          (0, 3, [3], [1])        ; must ascend
          (0, 3, [1, 1], [1, 2])  ; must ascend
          (0, 3, [0, 1], [1])     ; 2 indices and 1 values
          (2, 3, [0], [1])        ; the type 2
          (0, 3, [0], ['NaN'])    ; --max-invalid-fraction
          NULL                    ; --max-invalid-fraction
          """)
  void refusesAnInvalidVector(String vector, String expectedText) throws Exception {
    createVectors(SPARSE, vector).assertRefused(ErrorCode.INPUT_MALFORMED, "row 2", expectedText);
  }

  @Test
  void skipsNullVectors() throws Exception {
    assertThat(
            createVectors("NULL", SPARSE, "(1, NULL, NULL, [1, NULL, 3])")
                .skipInvalidRows(_ -> {})
                .readRows())
        .containsExactly(List.of(1.5, 0.0, 2.5));
  }

  @Test
  void refusesAVectorAboveTheDimensionLimit() throws Exception {
    createVectors("(0, 262144, [7], [1])")
        .assertRefused(ErrorCode.INPUT_LIMIT_EXCEEDED, "262144 dimensions");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{indices: [0, 2], vals: [1.5, 2.5]}",
        "[{i: 0, v: 1.5}, {i: 2, v: 2.5}]",
        "{unscaled: 15, scale: 1}"
      })
  void refusesAnUnknownStruct(String value) throws Exception {
    createInput("SELECT %s AS features".formatted(value), "")
        .assertRefused(ErrorCode.INPUT_AMBIGUOUS, "\"features.", "struct", "--columns features.");
  }

  @Test
  void readsAStructOfAxesAndANameWithAPeriod() throws Exception {
    assertThat(
            createInput("SELECT {x: 1.5, y: 2.5} AS position, 3.5 AS \"petal.width\"", "")
                .readRows())
        .containsExactly(List.of(1.5, 2.5, 3.5));
  }

  @Test
  void reloadsTheFieldsThatRelease3Accepted() throws Exception {
    MemoryInput input = createVectors(SPARSE);
    InputLayout layout = createInput("SELECT 1.5 AS a, 2.5 AS b, 3.5 AS c", "").inspectInput();
    ColumnSelection stored =
        new ColumnSelection(
            layout.schema(),
            List.of(1, 3, 3),
            input.inspectInput().selection().fieldNames(),
            Map.of(),
            new ColumnSelection.Evidence(
                List.of("numbers", "lists of 2 numbers", "lists of 2 numbers"),
                Set.of(),
                false,
                false,
                1));

    assertThat(input.readRows(new InputLayout(stored, null, layout.signature(), true), 1 << 20))
        .containsExactly(List.of(3.0, 1.5, 2.5));
  }
}
