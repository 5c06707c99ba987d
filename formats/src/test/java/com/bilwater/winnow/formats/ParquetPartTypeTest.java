package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputShape;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
