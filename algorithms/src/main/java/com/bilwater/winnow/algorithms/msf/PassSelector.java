package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses each pass that follows the prefix of a plan: an {@linkplain PrefixExtension extension},
 * or the last pass.
 *
 * <p>An extension may contract nothing. It therefore runs only if a last pass over the present
 * contraction still fits the plan's rounds afterwards, and that pass is reserved.
 */
final class PassSelector {
  /** An extension that does not divide the label count by this is the last. */
  private static final int MIN_CONTRACTION_FACTOR = 2;

  private final MsfPlanner planner;
  private final MsfPlan plan;
  private final Function<List<Pass>, Pass> selector;
  private final boolean endsIfSpanning;
  private List<PrefixExtension> extensions = List.of();
  private double prefixFraction;
  private @Nullable Pass reservedPass;

  /**
   * Creates a selector.
   *
   * @param selector chooses among passes, of which the first is the cheapest
   * @param endsIfSpanning whether the job has no last pass once its forest spans all ids
   */
  PassSelector(
      MsfPlanner planner,
      MsfPlan plan,
      Function<List<Pass>, Pass> selector,
      boolean endsIfSpanning) {
    this.planner = planner;
    this.plan = plan;
    this.selector = selector;
    this.endsIfSpanning = endsIfSpanning;
  }

  /** Offers {@code candidates} after a prefix that has {@code inputFraction} of the rows. */
  void offerExtensions(List<PrefixExtension> candidates, double inputFraction) {
    extensions = candidates;
    prefixFraction = inputFraction;
  }

  /**
   * Returns the next pass.
   *
   * @param contraction that of the edges before {@code end}
   */
  Pass selectPass(Scope.Contraction contraction, Edge end, int finishedRoundCount) {
    int roundCount = plan.getRoundCount() - finishedRoundCount;
    List<Pass> lastPasses = planner.listSecondPasses(plan, contraction);
    boolean extensible = ExtensionPlanner.supportsContraction(contraction);
    if (reservedPass != null) {
      extensible &=
          MIN_CONTRACTION_FACTOR * contraction.getMaxLabel()
              <= reservedPass.getDomain().maxVertexCount();
      // An extension only merges labels, so the reserved pass keeps its bounds.
      lastPasses =
          Stream.concat(
                  filterPasses(lastPasses, roundCount).stream(),
                  Stream.of(reservedPass.withScope(contraction)))
              .toList();
    }
    reservedPass =
        filterPasses(lastPasses, roundCount).stream()
            .min(Comparator.comparingInt(Pass::getRoundCount))
            .orElse(null);
    List<Pass> passes = new ArrayList<>(lastPasses);
    if (extensible && reservedPass != null) {
      List<Pass> shorter = filterPasses(lastPasses, roundCount - reservedPass.getRoundCount());
      List<PrefixExtension> longer =
          shorter.isEmpty()
              ? List.of()
              : extensions.stream().filter(next -> next.getEnd().compareTo(end) > 0).toList();
      new ExtensionPlanner(planner, contraction, prefixFraction, endsIfSpanning)
          .listPasses(shorter, longer).stream()
              .filter(pass -> pass.cost() < plan.wholeGraph().cost())
              .forEach(passes::add);
      passes.sort(Comparator.comparingDouble(Pass::cost));
    }
    Pass pass = selector.apply(passes);
    if (pass.extension() != null) {
      prefixFraction = pass.extension().inputFraction();
    }
    return pass;
  }

  /** Returns the passes over a contraction that have at most {@code roundCount} rounds. */
  private static List<Pass> filterPasses(List<Pass> passes, int roundCount) {
    return passes.stream()
        .filter(
            pass -> pass.scope() instanceof Scope.Contraction && pass.getRoundCount() <= roundCount)
        .toList();
  }
}
