package com.bilwater.winnow.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.statistics.InputSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AssignmentIdTest {
  private static final int ROW_COUNT = 20_000;
  private static final JobSpec SPEC = KMeansJobs.createSpec(12, 1, true);

  @ParameterizedTest
  @CsvSource({"INT64, viewer, viewer", "STRING, viewer, viewer", "STRING, Center, id"})
  void idsReplaceTheRowNumbersAndChangeNothingElse(
      ColumnType type, String name, String expectedName) {
    double[] coordinates = new SplittableRandom(1).doubles(ROW_COUNT).toArray();
    double[] weights = new SplittableRandom(2).doubles(ROW_COUNT).toArray();
    Object ids =
        type == ColumnType.INT64
            ? new SplittableRandom(3).longs(ROW_COUNT).toArray()
            : IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> "0".repeat(row < 2000 ? 1000 : 1) + row)
                .toArray(String[]::new);
    JobInput plain = JobInput.createPoints(new double[][] {coordinates}, weights, false);
    List<Column> columns = new ArrayList<>(plain.schema().columns());
    columns.add(new Column(name, type));
    JobInput identified =
        new JobInput(
            new InputSchema(columns, true, false, 0),
            RecordTable.fromColumns(List.of(coordinates, weights, ids)));
    JobOutcome expected = KMeansJobs.runJob(plain, SPEC);

    JobOutcome outcome =
        InProcessEngine.runJob(
            KMeansJobs.ALGORITHM,
            SPEC,
            identified,
            JobFixtures.createMulticoreLimits(16, 2, 8 << 20, 0.75),
            5);

    RecordTable numbered = expected.getTable("assignments");
    assertThat(outcome.getResult()).isEqualTo(expected.getResult());
    assertThat(outcome.getTable("assignments"))
        .isEqualTo(
            RecordTable.fromColumns(List.of(ids, numbered.getLongs(1), numbered.getDoubles(2))));
    assertThat(outcome.columns().get("assignments"))
        .first()
        .isEqualTo(new Column(expectedName, type));
  }

  @Test
  void refusesAnIdColumnWithoutTheTable() {
    JobSpec spec =
        KMeansJobs.createSpec(12, 1).toBuilder()
            .inputOptions(InputOptions.builder().idColumn("viewer").build())
            .build();

    assertThatThrownBy(() -> KMeansJobs.ALGORITHM.validateSpec(spec))
        .hasMessageContaining("add --list-assignments");
  }
}
