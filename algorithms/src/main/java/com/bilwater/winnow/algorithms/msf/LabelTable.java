package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;

/**
 * Maps vertex ids to the labels of a {@link Scope.Contraction}. The threads of a task share one
 * table through {@linkplain #createView views}, and a label never changes. A vertex that the prefix
 * lacks gets the next label, under a lock, when it is first looked up, so no output may depend on
 * the value of such a label.
 */
final class LabelTable {
  private static final int READER_BYTES = TaskContext.MIN_READ_BUFFER_BYTES;

  private final int[] slots = new int[EdgeBatch.MAX_CAPACITY];
  private final Scope.Contraction contraction;
  private final VertexValues vertices;
  private final AddedLabels addedLabels;

  /** The number of labels that all views have added, and the lock for adding one. */
  private static final class AddedLabels {
    int count;
  }

  private LabelTable(
      Scope.Contraction contraction, VertexValues vertices, AddedLabels addedLabels) {
    this.contraction = contraction;
    this.vertices = vertices;
    this.addedLabels = addedLabels;
  }

  private static VertexValues createVertices(TaskMemory memory, Scope.Contraction contraction) {
    VertexDomain domain = contraction.domain();
    if (RankedVertexTable.suitsContraction(contraction)) {
      return new RankedVertexTable(memory, contraction);
    }
    if (contraction.packed()) {
      return new PackedVertexTable(memory, domain);
    }
    return domain.isDense() && contraction.getMaxLabel() <= NarrowVertexTable.MAX_VALUE
        ? new NarrowVertexTable(memory, domain)
        : new VertexTable(memory, domain);
  }

  static long getRequiredBytes(Scope.Contraction contraction) {
    if (RankedVertexTable.suitsContraction(contraction)) {
      return READER_BYTES + RankedVertexTable.getRequiredBytes(contraction);
    }
    return READER_BYTES
        + (contraction.packed()
            ? PackedVertexTable.getRequiredBytes(contraction.domain())
            : VertexTable.getRequiredBytes(contraction.domain()));
  }

  /** Reads the labels from the round's broadcast. */
  static LabelTable readBroadcast(TaskContext context, Scope.Contraction contraction) {
    TaskMemory memory = context.getMemory();
    VertexValues vertices = createVertices(memory, contraction);
    long allocatedBytes = memory.getAllocatedBytes();
    try (RecordReader source =
        context.openBroadcast(0, context.getBroadcast().size(), READER_BYTES)) {
      LabelReader reader = new LabelReader(source, contraction.domain());
      if (vertices instanceof RankedVertexTable ranked) {
        reader.readGroups(ranked::addGroup);
      } else {
        reader.readLabels(vertices);
      }
    }
    memory.releaseTo(allocatedBytes);
    return new LabelTable(contraction, vertices, new AddedLabels());
  }

  /** Returns a view of this table for one of several threads. */
  LabelTable createView() {
    return new LabelTable(contraction, vertices.createView(), addedLabels);
  }

  Scope.Contraction getContraction() {
    return contraction;
  }

  /**
   * Returns the table of a contraction that {@link RankedVertexTable#suitsContraction suits} it.
   */
  RankedVertexTable getRankedTable() {
    return (RankedVertexTable) vertices;
  }

  /** Returns the number of vertices that are in the prefix or were looked up in any view. */
  long getVertexCount() {
    return contraction.vertexCount() + addedLabels.count;
  }

  /** Removes the edges within the largest component, if that is cheaper than finding labels. */
  void removeInnerEdges(EdgeBatch edges) {
    if (vertices instanceof RankedVertexTable ranked) {
      ranked.removeInnerEdges(edges, slots);
    }
  }

  /** Finds the labels of {@code count} ids. */
  void findLabels(long[] ids, int count, int[] labels) {
    vertices.findValues(ids, count, slots, labels);
    if (hasZero(labels, count)) {
      synchronized (addedLabels) {
        addLabels(findZero(labels, 0, count), count, labels);
      }
    }
  }

  private void addLabels(int firstIndex, int count, int[] labels) {
    for (int index = firstIndex; index < count; index = findZero(labels, index + 1, count)) {
      if (vertices.getValue(slots[index]) == 0) {
        vertices.setValue(slots[index], addLabel());
      }
      labels[index] = vertices.getValue(slots[index]);
    }
  }

  private int addLabel() {
    if (getVertexCount() >= contraction.domain().maxVertexCount()) {
      throw new IllegalStateException(
          "Label table is full: the task has more than its planned %d vertices; submit the job with another --seed"
              .formatted(contraction.domain().maxVertexCount()));
    }
    return contraction.componentCount() + ++addedLabels.count;
  }

  /** Unlike {@link #findZero}, this loop is vectorized. */
  private static boolean hasZero(int[] labels, int count) {
    int union = 0;
    for (int index = 0; index < count; index++) {
      union |= (labels[index] - 1) & ~labels[index];
    }
    return union < 0;
  }

  private static int findZero(int[] labels, int start, int count) {
    int index = start;
    while (index < count && labels[index] != 0) {
      index++;
    }
    return index;
  }
}
