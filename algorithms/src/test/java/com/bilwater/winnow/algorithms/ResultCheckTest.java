package com.bilwater.winnow.algorithms;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.algorithms.kmeans.KMeansAlgorithm;
import com.bilwater.winnow.algorithms.matching.MatchingAlgorithm;
import com.bilwater.winnow.algorithms.msf.MsfAlgorithm;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.LoadedInput;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.statistics.DistinctCountSketch;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link InProcessEngine} fails a job whose result does not pass its algorithm's check. */
class ResultCheckTest {
  private static final ClusterLimits LIMITS = JobFixtures.createLimits(4, 8 << 20, 1);

  /** Computes a result from the first {@code keptPercent} of each of the input's runs. */
  private static final class TruncatingAlgorithm extends DelegatingAlgorithm {
    private final int keptPercent;

    TruncatingAlgorithm(Algorithm algorithm, int keptPercent) {
      super(algorithm);
      this.keptPercent = keptPercent;
    }

    @Override
    public JobProgram createProgram(
        JobSpec spec,
        InputStatistics statistics,
        ClusterLimits limits,
        List<Run> input,
        List<Run> sideInput) {
      List<Run> keptRuns =
          input.stream()
              .map(run -> run.slice(0, run.recordCount() * keptPercent / 100))
              .filter(run -> run.recordCount() > 0)
              .toList();
      return super.createProgram(spec, statistics, limits, keptRuns, sideInput);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "msf, 0, 0",
    "msf, 80, 0",
    "msf, 0, 9000",
    "msf, 80, 9000",
    "matching, 0, 0",
    "matching, 80, 0",
    "matching, 80, 9000"
  })
  void rejectsAGraphThatLacksVertices(String type, int keptPercent, long declaredVertexCount) {
    long[] sources = LongStream.range(0, 2000).map(index -> 2 * index + 1).toArray();
    JobInput edges =
        JobInput.createEdges(sources, Arrays.stream(sources).map(id -> id + 1).toArray(), null);
    var input =
        new JobInput(
            new InputSchema(edges.schema().columns(), false, false, declaredVertexCount),
            edges.records());
    Algorithm algorithm = new TruncatingAlgorithm(createGraphAlgorithm(type), keptPercent);

    assertThatThrownBy(() -> runJob(algorithm, Map.of(), input))
        .hasMessageContaining("vertices, but the input has between");
  }

  @ParameterizedTest
  @ValueSource(strings = {"msf", "matching"})
  void acceptsAnEmptyResultOfUnusedRows(String type) {
    long[] ids = LongStream.range(0, 2000).map(index -> index * 1_000_003).toArray();
    double[] weights = new double[ids.length];
    long[] otherIds = Arrays.stream(ids).map(id -> id + 1).toArray();
    Algorithm algorithm = createGraphAlgorithm(type);

    JobOutcome selfLoops = runJob(algorithm, Map.of(), JobInput.createEdges(ids, ids, weights));
    JobOutcome excludedRows =
        runJob(algorithm, Map.of("min_weight", "1"), JobInput.createEdges(ids, otherIds, weights));

    assertThat(selfLoops.getResult().getRowCount()).isZero();
    assertThat(excludedRows.getResult().getRowCount()).isZero();
  }

  @Test
  void rejectsCentersThatLackPoints() {
    double[][] points = {new SplittableRandom(1).doubles(2000).toArray()};
    JobInput input = JobInput.createPoints(points, null, false);
    Algorithm algorithm = new TruncatingAlgorithm(new KMeansAlgorithm(), 99);

    assertThatThrownBy(() -> runJob(algorithm, Map.of("k", "3"), input))
        .hasMessageContaining("the sum of point_count is");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 17, 100, 1000, 16_384, 45_000})
  void lowerBoundHoldsForEverySeed(int vertexCount) {
    long[] ids = LongStream.range(0, vertexCount).map(index -> index << 20).toArray();
    JobInput input = JobInput.createEdges(ids, ids, null);

    for (int seed = 0; seed < 100; seed++) {
      long upperBound = LoadedInput.storeWithSketches(input, seed).statistics().maxVertexCount();
      assertThat(DistinctCountSketch.computeLowerBound(upperBound))
          .isBetween(Math.max(1, vertexCount * 4L / 5 - 16), (long) vertexCount);
    }
  }

  private static Algorithm createGraphAlgorithm(String type) {
    return type.equals("msf") ? new MsfAlgorithm() : new MatchingAlgorithm();
  }

  private static JobOutcome runJob(
      Algorithm algorithm, Map<String, String> parameters, JobInput input) {
    JobSpec spec = JobFixtures.createSpec(algorithm.getType(), 1, parameters);
    return InProcessEngine.runWithReplans(
        algorithm, spec, LoadedInput.storeWithSketches(input, spec.seed()), LIMITS, List.of());
  }
}
