package com.bilwater.winnow.reference;

/**
 * Checks that a result is a maximal matching: its pairs are disjoint, each is an input edge with
 * the lightest weight of its duplicates, and every input edge has a matched endpoint.
 *
 * <p>For m input edges and n matched vertices: one pass, O(m + n) expected time and O(n) memory.
 */
public final class MatchingChecker {
  /** Statistics of a valid matching. */
  public record Report(long inputEdgeCount, long pairCount, double totalWeight) {}

  private final GraphResult matching;

  /** The endpoints of pair i have the indexes 2i and 2i + 1, because the pairs are disjoint. */
  private final VertexIndex vertices;

  /** Threads only write true, and the end of the scan publishes their writes. */
  private final boolean[] foundInInput;

  private MatchingChecker(GraphResult matching) {
    this.matching = matching;
    vertices = new VertexIndex(matching.edges());
    foundInInput = new boolean[matching.edges().size()];
  }

  /** Returns the statistics of {@code result}, or throws {@link InvalidResultException}. */
  public static Report checkMatching(RecordSource<EdgeConsumer> input, GraphResult result) {
    MatchingChecker checker = new MatchingChecker(result);
    checker.requireDisjointPairs();
    long inputEdgeCount = EdgeScan.scanEdges(input, checker::checkInputEdge);
    result.requireEdgesFound(checker.foundInInput);
    return new Report(
        inputEdgeCount,
        result.edges().size(),
        result.edges().stream().mapToDouble(Edge::weight).sum());
  }

  private void requireDisjointPairs() {
    for (int index = 0; index < matching.edges().size(); index++) {
      Edge pair = matching.edges().get(index);
      if (vertices.getIndex(pair.lowerId()) != 2 * index
          || vertices.getIndex(pair.higherId()) != 2 * index + 1) {
        throw new InvalidResultException(
            "Result edge " + matching.describeEdge(pair) + " has a vertex that is already matched");
      }
    }
  }

  private void checkInputEdge(long source, long target, double weight) {
    int sourceIndex = vertices.getIndex(source);
    int targetIndex = vertices.getIndex(target);
    if (sourceIndex == VertexIndex.ABSENT && targetIndex == VertexIndex.ABSENT) {
      throw new InvalidResultException(
          "The matching is not maximal: both endpoints of input edge %s are unmatched"
              .formatted(matching.describeEdge(new Edge(source, target, weight))));
    }
    if ((sourceIndex ^ targetIndex) != 1) {
      return;
    }
    Edge pair = matching.edges().get(sourceIndex / 2);
    if (weight < pair.weight()) {
      throw new InvalidResultException(
          "Result edge %s has a lighter duplicate in the input, of weight %s"
              .formatted(matching.describeEdge(pair), weight));
    }
    if (weight == pair.weight()) {
      foundInInput[sourceIndex / 2] = true;
    }
  }
}
