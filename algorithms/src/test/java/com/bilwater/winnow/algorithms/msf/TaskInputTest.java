package com.bilwater.winnow.algorithms.msf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StageOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskInputTest {
  private static final int RUN_COUNT = 480;
  private static final int STEP = 65_536;
  private static final int QUANTILE_COUNT = 21;
  private static final int RANGE_COUNT = 16;

  /** In every run, an edge's key or lower id is about its index. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rangesOfRunsWithEqualQuantilesShrinkBelowOneStep(boolean equalWeights) {
    SplittableRandom random = new SplittableRandom(1);
    List<Run> runs = new ArrayList<>();
    List<byte[]> summaries = new ArrayList<>();
    for (int task = 0; task < RUN_COUNT; task++) {
      List<Edge> quantiles =
          LongStream.range(0, QUANTILE_COUNT)
              .map(index -> index * STEP + random.nextInt(1000))
              .mapToObj(index -> equalWeights ? new Edge(1, index, 0) : new Edge(index, 0, 0))
              .toList();
      runs.add(new Run(1, task, OutputKind.SHUFFLE_RECORDS, 0, QUANTILE_COUNT * STEP, 0, task));
      summaries.add(
          RecordCodec.encode(
              SortedRuns.Summary.class,
              new SortedRuns.Summary(Edge.MAX, STEP, quantiles, List.of())));
    }
    SortedRuns prefix =
        SortedRuns.decodeOutput(new StageOutput(runs, summaries))
            .selectPrefix(12L * STEP * RUN_COUNT);

    long vertexCount = 4L * STEP * RUN_COUNT;
    RangeModel model =
        new RangeModel(
            12.0 * STEP * RUN_COUNT,
            new VertexDomain(1, vertexCount, vertexCount),
            RUN_COUNT,
            false,
            false);

    long[] expectedCounts = model.estimateStarts(RANGE_COUNT);

    List<TaskInput> ranges = TaskInput.splitRanges(prefix, expectedCounts);

    List<Long> ends =
        ranges.stream()
            .map(range -> equalWeights ? range.end().lowerId() : range.end().key())
            .toList();
    assertThat(ends).hasSize(RANGE_COUNT).isSorted();
    assertThat(ranges.getLast().end()).isEqualTo(prefix.getEnd());
    assertThat(ends.getLast()).isCloseTo(12L * STEP, within(STEP / 32L));
    for (int range = 0; range < RANGE_COUNT - 1; range++) {
      assertThat(ends.get(range)).isCloseTo(expectedCounts[range] / RUN_COUNT, within(STEP / 32L));
    }
    assertThat(ends.getLast() - ends.get(RANGE_COUNT - 2)).isBetween(STEP / 8L, STEP / 3L);
  }
}
