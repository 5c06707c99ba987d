package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.SideColumn;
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
  @ValueSource(
      strings = {
        "",
        ", \"crs\": {\"type\": \"GeographicCRS\"}",
        ", \"crs\": {\"type\": \"CompoundCRS\", \"components\": [{\"type\": \"GeographicCRS\"},"
            + " {}]}",
        ", \"crs\": {\"type\": \"BoundCRS\", \"source_crs\": {\"type\": \"GeographicCRS\"}}",
        ", \"crs\": \"GEOGCRS[]\""
      })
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

  private byte[] exportNativePoint(String crsMember) throws Exception {
    return DuckDb.exportParquet(
        directory,
        "SELECT {x: 1.5::DOUBLE, y: 2.5::DOUBLE} AS geom",
        ", KV_METADATA {geo: '{\"columns\": {\"geom\": {\"encoding\": \"point\"%s}}}'}"
            .formatted(crsMember));
  }

  @Test
  void readsNativePointsInDegreesAsLatitudeAndLongitude() throws Exception {
    MemoryInput input = new MemoryInput(InputShape.POINTS, exportNativePoint(""));

    assertThat(input.readRows()).containsExactly(List.of(2.5, 1.5));
    assertThat(input.inspectInput().schema().geographic()).isTrue();
  }

  @Test
  void refusesPartsAndSideInputsInAnotherReferenceSystem() throws Exception {
    String crsMember =
        ", \"crs\": {\"type\": \"ProjectedCRS\", \"id\": {\"authority\": \"EPSG\", \"code\": %d}}";
    byte[] first = exportNativePoint(crsMember.formatted(32632));
    byte[] second = exportNativePoint(crsMember.formatted(32633));

    assertThat(new MemoryInput(InputShape.POINTS, first, first).readRows()).hasSize(2);
    new MemoryInput(InputShape.POINTS, first, second)
        .assertRefused(ErrorCode.INPUT_MALFORMED, "EPSG:32632", "EPSG:32633");
    MemoryInput.assertRefused(
        () ->
            new MemoryInput(InputShape.POINTS, second)
                .inspectSideInput(
                    new MemoryInput(InputShape.POINTS, first),
                    List.of(SideColumn.createCoordinates())),
        ErrorCode.INPUT_MALFORMED,
        "export both in one system");
  }

  @Test
  void refusesAnotherGeometry() throws Exception {
    createInput(List.of(POINTS.getFirst(), "010200000000000000"), "")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "row 2", "is not a point");
  }
}
