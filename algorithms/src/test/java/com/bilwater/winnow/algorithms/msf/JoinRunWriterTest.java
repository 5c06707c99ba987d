package com.bilwater.winnow.algorithms.msf;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.StackMemory;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinRunWriterTest {
  private static final int EDGE_COUNT = 5000;
  private static final int QUANTILE_STEP = 150;

  private record Pair(long lowerId, long higherId) {}

  private final List<List<Pair>> runs = new ArrayList<>();
  private final List<List<Pair>> pages = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "5, 6",
    "-7, 1000",
    "0, 124999999",
    "-1, 4294967294",
    "-1, 4294967295",
    "-9223372036854775808, 9223372036854775807"
  })
  void eachRunHasTheFirstEdgesInTheOrderOfTheirHigherIds(long minId, long maxId) {
    VertexDomain domain = new VertexDomain(minId, maxId, 2 * EDGE_COUNT);
    EdgeBuffer edges = createBuffer(domain);
    List<Pair> pairs = appendRandomEdges(domain, edges);

    new JoinRunWriter(domain, false, 700, this::startRun, () -> {})
        .writeRuns(edges, List.of(100L, 1600L, 1610L, 9000L), QUANTILE_STEP, edges.getFreeMemory());

    assertThat(runs).extracting(List::size).containsExactly(4950, 1500);
    int droppedBitCount = Math.max(0, Integer.SIZE - Long.numberOfLeadingZeros(maxId - minId));
    Comparator<Pair> order =
        Comparator.comparingLong(pair -> (pair.higherId() - minId) >>> droppedBitCount);
    for (List<Pair> run : runs) {
      assertThat(run).isEqualTo(pairs.stream().limit(run.size()).sorted(order).toList());
    }
  }

  @ParameterizedTest
  @CsvSource({"5, 6", "5, 24", "-7, 1000", "0, 4095", "0, 124999999", "-1, 2147483645"})
  void eachTiledRunHasTheFirstEdgesInPagesOfOneStripe(long minId, long maxId) {
    VertexDomain domain = new VertexDomain(minId, maxId, maxId - minId + 1);
    EdgeBuffer edges = createBuffer(domain);
    List<Pair> pairs = appendRandomEdges(domain, edges);
    JoinOrder order = new JoinOrder(domain);

    new JoinRunWriter(domain, true, 700, this::startRun, () -> {})
        .writeRuns(edges, List.of(1600L, 9000L), QUANTILE_STEP, edges.getFreeMemory());

    assertThat(runs).extracting(List::size).containsExactly(4950, 1500);
    Comparator<Pair> comparator =
        Comparator.comparingLong(pair -> order.getPosition(pair.lowerId(), pair.higherId()));
    for (List<Pair> run : runs) {
      assertThat(run).isEqualTo(pairs.stream().limit(run.size()).sorted(comparator).toList());
    }
    assertThat(pages)
        .allMatch(
            page ->
                page.stream().map(pair -> order.getStripe(pair.higherId())).distinct().count()
                    <= 1);
  }

  private static EdgeBuffer createBuffer(VertexDomain domain) {
    long bufferBytes = 2L * EDGE_COUNT * EdgeBuffer.getEdgeBytes(domain);
    return new EdgeBuffer(
        new StackMemory(Arena.ofAuto().allocate(bufferBytes, 64)), domain, 2 * EDGE_COUNT);
  }

  private static List<Pair> appendRandomEdges(VertexDomain domain, EdgeBuffer edges) {
    SplittableRandom random = new SplittableRandom(1);
    List<Pair> pairs = new ArrayList<>();
    EdgeBatch batch = new EdgeBatch(1);
    batch.setSize(1);
    for (int index = 0; index < EDGE_COUNT; index++) {
      long lowerId = random.nextLong(domain.minId(), domain.maxId());
      long higherId = index == 0 ? domain.maxId() : random.nextLong(lowerId, domain.maxId()) + 1;
      pairs.add(new Pair(lowerId, higherId));
      batch.getKeys()[0] = index;
      batch.getLowerIds()[0] = lowerId;
      batch.getHigherIds()[0] = higherId;
      edges.appendEdges(batch, 0);
    }
    return pairs;
  }

  private RecordWriter startRun() {
    List<Pair> run = new ArrayList<>();
    runs.add(run);
    return batch -> {
      for (int row = 0; row < batch.getRowCount(); row++) {
        run.add(new Pair(batch.getLongs(0)[row], batch.getLongs(1)[row]));
      }
      pages.add(List.copyOf(run.subList(run.size() - batch.getRowCount(), run.size())));
    };
  }
}
