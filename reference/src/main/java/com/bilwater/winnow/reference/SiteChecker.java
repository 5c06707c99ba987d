package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.stores.source.InputStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks a k-means result against its candidates and its previous result. A row of either is the
 * coordinates and then an id, which is empty if there is none.
 */
final class SiteChecker {
  /** Statistics of a valid result with candidates. */
  public record Report(
      long inputPointCount, long centerCount, double cost, double overflowFraction) {}

  private static final Set<String> TRUE_VALUES = Set.of("true", "t", "yes", "1", "1.0");

  private final InputStore store;
  private final FileInput input;
  private final JobSpec job;
  private final CenterTable table;
  private final List<List<Object>> ids;
  private final int dimensionCount;
  private final boolean hasCandidates;

  SiteChecker(InputStore store, FileInput input, JobSpec job, String resultLocation) {
    this.store = store;
    this.input = input;
    this.job = job;
    table = CenterTable.readTable(store, resultLocation, input.getSchema(), false);
    dimensionCount = table.coordinates().length;
    hasCandidates = job.getSideInputs().containsKey("candidates");
    ids =
        hasCandidates
            ? readIds(new ResultFile(store, resultLocation, ColumnType.STRING))
            : List.of();
  }

  private static List<List<Object>> readIds(ResultFile result) {
    if (!result.getNames().getLast().equals("id")) {
      throw new InvalidResultException(
          "The result lacks the last column 'id', which --candidates adds");
    }
    return result
        .selectColumns(List.of(ColumnType.STRING), List.of(result.getNames().size() - 1))
        .readRows();
  }

  private List<Object> getCenter(int center) {
    List<Object> row = new ArrayList<>();
    Arrays.stream(table.coordinates()).forEach(column -> row.add(column[center] + 0.0));
    row.add(hasCandidates ? ids.get(center).getFirst() : "");
    return row;
  }

  /**
   * Checks that the centers are distinct candidates, the fixed ones included. Adds the overflow.
   */
  Report checkCandidates(ClusteringChecker.Report report) {
    Map<Object, List<Object>> unusedById = readCandidates();
    double totalLoad = 0;
    double overflow = 0;
    for (int center = 0; center < report.centerCount(); center++) {
      List<Object> candidate = unusedById.remove(ids.get(center).getFirst());
      if (candidate == null
          || !candidate.subList(0, dimensionCount + 1).equals(getCenter(center))) {
        throw new InvalidResultException(
            "Center %d is %s, which is no candidate or repeats one"
                .formatted(center, getCenter(center)));
      }
      double load =
          table.totalWeights().length > 0
              ? table.totalWeights()[center]
              : (double) table.pointCounts()[center];
      totalLoad += load;
      overflow += Math.max(0, load - getCapacity(candidate));
    }
    unusedById.forEach(
        (id, row) -> {
          if (isFixed(row)) {
            throw new InvalidResultException("The result lacks the fixed candidate " + id);
          }
        });
    return new Report(
        report.inputPointCount(), report.centerCount(), report.cost(), overflow / totalLoad);
  }

  /** Returns the rows by id. After the id, a row has a capacity and whether it is fixed. */
  private Map<Object, List<Object>> readCandidates() {
    List<SideColumn> columns =
        List.of(
            SideColumn.createCoordinates(),
            SideColumn.createText("id"),
            SideColumn.createNumber("capacity").toOptional(),
            SideColumn.createText("fixed").toOptional());
    Map<Object, List<Object>> rowsById = new LinkedHashMap<>();
    for (List<Object> row : input.openSideInput(store, job, "candidates", columns).readRows()) {
      rowsById.put(row.get(dimensionCount), row);
    }
    return rowsById;
  }

  private double getCapacity(List<Object> candidate) {
    double capacity = (Double) candidate.get(dimensionCount + 1);
    return !Double.isNaN(capacity)
        ? capacity
        : Double.parseDouble(job.parameters().getOrDefault("max_load", "Infinity"));
  }

  private static boolean isFixed(List<Object> candidate) {
    return TRUE_VALUES.contains(candidate.getLast().toString().strip().toLowerCase(Locale.ROOT));
  }

  /** Returns the changes of a result that {@link #checkCandidates} has accepted, if it applies. */
  ThresholdChecker.Changes listChanges() {
    Map<Object, List<Object>> candidatesById = hasCandidates ? readCandidates() : Map.of();
    Map<Object, List<Object>> candidatesByPosition = new HashMap<>();
    candidatesById
        .values()
        .forEach(row -> candidatesByPosition.putIfAbsent(row.subList(0, dimensionCount), row));
    // By site, the valid previous rows that no center has matched yet.
    Map<List<Object>, Integer> previousCounts = new LinkedHashMap<>();
    Map<List<Object>, Integer> previousIndexes = new HashMap<>();
    List<List<Object>> previous = readPrevious();
    for (int index = 0; index < previous.size(); index++) {
      List<Object> row = previous.get(index);
      if (hasCandidates) {
        List<Object> candidate =
            (row.getLast().equals("") ? candidatesByPosition : candidatesById)
                .get(identifySite(row));
        if (candidate != null) {
          previousCounts.put(candidate, 1);
          previousIndexes.putIfAbsent(candidate, index);
        }
      } else {
        previousCounts.merge(row, 1, Integer::sum);
      }
    }
    Map<List<Object>, Integer> centers = numberBaseline(candidatesById.values(), previousIndexes);
    ThresholdChecker.Changes changes =
        new ThresholdChecker.Changes(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (int center = 0; center < table.pointCounts().length; center++) {
      List<Object> row =
          hasCandidates
              ? Objects.requireNonNull(candidatesById.get(ids.get(center).getFirst()))
              : getCenter(center);
      boolean kept =
          previousCounts.merge(row, -1, Integer::sum) >= 0 || (hasCandidates && isFixed(row));
      (kept ? changes.kept() : changes.added())
          .add(createSite(row, kept ? centers.getOrDefault(row, 0) : Integer.MAX_VALUE));
    }
    previousCounts.forEach(
        (row, count) ->
            changes
                .removed()
                .addAll(
                    Collections.nCopies(
                        Math.max(0, count), createSite(row, centers.getOrDefault(row, 0)))));
    return changes;
  }

  /**
   * Returns the center of each previous or fixed candidate in a result that replaces none. A
   * previous index below k is kept, and the other sites take the unused indexes in the order of
   * {@code candidates}.
   */
  private Map<List<Object>, Integer> numberBaseline(
      Collection<List<Object>> candidates, Map<List<Object>, Integer> previousIndexes) {
    Map<List<Object>, Integer> centers = new HashMap<>(previousIndexes);
    centers.values().removeIf(index -> index >= table.pointCounts().length);
    BitSet usedIndexes = new BitSet();
    centers.values().forEach(usedIndexes::set);
    int center = -1;
    for (List<Object> row : candidates) {
      if (!centers.containsKey(row) && (isFixed(row) || previousIndexes.containsKey(row))) {
        center = usedIndexes.nextClearBit(center + 1);
        centers.put(row, center);
      }
    }
    return centers;
  }

  private ThresholdChecker.Site createSite(List<Object> row, int center) {
    return new ThresholdChecker.Site(
        row.stream().limit(dimensionCount).map(Double.class::cast).toList(),
        hasCandidates ? getCapacity(row) : Double.POSITIVE_INFINITY,
        center);
  }

  private List<List<Object>> readPrevious() {
    List<SideColumn> columns =
        List.of(SideColumn.createCoordinates(), SideColumn.createText("id").toOptional());
    List<List<Object>> previous = input.openSideInput(store, job, "previous", columns).readRows();
    if (!hasCandidates) {
      previous.forEach(row -> row.set(dimensionCount, ""));
    }
    return previous;
  }

  /** Checks that the previous sites, less the removed and with the added ones, are the centers. */
  void checkChanges(String location) {
    Map<String, NavigableMap<Long, List<Object>>> rowsByChange = new HashMap<>();
    List<List<Object>> centers =
        IntStream.range(0, table.pointCounts().length).mapToObj(this::getCenter).toList();
    rowsByChange.put("removed", indexRows(readPrevious()));
    rowsByChange.put("added", indexRows(centers));
    Map<Object, Object> changesBySite = new HashMap<>();
    for (List<Object> row : readChanges(location)) {
      List<Object> site = row.subList(2, row.size());
      Map<Long, List<Object>> rows = rowsByChange.get(row.getFirst().toString());
      if (rows == null
          || !site.equals(rows.remove((Long) row.get(1)))
          || !changesBySite
              .computeIfAbsent(identifySite(site), _ -> row.getFirst())
              .equals(row.getFirst())) {
        throw new InvalidResultException(
            "The changes have the row %s, which is no change".formatted(row));
      }
    }
    NavigableMap<Long, List<Object>> keptRows = Objects.requireNonNull(rowsByChange.get("removed"));
    checkKeptSites(keptRows.values(), Objects.requireNonNull(rowsByChange.get("added")).values());
    keptRows
        .headMap((long) centers.size())
        .forEach(
            (index, site) -> {
              List<Object> center = centers.get(index.intValue());
              if (!List.of(center.getLast(), center.subList(0, dimensionCount))
                  .contains(identifySite(site))) {
                throw new InvalidResultException(
                    "The previous site %s is kept, but is no longer center %d"
                        .formatted(site, index));
              }
            });
  }

  private static NavigableMap<Long, List<Object>> indexRows(List<List<Object>> rows) {
    NavigableMap<Long, List<Object>> rowsByIndex = new TreeMap<>();
    rows.forEach(row -> rowsByIndex.put((long) rowsByIndex.size(), row));
    return rowsByIndex;
  }

  private List<List<Object>> readChanges(String location) {
    ResultFile changes = new ResultFile(store, location, ColumnType.STRING);
    changes.requireNames(List.of("change", "center"));
    List<ColumnType> types = new ArrayList<>(List.of(ColumnType.STRING, ColumnType.INT64));
    types.addAll(Collections.nCopies(dimensionCount, ColumnType.FLOAT64));
    List<List<Object>> rows =
        changes.selectColumns(types, IntStream.range(0, types.size()).boxed().toList()).readRows();
    // A removed site may have no id, which only the reader of side inputs allows.
    List<SideColumn> columns =
        List.of(SideColumn.createText("change"), SideColumn.createText("id").toOptional());
    List<List<Object>> idRows =
        input.openSideInput(store, location, new SideDeclaration("changes", 1, columns)).readRows();
    for (int row = 0; row < rows.size(); row++) {
      rows.get(row).add(hasCandidates ? idRows.get(row).getLast() : "");
    }
    return rows;
  }

  /** A site is its id, or without one its coordinates. */
  private Object identifySite(List<Object> site) {
    return site.getLast().equals("") ? site.subList(0, dimensionCount) : site.getLast();
  }

  private void checkKeptSites(Collection<List<Object>> previous, Collection<List<Object>> centers) {
    Map<Object, Integer> counts = new HashMap<>();
    for (List<Object> center : centers) {
      Stream.of(identifySite(center), center.subList(0, dimensionCount))
          .distinct()
          .forEach(key -> counts.merge(key, 1, Integer::sum));
    }
    for (List<Object> site : previous) {
      if (counts.merge(identifySite(site), -1, Integer::sum) < 0) {
        throw new InvalidResultException("The changes do not list %s as removed".formatted(site));
      }
    }
    if (centers.size() > previous.size()) {
      throw new InvalidResultException(
          "The changes do not list %d added centers".formatted(centers.size() - previous.size()));
    }
  }
}
