package com.bilwater.winnow.algorithms.kmeans.sites;

import com.bilwater.winnow.algorithms.kmeans.points.KeyedIndexes;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.search.SubsetTree;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Leaves k sites of a pool open. It closes the site that adds least to the objective of {@link
 * SwapEvaluator} until k remain, and then swaps open sites for closed ones while that gains.
 */
public final class SiteSearch {
  private static final int NONE = SitePool.NONE;
  private static final int MAX_SWEEP_COUNT = 12;

  /** The search ends after a sweep that gains less than this share of the cost. */
  private static final double MIN_SWEEP_GAIN = 2e-3;

  /** That sweep must also remove less than this share of the weight from the overflow. */
  private static final double MIN_SWEEP_RELIEF = 2e-4;

  /** A true load is rarely above this multiple of its estimate. */
  private static final double MAX_LOAD_ERROR = 1.2;

  /** A smaller share of a site's mean cost may be a rounding error. */
  private static final double MIN_SWAP_GAIN = 1e-6;

  /** A sweep ends after this many evaluations of each demand point, or {@link #MIN_VISIT_COUNT}. */
  private static final long VISITS_PER_POINT = 40;

  private static final long MIN_VISIT_COUNT = 4_000_000;

  /**
   * Moving a site to its centroid needs no other site to close, so its gain counts this many times.
   */
  private static final double CENTRAL_FACTOR = 16;

  private final TaskContext context;
  private final SitePool pool;
  private final Demand demand;
  private final DemandAssignment assignment;
  private final SwapEvaluator evaluator;
  private final int siteCount;

  /** The open sites by the change of the objective when they were last evaluated for closing. */
  private final KeyedIndexes closingHeap;

  private final KeyedIndexes proposals;
  private final double[] position;
  private int heapSize;
  private @Nullable SwapTrial trial;
  private boolean swapped;

  public SiteSearch(TaskContext context, SitePool pool, Demand demand) {
    this.context = context;
    this.pool = pool;
    this.demand = demand;
    siteCount = pool.getPoints().getCount();
    assignment = new DemandAssignment(context, pool, demand);
    evaluator = new SwapEvaluator(context.getMemory(), pool, demand.getPoints(), assignment);
    closingHeap = new KeyedIndexes(context.getMemory(), siteCount);
    proposals = new KeyedIndexes(context.getMemory(), siteCount);
    position = new double[pool.getPoints().getDimensionCount()];
  }

  /** Returns the task memory that a search needs besides its pool and its demand. */
  public static long getRequiredBytes(int siteCount, long pointCount) {
    return pointCount * DemandAssignment.POINT_BYTES
        + (long) siteCount
            * (DemandAssignment.SITE_BYTES
                + SwapEvaluator.SITE_BYTES
                + 2 * KeyedIndexes.ENTRY_BYTES)
        + 24 * TaskMemory.ALIGNMENT_BYTES;
  }

  /**
   * Runs the search, and returns whether the sites are worth another survey. Loads are estimates
   * near the sites that opened or closed, which matters only for those near their capacity.
   *
   * @param earlierTrial what {@link #getTrial} returned in the preceding survey
   * @param last whether no further survey can follow
   */
  public boolean chooseSites(@Nullable SwapTrial earlierTrial, boolean last) {
    boolean hasSurplus = pool.getOpenCount() > pool.getSpec().centerCount();
    double surveyedOverflow = evaluator.computeOverflowShare();
    trial =
        earlierTrial == null && pool.hasOnlyPreviousCandidates()
            ? new SwapTrial(computeCost(), surveyedOverflow, 0, false)
            : earlierTrial;
    if (trial != null && last) {
      if (trial.needsConfirmation()) {
        confirmSwaps(trial);
        return false;
      }
      evaluator.ignoreRelief();
    }
    closeSurplus(site -> !pool.isPreferred(site));
    closeSurplus(site -> !pool.isFixed(site));
    for (int sweep = 0; sweep < MAX_SWEEP_COUNT; sweep++) {
      double cost = computeCost();
      double overflow = evaluator.computeOverflowShare();
      runSweep(MIN_SWAP_GAIN * cost / pool.getOpenCount());
      if (computeCost() >= (1 - MIN_SWEEP_GAIN) * cost
          && evaluator.computeOverflowShare() >= overflow - MIN_SWEEP_RELIEF) {
        break;
      }
    }
    if (pool.getSpec().candidates() == null) {
      centerNewSites();
      restoreEqualSites();
      return false;
    }
    if (trial != null && trial.needsConfirmation()) {
      if (!swapped) {
        confirmSwaps(trial);
      }
      return swapped;
    }
    return hasSurplus
        ? pool.countSites(
                site -> pool.computeOverflow(site, MAX_LOAD_ERROR * assignment.getLoad(site)) > 0)
            > 0
        : surveyedOverflow - evaluator.computeOverflowShare()
            > SwapEvaluator.TOLERATED_OVERFLOW_SHARE;
  }

  /** Returns null unless the job began with exactly k previous and fixed candidates. */
  public @Nullable SwapTrial getTrial() {
    return trial;
  }

  /** Ends the search. The open sites must be those that the survey measured. */
  private void confirmSwaps(SwapTrial swaps) {
    if (!swaps.isConfirmed(computeCost(), evaluator.computeOverflowShare())) {
      IntStream.range(0, siteCount).filter(pool::isOpen).forEach(pool::closeSite);
      IntStream.range(0, siteCount).filter(pool::isPreferred).forEach(pool::openSite);
    }
  }

  private double computeCost() {
    double cost = 0;
    for (int site = 0; site < siteCount; site++) {
      cost += assignment.getCost(site);
    }
    return cost;
  }

  private void closeSurplus(IntPredicate closable) {
    if (pool.getOpenCount() > pool.getSpec().centerCount()) {
      fillHeap(closable);
    }
    while (pool.getOpenCount() > pool.getSpec().centerCount()) {
      int site = findCheapestClosing();
      if (site == NONE) {
        return;
      }
      assignment.closeSite(site);
    }
  }

  private void fillHeap(IntPredicate closable) {
    evaluator.clearOpening();
    heapSize = 0;
    for (int site = 0; site < siteCount; site++) {
      if (pool.isOpen(site) && closable.test(site)) {
        closingHeap.pushEntry(heapSize++, evaluator.evaluateClosing(site), site);
      }
    }
  }

  /**
   * Closing a site rarely makes another one cheaper to close, so only the top is evaluated again.
   */
  private int findCheapestClosing() {
    context.checkCancellation();
    evaluator.clearOpening();
    while (heapSize > 0) {
      int site = closingHeap.getIndex(0);
      if (!pool.isOpen(site)) {
        closingHeap.popEntry(heapSize--);
        continue;
      }
      double change = evaluator.evaluateClosing(site);
      if (change <= closingHeap.getKey(0)) {
        return site;
      }
      closingHeap.popEntry(heapSize--);
      closingHeap.pushEntry(heapSize++, change, site);
    }
    return NONE;
  }

  /** Tries to open the most promising closed sites. */
  private void runSweep(double minGain) {
    evaluator.updateMinRelief();
    fillHeap(site -> !pool.isFixed(site));
    rankProposals();
    long visitLimit =
        evaluator.getVisitCount()
            + Math.max(MIN_VISIT_COUNT, VISITS_PER_POINT * demand.getPoints().getCount());
    int cheapestSite = findCheapestClosing();
    for (int rank = 0; rank < siteCount && evaluator.getVisitCount() < visitLimit; rank++) {
      context.checkCancellation();
      int site = proposals.getIndex(rank);
      if (!pool.isOpen(site) && trySwap(site, cheapestSite, minGain)) {
        cheapestSite = findCheapestClosing();
      }
    }
  }

  /**
   * Sorts the closed sites by a guess of their gain, negated: what the rows nearest to one would
   * gain from it, or all rows of an open site whose centroid is among those rows.
   */
  private void rankProposals() {
    PointSet points = demand.getPoints();
    for (int site = 0; site < siteCount; site++) {
      proposals.setEntry(site, 0, site);
    }
    double[] centroid = new double[position.length];
    for (int site = 0; site < siteCount; site++) {
      double load = assignment.getLoad(site);
      if (load == 0) {
        continue;
      }
      assignment.computeCentroid(site, centroid);
      double price = evaluator.getOverflowPrice() * pool.computeOverflow(site, load) / load;
      int centralSite = site;
      double offset = pool.getPoints().computeSquaredDistance(site, centroid);
      double smallest = offset;
      for (int point = assignment.getFirstPoint(site);
          point >= 0;
          point = assignment.getNextPoint(point)) {
        int home = demand.getHomeSite(point);
        double distance =
            points.computeSquaredDistance(point, pool.getPoints().getPoint(home, position));
        addGain(
            home, points.getWeight(point) * (assignment.getDistance(point, 0) - distance + price));
        if (pool.getPoints().computeSquaredDistance(home, centroid) < smallest) {
          smallest = pool.getPoints().computeSquaredDistance(home, centroid);
          centralSite = home;
        }
      }
      addGain(centralSite, CENTRAL_FACTOR * load * (offset - smallest));
    }
    proposals.sortRange(0, siteCount);
  }

  private void addGain(int site, double gain) {
    if (!pool.isOpen(site)) {
      proposals.setEntry(site, proposals.getKey(site) - gain, site);
    }
  }

  /**
   * Opens {@code site} instead of one that would lose rows to it, or of {@code cheapestSite}, if
   * that gains more than {@code minGain}. Returns whether it did.
   */
  private boolean trySwap(int site, int cheapestSite, double minGain) {
    SiteSums rivals = evaluator.evaluateOpening(site);
    if (cheapestSite != NONE) {
      rivals.addTerm(cheapestSite, 0);
    }
    int closedSite = NONE;
    double bestGain = minGain;
    for (int index = 0; index < rivals.getCount(); index++) {
      int rival = rivals.getSite(index);
      double gain = rival == site || pool.isFixed(rival) ? 0 : -evaluator.evaluateClosing(rival);
      if (gain > bestGain) {
        bestGain = gain;
        closedSite = rival;
      }
    }
    if (closedSite == NONE) {
      return false;
    }
    if (trial != null) {
      trial =
          trial.addSwap(evaluator.computeRequiredGain(closedSite), evaluator.gainsCost(closedSite));
    }
    swapped = true;
    assignment.openSite(site);
    assignment.closeSite(closedSite);
    return true;
  }

  /** Without candidates a new site may be anywhere, so it moves to the centroid of its rows. */
  private void centerNewSites() {
    PointSpace space = pool.getSpec().space();
    for (int site = 0; site < siteCount; site++) {
      if (!pool.isPrevious(site) && assignment.getLoad(site) > 0) {
        pool.getSites()
            .setPosition(site, space.convertPoint(assignment.computeCentroid(site, position)));
      }
    }
  }

  /** Replaces each new site that has the position of a closed previous one with that site. */
  private void restoreEqualSites() {
    int count = 0;
    // For the search, only the closed previous sites are open.
    for (int site = 0; site < siteCount; site++) {
      if (pool.isOpen(site)) {
        proposals.setEntry(count++, 0, site);
        pool.closeSite(site);
      } else if (pool.isPrevious(site)) {
        pool.openSite(site);
      }
    }
    SubsetTree.Search search = pool.getOpenSites().createSearch(1);
    for (int index = 0; index < count; index++) {
      if (!pool.isPrevious(proposals.getIndex(index))) {
        search.findNearest(pool.getPoints().getPoint(proposals.getIndex(index), position), NONE);
        if (search.getSquaredDistance(0) == 0) {
          proposals.setEntry(index, 0, search.getIndex(0));
          pool.closeSite(search.getIndex(0));
        }
      }
    }
    IntStream.range(0, siteCount).filter(pool::isOpen).forEach(pool::closeSite);
    IntStream.range(0, count).map(proposals::getIndex).forEach(pool::openSite);
  }
}
