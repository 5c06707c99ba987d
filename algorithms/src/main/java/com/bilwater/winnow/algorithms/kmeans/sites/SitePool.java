package com.bilwater.winnow.algorithms.kmeans.sites;

import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointReader;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.search.PointTree;
import com.bilwater.winnow.algorithms.kmeans.search.SubsetTree;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.ParameterChecks;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The sites that a job may choose, and which of them are open. */
public final class SitePool {
  static final int NONE = PointTree.NOT_FOUND;

  private final SiteSpec spec;
  private final SiteTable sites;

  /** Starts with the previous result. It is {@link #sites} if there are no candidates. */
  private final SiteTable previous;

  /** For each site, its row in the previous result, or {@link #NONE}. */
  private final IntArray previousRows;

  private final SubsetTree openSites;
  private final double capacityScale;
  private int openCount;

  /**
   * The parts of a survey's broadcast, in order. The runs after them are the sites that the last
   * survey chose, or else the new centers of a pool without candidates.
   */
  public record Broadcast(int candidateRunCount, int previousRunCount) {
    int countSideRuns() {
      return candidateRunCount + previousRunCount;
    }
  }

  /**
   * Reads the pool. Open are the sites of the last survey; or else the fixed and previous ones, if
   * those are at least k; or else all.
   */
  public SitePool(TaskContext context, SiteSpec spec, Broadcast broadcast) {
    this.spec = spec;
    TaskMemory memory = context.getMemory();
    capacityScale = Math.scalb(1.0, spec.space().weightExponent());
    sites = new SiteTable(memory, spec.space(), spec.getPoolSize());
    previous =
        spec.candidates() == null || spec.previous() == null
            ? sites
            : new SiteTable(memory, spec.space(), spec.previous());
    previousRows = IntArray.allocate(memory, "previous rows", spec.getSiteCount());
    previousRows.segment().fill((byte) NONE);
    readRows(context, 0, broadcast.candidateRunCount(), this::addCandidate);
    readRows(context, broadcast.candidateRunCount(), broadcast.countSideRuns(), previous::addRow);
    if (spec.candidates() == null) {
      addNewCenters(context, broadcast.countSideRuns());
    }
    openSites = new SubsetTree(context, sites.getPoints());
    for (int site = 0; site < spec.getSiteCount(); site++) {
      openSite(site);
    }
    findPreviousSites();
    if (spec.candidates() != null && context.getBroadcast().size() > broadcast.countSideRuns()) {
      openChosenSites(context, broadcast.countSideRuns());
    } else if (countSites(this::isPreferred) >= spec.centerCount()) {
      IntStream.range(0, spec.getSiteCount())
          .filter(site -> !isPreferred(site))
          .forEach(this::closeSite);
    }
    long fixedCount = countSites(this::isFixed);
    ParameterChecks.requireValid(
        fixedCount <= spec.centerCount(),
        "k",
        spec.centerCount(),
        "at least the %d fixed rows of --candidates".formatted(fixedCount));
  }

  public static long getRequiredBytes(SiteSpec spec) {
    PointSpace space = spec.space();
    return SiteTable.getRequiredBytes(space, spec.getPoolSize())
        + (spec.candidates() == null || spec.previous() == null
            ? 0
            : SiteTable.getRequiredBytes(space, spec.previous()))
        + TaskMemory.alignSize((long) spec.getSiteCount() * Integer.BYTES)
        + SubsetTree.getRequiredBytes(spec.getSiteCount())
        + SiteRow.getBufferBytes();
  }

  private void readRows(TaskContext context, int fromRun, int toRun, Consumer<SiteRow> visitor) {
    readBroadcast(
        context, fromRun, toRun, reader -> SiteRow.readRows(reader, spec.space(), visitor));
  }

  private static void readBroadcast(
      TaskContext context, int fromRun, int toRun, Consumer<RecordReader> body) {
    if (fromRun < toRun) {
      long allocatedBytes = context.getMemory().getAllocatedBytes();
      body.accept(context.openBroadcast(fromRun, toRun, SiteRow.getBufferBytes()));
      context.getMemory().releaseTo(allocatedBytes);
    }
  }

  private void addCandidate(SiteRow row) {
    double capacity = Double.isNaN(row.capacity()) ? spec.defaultCapacity() : row.capacity();
    if (!sites.addRow(new SiteRow(row.position(), row.id(), capacity, row.fixed()))) {
      throw new WinnowException(
          ErrorCode.INPUT_MALFORMED,
          "--candidates has several rows with the id '%s'; give each row its own id"
              .formatted(new String(row.id(), StandardCharsets.UTF_8)));
    }
  }

  /** Appends k centers. They repeat if the input has fewer distinct points. */
  private void addNewCenters(TaskContext context, int firstRun) {
    double[] point = new double[spec.space().dimensionCount()];
    readBroadcast(
        context,
        firstRun,
        context.getBroadcast().size(),
        records -> {
          try (PointReader reader = PointReader.openState(records, point.length)) {
            while (reader.readBatch()) {
              for (int row = 0; row < reader.getBatch().rowCount; row++) {
                double[] position =
                    spec.space().convertPoint(reader.getBatch().getPoint(row, point));
                sites.addRow(new SiteRow(position, new byte[0], Double.NaN, false));
              }
            }
          }
        });
    for (int site = spec.getPreviousCount(); getPoints().getCount() < spec.getSiteCount(); site++) {
      sites.addRow(sites.getRow(site));
    }
  }

  /** A previous site is the candidate with its id, or without an id the one at its position. */
  private void findPreviousSites() {
    SubsetTree.Search search = openSites.createSearch(1);
    double[] point = new double[spec.space().dimensionCount()];
    for (int row = 0; row < spec.getPreviousCount(); row++) {
      int site = row;
      if (spec.candidates() != null && previous.getIds().getId(row).length > 0) {
        site = sites.getIds().findRow(previous.getIds().getId(row));
      } else if (spec.candidates() != null) {
        search.findNearest(previous.getPoints().getPoint(row, point), NONE);
        site = search.getSquaredDistance(0) == 0 ? search.getIndex(0) : NONE;
      }
      if (site != NONE && !isPrevious(site)) {
        previousRows.set(site, row);
      }
    }
  }

  private void openChosenSites(TaskContext context, int firstRun) {
    IntStream.range(0, spec.getSiteCount()).forEach(this::closeSite);
    readRows(
        context,
        firstRun,
        context.getBroadcast().size(),
        row -> openSite(sites.getIds().findRow(row.id())));
  }

  long countSites(IntPredicate filter) {
    return IntStream.range(0, spec.getSiteCount()).filter(filter).count();
  }

  SiteSpec getSpec() {
    return spec;
  }

  public PointSet getPoints() {
    return sites.getPoints();
  }

  SiteTable getSites() {
    return sites;
  }

  SiteTable getPreviousTable() {
    return previous;
  }

  SubsetTree getOpenSites() {
    return openSites;
  }

  int getOpenCount() {
    return openCount;
  }

  boolean isOpen(int site) {
    return openSites.containsPoint(site);
  }

  void openSite(int site) {
    openSites.setReach(site, 0);
    openCount++;
  }

  void closeSite(int site) {
    openSites.removePoint(site);
    openCount--;
  }

  boolean isFixed(int site) {
    return spec.candidates() != null && sites.isFixed(site);
  }

  int getPreviousRow(int site) {
    return previousRows.get(site);
  }

  boolean isPrevious(int site) {
    return getPreviousRow(site) != NONE;
  }

  boolean isPreferred(int site) {
    return isFixed(site) || isPrevious(site);
  }

  /** Returns whether the open sites are k candidates, and are all previous and fixed ones. */
  boolean hasOnlyPreviousCandidates() {
    return spec.candidates() != null
        && spec.previous() != null
        && openCount == spec.centerCount()
        && countSites(site -> isOpen(site) != isPreferred(site)) == 0;
  }

  /** Returns the part of a scaled {@code load} that exceeds the capacity of {@code site}. */
  double computeOverflow(int site, double load) {
    return spec.candidates() == null
        ? 0
        : Math.max(0, load - sites.getCapacity(site) * capacityScale);
  }
}
