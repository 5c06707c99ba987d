package com.bilwater.winnow.core.job;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.InputStatisticsCollector;
import com.bilwater.winnow.core.statistics.SketchOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobSpecTest {
  @Test
  void refusesAConditionThatSelectsNoRow() {
    List<Column> columns =
        List.of(new Column("source", ColumnType.INT64), new Column("target", ColumnType.INT64));
    InputStatistics empty =
        new InputStatisticsCollector(
                new InputSchema(columns, false, false, 0), SketchOptions.DEFAULTS)
            .getStatistics(0);
    JobSpec spec =
        JobSpec.builder("msf", "/probes")
            .inputOptions(InputOptions.builder().where(List.of("city = Oslo")).build())
            .build();

    assertThatThrownBy(() -> spec.checkRowCounts(empty, 3))
        .isInstanceOf(WinnowException.class)
        .hasMessageContaining("--where selects no row of /probes in 3 files");
  }
}
