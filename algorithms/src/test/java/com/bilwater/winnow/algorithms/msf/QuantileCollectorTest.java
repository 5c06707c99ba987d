package com.bilwater.winnow.algorithms.msf;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QuantileCollectorTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 8, 1000})
  void reportsRoundedPositionsForAnyBatchSize(int batchSize) {
    QuantileCollector collector = new QuantileCollector(new VertexDomain(0, 0xfffff, 1 << 20));
    EdgeBatch edges = new EdgeBatch(batchSize);
    edges.setSize(batchSize);
    Arrays.fill(edges.getHigherIds(), 0xabcde);
    for (int start = 0; start < 1000; start += batchSize) {
      long firstKey = start;
      Arrays.setAll(edges.getKeys(), index -> firstKey + index);
      collector.addEdges(edges);
    }

    List<Edge> expected =
        LongStream.range(0, 32).mapToObj(index -> new Edge(32 * index, 0, 0xab000)).toList();
    assertThat(collector.createSummary(new Edge(1000, 1, 0x12345), List.of()))
        .isEqualTo(new SortedRuns.Summary(new Edge(1000, 1, 0x12000), 32, expected, List.of()));
  }

  @ParameterizedTest
  @CsvSource({"1000, 32", "1048576, 32", "2097152, 64", "20000001, 128"})
  void reportsMoreQuantilesOfALongerRun(int edgeCount, int expectedCount) {
    QuantileCollector collector = new QuantileCollector(new VertexDomain(0, 0xfffff, 1 << 20));
    EdgeBatch edges = new EdgeBatch(EdgeBatch.MAX_CAPACITY);

    collector.expectEdges(edgeCount);
    for (int start = 0; start < edgeCount; start += edges.getSize()) {
      edges.setSize(Math.min(edges.getCapacity(), edgeCount - start));
      collector.addEdges(edges);
    }

    assertThat(collector.createSummary(Edge.MAX, List.of()).quantiles()).hasSize(expectedCount);
    assertThat(QuantileCollector.getMaxCount(edgeCount)).isEqualTo(expectedCount);
  }
}
