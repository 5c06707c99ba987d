package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputShape;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads Parquet parts whose columns differ in their stored types. */
class ParquetPartTypeTest {
  @TempDir Path directory;

  private byte[] exportWeight(String weight) throws Exception {
    return DuckDb.exportParquet(directory, "SELECT 1 src, 2 dst, %s rtt".formatted(weight), "");
  }

  @Test
  void refusesOnlyAWeightWhoseLimitDependsOnThePrecision() throws Exception {
    byte[] narrow = exportWeight("0.1::FLOAT");
    byte[] wide = exportWeight("0.1::DOUBLE");

    new MemoryInput(InputShape.EDGES, wide, narrow)
        .setWeightLimits(0, 0.1)
        .assertRefused(ErrorCode.INPUT_AMBIGUOUS, "part-1", "another precision", "--where");
    new MemoryInput(InputShape.EDGES, narrow, exportWeight("0.100000001::DOUBLE"))
        .setWeightLimits(0, 0.1)
        .assertRefused(ErrorCode.INPUT_AMBIGUOUS, "part-1", "0.100000001");
    assertThat(new MemoryInput(InputShape.EDGES, narrow, wide).setWeightLimits(0, 0.1).readRows())
        .containsExactly(List.of(1L, 2L, (double) 0.1f), List.of(1L, 2L, 0.1));
    assertThat(new MemoryInput(InputShape.EDGES, wide, narrow).setWeightLimits(0.1, 0.3).readRows())
        .hasSize(2);
  }

  private static byte[] readResource(String name) throws IOException {
    try (InputStream input = ParquetPartTypeTest.class.getResourceAsStream("/parquet/" + name)) {
      return Objects.requireNonNull(input).readAllBytes();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesNoTypeFromAColumnOfNulls(boolean nullsFirst) throws Exception {
    byte[] nulls = readResource("null-type.parquet");
    byte[] typed = DuckDb.exportParquet(directory, "SELECT 'a' src, 'b' dst, 'late' status", "");
    byte[][] parts = nullsFirst ? new byte[][] {nulls, typed} : new byte[][] {typed, nulls};

    assertThat(new MemoryInput(InputShape.EDGES, parts).addConditions("status != lost").readRows())
        .containsExactly(List.of("a", "b"));
    assertThat(new MemoryInput(InputShape.EDGES, parts).skipInvalidRows(_ -> {}).readRows())
        .containsExactlyInAnyOrder(List.of("a", "b"), List.of("c", "c"));
    new MemoryInput(InputShape.EDGES, parts)
        .assertRefused(ErrorCode.INPUT_MALFORMED, "column dst", "is null");

    MemoryInput table = new MemoryInput(InputShape.POINTS, parts);
    InputLayout layout =
        table.inspectSideInput(
            MemoryInput.createEdges("source,target\na,b\n"),
            List.of(SideColumn.createVertex("src"), SideColumn.createText("status").toOptional()));
    assertThat(table.readRows(layout, 1 << 20))
        .containsExactlyInAnyOrder(List.of("a", "late"), List.of("c", ""));
  }
}
