package com.bilwater.winnow.reference;

import java.util.List;

/**
 * The edges of a forest or matching to check.
 *
 * @param vertexNames for string ids, the name of each id; empty for integer ids
 */
public record GraphResult(List<Edge> edges, List<String> vertexNames) {
  /** Creates a result with integer ids. */
  public GraphResult(List<Edge> edges) {
    this(edges, List.of());
  }

  String describeEdge(Edge edge) {
    return "(%s, %s, weight %s)"
        .formatted(describeVertex(edge.lowerId()), describeVertex(edge.higherId()), edge.weight());
  }

  String describeVertex(long id) {
    if (vertexNames.isEmpty()) {
      return Long.toString(id);
    }
    return id < 0 ? "a vertex that is not in the result" : vertexNames.get((int) id);
  }

  /** Throws for the first edge whose element of {@code foundInInput} is false. */
  void requireEdgesFound(boolean[] foundInInput) {
    for (int index = 0; index < foundInInput.length; index++) {
      if (!foundInInput[index]) {
        throw new InvalidResultException(
            "Result edge " + describeEdge(edges.get(index)) + " is not in the input");
      }
    }
  }
}
