package com.bilwater.winnow.core.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.names.LoadWriter;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.StackMemory;
import java.lang.foreign.Arena;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputStatisticsCollectorTest {
  private static InputSchema createSchema(ColumnType idType) {
    return new InputSchema(
        List.of(
            new Column("source", idType),
            new Column("target", idType),
            new Column("weight", ColumnType.FLOAT64)),
        true,
        false,
        0);
  }

  /** Adds a self-loop for each id, with the id as its weight. */
  private static InputStatisticsCollector collectIds(long... ids) {
    return collectSeededIds(0, ids);
  }

  private static InputStatisticsCollector collectSeededIds(int seed, long[] ids) {
    InputSchema schema = createSchema(ColumnType.INT64);
    RecordBatch batch = new RecordBatch(schema.getTypes(), ids.length);
    Arrays.setAll(batch.getLongs(0), row -> ids[row]);
    Arrays.setAll(batch.getLongs(1), row -> ids[row]);
    Arrays.setAll(batch.getDoubles(2), row -> ids[row]);
    batch.setRowCount(ids.length);
    InputStatisticsCollector collector =
        new InputStatisticsCollector(schema, new SketchOptions(seed, false));
    collector.addBatch(batch);
    return collector;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 300, 5000, 40_000, 500_000})
  void boundsDistinctIdsTightly(int idCount) {
    for (int shift = 0; shift < 40; shift++) {
      long stride = 1L << shift;
      for (LongStream ids :
          List.of(
              new SplittableRandom(shift).longs(idCount),
              LongStream.range(0, idCount).map(index -> index * stride))) {
        assertThat(collectIds(ids.toArray()).getStatistics(0).maxVertexCount())
            .isBetween((long) idCount, (long) (1.1 * idCount + 17));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 5000, 25_000})
  void mergesIndependentOfSplitsAndOrder(int splitSize) {
    long[] ids = new SplittableRandom(1).longs(50_000).toArray();
    InputStatisticsCollector merged = collectIds();
    for (int end = ids.length; end > 0; end -= splitSize) {
      merged.mergeState(collectIds(Arrays.copyOfRange(ids, end - splitSize, end)).encodeState());
      merged.mergeState(collectIds().encodeState());
    }
    assertThat(merged.getStatistics(9)).isEqualTo(collectIds(ids).getStatistics(9));
  }

  @Test
  void mergesTheSmallestNonzeroMagnitudeOfTheCoordinates() {
    InputSchema schema =
        new InputSchema(
            List.of(new Column("x", ColumnType.FLOAT64), new Column("weight", ColumnType.FLOAT64)),
            true,
            false,
            0);
    var merged = new InputStatisticsCollector(schema, SketchOptions.DEFAULTS);
    for (double coordinate : new double[] {-1, 0, -1e-200, 1e-100, 0, 1}) {
      RecordBatch batch = new RecordBatch(schema.getTypes(), 1);
      batch.getDoubles(0)[0] = coordinate;
      batch.getDoubles(1)[0] = 1e-300;
      batch.setRowCount(1);
      var split = new InputStatisticsCollector(schema, SketchOptions.DEFAULTS);
      split.addBatch(batch);
      merged.mergeState(split.encodeState());
    }
    assertThat(merged.getStatistics(0).minMagnitude()).isEqualTo(1e-200);
  }

  @Test
  void clampsTheBoundAndReportsExtremes() {
    InputSchema schema = createSchema(ColumnType.INT64);
    assertThat(collectIds(3, -1, 2, 0).getStatistics(9))
        .isEqualTo(new InputStatistics(schema, 4, 9, -1, 3, 5, List.of(-1.0), List.of(3.0)));
    assertThat(collectIds().getStatistics(0))
        .isEqualTo(new InputStatistics(schema, 0, 0, 0, 0, 0, List.of(0.0), List.of(0.0)));
    assertThat(collectIds(Long.MIN_VALUE, Long.MAX_VALUE).getStatistics(0).maxVertexCount())
        .isEqualTo(4);
    assertThat(collectIds(1, 2, 3).encodeState()).hasSizeLessThan(64);
  }

  @Test
  void boundsDistinctNamesAndAddressesThoughHashesCollide() {
    InputSchema schema = createSchema(ColumnType.STRING);
    InputStatisticsCollector collector =
        new InputStatisticsCollector(schema, SketchOptions.DEFAULTS);
    int cacheBytes = 1 << 20;
    LoadWriter writer =
        new LoadWriter(
            collector,
            NameHash.createHash(0, 12),
            new StackMemory(Arena.ofAuto().allocate(cacheBytes, 64)),
            cacheBytes,
            OutputKind.ROUND_RECORDS,
            _ -> _ -> {});
    RecordBatch batch = new RecordBatch(schema.getTypes(), 1);
    batch.setRowCount(1);
    for (int row = 0; row < 30_000; row++) {
      byte[] name = ("host-" + row % 10_000).getBytes(StandardCharsets.UTF_8);
      batch.getStrings(0).setValue(0, name, 0, name.length);
      byte[] address =
          "10.0.%d.%d".formatted(row % 100, row / 100 % 10).getBytes(StandardCharsets.UTF_8);
      batch.getStrings(1).setValue(0, address, 0, address.length);
      writer.writeBatch(batch);
    }
    writer.finishLoad();
    assertThat(collector.getStatistics(0).maxVertexCount()).isBetween(11_000L, 12_100L);
  }

  @Test
  void boundsIdsThatWereSelectedByTheHashOfAnotherSeed() {
    long key = Hashing.deriveKey(1, 2000);
    long[] ids =
        LongStream.iterate(0, id -> id + 1000)
            .filter(id -> Hashing.hashLong(key, id) < 0)
            .limit(50_000)
            .toArray();

    assertThat(collectSeededIds(1, ids).getStatistics(0).maxVertexCount()).isLessThan(50_000);
    for (int seed : new int[] {0, 2, 3}) {
      assertThat(collectSeededIds(seed, ids).getStatistics(0).maxVertexCount())
          .isBetween(50_000L, 55_000L);
    }
  }
}
