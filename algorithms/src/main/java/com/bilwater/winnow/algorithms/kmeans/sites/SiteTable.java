package com.bilwater.winnow.algorithms.kmeans.sites;

import com.bilwater.winnow.algorithms.kmeans.points.DoubleArray;
import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.core.round.TaskMemory;

/** Sites in task memory. */
final class SiteTable {
  private final PointSpace space;
  private final PointSet points;

  /** The latitude and longitude of geographic sites, which a result repeats exactly. */
  private final DoubleArray degrees;

  private final SiteIds ids;
  private final DoubleArray capacities;
  private final IntArray fixedFlags;

  SiteTable(TaskMemory memory, PointSpace space, SiteSpec.TableSize size) {
    this.space = space;
    points = new PointSet(memory, space.dimensionCount(), size.rowCount());
    degrees =
        DoubleArray.allocate(memory, "site degrees", space.geographic() ? 2L * size.rowCount() : 0);
    ids = new SiteIds(memory, size);
    capacities = DoubleArray.allocate(memory, "site capacities", size.rowCount());
    fixedFlags = IntArray.allocate(memory, "fixed sites", size.rowCount());
  }

  static long getRequiredBytes(PointSpace space, SiteSpec.TableSize size) {
    return PointSet.getRequiredBytes(space.dimensionCount(), size.rowCount())
        + size.rowCount() * ((space.geographic() ? 3L : 1L) * Double.BYTES + Integer.BYTES)
        + SiteIds.getRequiredBytes(size)
        + 5 * TaskMemory.ALIGNMENT_BYTES;
  }

  /** Appends {@code row}, and returns false if an earlier row has its id. */
  boolean addRow(SiteRow row) {
    int site = points.getCount();
    points.setCount(site + 1);
    setPosition(site, row.position());
    capacities.set(site, row.capacity());
    fixedFlags.set(site, row.fixed() ? 1 : 0);
    return ids.addId(row.id());
  }

  /** Moves {@code site} to a {@code position} in the coordinates of the input. */
  void setPosition(int site, double[] position) {
    points.setPoint(site, space.convertPosition(position), 1);
    if (space.geographic()) {
      degrees.set(2L * site, position[0]);
      degrees.set(2L * site + 1, position[1]);
    }
  }

  SiteRow getRow(int site) {
    double[] position =
        space.geographic()
            ? new double[] {degrees.get(2L * site), degrees.get(2L * site + 1)}
            : space.convertPoint(points.getPoint(site, new double[space.dimensionCount()]));
    return new SiteRow(position, ids.getId(site), getCapacity(site), isFixed(site));
  }

  PointSet getPoints() {
    return points;
  }

  SiteIds getIds() {
    return ids;
  }

  double getCapacity(int site) {
    return capacities.get(site);
  }

  boolean isFixed(int site) {
    return fixedFlags.get(site) != 0;
  }
}
