package com.bilwater.winnow.formats;

import static com.bilwater.winnow.formats.MemoryInput.createEdges;
import static com.bilwater.winnow.formats.MemoryInput.createPoints;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputShape;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Matches the names and types of columns between parts, side inputs and roles. */
class ColumnMatchingTest {
  @TempDir Path directory;

  @Test
  @ExpectedToFail(withExceptions = WinnowException.class)
  void readsResultWithNumericNamesAsInitialCenters() {
    MemoryInput centers = createPoints("center,0,1,point_count\n0,5,6,9\n");
    InputLayout layout =
        centers.inspectSideInput(createPoints("0,1\n5,6\n").setOption("header", "true"));
    assertThat(centers.readRows(layout, 1000)).containsExactly(List.of(5.0, 6.0));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void distinguishesNamesThatDifferOnlyInCase() {
    MemoryInput input = createEdges("source,target,t,T\n1,2,3,9\n", "source,target,T,t\n2,3,9,4\n");
    assertThat(input.setOption("columns", "source,target,t").readRows())
        .containsExactly(List.of(1L, 2L, 3.0), List.of(2L, 3L, 4.0));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void refusesUuidColumnThatIsBinaryInAnotherPart() throws Exception {
    new MemoryInput(
            InputShape.EDGES,
            exportSelfLoop("'61616161-6161-6161-6161-616161616161'::UUID"),
            exportSelfLoop("'aaaaaaaaaaaaaaaa'::BLOB"))
        .assertRefused(ErrorCode.INPUT_MALFORMED, "part-1");
  }

  @Test
  @ExpectedToFail(withExceptions = WinnowException.class)
  void readsIntegralDecimalIds() throws Exception {
    assertThat(new MemoryInput(InputShape.EDGES, exportSelfLoop("7::DECIMAL(18,3)")).readRows())
        .containsExactly(List.of(7L, 7L));
  }

  private byte[] exportSelfLoop(String id) throws Exception {
    return DuckDb.exportParquet(
        directory, "SELECT %1$s AS source, %1$s AS target".formatted(id), "");
  }
}
