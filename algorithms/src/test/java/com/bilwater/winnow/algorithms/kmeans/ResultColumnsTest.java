package com.bilwater.winnow.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.points.UnderflowCheck;
import com.bilwater.winnow.algorithms.kmeans.totals.CellTotals;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultColumnsTest {
  @Test
  void givesColumnsDistinctNames() {
    CellTotals.Format format =
        new CellTotals.Format(
            new PointSpace(1, false, false, 0, 0, null, UnderflowCheck.UNIT),
            CellTotals.Kind.COUNTS,
            20);
    assertThat(
            ReportTask.getColumns(
                format, List.of(new Column("point_count", ColumnType.FLOAT64)), null))
        .extracting(Column::name)
        .containsExactly("center", "point_count_1", "point_count");
  }

  @Test
  void avoidsSuffixesThatAreInUse() {
    assertThat(Column.renameDuplicates(List.of("center", "x", "x", "x_1", "center", "x"), 1, 6))
        .containsExactly("center", "x", "x_2", "x_1", "center_1", "x_3");
  }
}
