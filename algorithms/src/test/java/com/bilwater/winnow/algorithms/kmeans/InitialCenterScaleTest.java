package com.bilwater.winnow.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.SideTable;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InitialCenterScaleTest {
  private static final double MAX_SCALED_COORDINATE = 0x1p448;

  @Test
  void limitsTheScaleOfTinyValuesByTheInitialCenters() {
    InputStatistics statistics = computeStatistics(1e-200, 1, 2);

    PointSpace space = PointSpace.create(addCenters(statistics, -1e30, 1));

    assertThat(PointSpace.create(statistics).removeScale(MAX_SCALED_COORDINATE)).isLessThan(1e30);
    assertThat(space.removeScale(MAX_SCALED_COORDINATE)).isGreaterThan(1e30);
    assertThat(Math.pow(Math.scalb(1e-200, space.coordinateExponent()), 2))
        .isGreaterThan(Double.MIN_NORMAL);
  }

  @Test
  void admissionRefusesOnlyAnInitialCenterWhoseDistancesOverflow() {
    assertThat(planWithInitialCenter(1e130).rounds()).isNotEmpty();
    assertThatThrownBy(() -> planWithInitialCenter(-1e140))
        .hasMessageContaining("correct --initial-centers");
  }

  private static JobPlan planWithInitialCenter(double coordinate) {
    return KMeansJobs.ALGORITHM.planJob(
        KMeansJobs.addInitialCenters(KMeansJobs.createSpec(2, 0)),
        addCenters(computeStatistics(0, 1, 2), Math.min(1, coordinate), Math.max(1, coordinate)),
        KMeansJobs.LIMITS);
  }

  private static InputStatistics addCenters(InputStatistics statistics, double min, double max) {
    SideDeclaration side =
        new SideDeclaration(JobSpec.DEFAULT_SIDE_INPUT, 1, List.of(SideColumn.createCoordinates()));
    return statistics.withSideTables(
        Map.of(
            side.name(),
            new SideTable(
                InputSchema.createSideSchema(statistics.schema().columns(), false, side),
                2,
                List.of(new SideTable.ColumnSummary(0, 0, min, max, 0, 0, 0)),
                Map.of())));
  }

  private static InputStatistics computeStatistics(double... values) {
    return JobInput.createPoints(new double[][] {values}, null, false).computeStatistics();
  }
}
