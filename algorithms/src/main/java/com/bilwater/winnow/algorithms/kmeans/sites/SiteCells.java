package com.bilwater.winnow.algorithms.kmeans.sites;

import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.search.SubsetTree;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.Arrays;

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

  /** For each cell, the open site that defines it. The last one repeats if there are too few. */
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
            int neighbor = site;
            for (int rank = 0; rank < cellsPerSite; rank++) {
              neighbor = search.getIndex(rank) == SitePool.NONE ? neighbor : search.getIndex(rank);
              neighbors.set((long) site * cellsPerSite + rank, neighbor);
            }
          }
        });
  }

  public static long getRequiredBytes(SiteSpec spec) {
    return TaskMemory.alignSize((long) spec.getCellCount() * Integer.BYTES);
  }

  /** Returns a search for one thread, and for batches of up to {@code batchRows}. */
  public Search createSearch(int batchRows) {
    return new Search(batchRows);
  }

  /**
   * Finds the cells of rows. Its loops over the rows are vectorized, or overlap their cache misses.
   */
  public final class Search {
    private final int[] cells;
    private final int[] rowNeighbors;
    private final double[] coordinates;
    private final double[] distances;
    private final double[] smallest;

    private Search(int batchRows) {
      cells = new int[batchRows];
      rowNeighbors = new int[batchRows];
      coordinates = new double[batchRows];
      distances = new double[batchRows];
      smallest = new double[batchRows];
    }

    /** Returns the cell of each row of a searched {@code batch}, until the next call. */
    public int[] findCells(PointBatch batch) {
      Arrays.fill(smallest, Double.POSITIVE_INFINITY);
      Arrays.fill(cells, 0);
      for (int rank = 0; rank < cellsPerSite && cellsPerSite > 1; rank++) {
        gatherNeighbors(batch.nearestCenters, batch.rowCount, rank);
        Arrays.fill(distances, 0);
        for (int dimension = 0; dimension < batch.coordinates.length; dimension++) {
          sites.gatherCoordinates(rowNeighbors, batch.rowCount, dimension, coordinates);
          addSquares(batch.coordinates[dimension], batch.rowCount);
        }
        keepNearerRanks(batch.rowCount, rank);
      }
      for (int row = 0; row < batch.rowCount; row++) {
        cells[row] += batch.nearestCenters[row] * cellsPerSite;
      }
      return cells;
    }

    private void gatherNeighbors(int[] nearestSites, int rowCount, int rank) {
      for (int row = 0; row < rowCount; row++) {
        rowNeighbors[row] = neighbors.get((long) nearestSites[row] * cellsPerSite + rank);
      }
    }

    private void addSquares(double[] column, int rowCount) {
      for (int row = 0; row < rowCount; row++) {
        double difference = column[row] - coordinates[row];
        distances[row] = Math.fma(difference, difference, distances[row]);
      }
    }

    /** The sign of the difference replaces a branch that could not be predicted. */
    private void keepNearerRanks(int rowCount, int rank) {
      for (int row = 0; row < rowCount; row++) {
        int mask = (int) (Double.doubleToRawLongBits(distances[row] - smallest[row]) >> 63);
        cells[row] ^= (cells[row] ^ rank) & mask;
      }
      for (int row = 0; row < rowCount; row++) {
        smallest[row] = Math.min(smallest[row], distances[row]);
      }
    }
  }
}
