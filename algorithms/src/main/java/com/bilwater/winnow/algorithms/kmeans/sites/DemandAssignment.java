package com.bilwater.winnow.algorithms.kmeans.sites;

import com.bilwater.winnow.algorithms.kmeans.points.DoubleArray;
import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.search.SubsetTree;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;

/**
 * The nearest and the second nearest open site of each demand point, while sites open and close.
 *
 * <p>Point i has the entries 2i and 2i + 1, and each site has a linked list of its entries of
 * either rank. The reach of an open site includes every site that would enter an entry of its
 * points.
 */
final class DemandAssignment {
  static final int POINT_BYTES = 2 * (Double.BYTES + 3 * Integer.BYTES);
  static final int SITE_BYTES = 2 * Integer.BYTES + 2 * Double.BYTES + 2 * SiteSums.SITE_BYTES;

  private static final int NONE = SitePool.NONE;

  /** Covers the rounding of the triangle inequality. */
  private static final double REACH_FACTOR = 1 + 1e-9;

  /** Covers the rounding of a centroid of rows that are equidistant from two sites. */
  private static final double TIE_FACTOR = 1 + 1e-6;

  private final SitePool pool;
  private final Demand demand;
  private final PointSet points;
  private final SubsetTree.Search search;
  private final IntArray entrySites;
  private final DoubleArray entryDistances;
  private final IntArray nextEntries;
  private final IntArray previousEntries;
  private final IntArray firstEntries;
  private final DoubleArray loads;
  private final DoubleArray costs;
  private final SiteSums changedSites;
  private final SiteSums reachingSites;
  private final double[] query;

  DemandAssignment(TaskContext context, SitePool pool, Demand demand) {
    this.pool = pool;
    this.demand = demand;
    points = demand.getPoints();
    search = pool.getOpenSites().createSearch(2);
    query = new double[points.getDimensionCount()];
    TaskMemory memory = context.getMemory();
    int siteCount = pool.getPoints().getCount();
    long entryCount = 2L * points.getCount();
    entrySites = IntArray.allocate(memory, "entry sites", entryCount);
    entrySites.segment().fill((byte) NONE);
    entryDistances = DoubleArray.allocate(memory, "entry distances", entryCount);
    nextEntries = IntArray.allocate(memory, "next entries", entryCount);
    previousEntries = IntArray.allocate(memory, "previous entries", entryCount);
    firstEntries = IntArray.allocate(memory, "first entries", 2L * siteCount);
    firstEntries.segment().fill((byte) NONE);
    loads = DoubleArray.allocate(memory, "site loads", siteCount);
    loads.segment().fill((byte) 0);
    costs = DoubleArray.allocate(memory, "site costs", siteCount);
    costs.segment().fill((byte) 0);
    changedSites = new SiteSums(memory, siteCount);
    reachingSites = new SiteSums(memory, siteCount);
    for (int point = 0; point < points.getCount(); point++) {
      context.checkCancellation();
      assignPoint(point);
    }
    updateChangedSites();
  }

  /** Returns the first point whose nearest site is {@code site}, or a negative number. */
  int getFirstPoint(int site) {
    return firstEntries.get(2L * site) >> 1;
  }

  /** Returns the next point with the same nearest site, or a negative number. */
  int getNextPoint(int point) {
    return nextEntries.get(2L * point) >> 1;
  }

  /** Returns the nearest open site for {@code rank} 0, or the second nearest for 1. */
  int getSite(int point, int rank) {
    return entrySites.get(2L * point + rank);
  }

  /** Returns the squared distance to {@link #getSite}, which is infinite if there is none. */
  double getDistance(int point, int rank) {
    return entryDistances.get(2L * point + rank);
  }

  /** Returns whether {@code site}, at the squared {@code distance}, precedes {@link #getSite}. */
  boolean isNearer(int point, int rank, int site, double distance) {
    if (pool.getSpec().reordersCandidates()) {
      // An opening site has no center yet, so it loses ties.
      return distance < getDistance(point, rank);
    }
    return SubsetTree.isNearer(site, distance, getSite(point, rank), getDistance(point, rank));
  }

  double getLoad(int site) {
    return loads.get(site);
  }

  double getCost(int site) {
    return costs.get(site);
  }

  /** Writes the centroid of the points of {@code site}, which has a load, to {@code centroid}. */
  double[] computeCentroid(int site, double[] centroid) {
    for (int dimension = 0; dimension < centroid.length; dimension++) {
      double origin = pool.getPoints().getCoordinate(site, dimension);
      double offset = 0;
      for (int point = getFirstPoint(site); point >= 0; point = getNextPoint(point)) {
        offset += points.getWeight(point) * (points.getCoordinate(point, dimension) - origin);
      }
      centroid[dimension] = origin + offset / getLoad(site);
    }
    return centroid;
  }

  /**
   * Returns the open sites whose points a site at {@code position} may affect, until the next call.
   */
  SiteSums findReachingSites(double[] position) {
    reachingSites.clearSums();
    search.visitReachingPoints(position, site -> reachingSites.addTerm(site, 0));
    return reachingSites;
  }

  void closeSite(int site) {
    pool.closeSite(site);
    for (long list = 2L * site; list < 2L * site + 2; list++) {
      while (firstEntries.get(list) != NONE) {
        assignPoint(firstEntries.get(list) >> 1);
      }
    }
    loads.set(site, 0);
    costs.set(site, 0);
    updateChangedSites();
  }

  void openSite(int site) {
    SiteSums neighbors = findReachingSites(pool.getPoints().getPoint(site, query));
    pool.openSite(site);
    for (int index = 0; index < neighbors.getCount(); index++) {
      int point = getFirstPoint(neighbors.getSite(index));
      while (point >= 0) {
        int nextPoint = getNextPoint(point);
        double distance = points.computeSquaredDistance(point, query);
        if (isNearer(point, 0, site, distance)) {
          changedSites.addTerm(getSite(point, 0), 0);
          moveEntry(2 * point + 1, getSite(point, 0), getDistance(point, 0));
          moveEntry(2 * point, site, distance);
        } else if (isNearer(point, 1, site, distance)) {
          moveEntry(2 * point + 1, site, distance);
        }
        point = nextPoint;
      }
    }
    updateChangedSites();
  }

  private void assignPoint(int point) {
    search.findNearest(points.getPoint(point, query), NONE);
    int home = demand.getHomeSite(point);
    if (pool.getSpec().reordersCandidates() && home != search.getIndex(0) && pool.isOpen(home)) {
      // The survey has already resolved the ties of these rows in favor of their home site.
      double distance = pool.getPoints().computeSquaredDistance(home, query);
      if (distance <= search.getSquaredDistance(0) * TIE_FACTOR) {
        moveEntry(2 * point, home, distance);
        moveEntry(2 * point + 1, search.getIndex(0), distance);
        return;
      }
    }
    for (int rank = 0; rank < 2; rank++) {
      moveEntry(2 * point + rank, search.getIndex(rank), search.getSquaredDistance(rank));
    }
  }

  private void moveEntry(int entry, int site, double distance) {
    int rank = entry & 1;
    int oldSite = entrySites.get(entry);
    if (site == oldSite && site != NONE) {
      return;
    }
    if (oldSite != NONE) {
      linkEntries(2L * oldSite + rank, previousEntries.get(entry), nextEntries.get(entry));
    }
    entrySites.set(entry, site);
    entryDistances.set(entry, distance);
    if (site != NONE) {
      linkEntries(2L * site + rank, entry, firstEntries.get(2L * site + rank));
      linkEntries(2L * site + rank, NONE, entry);
    }
    changedSites.addTerm(entrySites.get(entry - rank), 0);
  }

  private void linkEntries(long list, int entry, int nextEntry) {
    if (entry == NONE) {
      firstEntries.set(list, nextEntry);
    } else {
      nextEntries.set(entry, nextEntry);
    }
    if (nextEntry != NONE) {
      previousEntries.set(nextEntry, entry);
    }
  }

  private void updateChangedSites() {
    for (int index = 0; index < changedSites.getCount(); index++) {
      int site = changedSites.getSite(index);
      double load = 0;
      double cost = 0;
      double radius = 0;
      for (int point = getFirstPoint(site); point >= 0; point = getNextPoint(point)) {
        load += points.getWeight(point);
        cost += points.getWeight(point) * getDistance(point, 0) + demand.getInnerCost(point);
        radius =
            Math.max(radius, Math.sqrt(getDistance(point, 0)) + Math.sqrt(getDistance(point, 1)));
      }
      loads.set(site, load);
      costs.set(site, cost);
      if (pool.isOpen(site)) {
        pool.getOpenSites().setReach(site, radius * radius * REACH_FACTOR);
      }
    }
    changedSites.clearSums();
  }
}
