package com.bilwater.winnow.formats;

import static com.bilwater.winnow.core.error.ErrorCode.INPUT_AMBIGUOUS;
import static com.bilwater.winnow.core.error.ErrorCode.INPUT_LIMIT_EXCEEDED;
import static com.bilwater.winnow.core.error.ErrorCode.INPUT_MALFORMED;
import static com.bilwater.winnow.core.error.ErrorCode.INVALID_PARAMETER;
import static com.bilwater.winnow.formats.MemoryInput.createPoints;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.data.Column;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PointTextTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat,lon\n52.5,-170\n",
        "LNG;Latitude\n-170;52,5\n",
        "id,name,lat,lon\n1,\"Nikolski, AK\",52.5,-170\n",
        "# lon lat\n-170 52.5\n",
        "lat,lon,2025,2026\n52.5,-170,1,2\n"
      })
  void selectsLatitudeAndLongitude(String text) {
    assertThat(createPoints(text).inspectInput().schema().geographic()).isTrue();
    assertThat(createPoints(text).readRows()).containsExactly(List.of(52.5, -170.0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.5\n2\n",
        "x\n1.5\n2",
        "round trip time\r\n1.5\r\n2\r\n\r\n",
        ",x\n0,1.5\n1,2\n"
      })
  void readsOneDimension(String text) {
    assertThat(createPoints(text).readRows()).containsExactly(List.of(1.5), List.of(2.0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 234.5", "1,234.5", "1.234,5", "\u22121.5"})
  void refusesFormattedFirstPointInsteadOfSkippingItAsHeader(String value) {
    createPoints(value + ";" + value + "\n1;2\n3;4\n").assertRefused(INPUT_MALFORMED, "line 1:");
  }

  @Test
  void appliesTheMetricOption() {
    assertThat(createPoints("lat,lon\n95,200\n").setOption("metric", "euclidean").readRows())
        .containsExactly(List.of(95.0, 200.0));
    assertThat(createPoints("lon,lat\n100,5\n").setOption("columns", "lon,lat").readRows())
        .containsExactly(List.of(5.0, 100.0));
    assertThat(
            createPoints("1,2\n")
                .setOption("metric", "geographic")
                .inspectInput()
                .schema()
                .columns())
        .extracting(Column::name)
        .containsExactly("latitude", "longitude");
    createPoints("1,2,3\n")
        .setOption("metric", "geographic")
        .assertRefused(INVALID_PARAMETER, "needs 2 columns");
  }

  @Test
  void checksRanges() {
    String valid = "lat,lon,traffic\n" + "90,-180,0\n-90,180,2\n".repeat(50);
    assertThat(createPoints(valid).setOption("weight-column", "traffic").readRows())
        .hasSize(100)
        .endsWith(List.of(-90.0, 180.0, 2.0));
    createPoints(valid + "90.01,0,1\n")
        .assertRefused(INPUT_MALFORMED, "line 102:", "90.01", "[-90, 90]");
    createPoints(valid + "0,-181,1\n")
        .assertRefused(INPUT_MALFORMED, "line 102:", "-181", "[-180, 180]");
    createPoints(valid + "0,0,-1\n")
        .setOption("weight-column", "3")
        .assertRefused(INPUT_MALFORMED, "line 102:", "-1", "traffic");
  }

  @Test
  void refusesAmbiguousColumns() {
    createPoints("id,x,y\n1,2,3\n").assertRefused(INPUT_AMBIGUOUS, "\"id\"", "--columns");
    createPoints("x,y,city\n1,2,Oslo\n")
        .assertRefused(INPUT_AMBIGUOUS, "line 2", "Oslo", "--columns");
    createPoints("0,1\n0.5,1.5\n2.5,3.5\n4.5,5.5\n").assertRefused(INPUT_AMBIGUOUS, "--header");
    createPoints("x\n1,5\n2,25\n").assertRefused(INPUT_AMBIGUOUS, "decimal comma");
    createPoints("x;y\n1,234;5\n").assertRefused(INPUT_MALFORMED, "1,234", "thousands");
    createPoints("x;y\n1,5;1.234\n").assertRefused(INPUT_MALFORMED, "1.234", "thousands");
  }

  @Test
  void neverSkipsMalformedFirstRecord() {
    createPoints("NaN,NaN\n1,2\n").assertRefused(INPUT_MALFORMED, "line 1:", "NaN");
    createPoints("#VALUE!,1\n1,2\n").assertRefused(INPUT_MALFORMED, "line 1:", "#VALUE!");
    createPoints("abc,1\n1,2\n").assertRefused(INPUT_MALFORMED, "line 1:", "abc");
    createPoints("5\n1,2\n3,4\n").assertRefused(INPUT_MALFORMED, "line 1:");
    createPoints("x,y\n5\n3,4\n").assertRefused(INPUT_MALFORMED, "line 2:");
    createPoints("x,y\nm,m\n1,2\n").assertRefused(INPUT_MALFORMED, "line 2:");
    createPoints("x y\n1 0.5 2\n2 0.7 3\n").assertRefused(INPUT_MALFORMED, "line 2:");
  }

  @Test
  void readsDimensionsUpToTheLimit() {
    String row = "-1.2345678901234567E-10,".repeat(4096);
    assertThat(createPoints((row + "\n").repeat(9)).readRows())
        .hasSize(9)
        .containsOnly(Collections.nCopies(4096, -1.2345678901234567E-10));
    createPoints(row + "1\n").assertRefused(INPUT_LIMIT_EXCEEDED, "4097 dimensions");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "center,lat,lon,point_count\n0,1,2,9\n",
        "center,lon,lat,point_count,mean_km\n0,2,1,9,3\n",
        "site,longitude,latitude\nams,2,1\n",
        "1 2\n",
        "center,x1,x2,point_count\n0,1,2,9\n"
      })
  void matchesSideInputToMainCoordinates(String text) {
    MemoryInput centers = createPoints(text);
    InputLayout layout =
        centers.inspectSideInput(
            createPoints("lat,lon,w\n1,2,3\n").setOption("weight-column", "w"));
    assertThat(centers.readRows(layout, 1000)).containsExactly(List.of(1.0, 2.0));
  }

  @Test
  void refusesSideInputWithOtherDimensions() {
    assertThatThrownBy(
            () ->
                createPoints("center,x,point_count\n0,1,2\n")
                    .inspectSideInput(createPoints("x,y\n1,2\n")))
        .hasMessageContaining("2 coordinates of the main input");
    assertThatThrownBy(
            () ->
                createPoints("center,x,y,z,point_count\n0,1,2,3,4\n")
                    .inspectSideInput(createPoints("x,y\n1,2\n")))
        .hasMessageContaining("2 coordinates of the main input");
  }
}
