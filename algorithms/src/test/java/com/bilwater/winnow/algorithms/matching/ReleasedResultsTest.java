package com.bilwater.winnow.algorithms.matching;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.InputStatisticsCollector;
import com.bilwater.winnow.core.statistics.SketchOptions;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs matchings on the statistics that loading computes, which define the weight order. */
class ReleasedResultsTest {
  private static final Algorithm ALGORITHM = new MatchingAlgorithm();

  private static InputStatistics collectStatistics(JobInput input, long seed) {
    InputStatisticsCollector collector =
        new InputStatisticsCollector(
            input.schema(), new SketchOptions(seed, ALGORITHM.needsUnseededVertexCount()));
    RecordTable records = input.records();
    RecordBatch batch = new RecordBatch(records.getTypes(), 1);
    batch.setRowCount(1);
    for (int row = 0; row < records.getRowCount(); row++) {
      batch.getLongs(0)[0] = records.getLong(row, 0);
      batch.getLongs(1)[0] = records.getLong(row, 1);
      batch.getDoubles(2)[0] = records.getDouble(row, 2);
      collector.addBatch(batch);
    }
    return collector.getStatistics(0);
  }

  private static JobOutcome runJob(JobInput input, long seed, String edgeOrder) {
    return InProcessEngine.runJob(
        ALGORITHM,
        createSpec("matching", seed, Map.of("edge_order", edgeOrder)),
        input,
        null,
        collectStatistics(input, seed),
        createLimits(4, WORKER_TASK_BYTES, 1),
        seed);
  }

  private static LongStream createColumn(int rowCount, int column, long bound) {
    return LongStream.range(0, rowCount)
        .map(row -> (Hashing.mixBits(3 * row + column) >>> 1) % bound);
  }

  /**
   * The digests are of the id columns that version 1.0.0 returns, without the header. That version
   * matched larger weighted inputs partly by rank.
   */
  @ParameterizedTest
  @CsvSource({
    "126000,30000,1021,3,weight,0838d31ef170d2faf738c4cb645efaee",
    "100000,342,1000000000039,4,weight,d7a1f248acd02bd8d363ce7c75609f7a",
    "100000,30000,1000000000039,5,random,e0b16b84fdf7666cc2e73c60587b12c2"
  })
  void resultEqualsThatOfTheFirstRelease(
      int rowCount, int vertexCount, long idStride, long seed, String edgeOrder, String digest)
      throws NoSuchAlgorithmException {
    assertEquals(digest, computeDigest(rowCount, vertexCount, idStride, seed, edgeOrder));
  }

  /** The digests are those of version 4 of the algorithm. A change must raise that version. */
  @ParameterizedTest
  @CsvSource({
    "1000000000039,164337015,5554654bb4838df437558bc6cf22f024",
    "2,1,800d47a61882c2a0330eb6adcbdb6050",
    "1,2,ff7c84f2db5c8a1d7d215c63b86096c0"
  })
  void largeWeightedResultIsUnchanged(long idStride, long seed, String digest)
      throws NoSuchAlgorithmException {
    assertEquals(digest, computeDigest(200_000, 30_000, idStride, seed, "weight"));
  }

  private static String computeDigest(
      int rowCount, int vertexCount, long idStride, long seed, String edgeOrder)
      throws NoSuchAlgorithmException {
    JobInput input =
        JobInput.createEdges(
            createColumn(rowCount, 0, vertexCount).map(vertex -> vertex * idStride).toArray(),
            createColumn(rowCount, 1, vertexCount).map(vertex -> vertex * idStride).toArray(),
            createColumn(rowCount, 2, 100_000).asDoubleStream().toArray());

    RecordTable pairs = runJob(input, seed, edgeOrder).getResult();

    String text =
        IntStream.range(0, pairs.getRowCount())
            .mapToObj(row -> pairs.getLong(row, 0) + "," + pairs.getLong(row, 1) + "\n")
            .collect(Collectors.joining());
    byte[] actual = MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8));
    return HexFormat.of().formatHex(actual, 0, 16);
  }

  @Test
  void idsThatWereSelectedByTheFixedKeyAreMatchedInWeightOrder() {
    long[] ids =
        LongStream.iterate(0, id -> id + 1000)
            .filter(id -> Hashing.hashLong(0x5be0cd19137e2179L, id) < 0)
            .limit(100_000)
            .toArray();
    JobInput path =
        JobInput.createEdges(
            Arrays.copyOf(ids, ids.length - 1),
            Arrays.copyOfRange(ids, 1, ids.length),
            IntStream.range(1, ids.length).asDoubleStream().toArray());
    assertTrue(collectStatistics(path, 0).unseededVertexCount() < ids.length / 2);

    assertEquals(ids.length / 2, runJob(path, 0, "weight").getResult().getRowCount());
  }
}
