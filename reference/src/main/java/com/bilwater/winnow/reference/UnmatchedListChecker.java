package com.bilwater.winnow.reference;

import java.util.ArrayList;
import java.util.List;

/**
 * Checks that a list has each vertex of the input that a valid matching leaves unmatched, once.
 *
 * <p>For m input rows and n vertices: one pass, O(m + n) expected time and O(n) memory.
 */
final class UnmatchedListChecker {
  private UnmatchedListChecker() {}

  /** Throws {@link InvalidResultException} unless {@code listedIds} is the unmatched list. */
  static void checkList(RecordSource<EdgeConsumer> rows, GraphResult matching, long[] listedIds) {
    List<Edge> edges = new ArrayList<>(matching.edges());
    for (long id : listedIds) {
      edges.add(new Edge(id, id, 0));
    }
    VertexIndex vertices = new VertexIndex(edges);
    boolean[] foundInInput = new boolean[vertices.getVertexCount()];
    EdgeConsumer marker =
        (source, target, weight) -> {
          int sourceIndex = vertices.getIndex(source);
          int targetIndex = vertices.getIndex(target);
          if (sourceIndex == VertexIndex.ABSENT || targetIndex == VertexIndex.ABSENT) {
            throw new InvalidResultException(
                "The unmatched list omits an unmatched endpoint of input edge "
                    + matching.describeEdge(new Edge(source, target, weight)));
          }
          foundInInput[sourceIndex] = true;
          foundInInput[targetIndex] = true;
        };
    ParallelScan.scanRecords(rows, () -> marker);
    for (int row = 0; row < listedIds.length; row++) {
      int index = vertices.getIndex(listedIds[row]);
      if (index != 2 * matching.edges().size() + row || !foundInInput[index]) {
        throw new InvalidResultException(
            "Vertex %s of the unmatched list is %s"
                .formatted(
                    matching.describeVertex(listedIds[row]),
                    foundInInput[index] ? "matched or listed twice" : "not in the input"));
      }
    }
  }
}
