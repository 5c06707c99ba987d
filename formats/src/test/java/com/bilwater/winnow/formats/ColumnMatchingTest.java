package com.bilwater.winnow.formats;

import static com.bilwater.winnow.formats.MemoryInput.createEdges;
import static com.bilwater.winnow.formats.MemoryInput.createPoints;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputShape;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Matches the names and types of columns between parts, side inputs and roles. */
class ColumnMatchingTest {
  private static final String UUID = "61616161-6161-6161-6161-616161616161";

  @TempDir Path directory;

  @Test
  void distinguishesNamesThatDifferOnlyInCase() {
    MemoryInput input = createEdges("source,target,t,T\n1,2,3,9\n", "source,target,T,t\n2,3,9,4\n");
    assertThat(input.setOption("columns", "source,target,t").readRows())
        .containsExactly(List.of(1L, 2L, 3.0), List.of(2L, 3L, 4.0));
  }

  @Test
  void distinguishesNamesThatDifferOnlyInCaseInComments() {
    assertThat(createPoints("# t,T\n1,2\n", "# T,t\n4,3\n").setOption("columns", "t,T").readRows())
        .containsExactly(List.of(1.0, 2.0), List.of(3.0, 4.0));
    createPoints("# t,T\n1,2\n# T,t\n4,3\n").assertRefused(ErrorCode.INPUT_AMBIGUOUS, "# T,t");
  }

  @Test
  void ignoresCaseOfOtherNames() {
    assertThat(createPoints("x,t,T\n1,2,3\n", "T,X,t\n6,4,5\n").readRows())
        .containsExactly(List.of(1.0, 2.0, 3.0), List.of(4.0, 5.0, 6.0));
  }

  @Test
  void refusesUuidEndpointBesideBinaryEndpoint() throws Exception {
    String query = "SELECT '%s'::UUID AS source, %%s AS target".formatted(UUID);
    exportEdges(query.formatted("'aaaaaaaaaaaaaaaa'::BLOB"))
        .assertRefused(ErrorCode.INPUT_MALFORMED, "UUID", "binary");
    assertThat(exportEdges(query.formatted("'" + UUID + "'")).readRows())
        .containsExactly(List.of(UUID, UUID));
  }

  @ParameterizedTest
  @CsvSource({"DOUBLE, 9007199254740991", "FLOAT, 16777215"})
  void refusesRoundedStringIds(String type, long maxId) throws Exception {
    String query = "SELECT 'a' AS source, %d::%s AS target";
    assertThat(exportEdges(query.formatted(maxId, type)).readRows())
        .containsExactly(List.of("a", Long.toString(maxId)));
    exportEdges(query.formatted(maxId + 2, type))
        .assertRefused(ErrorCode.INPUT_MALFORMED, "rounded", "export the ids as integers");
  }

  @Test
  void refusesUuidColumnThatIsBinaryInAnotherPart() throws Exception {
    new MemoryInput(
            InputShape.EDGES,
            exportSelfLoop("'%s'::UUID".formatted(UUID)),
            exportSelfLoop("'aaaaaaaaaaaaaaaa'::BLOB"))
        .assertRefused(ErrorCode.INPUT_MALFORMED, "part-1");
  }

  @ParameterizedTest
  @CsvSource({"7, 9", "7, 18", "7, 38", "0, 18", "9007199254740993, 38"})
  void readsIntegralDecimalIds(long id, int precision) throws Exception {
    String type = "::DECIMAL(%d,3)".formatted(precision);
    assertThat(new MemoryInput(InputShape.EDGES, exportSelfLoop(id + type)).readRows())
        .containsExactly(List.of(id, id));
    new MemoryInput(InputShape.EDGES, exportSelfLoop(id + ".5" + type))
        .assertRefused(ErrorCode.INPUT_MALFORMED, id + ".500");
  }

  private MemoryInput exportEdges(String query) throws Exception {
    return new MemoryInput(InputShape.EDGES, DuckDb.exportParquet(directory, query, ""));
  }

  private byte[] exportSelfLoop(String id) throws Exception {
    return DuckDb.exportParquet(
        directory, "SELECT %1$s AS source, %1$s AS target".formatted(id), "");
  }
}
