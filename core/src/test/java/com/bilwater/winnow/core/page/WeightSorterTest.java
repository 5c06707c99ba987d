package com.bilwater.winnow.core.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.StackMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WeightSorterTest {
  private static final int RUN_ROWS = 1 << 15;

  private final SplittableRandom random = new SplittableRandom(9);

  private record Row(long source, long target, double weight) {}

  enum Weights {
    DECIMALS,
    WIDE_DECIMALS,
    DECIMALS_WITH_OUTLIERS,
    DECIMALS_WITH_A_LATE_FRACTION,
    DECIMALS_WITH_A_LATE_NEGATIVE,
    EQUAL,
    FEW_VALUES,
    ASCENDING,
    DESCENDING,
    ALL_MAGNITUDES,
    NESTED_CLUSTERS,
    EXTREMES
  }

  private double generateWeight(Weights weights, int row) {
    return switch (weights) {
      case DECIMALS -> random.nextInt(250_000) / 1000.0;
      case WIDE_DECIMALS -> random.nextInt(300_000) / 1000.0;
      case DECIMALS_WITH_OUTLIERS ->
          random.nextInt(1000) > 0
              ? random.nextInt(4096) / 100.0
              : List.of(40.96, 40.955 + Math.PI, 5000.0, Double.POSITIVE_INFINITY)
                  .get(random.nextInt(4));
      case DECIMALS_WITH_A_LATE_FRACTION ->
          row == RUN_ROWS + 20_000 ? Math.PI : generateWeight(Weights.DECIMALS_WITH_OUTLIERS, row);
      case DECIMALS_WITH_A_LATE_NEGATIVE -> row == 20_000 ? -1 : random.nextInt(3);
      case EQUAL -> 7;
      case FEW_VALUES -> random.nextInt(5) - 2;
      case ASCENDING -> row;
      case DESCENDING -> -row;
      case ALL_MAGNITUDES -> Math.scalb(random.nextDouble(-1, 1), random.nextInt(-1070, 1020));
      case NESTED_CLUSTERS ->
          Double.longBitsToDouble(
              random.nextInt(8) == 0 ? random.nextLong() >>> random.nextInt(2, 64) : row % 3);
      case EXTREMES ->
          List.of(-Double.MAX_VALUE, 0.0, Double.MIN_VALUE, Double.POSITIVE_INFINITY)
              .get(random.nextInt(4));
    };
  }

  @ParameterizedTest
  @EnumSource
  void sortsEachRunStablyWhateverTheBatchesAndTheWidthOfTheIds(Weights weights) {
    checkRuns(weights, 1L << 32);
    checkRuns(weights, 1L << 27);
  }

  private void checkRuns(Weights weights, long idLimit) {
    for (int firstWideRow : new int[] {0, RUN_ROWS + 5000, Integer.MAX_VALUE}) {
      List<Row> rows = new ArrayList<>();
      for (int row = 0; row < 2 * RUN_ROWS + 777; row++) {
        long target = row < firstWideRow ? random.nextLong(idLimit) : random.nextLong();
        rows.add(new Row(row < firstWideRow ? row : -row, target, generateWeight(weights, row)));
      }
      List<List<Row>> runs = new ArrayList<>();

      sortRows(rows, RUN_ROWS, () -> collectRows(runs));

      assertThat(runs).hasSize(3);
      for (int run = 0; run < runs.size(); run++) {
        List<Row> expected =
            rows.subList(run * RUN_ROWS, Math.min(rows.size(), (run + 1) * RUN_ROWS)).stream()
                .sorted(Comparator.comparingDouble(Row::weight))
                .toList();
        assertThat(runs.get(run).equals(expected)).as("run %d is sorted stably", run).isTrue();
      }
    }
  }

  @Test
  void startsNoRunWithoutRows() {
    List<List<Row>> runs = new ArrayList<>();

    sortRows(List.of(), RUN_ROWS, () -> collectRows(runs));

    assertThat(runs).isEmpty();
  }

  @Test
  void storesAWeightInAtMostTwoBits() {
    int rowCount = 1 << 18;
    List<Row> rows =
        IntStream.range(0, rowCount)
            .mapToObj(
                _ ->
                    new Row(
                        random.nextInt(125_000_000),
                        random.nextInt(125_000_000),
                        random.nextInt(40_000) / 1000.0))
            .toList();
    PageEncoder encoder = new PageEncoder();
    MemorySegment page = Arena.ofAuto().allocate(PageFormat.MAX_PAGE_BYTES);
    long[] byteCount = {0};

    sortRows(
        rows,
        rowCount,
        () -> batch -> byteCount[0] += encoder.encodePage(batch, 0, batch.getRowCount(), page, 0));

    assertThat(byteCount[0]).isLessThanOrEqualTo(7L * rowCount);
  }

  private static RecordWriter collectRows(List<List<Row>> runs) {
    List<Row> run = new ArrayList<>();
    runs.add(run);
    return batch -> {
      for (int row = 0; row < batch.getRowCount(); row++) {
        run.add(new Row(batch.getLongs(0)[row], batch.getLongs(1)[row], batch.getDoubles(2)[row]));
      }
    };
  }

  private void sortRows(List<Row> rows, int runRows, Supplier<RecordWriter> runFactory) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment memory = arena.allocate(WeightSorter.getRequiredBytes(runRows), 64);
      WeightSorter sorter =
          new WeightSorter(new StackMemory(memory.fill((byte) 0x5a)), runRows, runFactory);
      RecordBatch batch = new RecordBatch(WeightSorter.TYPES, 6000);
      for (int start = 0; start < rows.size(); start += batch.getRowCount()) {
        batch.setRowCount(Math.min(rows.size() - start, 1 + random.nextInt(batch.getCapacity())));
        for (int row = 0; row < batch.getRowCount(); row++) {
          batch.getLongs(0)[row] = rows.get(start + row).source();
          batch.getLongs(1)[row] = rows.get(start + row).target();
          batch.getDoubles(2)[row] = rows.get(start + row).weight();
        }
        sorter.writeBatch(batch);
      }
      sorter.finishRun();
    }
  }
}
