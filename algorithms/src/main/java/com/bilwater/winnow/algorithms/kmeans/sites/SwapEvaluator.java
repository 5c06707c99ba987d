package com.bilwater.winnow.algorithms.kmeans.sites;

import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.List;

/**
 * Computes what opening one site and then closing another would add to the objective, without doing
 * it. The objective is the cost, plus a price for the weight above the capacities.
 */
final class SwapEvaluator {
  static final int SITE_BYTES = 2 * SiteSums.SITE_BYTES;

  /**
   * A previous site is replaced for less overflow only from this share of threshold x mean load.
   */
  private static final double MIN_RELIEF_SHARE = 0.1;

  /** It is not replaced for that reason at all while at most this share of the weight overflows. */
  static final double TOLERATED_OVERFLOW_SHARE = 0.0025;

  private final SitePool pool;
  private final PointSet points;
  private final DemandAssignment assignment;
  private final SiteSums openingLoads;
  private final SiteSums closingLoads;
  private final double[] position;

  /** Overflow costs as much as the same weight at the largest distance in the problem. */
  private final double overflowPrice;

  private final double totalWeight;
  private double minRelief;
  private boolean ignoresRelief;
  private int openedSite = SitePool.NONE;
  private double openingCost;
  private double openingOverflow;
  private long visitCount;

  /** The part of the last {@link #evaluateClosing} that is not the price of overflow. */
  private double closingCost;

  SwapEvaluator(TaskMemory memory, SitePool pool, PointSet points, DemandAssignment assignment) {
    this.pool = pool;
    this.points = points;
    this.assignment = assignment;
    openingLoads = new SiteSums(memory, pool.getPoints().getCount());
    closingLoads = new SiteSums(memory, pool.getPoints().getCount());
    position = pool.getPoints().getPoint(0, new double[points.getDimensionCount()]);
    double maxDistance = 0;
    for (PointSet set : List.of(points, pool.getPoints())) {
      for (int index = 0; index < set.getCount(); index++) {
        maxDistance = Math.max(maxDistance, set.computeSquaredDistance(index, position));
      }
    }
    overflowPrice = maxDistance == 0 ? 1 : 4 * maxDistance;
    double weight = 0;
    for (int point = 0; point < points.getCount(); point++) {
      weight += points.getWeight(point);
    }
    totalWeight = weight;
  }

  /** Returns the share of the weight that is above the capacities. */
  double computeOverflowShare() {
    double overflow = 0;
    for (int site = 0; site < pool.getPoints().getCount(); site++) {
      overflow += pool.computeOverflow(site, assignment.getLoad(site));
    }
    return overflow / totalWeight;
  }

  /** Decides from the present loads how much less overflow justifies replacing a previous site. */
  void updateMinRelief() {
    SiteSpec spec = pool.getSpec();
    minRelief =
        computeOverflowShare() <= TOLERATED_OVERFLOW_SHARE
            ? Double.POSITIVE_INFINITY
            : MIN_RELIEF_SHARE * spec.changeThreshold() * totalWeight / spec.centerCount();
  }

  double getOverflowPrice() {
    return overflowPrice;
  }

  /** Returns the points and sites that all evaluations have read. */
  long getVisitCount() {
    return visitCount;
  }

  /** Makes {@link #evaluateClosing} assume that no site opens. */
  void clearOpening() {
    openedSite = SitePool.NONE;
    openingLoads.clearSums();
    openingCost = 0;
    openingOverflow = 0;
  }

  /**
   * Makes {@link #evaluateClosing} assume that the closed {@code site} opens first, and returns the
   * changes of the loads.
   */
  SiteSums evaluateOpening(int site) {
    clearOpening();
    openedSite = site;
    SiteSums neighbors = assignment.findReachingSites(pool.getPoints().getPoint(site, position));
    for (int index = 0; index < neighbors.getCount(); index++) {
      int neighbor = neighbors.getSite(index);
      for (int point = assignment.getFirstPoint(neighbor);
          point >= 0;
          point = assignment.getNextPoint(point)) {
        double distance = computeOpenedDistance(point);
        if (assignment.isNearer(point, 0, site, distance)) {
          double weight = points.getWeight(point);
          openingCost += weight * (distance - assignment.getDistance(point, 0));
          openingLoads.addTerm(neighbor, -weight);
          openingLoads.addTerm(site, weight);
        }
      }
    }
    for (int index = 0; index < openingLoads.getCount(); index++) {
      int changed = openingLoads.getSite(index);
      openingOverflow +=
          computeOverflow(changed, 0) - pool.computeOverflow(changed, assignment.getLoad(changed));
    }
    return openingLoads;
  }

  /**
   * Returns the change of the objective if the open {@code site} closes. For a previous site it
   * includes the gain that replacing the site requires.
   */
  double evaluateClosing(int site) {
    closingLoads.clearSums();
    double cost = openingCost;
    for (int point = assignment.getFirstPoint(site);
        point >= 0;
        point = assignment.getNextPoint(point)) {
      double distance = computeOpenedDistance(point);
      if (assignment.isNearer(point, 0, openedSite, distance)) {
        continue;
      }
      int target = openedSite;
      if (!assignment.isNearer(point, 1, openedSite, distance)) {
        target = assignment.getSite(point, 1);
        distance = assignment.getDistance(point, 1);
      }
      if (target == SitePool.NONE) {
        return Double.MAX_VALUE;
      }
      cost += points.getWeight(point) * (distance - assignment.getDistance(point, 0));
      closingLoads.addTerm(target, points.getWeight(point));
    }
    double overflow = openingOverflow - computeOverflow(site, 0);
    for (int index = 0; index < closingLoads.getCount(); index++) {
      int target = closingLoads.getSite(index);
      overflow += computeOverflow(target, closingLoads.getSum(target)) - computeOverflow(target, 0);
    }
    closingCost = cost + computeRequiredGain(site);
    boolean ignored =
        overflow < 0 && (ignoresRelief || (pool.isPrevious(site) && overflow > -minRelief));
    return closingCost + (ignored ? 0 : overflowPrice * overflow);
  }

  /** Returns the gain that replacing the open {@code site} requires. */
  double computeRequiredGain(int site) {
    return pool.isPrevious(site) ? pool.getSpec().changeThreshold() * assignment.getCost(site) : 0;
  }

  /** Returns whether the cost alone justifies closing {@code site} after the opening. */
  boolean gainsCost(int site) {
    return evaluateClosing(site) < 0 && closingCost < 0;
  }

  /** Makes less overflow justify no swap. More overflow keeps its price. */
  void ignoreRelief() {
    ignoresRelief = true;
  }

  private double computeOpenedDistance(int point) {
    visitCount++;
    return openedSite == SitePool.NONE
        ? Double.POSITIVE_INFINITY
        : points.computeSquaredDistance(point, position, assignment.getDistance(point, 1));
  }

  /** Returns the overflow of {@code site} after the opening, and with {@code addedLoad} more. */
  private double computeOverflow(int site, double addedLoad) {
    return pool.computeOverflow(
        site, assignment.getLoad(site) + openingLoads.getSum(site) + addedLoad);
  }
}
