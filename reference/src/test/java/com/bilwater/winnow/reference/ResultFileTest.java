package com.bilwater.winnow.reference;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.result.CsvWriter;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.InputStore;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every table that {@link CsvWriter} writes is read back unchanged. */
class ResultFileTest {
  private final InputStore store = InputStores.createUnrestricted(Map.of());

  @TempDir Path directory;

  /** Writes string columns; each character of a value is one byte. */
  private Path writeTable(String fileName, List<String> names, List<List<String>> rows)
      throws IOException {
    List<Column> columns = names.stream().map(name -> new Column(name, ColumnType.STRING)).toList();
    Path file = directory.resolve(fileName);
    try (OutputStream output = Files.newOutputStream(file)) {
      CsvWriter writer = new CsvWriter(columns, output);
      writer.writeHeader();
      for (List<String> row : rows) {
        RecordBatch batch = new RecordBatch(Column.getTypes(columns), 1);
        for (int column = 0; column < row.size(); column++) {
          byte[] bytes = row.get(column).getBytes(ISO_8859_1);
          batch.getStrings(column).setValue(0, bytes, 0, bytes.length);
        }
        batch.setRowCount(1);
        writer.writeBatch(batch);
      }
      writer.finish();
    }
    return file;
  }

  /** Writes an input in which every id is quoted and follows the rows that are sampled. */
  private JobSpec writeMatchingInput(List<List<String>> edges) throws IOException {
    StringBuilder text = new StringBuilder("source,target\n" + "s0,t0\n".repeat(300));
    for (List<String> edge : edges) {
      text.append(
          "\"%s\",\"%s\"\n".formatted(edge.stream().map(id -> id.replace("\"", "\"\"")).toArray()));
    }
    Path file = Files.writeString(directory.resolve("input.csv"), text, ISO_8859_1);
    return JobSpec.builder("matching", file.toString())
        .inputOptions(InputOptions.builder().format("rfc4180").idType("string").build())
        .build();
  }

  @Test
  void refusesANegativeLatencyInTheLastPart() throws IOException {
    Path input = Files.createDirectory(directory.resolve("pings"));
    Files.writeString(input.resolve("0.csv"), "source,target,rtt\n" + "1,2,5\n".repeat(300));
    Files.writeString(input.resolve("1.csv"), "source,target,rtt\n1,2,-1\n");
    String result =
        Files.writeString(directory.resolve("forest.csv"), "source,target,weight\n1,2,-1\n")
            .toString();

    assertThatThrownBy(
            () ->
                ResultVerifier.verifyResult(
                    store, JobSpec.builder("msf", input.toString()).build(), result))
        .hasMessageContainingAll("--min-weight 0", "--min-weight=-1");
    ResultVerifier.verifyResult(
        store,
        JobSpec.builder("msf", input.toString()).parameters(Map.of("min_weight", "-1")).build(),
        result);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a\nb", "a\r", "\u00ef\u00bb\u00bfa", "caf\u00e9", "a\0b", "---", "# \"a\", "})
  void verifiesUnusualIds(String id) throws IOException {
    List<List<String>> pairs = new ArrayList<>();
    IntStream.range(0, 300).forEach(index -> pairs.add(List.of("s" + index, "t" + index)));
    pairs.add(id.contains("\n") || id.contains("\r") ? 300 : 0, List.of(id, id + id));
    String unmatchedId = id.repeat(3);
    JobSpec job =
        writeMatchingInput(
            Stream.concat(pairs.stream(), Stream.of(List.of(id, unmatchedId))).toList());
    String result = writeTable("result.csv", List.of("source", "target"), pairs).toString();
    ResultVerifier.verifyResult(store, job, result);

    Path list = writeTable("list.csv", List.of("vertex"), List.of(List.of(unmatchedId)));
    ResultVerifier.verifyTable(store, job, result, "unmatched", list);
    writeTable("list.csv", List.of("vertex"), List.of(List.of(id.repeat(4))));
    assertThatThrownBy(() -> ResultVerifier.verifyTable(store, job, result, "unmatched", list))
        .isInstanceOf(InvalidResultException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, 0, 1",
    "5, 6, 5, 6",
    "' a;b', 'c\nd', ' a;b', 'c\nd'",
    "center, point_count, center_1, point_count_1",
    "x, x, x, x_1",
    "center, point_count, center, point_count"
  })
  void readsCentersWithUnusualNames(String first, String second, String header1, String header2)
      throws IOException {
    Path file =
        writeTable(
            "result.csv",
            List.of("center", header1, header2, "point_count"),
            List.of(List.of("0", "5", "6", "9")));
    List<Column> coordinates =
        Stream.of(first, second).map(name -> new Column(name, ColumnType.FLOAT64)).toList();
    CenterTable table =
        CenterTable.readTable(
            store, file.toString(), new InputSchema(coordinates, false, false, 0), false);
    assertThat(table.coordinates()).isDeepEqualTo(new double[][] {{5}, {6}});
    assertThat(table.pointCounts()).containsExactly(9);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "center;x;point_count\r\n0;5;9\r\n1;6,5;9\r\n",
        "\"center\";\"x\";\"point_count\"\n0;5;9\n1;6.5;9\n",
        "center,x,point_count\n0,5,9\n1,\"6,5\",9\n",
        "sep=;\ncenter;x;point_count\n0;5;9\n1;6,5;9\n",
        "center\tx\tpoint_count\n0\t5\t9\n1\t6.5\t9\n"
      })
  void readsCentersThatASpreadsheetSaved(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("result.csv"), text);
    InputSchema schema =
        new InputSchema(List.of(new Column("x", ColumnType.FLOAT64)), false, false, 0);

    assertThat(CenterTable.readTable(store, file.toString(), schema, false).coordinates())
        .isDeepEqualTo(new double[][] {{5, 6.5}});
  }

  @Test
  void readsSavedCentersWithThreeDecimalsAfterAComma() throws IOException {
    Path file =
        Files.writeString(directory.resolve("result.csv"), "center;x;point_count\n0;1,125;9\n");
    InputSchema schema =
        new InputSchema(List.of(new Column("x", ColumnType.FLOAT64)), false, false, 0);

    assertThat(CenterTable.readTable(store, file.toString(), schema, false).coordinates())
        .isDeepEqualTo(new double[][] {{1.125}});
  }

  @Test
  void readsSavedCentersWithALateDecimalComma() throws IOException {
    StringBuilder text = new StringBuilder("center;x;point_count\n");
    IntStream.range(0, 100_000).forEach(center -> text.append(center).append(";5;9\n"));
    Path file = Files.writeString(directory.resolve("result.csv"), text + "100000;6,5;9\n");
    InputSchema schema =
        new InputSchema(List.of(new Column("x", ColumnType.FLOAT64)), false, false, 0);

    assertThat(CenterTable.readTable(store, file.toString(), schema, false).coordinates()[0])
        .endsWith(5, 6.5);
  }

  @Test
  void reportsTheUnreadableValueOfSavedCenters() throws IOException {
    Path file =
        Files.writeString(directory.resolve("result.csv"), "center;x;point_count\n0;1,125,000;9\n");
    InputSchema schema =
        new InputSchema(List.of(new Column("x", ColumnType.FLOAT64)), false, false, 0);

    assertThatThrownBy(() -> CenterTable.readTable(store, file.toString(), schema, false))
        .hasMessageContaining("1,125,000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "row;center;distance\n0;3;6,5\n",
        "row\tcenter\tdistance\n0\t3\t6.5\n",
        "row;center;distance\n0;3;6,500\n",
        "row,center,distance\n0,3,\"6,5\"\n"
      })
  void readsAssignmentsThatASpreadsheetSaved(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("result.assignments.csv"), text);
    InputSchema schema =
        new InputSchema(List.of(new Column("x", ColumnType.FLOAT64)), false, false, 0);

    var assignment =
        new AssignmentReader(store, file.toString(), schema)
            .readAssignment(new RecordBatch(schema.getTypes(), 1), 0);

    assertThat(assignment.distance()).isEqualTo(6.5);
  }
}
