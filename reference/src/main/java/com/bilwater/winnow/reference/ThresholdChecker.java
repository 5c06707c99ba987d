package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that the sites which a k-means result replaced gained, together, more than the change
 * threshold times their own cost. Two passes, unless no site was replaced.
 *
 * <p>A result does not say which site replaced which, or in what order. So the check uses bounds
 * that hold for every order. The gain is at most that over the sites which needed no threshold. The
 * own cost of a removed site is at least that of the rows to which no previous or added site is
 * nearer. If k forces some removals, those are taken to be the most expensive ones.
 *
 * <p>As in a result, a row that is exactly equidistant from several previous sites counts for the
 * lowest center. {@link ClusteringChecker.Totals} bounds the ties that rounding may decide.
 */
final class ThresholdChecker {
  /** Above 0.25%, less overflow justifies any replacement. A job only estimates that share. */
  private static final double MIN_JUSTIFYING_OVERFLOW = 0.002;

  private static final double COST_TOLERANCE = 1e-9;

  /**
   * A site.
   *
   * @param capacity may be infinite
   * @param center its index in a result that replaces no site; the maximum for an added site
   */
  record Site(List<Double> position, double capacity, int center) {}

  /**
   * The changes of a result.
   *
   * @param kept its previous and its fixed sites
   * @param removed the valid previous sites that it lacks
   * @param added its other sites
   */
  record Changes(List<Site> kept, List<Site> removed, List<Site> added) {}

  private final BatchInput input;
  private final double threshold;

  ThresholdChecker(BatchInput input, double threshold) {
    this.input = input;
    this.threshold = threshold;
  }

  /** Checks the {@code changes} of a result that has {@code cost} and {@code overflowFraction}. */
  void checkChanges(Changes changes, double cost, double overflowFraction) {
    int removedCount = changes.removed().size();
    int replacedCount = Math.min(removedCount, changes.added().size());
    List<Site> previous = sortSites(changes.removed(), changes.kept());
    List<Site> baseline =
        replacedCount == removedCount ? previous : sortSites(changes.kept(), List.of());
    if (replacedCount == 0 || baseline.isEmpty()) {
      return;
    }
    ClusteringChecker.Totals before = measureSites(baseline);
    double overflowBefore =
        IntStream.range(0, baseline.size())
                .mapToDouble(
                    site -> Math.max(0, before.loads()[site] - baseline.get(site).capacity()))
                .sum()
            / before.totalWeight();
    if (overflowBefore > MIN_JUSTIFYING_OVERFLOW
        && overflowFraction < overflowBefore * (1 - COST_TOLERANCE)) {
      return;
    }
    double[] costs = measureSites(sortSites(previous, changes.added())).costs();
    Set<Site> removed = Collections.newSetFromMap(new IdentityHashMap<>());
    removed.addAll(changes.removed());
    double ownCost =
        IntStream.range(0, previous.size())
            .filter(site -> removed.contains(previous.get(site)))
            .mapToDouble(site -> costs[site])
            .sorted()
            .limit(replacedCount)
            .sum();
    double gain = before.cost() - cost;
    if (gain < threshold * ownCost - COST_TOLERANCE * cost) {
      throw new InvalidResultException(
          "The result replaces %d valid previous sites and gains at most %s, but --change-threshold %s requires %s for their own cost of at least %s"
              .formatted(replacedCount, gain, threshold, threshold * ownCost, ownCost));
    }
  }

  /** Returns the sites of both lists by center. The sort is stable. */
  private static List<Site> sortSites(List<Site> first, List<Site> second) {
    return Stream.concat(first.stream(), second.stream())
        .sorted(Comparator.comparingInt(Site::center))
        .toList();
  }

  private ClusteringChecker.Totals measureSites(List<Site> sites) {
    double[][] coordinates = new double[input.getSchema().getCoordinateCount()][];
    Arrays.setAll(
        coordinates,
        axis -> sites.stream().mapToDouble(site -> site.position().get(axis)).toArray());
    CenterTable table =
        new CenterTable(
            coordinates, new long[sites.size()], new double[0][], new double[sites.size()]);
    return new ClusteringChecker(table, sites.size(), input.getSchema()).measureCenters(input);
  }
}
