package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongUnaryOperator;

/**
 * Checks that a table has each vertex of the input once, with the lowest vertex of its component,
 * in ascending order. String ids other than IPv4 addresses have no order here, so any one vertex
 * may name a component.
 *
 * <p>If the endpoints of every edge have the same label, each label covers whole components. A
 * spanning forest gives the number of components, and if there are as many labels, each covers
 * exactly one. For m input rows and n vertices: one pass, O(m + n) expected time and O(n) memory.
 */
final class ComponentChecker {
  private static final double SLOTS_PER_ROW = 2.25;
  private static final int UNLISTED = -1;

  /** Each row is an edge from a vertex to its label. */
  private final GraphResult table;

  private final VertexIndex vertices;
  private final int[] rowSlots;

  /** By the slot of a vertex, the slot of its label. */
  private final int[] labelSlots;

  ComponentChecker(GraphResult table) {
    this.table = table;
    EdgeList rows = table.getEdges();
    vertices = new VertexIndex(rows, SLOTS_PER_ROW);
    rowSlots = vertices.listSlots(rows.sources, new int[rows.size]);
    int[] rowLabelSlots = vertices.listSlots(rows.targets, new int[rows.size]);
    labelSlots = new int[vertices.getSlotCount()];
    Arrays.fill(labelSlots, UNLISTED);
    LongUnaryOperator idValues = Objects.requireNonNullElse(table.findIdValues(), _ -> 0);
    for (int row = 0; row < rows.size; row++) {
      if (labelSlots[rowSlots[row]] != UNLISTED) {
        throw createFailure(row, "is listed twice");
      }
      if (row > 0
          && idValues.applyAsLong(rows.sources[row])
              < idValues.applyAsLong(rows.sources[row - 1])) {
        throw createFailure(row, "follows a greater vertex");
      }
      labelSlots[rowSlots[row]] = rowLabelSlots[row];
    }
    for (int row = 0; row < rows.size; row++) {
      if (labelSlots[rowLabelSlots[row]] != rowLabelSlots[row]
          || idValues.applyAsLong(rows.targets[row]) > idValues.applyAsLong(rows.sources[row])) {
        throw createFailure(
            row,
            "has component %s, which is not the lowest vertex with that component"
                .formatted(table.describeVertex(rows.targets[row])));
      }
    }
  }

  /**
   * Throws {@link InvalidResultException} unless the table has the components of {@code input},
   * whose spanning forest has {@code forestEdgeCount} edges.
   */
  void checkInput(BatchInput input, WeightRange range, long forestEdgeCount) {
    boolean[] foundInInput = new boolean[labelSlots.length];
    ParallelScan.scanRecords(
        input,
        () -> {
          EdgeList edges = new EdgeList();
          return batch -> {
            edges.size = 0;
            table.appendRows(batch, edges);
            checkEdges(edges, range, foundInInput);
          };
        });
    long labelCount = 0;
    for (int row = 0; row < rowSlots.length; row++) {
      if (!foundInInput[rowSlots[row]]) {
        throw createFailure(row, "is not in the input");
      }
      labelCount += labelSlots[rowSlots[row]] == rowSlots[row] ? 1 : 0;
    }
    if (labelCount != rowSlots.length - forestEdgeCount) {
      throw new InvalidResultException(
          "The component table has %d components, but the input has %d"
              .formatted(labelCount, rowSlots.length - forestEdgeCount));
    }
  }

  private void checkEdges(EdgeList edges, WeightRange range, boolean[] foundInInput) {
    int[] sourceLabels = findLabels(edges.sources, edges.size, foundInInput);
    int[] targetLabels = findLabels(edges.targets, edges.size, foundInInput);
    for (int index = 0; index < edges.size; index++) {
      if (sourceLabels[index] == UNLISTED || targetLabels[index] == UNLISTED) {
        throw new InvalidResultException(
            "The component table omits an endpoint of input row "
                + table.describeEdge(edges.getEdge(index)));
      }
      if (sourceLabels[index] != targetLabels[index]
          && range.containsWeight(edges.weights[index])) {
        throw new InvalidResultException(
            "The component table separates the endpoints of input edge "
                + table.describeEdge(edges.getEdge(index)));
      }
    }
  }

  private int[] findLabels(long[] ids, int count, boolean[] foundInInput) {
    int[] slots = new int[count];
    vertices.findSlots(ids, 0, count, slots);
    for (int index = 0; index < count; index++) {
      // A write that changes nothing would still invalidate the other cores' caches.
      if (!foundInInput[slots[index]]) {
        foundInInput[slots[index]] = true;
      }
      slots[index] = labelSlots[slots[index]];
    }
    return slots;
  }

  private InvalidResultException createFailure(int row, String defect) {
    return new InvalidResultException(
        "Vertex %s of the component table %s"
            .formatted(table.describeVertex(table.getEdges().sources[row]), defect));
  }
}
