package com.bilwater.winnow.algorithms.kmeans.sites;

import com.bilwater.winnow.algorithms.kmeans.points.DoubleArray;
import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.core.round.TaskMemory;

/** Sums for a few of many sites, which take time only for the sites that have a term. */
final class SiteSums {
  static final int SITE_BYTES = Double.BYTES + 2 * Integer.BYTES;

  private final DoubleArray sums;
  private final IntArray sites;

  /** The index of a site in {@link #sites}, if that entry points back to it. */
  private final IntArray indexes;

  private int count;

  SiteSums(TaskMemory memory, int siteCount) {
    sums = DoubleArray.allocate(memory, "site sums", siteCount);
    sites = IntArray.allocate(memory, "summed sites", siteCount);
    indexes = IntArray.allocate(memory, "site sum indexes", siteCount);
    indexes.segment().fill((byte) 0);
  }

  void clearSums() {
    count = 0;
  }

  void addTerm(int site, double term) {
    if (!containsSite(site)) {
      indexes.set(site, count);
      sites.set(count, site);
      sums.set(count++, 0);
    }
    sums.set(indexes.get(site), sums.get(indexes.get(site)) + term);
  }

  private boolean containsSite(int site) {
    return indexes.get(site) < count && sites.get(indexes.get(site)) == site;
  }

  double getSum(int site) {
    return containsSite(site) ? sums.get(indexes.get(site)) : 0;
  }

  int getCount() {
    return count;
  }

  int getSite(int index) {
    return sites.get(index);
  }
}
