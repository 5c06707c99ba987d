package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.stores.source.InputStore;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The edges of a previous forest or matching. A job's order treats each as lighter by a share of
 * its weight's magnitude, and prefers it in a tie. Takes about 120 bytes per edge.
 */
final class PreviousEdges {
  private final GraphResult result;
  private final BigDecimal threshold;

  /** By the edge with the weight 0. */
  private final Map<Edge, Weights> weightsByEdge = new HashMap<>();

  /** The true weights of one previous edge, which are infinite where it is absent. */
  private static final class Weights {
    double inResult = Double.POSITIVE_INFINITY;
    double inInput = Double.POSITIVE_INFINITY;
  }

  /** Reads the side input of {@code job}, with the ids of {@code result}. */
  PreviousEdges(InputStore store, FileInput input, JobSpec job, GraphResult result) {
    this.result = result;
    threshold = BigDecimal.valueOf(parseThreshold(job));
    List<SideColumn> columns =
        List.of(SideColumn.createVertex("source"), SideColumn.createVertex("target"));
    EdgeList previous = result.registerEdges(input.openSideInput(store, job, "previous", columns));
    for (int index = 0; index < previous.size; index++) {
      weightsByEdge.put(getEndpoints(previous, index), new Weights());
    }
    EdgeList edges = result.getEdges();
    for (int index = 0; index < edges.size; index++) {
      Weights weights = weightsByEdge.get(getEndpoints(edges, index));
      if (weights != null) {
        weights.inResult = edges.weights[index];
      }
    }
  }

  private static Edge getEndpoints(EdgeList edges, int index) {
    return new Edge(edges.sources[index], edges.targets[index], 0);
  }

  private double reduceWeight(double weight) {
    BigDecimal factor =
        weight < 0 ? BigDecimal.ONE.add(threshold) : BigDecimal.ONE.subtract(threshold);
    return Math.max(-Double.MAX_VALUE, BigDecimal.valueOf(weight).multiply(factor).doubleValue())
        + 0.0;
  }

  /** Reduces the weights of the previous ones among {@code edges}, which may be the input's. */
  void reduceWeights(EdgeList edges, boolean fromInput) {
    if (edges.tieWeights.length < edges.size) {
      edges.tieWeights = new double[edges.weights.length];
    }
    for (int index = 0; index < edges.size; index++) {
      Weights weights = weightsByEdge.get(getEndpoints(edges, index));
      edges.tieWeights[index] = weights == null ? Double.POSITIVE_INFINITY : edges.weights[index];
      if (weights == null) {
        continue;
      }
      if (fromInput) {
        synchronized (weights) {
          weights.inInput = Math.min(weights.inInput, edges.weights[index]);
        }
      }
      edges.weights[index] = reduceWeight(edges.weights[index]);
    }
  }

  /**
   * After a scan of the input, checks that the result has the true weights of the previous edges.
   */
  void checkWeights() {
    weightsByEdge.forEach(
        (edge, weights) -> {
          if (Double.isFinite(weights.inResult) && weights.inResult != weights.inInput) {
            throw new InvalidResultException(
                "Result edge %s has the weight %s in the input"
                    .formatted(describeEdge(edge, weights.inResult), weights.inInput));
          }
        });
  }

  private String describeEdge(Edge endpoints, double weight) {
    return result.describeEdge(new Edge(endpoints.lowerId(), endpoints.higherId(), weight));
  }

  /**
   * After a scan of the input, checks that each valid previous pair has an endpoint in a previous
   * pair of the matching, or in one that precedes it in {@code weightOrder}.
   */
  void checkReplacedPairs(boolean weightOrder) {
    Map<Long, Double> pairWeightsByVertex = new HashMap<>();
    EdgeList pairs = result.getEdges();
    for (int index = 0; index < pairs.size; index++) {
      boolean isPrevious = weightsByEdge.containsKey(getEndpoints(pairs, index));
      if (isPrevious || weightOrder) {
        double weight = isPrevious ? Double.NEGATIVE_INFINITY : pairs.weights[index];
        pairWeightsByVertex.put(pairs.sources[index], weight);
        pairWeightsByVertex.put(pairs.targets[index], weight);
      }
    }
    weightsByEdge.forEach(
        (edge, weights) -> {
          if (Double.isFinite(weights.inInput)
              && Stream.of(edge.lowerId(), edge.higherId())
                  .map(pairWeightsByVertex::get)
                  .noneMatch(weight -> weight != null && weight < reduceWeight(weights.inInput))) {
            throw new InvalidResultException(
                "Previous pair %s is valid, but was replaced without a sufficient gain"
                    .formatted(describeEdge(edge, weights.inInput)));
          }
        });
  }

  /** Checks that {@code table} lists each difference from the result once. */
  void checkChanges(ResultFile table, ColumnType idType) {
    Map<Edge, String> expected = new HashMap<>();
    weightsByEdge.keySet().forEach(edge -> expected.put(edge, "removed"));
    for (int index = 0; index < result.getEdges().size; index++) {
      expected.merge(getEndpoints(result.getEdges(), index), "added", (_, _) -> null);
    }
    table.requireNames(List.of("change", "source", "target"));
    List<List<Object>> changes =
        table.selectColumns(List.of(ColumnType.STRING), List.of(0)).readRows();
    EdgeList edges =
        result.registerEdges(table.selectColumns(List.of(idType, idType), List.of(1, 2)));
    for (int row = 0; row < edges.size; row++) {
      Object change = changes.get(row).getFirst();
      if (!change.equals(expected.remove(getEndpoints(edges, row)))) {
        throw new InvalidResultException(
            "The changes list %s as %s, which it is not, or list it twice"
                .formatted(describeEndpoints(getEndpoints(edges, row)), change));
      }
    }
    if (!expected.isEmpty()) {
      Map.Entry<Edge, String> missing = expected.entrySet().iterator().next();
      throw new InvalidResultException(
          "The changes do not list %s as %s"
              .formatted(describeEndpoints(missing.getKey()), missing.getValue()));
    }
  }

  private String describeEndpoints(Edge edge) {
    return "(%s, %s)"
        .formatted(result.describeVertex(edge.lowerId()), result.describeVertex(edge.higherId()));
  }

  static double parseThreshold(JobSpec job) {
    return Double.parseDouble(job.parameters().getOrDefault("change_threshold", "0.1"));
  }
}
