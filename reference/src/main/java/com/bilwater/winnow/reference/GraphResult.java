package com.bilwater.winnow.reference;

import java.util.List;
import java.util.function.LongFunction;

/**
 * The edges of a forest or matching to check.
 *
 * @param vertexNames renders a vertex id in error messages
 */
public record GraphResult(List<Edge> edges, LongFunction<String> vertexNames) {
  /** Creates a result with integer ids. */
  public GraphResult(List<Edge> edges) {
    this(edges, Long::toString);
  }

  String describeEdge(Edge edge) {
    return "(%s, %s, weight %s)"
        .formatted(
            vertexNames.apply(edge.lowerId()), vertexNames.apply(edge.higherId()), edge.weight());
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
