package com.bilwater.winnow.algorithms.graph;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StackMemory;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Run r has the keys r, r + {@link #RUN_COUNT} and so on. */
class ParallelMergeTest implements ParallelEdgeSink {
  private static final int RUN_COUNT = 80;
  private static final int THREAD_COUNT = 2;
  private static final int RUN_EDGES = 50_000;
  private static final long FIRST_KEPT_KEY = 40_000L * RUN_COUNT;
  private static final int KEPT_KEY_STEP = 7;
  private static final VertexDomain DOMAIN = new VertexDomain(0, 1, 2);

  private final int[] readCounts = new int[RUN_COUNT];
  private final List<Long> writtenKeys = new ArrayList<>();
  private int maxLead;

  @Test
  void readsThePrunedStartsOfAllRunsInTurnsBeforeTheFirstBlock() {
    TaskMemory memory =
        new StackMemory(
            Arena.ofAuto()
                .allocate(ParallelMerge.getRequiredBytes(DOMAIN, RUN_COUNT, THREAD_COUNT), 64));

    new ParallelMerge(
            new SerialContext(memory),
            DOMAIN,
            RUN_COUNT,
            THREAD_COUNT,
            (_, maxEdges) -> run -> readEdges(run, maxEdges))
        .mergeEdges(this);

    assertThat(writtenKeys)
        .isEqualTo(
            LongStream.range(FIRST_KEPT_KEY, (long) RUN_COUNT * RUN_EDGES)
                .filter(key -> key % KEPT_KEY_STEP == 0)
                .boxed()
                .toList());
    assertThat(maxLead).isLessThanOrEqualTo(RUN_EDGES / 2);
  }

  private @Nullable EdgeBatch readEdges(int run, int maxEdges) {
    EdgeBatch edges = new EdgeBatch(maxEdges);
    edges.setSize(Math.min(Math.min(maxEdges, 512), RUN_EDGES - readCounts[run]));
    for (int index = 0; index < edges.getSize(); index++) {
      edges.getKeys()[index] = (long) readCounts[run]++ * RUN_COUNT + run;
    }
    maxLead = Math.max(maxLead, readCounts[0] - readCounts[RUN_COUNT - 1]);
    return edges.getSize() == 0 ? null : edges;
  }

  @Override
  public void pruneReadEdges(int thread, EdgeBatch edges) {
    long[] keys = edges.getKeys();
    int[] indexes =
        IntStream.range(0, edges.getSize())
            .filter(index -> keys[index] >= FIRST_KEPT_KEY && keys[index] % KEPT_KEY_STEP == 0)
            .toArray();
    edges.keepEdges(indexes, indexes.length);
  }

  @Override
  public void prepareBlock(int thread, int block, EdgeBatch edges) {
    assertThat(IntStream.of(readCounts)).allMatch(count -> count >= FIRST_KEPT_KEY / RUN_COUNT);
  }

  @Override
  public void writeEdges(EdgeBatch edges) {
    LongStream.of(edges.getKeys()).limit(edges.getSize()).forEach(writtenKeys::add);
  }

  /** Has only memory, and runs parallel loops on the calling thread. */
  private record SerialContext(TaskMemory memory) implements TaskContext {
    @Override
    public TaskMemory getMemory() {
      return memory;
    }

    @Override
    public TaskContext withMemory(TaskMemory otherMemory) {
      return new SerialContext(otherMemory);
    }

    @Override
    public List<Run> getInputs() {
      return List.of();
    }

    @Override
    public RecordReader openInputs(
        int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords) {
      throw new AssertionError("The merge reads only from its RunSource");
    }

    @Override
    public List<Run> getBroadcast() {
      return List.of();
    }

    @Override
    public RecordReader openBroadcast(int fromIndex, int toIndex, int bufferBytes) {
      throw new AssertionError("The merge reads only from its RunSource");
    }

    @Override
    public RecordWriter startRun(OutputKind kind, int partition) {
      throw new AssertionError("The merge writes only to its sink");
    }

    @Override
    public int getThreadCount() {
      return 1;
    }

    @Override
    public void runInParallel(int count, IntConsumer body) {
      IntStream.range(0, count).forEach(body);
    }

    @Override
    public void checkCancellation() {
      // The test never cancels the merge.
    }
  }
}
