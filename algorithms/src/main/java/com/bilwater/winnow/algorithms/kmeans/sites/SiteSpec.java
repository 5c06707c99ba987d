package com.bilwater.winnow.algorithms.kmeans.sites;

import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.totals.CellTotals;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The pool of sites from which a job chooses its centers. It is the table of candidates, or else
 * the previous centers followed by k new ones.
 *
 * @param candidates null without {@code --candidates}
 * @param previous null without {@code --previous}
 * @param defaultCapacity that of a candidate without one, in the unit of the input; may be infinite
 * @param changeThreshold the share of a previous site's cost that replacing it must gain
 */
public record SiteSpec(
    PointSpace space,
    int centerCount,
    @Nullable TableSize candidates,
    @Nullable TableSize previous,
    double defaultCapacity,
    double changeThreshold) {
  /** The cells of all sites take at most this much memory, unless each site has only one. */
  private static final long MAX_CELL_BYTES = 36L << 20;

  private static final int MAX_CELLS_PER_SITE = 8;

  /** The rows of a side input, and the total length of their ids. */
  public record TableSize(int rowCount, long idBytes) {}

  /** Returns the rows of the pool. */
  public TableSize getPoolSize() {
    return candidates != null
        ? candidates
        : new TableSize(getPreviousCount() + centerCount, Objects.requireNonNull(previous).idBytes);
  }

  public int getSiteCount() {
    return getPoolSize().rowCount;
  }

  int getPreviousCount() {
    return previous == null ? 0 : previous.rowCount;
  }

  /** Returns whether loads depend on an order of the centers that is not the order of the pool. */
  boolean reordersCandidates() {
    return candidates != null && previous != null;
  }

  /** Returns what a survey sums. Only a comparison with previous sites needs the cells' costs. */
  public CellTotals.Kind getTotalsKind() {
    return previous == null ? CellTotals.Kind.CENTROIDS : CellTotals.Kind.MOMENTS;
  }

  public int getCellsPerSite() {
    long siteBytes =
        new CellTotals.Format(space, getTotalsKind(), 0).getRequiredBytes(getSiteCount())
            + Demand.getRequiredBytes(space.dimensionCount(), getSiteCount());
    return Math.clamp(MAX_CELL_BYTES / siteBytes, 1, MAX_CELLS_PER_SITE);
  }

  public int getCellCount() {
    return getSiteCount() * getCellsPerSite();
  }
}
