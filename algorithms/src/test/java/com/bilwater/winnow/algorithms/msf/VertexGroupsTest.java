package com.bilwater.winnow.algorithms.msf;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.graph.VertexDomain;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VertexGroupsTest {
  @ParameterizedTest
  @ValueSource(longs = {4095, Long.MAX_VALUE})
  void enclosingPartitionEqualsThePartitionOfFewerGroups(long maxId) {
    int edgeCount = 64 * 64;
    long[] sources = LongStream.range(0, edgeCount).map(edge -> edge / 64).toArray();
    long[] targets = LongStream.range(0, edgeCount).map(edge -> edge % 64).toArray();
    int[] finerPartitions = new int[edgeCount];
    int[] partitions = new int[edgeCount];
    for (int finerCount = 1; finerCount <= VertexGroups.MAX_GROUP_COUNT; finerCount *= 2) {
      VertexGroups finer = new VertexGroups(new VertexDomain(0, maxId, 4096), 1, finerCount);
      finer.computePartitions(sources, targets, edgeCount, finerPartitions);
      for (int count = 1; count <= finerCount; count *= 2) {
        VertexGroups groups = finer.withGroupCount(count);
        groups.computePartitions(sources, targets, edgeCount, partitions);

        assertThat(Arrays.stream(finerPartitions).map(groups::getEnclosingPartition).toArray())
            .isEqualTo(partitions);
      }
    }
  }
}
