package com.bilwater.winnow.algorithms.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.round.TaskSplits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskSplitsTest {
  private static final int BUFFER_BYTES = TaskContext.MIN_READ_BUFFER_BYTES;
  private static final int ROW_COUNT = 20_000;

  @ParameterizedTest
  @CsvSource({"1, 20000", "3, 20000", "8, 20000", "8, 5"})
  void splitsReadEqualConsecutiveRangesWithTheirOwnMemory(int splitCount, int rowCount) {
    StoredStream stream = new StoredStream(OutputKind.ROUND_RECORDS, RecordCap.UNLIMITED);
    stream.loadTable(RecordTable.fromColumns(List.of(LongStream.range(0, ROW_COUNT).toArray())), 0);
    Run run = new Run(0, 0, OutputKind.ROUND_RECORDS, 0, rowCount, 0, 0);
    List<Run> inputs = new ArrayList<>(List.of(run.slice(1, 1)));
    TaskSplits splits =
        TaskSplits.appendSplits(
            List.of(run.slice(0, 2), run.slice(2, rowCount - 2)), splitCount, inputs);
    TaskPlan plan =
        new TaskPlan(
            new byte[0],
            inputs,
            TaskSplits.getRequiredBytes(splitCount, BUFFER_BYTES),
            0,
            splitCount);

    try (CheckedTaskContext task =
        new CheckedTaskContext(
            plan,
            List.of(),
            Map.of(StoredStream.Key.fromRun(run), stream),
            RecordCap.UNLIMITED,
            new SplittableRandom(splitCount))) {
      List<List<Long>> values = splits.runSplits(task, BUFFER_BYTES, TaskSplitsTest::readValues);

      assertThat(values)
          .hasSize(splitCount)
          .allMatch(split -> Math.abs(split.size() - rowCount / splitCount) <= 1);
      assertThat(values.stream().flatMap(List::stream).toList())
          .isEqualTo(LongStream.range(0, rowCount).boxed().toList());
    }
  }

  @Test
  void splitsCannotWrite() {
    try (CheckedTaskContext task = CheckedTaskContext.createWithoutInputs(0, 2)) {
      TaskSplits splits = new TaskSplits(0, List.of(0, 0));

      assertThatThrownBy(
              () -> splits.runSplits(task, 0, split -> split.startRun(OutputKind.ROUND_STATE, 0)))
          .hasMessageContaining("A split cannot start a ROUND_STATE run");
    }
  }

  private static List<Long> readValues(TaskContext split) {
    List<Long> values = new ArrayList<>();
    RecordBatch batch = new RecordBatch(List.of(ColumnType.INT64));
    try (RecordReader reader = split.openInputs(0, split.getInputs().size(), BUFFER_BYTES, 0)) {
      while (reader.readBatch(batch)) {
        Arrays.stream(batch.getLongs(0), 0, batch.getRowCount()).forEach(values::add);
      }
    }
    return values;
  }
}
