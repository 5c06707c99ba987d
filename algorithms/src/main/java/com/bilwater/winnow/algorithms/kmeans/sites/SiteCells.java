package com.bilwater.winnow.algorithms.kmeans.sites;

import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.search.SubsetTree;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;

/**
 * Divides the rows nearest to each site into cells, by the nearest of a few other open sites.
 *
 * <p>A cell of a closed site thus has one nearest open site, and a cell of an open site has one
 * that takes its rows if that site closes. So the cells' totals give the loads almost exactly.
 */
public final class SiteCells {
  private static final int CHUNK_SITE_COUNT = 1024;

  private final PointSet sites;
  private final int cellsPerSite;

  /** For each cell, the open site that defines it, or {@link SitePool#NONE}. */
  private final IntArray neighbors;

  public SiteCells(TaskContext context, SitePool pool) {
    sites = pool.getPoints();
    cellsPerSite = pool.getSpec().getCellsPerSite();
    neighbors =
        IntArray.allocate(context.getMemory(), "site neighbors", pool.getSpec().getCellCount());
    context.runInParallel(
        Math.ceilDiv(sites.getCount(), CHUNK_SITE_COUNT),
        chunk -> {
          SubsetTree.Search search = pool.getOpenSites().createSearch(cellsPerSite);
          double[] point = new double[sites.getDimensionCount()];
          int end = Math.min(sites.getCount(), (chunk + 1) * CHUNK_SITE_COUNT);
          for (int position = chunk * CHUNK_SITE_COUNT; position < end; position++) {
            int site = pool.getOpenSites().getIndex(position);
            context.checkCancellation();
            search.findNearest(sites.getPoint(site, point), site);
            for (int rank = 0; rank < cellsPerSite; rank++) {
              neighbors.set((long) site * cellsPerSite + rank, search.getIndex(rank));
            }
          }
        });
  }

  public static long getRequiredBytes(SiteSpec spec) {
    return TaskMemory.alignSize((long) spec.getCellCount() * Integer.BYTES);
  }

  /** Writes the cell of each row of a searched {@code batch} to {@code cells}. */
  public void findCells(PointBatch batch, int[] cells) {
    double[] point = new double[sites.getDimensionCount()];
    for (int row = 0; row < batch.rowCount; row++) {
      batch.getPoint(row, point);
      int firstCell = batch.nearestCenters[row] * cellsPerSite;
      int nearestCell = firstCell;
      double smallest = Double.POSITIVE_INFINITY;
      for (int cell = firstCell;
          cell < firstCell + cellsPerSite && neighbors.get(cell) != SitePool.NONE;
          cell++) {
        double distance = sites.computeSquaredDistance(neighbors.get(cell), point);
        nearestCell = distance < smallest ? cell : nearestCell;
        smallest = Math.min(smallest, distance);
      }
      cells[row] = nearestCell;
    }
  }
}
