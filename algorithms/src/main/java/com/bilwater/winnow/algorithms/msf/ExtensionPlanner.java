package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.VertexDomain;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Estimates what each {@link PrefixExtension} of a contraction costs, together with the passes that
 * follow it. An extension leaves fewer components to the last pass, and makes that pass unnecessary
 * if its forest spans all ids. See journal/msf-growing-prefixes.md.
 */
final class ExtensionPlanner {
  /**
   * The logarithm of the component count is expected to fall linearly with the square root of the
   * prefix's edges per vertex, from this root on.
   */
  private static final double CRITICAL_DEGREE_ROOT = 0.7;

  /**
   * Remote components disappear only with the square of the prefix's edges per vertex, and one is
   * expected to be left at this many.
   */
  private static final double REMOTE_DEGREE = 18;

  /** The assumed probability that a graph is connected, and has every id of its range. */
  private static final double CONNECTED_PROBABILITY = 0.5;

  /** What one more scan of a large cluster waits for its slowest machines, however short it is. */
  private static final double FURTHER_SCAN_NANOS = 2.5e9;

  /** The passes of an expected contraction that are evaluated as further extensions. */
  private static final int MAX_EXPECTED_PASS_COUNT = 3;

  private final MsfPlanner planner;
  private final Scope.Contraction contraction;
  private final double prefixFraction;
  private final boolean endsIfSpanning;

  /** An extension, and the expected cost of all passes that follow it. */
  private record Candidate(PrefixExtension extension, double remainingCost) {}

  /**
   * Creates a planner.
   *
   * @param prefixFraction the share of the input's rows that {@code contraction} has contracted
   * @param endsIfSpanning whether the job has no last pass once its forest spans all ids
   */
  ExtensionPlanner(
      MsfPlanner planner,
      Scope.Contraction contraction,
      double prefixFraction,
      boolean endsIfSpanning) {
    this.planner = planner;
    this.contraction = contraction;
    this.prefixFraction = prefixFraction;
    this.endsIfSpanning = endsIfSpanning;
  }

  /** Returns whether the vertex count may equal the id range, and a task can list all ids. */
  static boolean supportsDomain(VertexDomain domain) {
    return domain.isDense() && domain.maxVertexCount() == domain.getIdCount();
  }

  static boolean supportsContraction(Scope.Contraction contraction) {
    return supportsDomain(contraction.domain()) && RankedVertexTable.suitsContraction(contraction);
  }

  /**
   * Returns the cheapest of {@code passes} for each of the ascending {@code extensions}. Its cost
   * includes that of the following passes.
   */
  List<Pass> listPasses(List<Pass> passes, List<PrefixExtension> extensions) {
    List<Candidate> candidates = new ArrayList<>();
    for (PrefixExtension extension : extensions.reversed()) {
      candidates.add(new Candidate(extension, estimateRemainingCost(extension, candidates)));
    }
    return extendPasses(passes, candidates).toList();
  }

  private double estimateRemainingCost(PrefixExtension extension, List<Candidate> longer) {
    double ratio = Math.min(1, prefixFraction / extension.inputFraction());
    long idCount = contraction.domain().getIdCount();
    long presentCount = contraction.getMaxLabel() - 1;
    double remoteRatio = REMOTE_DEGREE * ratio / getPrefixDegree();
    double smallCount =
        Math.max(
            extrapolateCount(presentCount, ratio),
            Math.min((double) presentCount * ratio * ratio, remoteRatio * remoteRatio));
    double otherCount = extrapolateCount(idCount - contraction.largestSize(), ratio);
    List<Pass> passes =
        planner.listContractedPasses(
            new Scope.Contraction(
                contraction.domain(),
                idCount,
                1 + (int) smallCount,
                idCount - (long) otherCount,
                false));
    List<Pass> cheapest = passes.subList(0, Math.min(passes.size(), MAX_EXPECTED_PASS_COUNT));
    double cost =
        Stream.concat(cheapest.stream(), extendPasses(cheapest, longer))
                .mapToDouble(Pass::cost)
                .min()
                .orElse(Double.MAX_VALUE)
            + FURTHER_SCAN_NANOS * planner.getLimits().getNetworkModel().getDistantShare();
    return endsIfSpanning ? cost * (1 - CONNECTED_PROBABILITY * StrictMath.exp(-smallCount)) : cost;
  }

  /** Returns the edges per vertex of the present prefix, and at least 1. */
  private double getPrefixDegree() {
    return Math.max(
        1,
        prefixFraction
            * (double) planner.getRecordCount()
            / (double) contraction.domain().getIdCount());
  }

  /** Returns what is left of {@code count} once the prefix is {@code ratio} of a longer one. */
  private double extrapolateCount(long count, double ratio) {
    double idCount = (double) contraction.domain().getIdCount();
    double root = Math.sqrt(getPrefixDegree());
    return idCount
        * StrictMath.pow(
            (double) count / idCount,
            (root / Math.sqrt(ratio) - CRITICAL_DEGREE_ROOT) / (root - CRITICAL_DEGREE_ROOT));
  }

  private Stream<Pass> extendPasses(List<Pass> passes, List<Candidate> candidates) {
    return candidates.stream()
        .flatMap(
            candidate ->
                passes.stream()
                    .map(pass -> planner.evaluatePass(pass.withExtension(candidate.extension())))
                    .min(Comparator.comparingDouble(Pass::cost))
                    .map(pass -> pass.withCost(pass.cost() + candidate.remainingCost()))
                    .stream());
  }
}
