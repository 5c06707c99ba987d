package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.List;

/**
 * Checks that a list has each vertex of the input that a valid matching leaves unmatched, once.
 *
 * <p>For m input rows and n vertices: one pass, O(m + n) expected time and O(n) memory.
 */
final class UnmatchedListChecker {
  private UnmatchedListChecker() {}

  /** Throws {@link InvalidResultException} unless {@code listedIds} is the unmatched list. */
  static void checkList(BatchInput input, GraphResult matching, long[] listedIds) {
    EdgeList pairs = matching.getEdges();
    EdgeList edges = new EdgeList();
    for (int index = 0; index < pairs.size; index++) {
      edges.addEdge(pairs.sources[index], pairs.targets[index], 0);
    }
    for (long id : listedIds) {
      edges.addEdge(id, id, 0);
    }
    VertexIndex vertices = new VertexIndex(edges, MatchingChecker.SLOTS_PER_PAIR);
    int[] sourceSlots = vertices.listSlots(edges.sources, new int[edges.size]);
    boolean[] inResult = new boolean[vertices.getSlotCount()];
    Arrays.stream(vertices.listSlots(pairs.targets, new int[pairs.size]))
        .forEach(slot -> inResult[slot] = true);
    for (int index = 0; index < edges.size; index++) {
      if (inResult[sourceSlots[index]]) {
        throw createFailure(matching, edges.sources[index], "matched or listed twice");
      }
      inResult[sourceSlots[index]] = true;
    }

    boolean[] foundInInput = new boolean[vertices.getSlotCount()];
    ParallelScan.scanRecords(
        input,
        () -> {
          EdgeList rows = new EdgeList();
          return batch -> {
            rows.size = 0;
            matching.appendRows(batch, rows);
            int[] slots = new int[rows.size];
            for (long[] ids : List.of(rows.sources, rows.targets)) {
              vertices.findSlots(ids, 0, rows.size, slots);
              for (int row = 0; row < rows.size; row++) {
                if (!inResult[slots[row]]) {
                  throw new InvalidResultException(
                      "The unmatched list omits an unmatched endpoint of input edge "
                          + matching.describeEdge(rows.getEdge(row)));
                }
                // A write that changes nothing would still invalidate the other cores' caches.
                if (!foundInInput[slots[row]]) {
                  foundInInput[slots[row]] = true;
                }
              }
            }
          };
        });
    for (int index = pairs.size; index < edges.size; index++) {
      if (!foundInInput[sourceSlots[index]]) {
        throw createFailure(matching, edges.sources[index], "not in the input");
      }
    }
  }

  private static InvalidResultException createFailure(
      GraphResult matching, long id, String defect) {
    return new InvalidResultException(
        "Vertex %s of the unmatched list is %s".formatted(matching.describeVertex(id), defect));
  }
}
