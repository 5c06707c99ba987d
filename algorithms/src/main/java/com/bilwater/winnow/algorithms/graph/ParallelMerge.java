package com.bilwater.winnow.algorithms.graph;

import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.ThreadStates;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BlockMerge} on several threads. They decode the runs, and prune and sort a wave of
 * blocks, while one of them writes the previous wave. A wave takes two barriers.
 */
public final class ParallelMerge {
  /** Two waves take 1.5 MiB of heap per thread. */
  private static final int BLOCKS_PER_THREAD = 8;

  private static final int MIN_SLOT_EDGES = 1024;

  private final BlockMerge merge;
  private final ThreadStates<MergeThread> threads;
  private final int runCount;
  private final List<BlockMerge.Ranges> ranges = new ArrayList<>();
  private final List<EdgeBatch> blocks = new ArrayList<>();

  private record MergeThread(
      int index, EdgeBuffer window, BlockMerge.RunSource source, BatchSorter sorter) {}

  /** Creates the reader of one thread. */
  interface ReaderFactory {
    /** The source returns up to {@code maxEdges} edges at a time. */
    BlockMerge.RunSource createReader(int thread, int maxEdges);
  }

  /** Allocates {@link #getRequiredBytes}, for at most {@link EdgeBatch#MAX_CAPACITY} runs. */
  ParallelMerge(
      TaskContext context,
      VertexDomain domain,
      int runCount,
      int threadCount,
      ReaderFactory readerFactory) {
    int slotEdges = getSlotEdges(runCount, threadCount);
    EdgeBuffer window =
        new EdgeBuffer(context.getMemory(), domain, getWindowCapacity(runCount, threadCount));
    merge = new BlockMerge(window, runCount, slotEdges);
    threads =
        new ThreadStates<>(
            context,
            IntStream.range(0, threadCount)
                .mapToObj(
                    index ->
                        new MergeThread(
                            index,
                            window.createView(),
                            readerFactory.createReader(index, BlockMerge.getReadEdges(slotEdges)),
                            new BatchSorter(EdgeBatch.MAX_CAPACITY)))
                .toList());
    this.runCount = runCount;
  }

  /** Merges sorted {@code buffers} into {@code sink}, with one thread for each. */
  public static void mergeBuffers(
      TaskContext context, VertexDomain domain, List<EdgeBuffer> buffers, ParallelEdgeSink sink) {
    long[] positions = new long[buffers.size()];
    ReaderFactory readerFactory =
        (_, capacity) -> {
          EdgeBatch edges = new EdgeBatch(capacity);
          return run -> {
            EdgeBuffer buffer = buffers.get(run);
            buffer.readEdges(
                positions[run], (int) Math.min(capacity, buffer.getSize() - positions[run]), edges);
            positions[run] += edges.getSize();
            return edges.getSize() == 0 ? null : edges;
          };
        };
    new ParallelMerge(context, domain, buffers.size(), buffers.size(), readerFactory)
        .mergeEdges(sink);
  }

  /** Returns the most blocks of a wave. */
  public static int getMaxBlockCount(int threadCount) {
    return BLOCKS_PER_THREAD * threadCount;
  }

  private static long getWaveEdges(int threadCount) {
    return (long) getMaxBlockCount(threadCount) * EdgeBatch.MAX_CAPACITY;
  }

  /** A filled slot has a wave's share of its run, and room for one more read. */
  private static int getSlotEdges(int runCount, int threadCount) {
    long share = getWaveEdges(threadCount) / runCount;
    return (int) Math.max(MIN_SLOT_EDGES, share + Math.min(share, EdgeBatch.MAX_CAPACITY));
  }

  /** Returns the bytes that a merge of {@code runCount} or fewer runs allocates. */
  public static long getRequiredBytes(VertexDomain domain, int runCount, int threadCount) {
    return getWindowCapacity(runCount, threadCount) * EdgeBuffer.getEdgeBytes(domain);
  }

  private static long getWindowCapacity(int runCount, int threadCount) {
    return Math.max((long) runCount * MIN_SLOT_EDGES, 2 * getWaveEdges(threadCount));
  }

  /** Returns the most edges that the window, two waves and the threads' readers hold. */
  public static long getBufferedRecords(int runCount, int threadCount) {
    return getWindowCapacity(runCount, threadCount)
        + 2 * getWaveEdges(threadCount)
        + (long) threadCount * EdgeBatch.MAX_CAPACITY;
  }

  /** Passes all edges to {@code sink}, duplicates included. */
  void mergeEdges(ParallelEdgeSink sink) {
    List<EdgeBatch> wave = List.of();
    int waveNumber = 0;
    do {
      commitWaveAndFillSlots(wave, sink);
      while (!merge.areSlotsFull()) {
        commitWaveAndFillSlots(List.of(), sink);
      }
      for (int block = 0; block < wave.size(); block++) {
        sink.finishBlock(block, wave.get(block));
      }
      List<EdgeBatch> finishedWave = wave;
      wave = cutWave(waveNumber++ % 2);
      writeAndPrepareWaves(finishedWave, wave, sink);
    } while (!wave.isEmpty());
  }

  private void commitWaveAndFillSlots(List<EdgeBatch> wave, ParallelEdgeSink sink) {
    threads.forEachItem(
        runCount + wave.size(),
        (thread, item) -> {
          if (item < runCount) {
            merge.fillSlot(item, thread.window(), run -> readKeptEdges(thread, run, sink));
          } else {
            sink.commitBlock(thread.index(), item - runCount, wave.get(item - runCount));
          }
        });
  }

  /** Returns those of the next edges of {@code run} that {@code sink} keeps, or null at its end. */
  private @Nullable EdgeBatch readKeptEdges(MergeThread thread, int run, ParallelEdgeSink sink) {
    EdgeBatch edges = thread.source().readEdges(run);
    if (edges != null) {
      sink.pruneReadEdges(thread.index(), edges);
    }
    return edges;
  }

  /** Cuts the next blocks, and returns their batches: those whose indexes have {@code parity}. */
  private List<EdgeBatch> cutWave(int parity) {
    List<EdgeBatch> wave = new ArrayList<>();
    while (wave.size() < getMaxBlockCount(threads.states().size()) && merge.canCutBlock()) {
      if (ranges.size() == wave.size()) {
        ranges.add(new BlockMerge.Ranges(runCount));
        blocks.add(new EdgeBatch(EdgeBatch.MAX_CAPACITY));
        blocks.add(new EdgeBatch(EdgeBatch.MAX_CAPACITY));
      }
      if (!merge.cutBlock(ranges.get(wave.size()))) {
        break;
      }
      wave.add(blocks.get(2 * wave.size() + parity));
    }
    return wave;
  }

  private void writeAndPrepareWaves(
      List<EdgeBatch> finishedWave, List<EdgeBatch> wave, ParallelEdgeSink sink) {
    threads.forEachItem(
        1 + wave.size(),
        (thread, item) -> {
          if (item == 0) {
            finishedWave.forEach(sink::writeEdges);
          } else {
            prepareBlock(thread, item - 1, wave.get(item - 1), sink);
          }
        });
  }

  private void prepareBlock(MergeThread thread, int block, EdgeBatch edges, ParallelEdgeSink sink) {
    BlockMerge.Ranges blockRanges = ranges.get(block);
    edges.setSize(0);
    for (int run = 0; run < runCount; run++) {
      thread.window().copyEdges(blockRanges.positions()[run], blockRanges.counts()[run], edges);
    }
    sink.pruneEdges(thread.index(), edges);
    thread.sorter().sortBatch(edges);
    sink.prepareBlock(thread.index(), block, edges);
  }
}
