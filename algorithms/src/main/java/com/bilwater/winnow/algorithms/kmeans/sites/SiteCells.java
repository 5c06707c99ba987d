package com.bilwater.winnow.algorithms.kmeans.sites;

import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.search.SubsetTree;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Divides the rows nearest to each site into cells, by the nearest of a few other open sites.
 *
 * <p>A cell of a closed site thus has one nearest open site, and a cell of an open site has one
 * that takes its rows if that site closes. So the cells' totals give the loads almost exactly.
 *
 * <p>The exception is a row whose nearest open site is not among those few, as is common in many
 * dimensions. With a previous result, such a row belongs to a cell of that open site instead,
 * because the change threshold needs the exact cost and loads of the open sites. With candidates,
 * so does a row with several nearest open sites: as in the result, it counts for the lowest center.
 */
public final class SiteCells {
  private static final int CHUNK_SITE_COUNT = 1024;

  /** Covers the rounding of the triangle inequality. */
  private static final double BOUND_FACTOR = 1 + 1e-9;

  private final SitePool pool;
  private final PointSet sites;
  private final int cellsPerSite;

  /** For each cell, the open site that defines it. The last one repeats if there are too few. */
  private final IntArray neighbors;

  /** Of several equidistant open sites, the one with the lowest key gets a row. */
  private final IntUnaryOperator tieKey;

  public SiteCells(TaskContext context, SitePool pool) {
    this.pool = pool;
    sites = pool.getPoints();
    cellsPerSite = pool.getSpec().getCellsPerSite();
    tieKey = createTieKey(context.getMemory(), pool);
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
    return TaskMemory.alignSize((long) spec.getCellCount() * Integer.BYTES)
        + (spec.reordersCandidates()
            ? 2 * TaskMemory.alignSize((long) spec.getSiteCount() * Integer.BYTES)
            : 0);
  }

  /** Maps each open site to its center in a result of the open sites, if those are k candidates. */
  private static IntUnaryOperator createTieKey(TaskMemory memory, SitePool pool) {
    SiteSpec spec = pool.getSpec();
    if (!spec.reordersCandidates() || pool.getOpenCount() != spec.centerCount()) {
      return IntUnaryOperator.identity();
    }
    IntArray order = SiteOutput.computeCenterOrder(memory, pool);
    IntArray centers = IntArray.allocate(memory, "site centers", spec.getSiteCount());
    for (int center = 0; center < spec.centerCount(); center++) {
      centers.set(order.get(center), center);
    }
    return centers::get;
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
    private final double[] secondSmallest;
    private final double[] point = new double[sites.getDimensionCount()];
    private final SubsetTree.Search openSiteSearch = pool.getOpenSites().createSearch(2, tieKey);

    private Search(int batchRows) {
      cells = new int[batchRows];
      rowNeighbors = new int[batchRows];
      coordinates = new double[batchRows];
      distances = new double[batchRows];
      smallest = new double[batchRows];
      secondSmallest = new double[batchRows];
    }

    /**
     * Returns the cell of each row of a searched {@code batch}, until the next call. Afterwards the
     * batch has the site of that cell as each row's center.
     */
    public int[] findCells(PointBatch batch) {
      computeCells(batch);
      if (pool.getSpec().previous() != null && reassignRows(batch)) {
        computeCells(batch);
      }
      return cells;
    }

    /**
     * Assigns each row whose cell has the wrong nearest open site to the right one. Returns whether
     * {@code batch} has such a row.
     */
    private boolean reassignRows(PointBatch batch) {
      boolean reassigned = false;
      for (int row = 0; row < batch.rowCount; row++) {
        int site = batch.nearestCenters[row];
        boolean open = pool.isOpen(site);
        double nearest = open ? batch.squaredDistances[row] : smallest[row];
        if ((open && !pool.getSpec().reordersCandidates())
            || (!isTie(nearest, open ? smallest[row] : secondSmallest[row])
                && excludesOtherSites(batch, row, nearest))) {
          continue;
        }
        openSiteSearch.findNearest(batch.getPoint(row, point), SitePool.NONE);
        if (openSiteSearch.getIndex(0) != (open ? site : neighbors.get(cells[row]))
            || (!open
                && isTie(
                    openSiteSearch.getSquaredDistance(0), openSiteSearch.getSquaredDistance(1)))) {
          batch.nearestCenters[row] = openSiteSearch.getIndex(0);
          batch.squaredDistances[row] = openSiteSearch.getSquaredDistance(0);
          reassigned = true;
        }
      }
      return reassigned;
    }

    /** Returns whether the order of the centers may decide between two squared distances. */
    private boolean isTie(double nearest, double secondNearest) {
      return pool.getSpec().reordersCandidates() && secondNearest <= nearest * BOUND_FACTOR;
    }

    /**
     * Returns whether the triangle inequality puts all other open sites within the squared {@code
     * distance} of {@code row} among the neighbors.
     */
    private boolean excludesOtherSites(PointBatch batch, int row, double distance) {
      int site = batch.nearestCenters[row];
      int lastNeighbor = neighbors.get((site + 1L) * cellsPerSite - 1);
      double radius = Math.sqrt(batch.squaredDistances[row]) + Math.sqrt(distance);
      return radius * radius * BOUND_FACTOR
          < sites.computeSquaredDistance(lastNeighbor, sites.getPoint(site, point));
    }

    private void computeCells(PointBatch batch) {
      Arrays.fill(smallest, Double.POSITIVE_INFINITY);
      Arrays.fill(secondSmallest, Double.POSITIVE_INFINITY);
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
        secondSmallest[row] =
            Math.min(secondSmallest[row], Math.max(smallest[row], distances[row]));
        smallest[row] = Math.min(smallest[row], distances[row]);
      }
    }
  }
}
