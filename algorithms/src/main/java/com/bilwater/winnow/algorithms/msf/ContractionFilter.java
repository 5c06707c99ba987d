package com.bilwater.winnow.algorithms.msf;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;

/**
 * Rejects edges of an unsorted stream that the forest of a {@link Scope.Contraction} cannot have.
 *
 * <p>An edge within a component is rejected. For the others, each label has a bottleneck: the
 * largest key on some path of kept edges to the largest component. An edge whose key exceeds the
 * bottlenecks of both endpoints is the maximum of a cycle. The kept edges do not depend on batch
 * boundaries.
 */
final class ContractionFilter {
  private final LabelTable labels;
  private final int componentCount;

  /** Each key is stored XOR the largest, so that 0 means that a label has no path yet. */
  private final MemorySegment bottlenecks;

  private final int[] candidates = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] lowerLabels = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] higherLabels = new int[EdgeBatch.MAX_CAPACITY];
  private final long[] maxKeys = new long[EdgeBatch.MAX_CAPACITY];

  ContractionFilter(TaskMemory memory, LabelTable labels) {
    Scope.Contraction contraction = labels.getContraction();
    this.labels = labels;
    componentCount = contraction.componentCount();
    bottlenecks = memory.allocateBytes("bottlenecks", (contraction.getMaxLabel() + 1) * Long.BYTES);
    bottlenecks.fill((byte) 0);
    setBottleneck(Scope.Contraction.LARGEST_LABEL, Long.MIN_VALUE);
  }

  static long getRequiredBytes(Scope.Contraction contraction) {
    return (contraction.getMaxLabel() + 1) * Long.BYTES + TaskMemory.ALIGNMENT_BYTES;
  }

  /** Removes the rejected edges from the stream's next batch, keeping the order of the others. */
  void pruneEdges(EdgeBatch edges) {
    labels.findLabels(edges.getLowerIds(), edges.getSize(), lowerLabels);
    labels.findLabels(edges.getHigherIds(), edges.getSize(), higherLabels);
    int count = selectDifferentLabels(edges.getSize());
    loadBottlenecks(count);
    count = selectWithinBottlenecks(edges.getKeys(), count);
    edges.keepEdges(candidates, lowerBottlenecks(edges.getKeys(), count));
  }

  /** Also selects self-loops on vertices that the prefix lacks, since they witness a vertex. */
  private int selectDifferentLabels(int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      int label = lowerLabels[index];
      candidates[selectedCount] = index;
      selectedCount += (-(label ^ higherLabels[index]) | (componentCount - label)) >>> 31;
    }
    return selectedCount;
  }

  private void loadBottlenecks(int count) {
    for (int candidate = 0; candidate < count; candidate++) {
      int index = candidates[candidate];
      maxKeys[candidate] =
          Math.max(getBottleneck(lowerLabels[index]), getBottleneck(higherLabels[index]));
    }
  }

  /** Applies the bottlenecks of earlier batches. */
  private int selectWithinBottlenecks(long[] keys, int count) {
    int selectedCount = 0;
    for (int candidate = 0; candidate < count; candidate++) {
      if (keys[candidates[candidate]] <= maxKeys[candidate]) {
        candidates[selectedCount++] = candidates[candidate];
      }
    }
    return selectedCount;
  }

  private int lowerBottlenecks(long[] keys, int count) {
    int keptCount = 0;
    for (int candidate = 0; candidate < count; candidate++) {
      int index = candidates[candidate];
      long lower = getBottleneck(lowerLabels[index]);
      long higher = getBottleneck(higherLabels[index]);
      if (keys[index] <= Math.max(lower, higher)) {
        candidates[keptCount++] = index;
        setBottleneck(
            lower > higher ? lowerLabels[index] : higherLabels[index],
            Math.max(keys[index], Math.min(lower, higher)));
      }
    }
    return keptCount;
  }

  private long getBottleneck(int label) {
    return bottlenecks.get(JAVA_LONG_UNALIGNED, (long) label * Long.BYTES) ^ Long.MAX_VALUE;
  }

  private void setBottleneck(int label, long key) {
    bottlenecks.set(JAVA_LONG_UNALIGNED, (long) label * Long.BYTES, key ^ Long.MAX_VALUE);
  }
}
