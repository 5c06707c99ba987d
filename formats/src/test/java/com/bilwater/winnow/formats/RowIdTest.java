package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputShape;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Points with {@code --id-column}. */
class RowIdTest {
  @TempDir Path directory;

  private static MemoryInput createPoints(String text, String idColumn) {
    return MemoryInput.createPoints(text).setOption("id-column", idColumn);
  }

  @Test
  void textIdsStayTextAndFollowTheWeight() {
    MemoryInput input =
        createPoints(
                "Viewer,bytes,x\n12,1,-5\n007,2,6\nNULL,3,7\n\"a,\"\"b\",4,8\n1.50,5,9\n", "viewer")
            .setOption("weight-column", "bytes");

    assertThat(input.inspectInput().schema().getRowIdColumn())
        .isEqualTo(new Column("Viewer", ColumnType.STRING));
    assertThat(input.readRows())
        .containsExactly(
            List.of(-5.0, 1.0, "12"),
            List.of(6.0, 2.0, "007"),
            List.of(7.0, 3.0, "NULL"),
            List.of(8.0, 4.0, "a,\"b"),
            List.of(9.0, 5.0, "1.50"));
  }

  @Test
  void idsAreNoEvidenceOfADecimalMark() {
    assertThat(createPoints("x;key\n1.5;2,5\n2.5;3,5\n", "key").readRows())
        .containsExactly(List.of(1.5, "2,5"), List.of(2.5, "3,5"));
  }

  @Test
  void columnWithoutANameIsCalledId() {
    MemoryInput input = createPoints("7,1.5\n8,2.5\n", "1").setOption("id-type", "integer");

    assertThat(input.inspectInput().schema().getRowIdColumn())
        .isEqualTo(new Column("id", ColumnType.INT64));
    assertThat(input.readRows()).containsExactly(List.of(1.5, 7L), List.of(2.5, 8L));
  }

  @Test
  void manyLongIdsAndAddressesKeepTheirRows() {
    List<List<Object>> rows =
        IntStream.range(0, 6000)
            .mapToObj(
                row ->
                    List.<Object>of(
                        (double) row,
                        row < 5000
                            ? "10.0." + row / 250 + "." + row % 250
                            : "v".repeat(row - 4999)))
            .toList();
    String text =
        rows.stream()
            .map(row -> row.getLast() + "," + row.getFirst() + "\n")
            .collect(Collectors.joining("", "host,x\n", ""));

    assertThat(createPoints(text, "host").readRows()).isEqualTo(rows);
  }

  @Test
  void emptyIdAndNegativeWeightAreInvalid() {
    String text = "id,x\na,1\n,2\nc,\nd,4\n";
    createPoints(text, "id").assertRefused(ErrorCode.INPUT_MALFORMED, "is missing");
    assertThat(createPoints(text, "id").skipInvalidRows(_ -> {}).readRows())
        .containsExactly(List.of(1.0, "a"), List.of(4.0, "d"));
    createPoints("id,x,w\na,1,-1\n", "id")
        .setOption("weight-column", "w")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "at least 0");
  }

  @Test
  void refusesAnUnknownColumnAndAGraph() {
    createPoints("id,x\na,1\n", "key")
        .assertRefused(ErrorCode.INVALID_PARAMETER, "--id-column has the value");
    MemoryInput.createEdges("1,2\n")
        .setOption("id-column", "1")
        .assertRefused(ErrorCode.INVALID_PARAMETER, "only to points");
  }

  /** A list is read by windows, and a single coordinate by interleaving. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          (1::BIGINT << 60) + i                  ; i::DOUBLE
          (1::BIGINT << 60) + i                  ; [i::DOUBLE]
          concat('0', repeat('v', i % 300), i)   ; i::DOUBLE
          concat('0', repeat('v', i % 300), i)   ; [i::DOUBLE]
          """)
  void parquetIdsHaveTheirStoredType(String idExpression, String coordinate)
      throws IOException, SQLException {
    String source = "FROM range(9000) rows(i)";
    byte[] file =
        DuckDb.exportParquet(
            directory,
            "SELECT %s AS viewer, %s AS x %s".formatted(idExpression, coordinate, source),
            ", ROW_GROUP_SIZE 6000");

    assertThat(new MemoryInput(InputShape.POINTS, file).setOption("id-column", "viewer").readRows())
        .isEqualTo(DuckDb.runQuery("SELECT i::DOUBLE, %s %s".formatted(idExpression, source)));
  }
}
