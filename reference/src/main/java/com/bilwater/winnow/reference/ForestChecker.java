package com.bilwater.winnow.reference;

import java.util.Arrays;

/**
 * Checks that a result is the unique minimum spanning forest under the order of {@link Edge}.
 *
 * <p>By the cycle property, an acyclic subset of the input is that forest if and only if every
 * other input edge has its endpoints in one tree and is not less than any edge on the path between
 * them. Adding the result's edges in ascending order to a union-find without path compression gives
 * a tree of depth O(log n), in which the last link between two vertices is the maximum of their
 * path.
 *
 * <p>For m input edges and n vertices: one pass, O((m + n) log n) time and O(n) memory.
 */
public final class ForestChecker {
  /** Statistics of a valid forest. Isolated vertices are not counted. */
  public record Report(
      long inputEdgeCount,
      long edgeCount,
      double totalWeight,
      long forestVertexCount,
      long treeCount) {}

  private static final int NO_LINK = Integer.MAX_VALUE;

  private final GraphResult forest;
  private final VertexIndex vertices;
  private final int[] parents;

  /** For each vertex, the index of the forest edge that linked it to its parent. */
  private final int[] linkEdgeIndexes;

  /** Threads only write true, and the end of the scan publishes their writes. */
  private final boolean[] foundInInput;

  private ForestChecker(GraphResult result) {
    forest =
        new GraphResult(result.edges().parallelStream().sorted().toList(), result.vertexNames());
    vertices = new VertexIndex(forest.edges());
    parents = new int[vertices.getVertexCount()];
    linkEdgeIndexes = new int[vertices.getVertexCount()];
    foundInInput = new boolean[forest.edges().size()];
    linkForestEdges();
  }

  /** Returns the statistics of {@code result}, or throws {@link InvalidResultException}. */
  public static Report checkForest(RecordSource<EdgeConsumer> input, GraphResult result) {
    return new ForestChecker(result).scanInput(input);
  }

  private Report scanInput(RecordSource<EdgeConsumer> input) {
    long inputEdgeCount = EdgeScan.scanEdges(input, this::checkInputEdge);
    forest.requireEdgesFound(foundInInput);
    int edgeCount = forest.edges().size();
    double totalWeight = forest.edges().stream().mapToDouble(Edge::weight).sum();
    return new Report(
        inputEdgeCount, edgeCount, totalWeight, parents.length, parents.length - edgeCount);
  }

  private void linkForestEdges() {
    Arrays.fill(linkEdgeIndexes, NO_LINK);
    int[] sizes = new int[parents.length];
    Arrays.fill(sizes, 1);
    for (int edgeIndex = 0; edgeIndex < forest.edges().size(); edgeIndex++) {
      Edge edge = forest.edges().get(edgeIndex);
      int first = findRoot(vertices.getIndex(edge.lowerId()));
      int second = findRoot(vertices.getIndex(edge.higherId()));
      if (first == second) {
        throw new InvalidResultException(
            "Result edge " + forest.describeEdge(edge) + " closes a cycle");
      }
      int child = sizes[first] < sizes[second] ? first : second;
      int parent = child == first ? second : first;
      parents[child] = parent;
      linkEdgeIndexes[child] = edgeIndex;
      sizes[parent] += sizes[child];
    }
  }

  private int findRoot(int vertex) {
    while (linkEdgeIndexes[vertex] != NO_LINK) {
      vertex = parents[vertex];
    }
    return vertex;
  }

  /** Returns the index of the greatest edge on the path, or NO_LINK if there is no path. */
  private int findPathMaximum(int first, int second) {
    if (first == VertexIndex.ABSENT || second == VertexIndex.ABSENT) {
      return NO_LINK;
    }
    int edgeIndex;
    do {
      edgeIndex = Math.min(linkEdgeIndexes[first], linkEdgeIndexes[second]);
      if (edgeIndex == linkEdgeIndexes[first]) {
        first = parents[first];
      } else {
        second = parents[second];
      }
    } while (edgeIndex != NO_LINK && first != second);
    return edgeIndex;
  }

  private void checkInputEdge(long source, long target, double weight) {
    Edge edge = new Edge(source, target, weight);
    int maximumIndex = findPathMaximum(vertices.getIndex(source), vertices.getIndex(target));
    if (maximumIndex == NO_LINK) {
      throw new InvalidResultException(
          "The forest is not spanning: it does not connect the endpoints of input edge "
              + forest.describeEdge(edge));
    }
    Edge maximum = forest.edges().get(maximumIndex);
    int order = edge.compareTo(maximum);
    // String ids have no order here, so any forest of minimum weight is valid for them.
    if (order < 0 && (forest.vertexNames().isEmpty() || weight < maximum.weight())) {
      throw new InvalidResultException(
          "The forest is not minimum in (weight, lower id, higher id) order: input edge %s should replace %s"
              .formatted(forest.describeEdge(edge), forest.describeEdge(maximum)));
    }
    if (order == 0) {
      foundInInput[maximumIndex] = true;
    }
  }
}
