package com.bilwater.winnow.formats;

import static com.bilwater.winnow.core.error.ErrorCode.INPUT_AMBIGUOUS;
import static com.bilwater.winnow.formats.MemoryInput.createPoints;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Matches the columns of initial centers to the coordinates of the main input. */
class InitialCentersTest {
  /** A slash in {@code text} stands for a line break. */
  private static List<List<Object>> readCenters(MemoryInput mainInput, String text) {
    MemoryInput centers = createPoints(text.replace('/', '\n') + "\n");
    return centers.readRows(centers.inspectSideInput(mainInput), 1000);
  }

  private static MemoryInput createMainInput(String header) {
    return createPoints(header + "\n1.5,2.5\n")
        .setOption("header", Boolean.toString(!header.isEmpty()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "height,mass | MASS,height/6,5",
        "height,mass | 5 6",
        "height,mass | V1,V2/5,6",
        "height,mass | ,0,1/0,5,6",
        "height,mass | center,x1,x2,point_count/0,5,6,9",
        "'' | height,mass/5,6",
        "x1,x2 | height,mass/5,6",
        "lon,lat | longitude,latitude/6,5",
        "t,T | T,t/6,5",
        "0,1 | center,0,1,point_count/0,5,6,9",
        "'' | center,0,1,point_count/0,5,6,9",
        "0,1 | 0,1/5,6",
        "2019,2020 | 2020,2019/6,5",
        "2019,2020 | 5,6"
      })
  void readsCentersWithOneReading(String mainHeader, String centers) {
    assertThat(readCenters(createMainInput(mainHeader), centers))
        .containsExactly(List.of(5.0, 6.0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "height,mass | mass_kg,height_cm/6,5 | height,mass",
        "x,y | center,cy,cx,point_count/0,6,5,9 | x,y",
        "x,y | V2,V1/6,5 | x,y",
        "x1,x2 | V2,V1/6,5 | x1,x2",
        "lat,lon | x,y/6,5 | lat,lon",
        "lon,lat | 6 5 | lat,lon"
      })
  void refusesCentersWithUnknownColumnOrder(String mainHeader, String centers, String names) {
    MemoryInput.assertRefused(
        () -> readCenters(createMainInput(mainHeader), centers), INPUT_AMBIGUOUS, names, "header");
  }

  @Test
  void requiresNamesIfOptionReordersCoordinates() {
    MemoryInput mainInput = createMainInput("").setOption("columns", "2,1");
    MemoryInput.assertRefused(() -> readCenters(mainInput, "5,6"), INPUT_AMBIGUOUS, "x2,x1");
    assertThat(readCenters(mainInput, "x1,x2/6,5")).containsExactly(List.of(5.0, 6.0));
  }

  @Test
  void readsOneCoordinateWithAnyName() {
    assertThat(readCenters(createPoints("price\n1\n"), "centroid/5")).containsExactly(List.of(5.0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "x,point_count | center,x,point_count_1,point_count/0,5,6,9",
        "x,point_count | center,x,point_count,point_count/0,5,6,9",
        "x,point_count | point_count,x/6,5",
        "x,x | center,x,x_1,point_count/0,5,6,9",
        "x,max_distance |"
            + " center,max_distance_1,x,point_count,mean_distance,max_distance/0,6,5,9,1,2"
      })
  void readsResultWithRenamedCoordinates(String mainHeader, String centers) {
    assertThat(readCenters(createMainInput(mainHeader), centers))
        .containsExactly(List.of(5.0, 6.0));
  }
}
