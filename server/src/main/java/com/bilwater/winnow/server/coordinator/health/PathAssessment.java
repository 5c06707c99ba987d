package com.bilwater.winnow.server.coordinator.health;

import com.bilwater.winnow.protocol.message.BrokenPath;
import com.bilwater.winnow.server.coordinator.health.ObservedWorker.Finding;
import com.bilwater.winnow.server.coordinator.health.ObservedWorker.Severity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Explains the unanswered probes: first by pairs of zones and of racks that are cut, then by
 * workers that most of their peers cannot reach, and what remains by pairs of workers.
 */
final class PathAssessment {
  private static final int MAX_PATH_COUNT = 256;
  private static final double MIN_FAILED_SHARE = 0.75;
  private static final List<BrokenPath.Scope> DOMAIN_SCOPES =
      List.of(BrokenPath.Scope.ZONES, BrokenPath.Scope.RACKS);

  /** A probe that {@code prober} sends to {@code peer}. */
  private record Edge(ObservedWorker prober, ObservedWorker peer, boolean planned, boolean failed) {
    BrokenPath createPath(BrokenPath.Scope scope) {
      return BrokenPath.create(scope, prober.info, peer.info);
    }

    boolean isDisjoint(Edge other) {
      return Collections.disjoint(List.of(prober, peer), List.of(other.prober, other.peer));
    }
  }

  private final Map<BrokenPath, Long> cutMillisByPath = new HashMap<>();
  private Map<BrokenPath, Long> firstFailureMillisByPair = Map.of();

  /** Returns the broken paths, and adds the unreachable workers to {@code findings}. */
  Set<BrokenPath> assessPaths(
      List<ObservedWorker> workers,
      Map<String, ObservedWorker> workersByAddress,
      Map<ObservedWorker, Finding> findings,
      long nowMillis) {
    Set<BrokenPath> paths = new LinkedHashSet<>();
    if (workers.stream().allMatch(worker -> worker.report.unreachableAddresses().isEmpty())) {
      firstFailureMillisByPair = Map.of();
      cutMillisByPath.clear();
      return paths;
    }
    List<Edge> edges = listEdges(workers, workersByAddress);
    edges.removeIf(edge -> edge.prober().isExcused(nowMillis) || edge.peer().isExcused(nowMillis));
    removeEdgesOfFaultyWorkers(edges, findings);
    for (BrokenPath.Scope scope : DOMAIN_SCOPES) {
      groupEdges(edges, edge -> edge.createPath(scope))
          .forEach(
              (path, pathEdges) -> {
                if (!path.first().isEmpty()
                    && !path.first().equals(path.second())
                    && isCut(pathEdges)) {
                  paths.add(path);
                  cutMillisByPath.put(path, nowMillis);
                }
              });
      edges.removeIf(edge -> paths.contains(edge.createPath(scope)));
    }
    findIsolatedWorkers(groupEdges(edges, Edge::peer), "cannot reach it", findings);
    findIsolatedWorkers(groupEdges(edges, Edge::prober), "do not answer it", findings);
    removeEdgesOfFaultyWorkers(edges, findings);
    // After a cut has ended, some of its probes are still waiting for a timeout.
    for (BrokenPath.Scope scope : DOMAIN_SCOPES) {
      edges.removeIf(
          edge ->
              nowMillis - 2L * edge.prober().plan.getTimeoutMillis()
                  < cutMillisByPath.getOrDefault(edge.createPath(scope), Long.MIN_VALUE));
    }
    addBrokenPairs(edges, paths, nowMillis);
    return paths.stream()
        .limit(MAX_PATH_COUNT)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private static List<Edge> listEdges(
      List<ObservedWorker> workers, Map<String, ObservedWorker> workersByAddress) {
    List<Edge> edges = new ArrayList<>();
    for (ObservedWorker worker : workers) {
      List<String> failedAddresses = worker.report.unreachableAddresses();
      for (ObservedWorker peer : worker.plannedPeers) {
        edges.add(new Edge(worker, peer, true, failedAddresses.contains(peer.info.address())));
      }
      for (String address : failedAddresses) {
        ObservedWorker peer = workersByAddress.get(address);
        if (peer != null && !peer.equals(worker) && !worker.plannedPeers.contains(peer)) {
          edges.add(new Edge(worker, peer, false, true));
        }
      }
    }
    return edges;
  }

  private static void removeEdgesOfFaultyWorkers(
      List<Edge> edges, Map<ObservedWorker, Finding> findings) {
    edges.removeIf(
        edge -> findings.containsKey(edge.prober()) || findings.containsKey(edge.peer()));
  }

  private static <K> Map<K, List<Edge>> groupEdges(List<Edge> edges, Function<Edge, K> getKey) {
    return edges.stream()
        .collect(Collectors.groupingBy(getKey, LinkedHashMap::new, Collectors.toList()));
  }

  /** Only the planned probes are an unbiased sample: the others exist because they failed. */
  private static boolean haveMostlyFailed(List<Edge> edges) {
    return (double) edges.stream().filter(edge -> edge.planned() && edge.failed()).count()
        >= MIN_FAILED_SHARE * (double) edges.stream().filter(Edge::planned).count();
  }

  /** One worker cannot explain the failures of two edges without a common end. */
  private static boolean isCut(List<Edge> edges) {
    List<Edge> failedEdges = edges.stream().filter(Edge::failed).toList();
    return haveMostlyFailed(edges)
        && failedEdges.stream().anyMatch(edge -> failedEdges.stream().anyMatch(edge::isDisjoint));
  }

  private static void findIsolatedWorkers(
      Map<ObservedWorker, List<Edge>> edgesByWorker,
      String description,
      Map<ObservedWorker, Finding> findings) {
    edgesByWorker.forEach(
        (worker, edges) -> {
          long failedCount = edges.stream().filter(Edge::failed).count();
          if (failedCount > 1 && haveMostlyFailed(edges)) {
            findings.putIfAbsent(
                worker,
                new Finding(
                    "%d of %d workers %s".formatted(failedCount, edges.size(), description),
                    Severity.FAILING));
          }
        });
  }

  /** The delay lets the other probes show whether the fault is that of a worker or of two racks. */
  private void addBrokenPairs(List<Edge> edges, Set<BrokenPath> paths, long nowMillis) {
    Map<BrokenPath, Long> failureMillisByPair = new HashMap<>();
    for (Edge edge : edges) {
      if (edge.failed() && edge.prober().finding == null && edge.peer().finding == null) {
        BrokenPath pair = edge.createPath(BrokenPath.Scope.WORKERS);
        long failureMillis = firstFailureMillisByPair.getOrDefault(pair, nowMillis);
        failureMillisByPair.put(pair, failureMillis);
        if (nowMillis - failureMillis >= edge.prober().plan.getTimeoutMillis()) {
          paths.add(pair);
        }
      }
    }
    firstFailureMillisByPair = failureMillisByPair;
  }
}
