package com.bilwater.winnow.algorithms.msf;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.algorithms.graph.WeightKeys;
import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StackMemory;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.core.round.TaskSplits;
import java.lang.foreign.Arena;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a last merge on sparse ids that are generated as it reads them, and checks each edge as it
 * is written. Only the task's own memory limits the size, which {@code -Dforest.vertexCount} sets.
 *
 * <p>Each vertex but the first has a random lower parent. Of every five edges in weight order, four
 * are such tree edges, in a random order, and the fifth repeats a lighter one or closes a triangle
 * with two. Random edges follow the last tree edge. So the forest is exactly the tree.
 */
class GeneratedMergeTest {
  private static final long VERTEX_COUNT = Long.getLong("forest.vertexCount", 200_000);
  private static final long TREE_EDGE_COUNT = VERTEX_COUNT - 1;
  private static final long EDGE_COUNT = VERTEX_COUNT * 3 / 2;
  private static final int RUN_COUNT = 4;

  /** A prime above every vertex count, so that multiplying by it permutes the tree edges. */
  private static final long MULTIPLIER = 2_654_435_761L;

  private static final long INVERSE =
      BigInteger.valueOf(MULTIPLIER)
          .modInverse(BigInteger.valueOf(TREE_EDGE_COUNT))
          .longValueExact();

  private long writtenCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void writesExactlyTheTreeEdges(int threadCount) {
    VertexDomain domain =
        new VertexDomain(Long.MIN_VALUE, Long.MAX_VALUE, (long) (1.06 * VERTEX_COUNT));
    VertexGroups groups = new VertexGroups(domain, 0, 1);
    long taskBytes = 56L << 30;
    Operation.Merge merge =
        new OperationSizer(
                domain,
                taskBytes,
                Long.MAX_VALUE / 2,
                JobFixtures.createMulticoreLimits(1, threadCount, taskBytes, 1))
            .sizeMerge(RUN_COUNT, EDGE_COUNT);
    MsfTask task =
        new MsfTask(
            new Scope.WholeGraph(),
            null,
            merge,
            new TaskSplits(RUN_COUNT, List.of()),
            groups,
            0,
            Edge.MIN,
            Edge.MAX,
            true,
            WeightRange.parseParameters(Map.of()),
            WeightKeys.encodeWeight((double) EDGE_COUNT),
            OutputKind.ROUND_RECORDS,
            1,
            4096,
            true,
            false,
            false);

    try (Arena arena = Arena.ofShared()) {
      TaskMemory memory =
          new StackMemory(arena.allocate(merge.getMemoryBytes(groups), TaskMemory.ALIGNMENT_BYTES));
      byte[] summary =
          new MsfAlgorithm()
              .runTask(
                  RecordCodec.encode(ForestJobTask.class, task),
                  new GeneratingContext(memory, threadCount));

      assertThat(merge.threadCount()).isEqualTo(threadCount);
      assertThat(writtenCount).isEqualTo(TREE_EDGE_COUNT);
      assertThat(RecordCodec.decode(MsfTask.Summary.class, summary).vertexCount())
          .isEqualTo(VERTEX_COUNT);
    }
  }

  private static long getChild(long treeIndex) {
    return 1 + treeIndex * MULTIPLIER % TREE_EDGE_COUNT;
  }

  private static long getTreeIndex(long child) {
    return (child - 1) * INVERSE % TREE_EDGE_COUNT;
  }

  private static long getParent(long child) {
    return drawBelow(child, 1, child);
  }

  private static long drawBelow(long value, long purpose, long bound) {
    return Math.unsignedMultiplyHigh(Hashing.hashLong(purpose, value), bound);
  }

  private static void generateEdge(long position, RecordBatch batch, int row) {
    long treeIndex = position - position / 5;
    long first;
    long second;
    if (treeIndex >= TREE_EDGE_COUNT) {
      first = drawBelow(position, 2, VERTEX_COUNT);
      second = (first + 1 + drawBelow(position, 3, TREE_EDGE_COUNT)) % VERTEX_COUNT;
    } else if (position % 5 < 4) {
      first = getChild(treeIndex);
      second = getParent(first);
    } else {
      first = getChild(drawBelow(position, 4, treeIndex));
      second = getParent(first);
      second = second > 0 && getTreeIndex(second) < treeIndex ? getParent(second) : second;
    }
    batch.getLongs(0)[row] = Math.min(Hashing.mixBits(first), Hashing.mixBits(second));
    batch.getLongs(1)[row] = Math.max(Hashing.mixBits(first), Hashing.mixBits(second));
    batch.getDoubles(2)[row] = (double) position;
  }

  private void checkEdges(RecordBatch edges) {
    for (int row = 0; row < edges.getRowCount(); row++, writtenCount++) {
      long first = Hashing.mixBits(getChild(writtenCount));
      long second = Hashing.mixBits(getParent(getChild(writtenCount)));
      long position = writtenCount + writtenCount / 4;
      if (edges.getLongs(0)[row] != Math.min(first, second)
          || edges.getLongs(1)[row] != Math.max(first, second)
          || edges.getDoubles(2)[row] != (double) position) {
        throw new AssertionError("Row " + writtenCount + " of the forest is not its tree edge");
      }
    }
  }

  /** Reads every {@link #RUN_COUNT}th edge. */
  private static final class GeneratedRun implements RecordReader {
    private long position;
    private long batchOffset;

    GeneratedRun(int runIndex) {
      position = runIndex;
    }

    @Override
    public boolean readBatch(RecordBatch batch) {
      batchOffset = position / RUN_COUNT;
      int rowCount = 0;
      for (; rowCount < batch.getCapacity() && position < EDGE_COUNT; position += RUN_COUNT) {
        generateEdge(position, batch, rowCount++);
      }
      batch.setRowCount(rowCount);
      return rowCount > 0;
    }

    @Override
    public long getBatchOffset() {
      return batchOffset;
    }

    @Override
    public void close() {
      // The edges are not stored.
    }
  }

  private final class GeneratingContext implements TaskContext {
    private final TaskMemory memory;
    private final int threadCount;

    GeneratingContext(TaskMemory memory, int threadCount) {
      this.memory = memory;
      this.threadCount = threadCount;
    }

    @Override
    public TaskMemory getMemory() {
      return memory;
    }

    @Override
    public TaskContext withMemory(TaskMemory otherMemory) {
      return new GeneratingContext(otherMemory, threadCount);
    }

    @Override
    public List<Run> getInputs() {
      return IntStream.range(0, RUN_COUNT)
          .mapToObj(
              index ->
                  new Run(
                      1,
                      index,
                      OutputKind.ROUND_RECORDS,
                      0,
                      Math.ceilDiv(EDGE_COUNT - index, RUN_COUNT),
                      0,
                      0))
          .toList();
    }

    @Override
    public RecordReader openInputs(
        int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords) {
      assertThat(toIndex).isEqualTo(fromIndex + 1);
      return new GeneratedRun(fromIndex);
    }

    @Override
    public List<Run> getBroadcast() {
      return List.of();
    }

    @Override
    public RecordReader openBroadcast(int fromIndex, int toIndex, int bufferBytes) {
      throw new AssertionError("A merge of the whole graph has no broadcast");
    }

    @Override
    public RecordWriter startRun(OutputKind kind, int partition) {
      return GeneratedMergeTest.this::checkEdges;
    }

    @Override
    public int getThreadCount() {
      return threadCount;
    }

    @Override
    public void runInParallel(int count, IntConsumer body) {
      IntStream.range(0, count).parallel().forEach(body);
    }

    @Override
    public void checkCancellation() {
      // The test never cancels its task.
    }
  }
}
