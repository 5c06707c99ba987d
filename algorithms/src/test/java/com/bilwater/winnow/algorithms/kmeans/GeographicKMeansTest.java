package com.bilwater.winnow.algorithms.kmeans;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GeographicKMeansTest {
  private static final double KILOMETERS_PER_DEGREE = 6371 * Math.PI / 180;

  private static JobOutcome runJob(double[] latitudes, double[] longitudes, int centerCount) {
    return KMeansJobs.runJob(
        JobInput.createPoints(new double[][] {latitudes, longitudes}, null, true),
        KMeansJobs.createSpec(centerCount, 0));
  }

  @Test
  void clusterSpansTheAntimeridian() {
    JobOutcome outcome = runJob(new double[] {0, 0}, new double[] {178, -179}, 1);
    assertEquals(0, outcome.getResult().getDouble(0, 1));
    assertEquals(179.5, outcome.getResult().getDouble(0, 2));
    assertEquals(1.5 * KILOMETERS_PER_DEGREE, outcome.getResult().getDouble(0, 4), 1e-9);
    assertEquals("max_distance_km", outcome.columns().get("result").getLast().name());
    assertEquals("km^2", outcome.metrics().labels().get("cost_unit"));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void clusterSurroundsAPole(int sign) {
    double latitude = sign * 88;
    JobOutcome outcome =
        runJob(new double[] {latitude, latitude, latitude}, new double[] {10, 130, -110}, 1);
    assertEquals(sign * 90, outcome.getResult().getDouble(0, 1));
    assertEquals(2 * KILOMETERS_PER_DEGREE, outcome.getResult().getDouble(0, 5), 1e-9);
  }

  @Test
  void equivalentCoordinatesAreOnePoint() {
    JobOutcome outcome =
        runJob(new double[] {90, 90, 48.8566, 48.8566}, new double[] {-75, 120, 180, -180}, 3);
    assertEquals(0, outcome.getValue("cost"));
    assertTrue(outcome.metrics().labels().get("note").contains("only 2 distinct points"));
  }

  @Test
  void antipodalPointsHaveAValidCenter() {
    JobOutcome outcome = runJob(new double[] {0, 0}, new double[] {90, -90}, 1);
    assertEquals(4.0 * 6371 * 6371, outcome.getValue("cost"), 1e-6);
  }

  @Test
  void oneCenterOfGlobalPointsIsInTheHeavierHemisphere() {
    SplittableRandom random = new SplittableRandom(0);
    JobOutcome outcome =
        runJob(
            random.doubles(5000, -70, 90).toArray(), random.doubles(5000, -180, 180).toArray(), 1);
    assertEquals(90, outcome.getResult().getDouble(0, 1), 15);
  }

  @Test
  void costMatchesTheHaversineFormula() {
    SplittableRandom random = new SplittableRandom(0);
    double[] latitudes = random.doubles(20_000, -90, 90).toArray();
    double[] longitudes = random.doubles(20_000, -180, 360).toArray();
    JobOutcome outcome = runJob(latitudes, longitudes, 40);
    double[][] centers = KMeansJobs.getCenters(outcome, 2);
    double cost = 0;
    for (int row = 0; row < latitudes.length; row++) {
      double smallest = 1;
      for (int center = 0; center < centers[0].length; center++) {
        double cosines =
            Math.cos(Math.toRadians(latitudes[row])) * Math.cos(Math.toRadians(centers[0][center]));
        smallest =
            Math.min(
                smallest,
                computeHaversine(latitudes[row] - centers[0][center])
                    + cosines * computeHaversine(longitudes[row] - centers[1][center]));
      }
      cost += 4 * smallest * 6371 * 6371;
    }
    assertEquals(cost, outcome.getValue("cost"), 1e-12 * cost);
  }

  private static double computeHaversine(double degrees) {
    return Math.pow(Math.sin(Math.toRadians(degrees) / 2), 2);
  }
}
