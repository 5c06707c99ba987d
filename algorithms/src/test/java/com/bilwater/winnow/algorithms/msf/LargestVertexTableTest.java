package com.bilwater.winnow.algorithms.msf;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SPARSE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses a few slots of a table of 40 GB, which is a sparse file. A third of them exceed 2^31. */
class LargestVertexTableTest {
  private static final int VERTEX_COUNT = 96;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinsSlotsOnBothSidesOfTheSignBit(boolean ordered, @TempDir Path directory)
      throws IOException {
    VertexDomain domain =
        new VertexDomain(Long.MIN_VALUE, Long.MAX_VALUE, VertexTable.MAX_SPARSE_VERTEX_COUNT);
    SplittableRandom random = new SplittableRandom(7);
    long[] ids = random.longs(VERTEX_COUNT).toArray();
    try (Arena arena = Arena.ofConfined();
        FileChannel file =
            FileChannel.open(directory.resolve("table"), CREATE_NEW, SPARSE, READ, WRITE)) {
      VertexTable table =
          new VertexTable(
              file.map(
                  FileChannel.MapMode.READ_WRITE, 0, VertexTable.getRequiredBytes(domain), arena),
              domain);
      UnionFind sets = new UnionFind(table);
      SpanningForestFilter filter = new SpanningForestFilter(domain, Long.MAX_VALUE, sets);
      int[] expectedLabels = IntStream.range(0, VERTEX_COUNT).toArray();
      EdgeBatch edges = new EdgeBatch(8);
      for (int batch = 0; batch < 10; batch++) {
        for (int row = 0; row < 8; row++) {
          int first = random.nextInt(VERTEX_COUNT);
          int second = random.nextInt(VERTEX_COUNT);
          edges.getLowerIds()[row] = ids[first];
          edges.getHigherIds()[row] = ids[second];
          replaceLabel(expectedLabels, expectedLabels[first], expectedLabels[second]);
        }
        edges.setSize(8);
        if (ordered) {
          filter.acceptEdges(edges);
        } else {
          filter.joinEdges(edges);
        }
      }

      int[] slots = new int[VERTEX_COUNT];
      table.findSlots(ids, VERTEX_COUNT, slots);
      long[] storedIds = new long[VERTEX_COUNT];
      table.getSparseIds(slots, VERTEX_COUNT, storedIds);
      assertThat(storedIds).isEqualTo(ids);
      assertThat(Arrays.stream(slots).filter(slot -> slot < 0).count()).isGreaterThan(10);
      for (int first = 0; first < VERTEX_COUNT; first++) {
        for (int second = 0; second < first; second++) {
          assertThat(sets.findRoot(slots[first]) == sets.findRoot(slots[second]))
              .isEqualTo(expectedLabels[first] == expectedLabels[second]);
        }
      }
    }
  }

  private static void replaceLabel(int[] labels, int oldLabel, int newLabel) {
    Arrays.setAll(labels, index -> labels[index] == oldLabel ? newLabel : labels[index]);
  }
}
