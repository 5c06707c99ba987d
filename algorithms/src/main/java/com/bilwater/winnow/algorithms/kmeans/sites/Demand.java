package com.bilwater.winnow.algorithms.kmeans.sites;

import com.bilwater.winnow.algorithms.kmeans.points.DoubleArray;
import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.totals.CellTotals;
import com.bilwater.winnow.core.round.TaskMemory;

/** One weighted centroid for each cell of {@link SiteCells} that has weight. */
public final class Demand {
  private final PointSet points;

  /** The site that is nearest to the rows of each point, whether it is open or not. */
  private final IntArray homeSites;

  /** The cost of each point's rows against their centroid; 0 unless the survey sums moments. */
  private final DoubleArray innerCosts;

  public Demand(TaskMemory memory, int dimensionCount, int capacity) {
    points = new PointSet(memory, dimensionCount, capacity);
    homeSites = IntArray.allocate(memory, "home sites", capacity);
    innerCosts = DoubleArray.allocate(memory, "inner costs", capacity);
  }

  public static long getRequiredBytes(int dimensionCount, long capacity) {
    return PointSet.getRequiredBytes(dimensionCount, capacity)
        + capacity * (Integer.BYTES + Double.BYTES)
        + 4 * TaskMemory.ALIGNMENT_BYTES;
  }

  /** Adds the cells of {@code totals}, which cover the whole {@code pool}. */
  public void addCells(SitePool pool, CellTotals totals) {
    int cellsPerSite = pool.getSpec().getCellsPerSite();
    PointSet sites = pool.getPoints();
    double[] point = new double[points.getDimensionCount()];
    for (int position = 0; position < sites.getCount() * cellsPerSite; position++) {
      // In this order, the points of an open site share cache lines.
      int site = pool.getOpenSites().getIndex(position / cellsPerSite);
      int cell = site * cellsPerSite + position % cellsPerSite;
      double weight = totals.getWeight(cell);
      if (weight > 0) {
        for (int dimension = 0; dimension < point.length; dimension++) {
          point[dimension] = sites.getCoordinate(site, dimension) + totals.getMean(cell, dimension);
        }
        homeSites.set(points.getCount(), site);
        innerCosts.set(
            points.getCount(),
            Math.max(0, totals.getCost(cell) - weight * sites.computeSquaredDistance(site, point)));
        points.addPoint(point, weight);
      }
    }
  }

  PointSet getPoints() {
    return points;
  }

  int getHomeSite(int index) {
    return homeSites.get(index);
  }

  double getInnerCost(int index) {
    return innerCosts.get(index);
  }
}
