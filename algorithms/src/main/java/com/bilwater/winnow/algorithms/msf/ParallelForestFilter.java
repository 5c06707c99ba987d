package com.bilwater.winnow.algorithms.msf;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.ParallelEdgeSink;
import com.bilwater.winnow.algorithms.graph.ParallelMerge;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Kruskal's algorithm on several threads, by deterministic reservations (Blelloch, Fineman,
 * Gibbons, Shun 2012).
 *
 * <p>Each edge of a wave reserves the roots of both endpoints, and the first in the edge order
 * wins. A winner is the lightest edge that leaves a component, so it is in the forest, and all
 * winners are linked in parallel. One thread then joins the other edges in order. They are few
 * while a wave touches a small part of the components. The output equals that of a {@link
 * SpanningForestFilter}.
 */
final class ParallelForestFilter implements ParallelEdgeSink {
  private final List<SpanningForestFilter> filters = new ArrayList<>();

  private final @Nullable Block[] blocks;
  private final long excludedKey;
  private final Consumer<EdgeBatch> output;

  /** The roots of a block's edges at the start of its wave, and the edges that won neither. */
  private static final class Block {
    final int[] lowerRoots = new int[EdgeBatch.MAX_CAPACITY];
    final int[] higherRoots = new int[EdgeBatch.MAX_CAPACITY];
    final int[] deferredIndexes = new int[EdgeBatch.MAX_CAPACITY];
    int deferredCount;
  }

  /**
   * Creates a filter for edges on the slots of {@code vertices}, which are labels if any are given.
   */
  ParallelForestFilter(
      MsfTask task,
      VertexTable vertices,
      @Nullable LabelTable labels,
      int threadCount,
      Consumer<EdgeBatch> output) {
    UnionFind components = new UnionFind(vertices);
    for (int thread = 0; thread < threadCount; thread++) {
      filters.add(
          new SpanningForestFilter(
              task, components.createView(), labels == null ? null : labels.createView(), output));
    }
    blocks = new Block[ParallelMerge.getMaxBlockCount(threadCount)];
    excludedKey = task.excludedKey();
    this.output = output;
  }

  /** Returns one view of the components per thread. */
  List<UnionFind> getComponents() {
    return filters.stream().map(SpanningForestFilter::getComponents).toList();
  }

  /**
   * Joins edges in no particular order. Threads may call this at once, but only before the first
   * wave.
   */
  void joinEdges(int thread, EdgeBatch edges) {
    filters.get(thread).joinEdges(edges);
  }

  /** Searches for roots change only the values of children, and links only those of roots. */
  @Override
  public void pruneReadEdges(int thread, EdgeBatch edges) {
    filters.get(thread).pruneEdges(edges);
  }

  @Override
  public void prepareBlock(int thread, int block, EdgeBatch edges) {
    if (blocks[block] == null) {
      blocks[block] = new Block();
    }
    Block state = requireNonNull(blocks[block]);
    filters.get(thread).keepCandidates(edges, state.lowerRoots, state.higherRoots);
    int count = countIncludedEdges(edges);
    ConcurrentLinker linker = filters.get(thread).getLinker();
    linker.reserveRoots(state.lowerRoots, count, getFirstRank(block));
    linker.reserveRoots(state.higherRoots, count, getFirstRank(block));
  }

  private static int getFirstRank(int block) {
    return block * EdgeBatch.MAX_CAPACITY;
  }

  private int countIncludedEdges(EdgeBatch edges) {
    int count = edges.getSize();
    while (count > 0 && edges.getKeys()[count - 1] == excludedKey) {
      count--;
    }
    return count;
  }

  @Override
  public void commitBlock(int thread, int block, EdgeBatch edges) {
    Block state = requireNonNull(blocks[block]);
    state.deferredCount =
        filters
            .get(thread)
            .getLinker()
            .linkReservedRoots(
                state.lowerRoots,
                state.higherRoots,
                edges.getSize(),
                getFirstRank(block),
                state.deferredIndexes);
  }

  @Override
  public void finishBlock(int block, EdgeBatch edges) {
    Block state = requireNonNull(blocks[block]);
    int rejectedCount = 0;
    for (int deferred = 0; deferred < state.deferredCount; deferred++) {
      int index = state.deferredIndexes[deferred];
      if (!filters
          .getFirst()
          .joinEdge(edges.getKeys()[index], state.lowerRoots[index], state.higherRoots[index])) {
        state.deferredIndexes[rejectedCount++] = index;
      }
    }
    edges.removeEdges(state.deferredIndexes, rejectedCount);
  }

  @Override
  public void writeEdges(EdgeBatch edges) {
    output.accept(edges);
  }
}
