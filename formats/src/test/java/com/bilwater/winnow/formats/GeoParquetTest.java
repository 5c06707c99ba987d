package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputShape;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GeoParquetTest {
  /** The points (1, 2) in little-endian and (-2, 0.5) in big-endian WKB. */
  private static final List<String> POINTS =
      List.of(
          "0101000000000000000000F03F0000000000000040",
          "0000000001C0000000000000003FE0000000000000");

  @TempDir private Path directory;

  private MemoryInput createInput(List<String> geometries, String crsMember) throws Exception {
    return new MemoryInput(
        InputShape.POINTS,
        DuckDb.exportParquet(
            directory,
            "SELECT unhex(unnest(%s)) AS geom, 'a' AS viewer"
                .formatted(geometries.stream().map("'%s'"::formatted).toList()),
            ", KV_METADATA {geo: '{\"primary_column\": \"geom\", \"columns\": {\"geom\": {\"encoding\": \"WKB\"%s}}}'}"
                .formatted(crsMember)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", \"crs\": {\"type\": \"GeographicCRS\"}"})
  void readsPointsInDegreesAsLatitudeAndLongitude(String crsMember) throws Exception {
    MemoryInput input = createInput(POINTS, crsMember);

    assertThat(input.readRows()).containsExactly(List.of(2.0, 1.0), List.of(0.5, -2.0));
    assertThat(input.inspectInput().schema().geographic()).isTrue();
  }

  @Test
  void readsProjectedPointsAsXAndY() throws Exception {
    MemoryInput input =
        createInput(POINTS, ", \"crs\": {\"type\": \"ProjectedCRS\"}")
            .setOption("id-column", "viewer");

    assertThat(input.readRows()).containsExactly(List.of(1.0, 2.0, "a"), List.of(-2.0, 0.5, "a"));
    assertThat(input.inspectInput().schema().geographic()).isFalse();
  }

  @Test
  void refusesAnotherGeometry() throws Exception {
    createInput(List.of(POINTS.getFirst(), "010200000000000000"), "")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "row 2", "is not a point");
  }
}
