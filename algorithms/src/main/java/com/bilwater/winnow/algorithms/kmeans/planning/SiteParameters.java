package com.bilwater.winnow.algorithms.kmeans.planning;

import com.bilwater.winnow.algorithms.changes.ChangeOptions;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteRow;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteSpec;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.error.ParameterChecks;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Parameter;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.SideTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The options that make a k-means job choose its centers from a pool of sites. */
public final class SiteParameters {
  public static final String CANDIDATES = "candidates";

  /** Keeps the number of cells, and twice that, an {@code int}. */
  private static final int MAX_SITE_COUNT = 100_000_000;

  private static final Parameter MAX_LOAD =
      Parameter.createValue(
          "max_load",
          Parameter.Type.NUMBER,
          "N",
          "k-means: the capacity of a candidate that has none, in points or weight.");

  static final List<Parameter> PARAMETERS =
      List.of(
          Parameter.createTable(
              CANDIDATES,
              "k-means: choose the centers from these sites, which have an id, the coordinates, and"
                  + " optionally capacity and fixed."),
          MAX_LOAD);

  private SiteParameters() {}

  /** Returns the columns of the side input {@code name}. */
  public static List<SideColumn> listSideColumns(String name) {
    List<SideColumn> columns = new ArrayList<>(List.of(SideColumn.createCoordinates()));
    if (!name.equals(JobSpec.DEFAULT_SIDE_INPUT)) {
      SiteRow.NAMED_COLUMNS.forEach(
          column -> columns.add(name.equals(CANDIDATES) ? column : column.toOptional()));
    }
    return columns;
  }

  private static boolean hasCandidates(JobSpec spec) {
    return spec.getSideInputs().containsKey(CANDIDATES);
  }

  /** Returns the fewest rounds of a job, which depend only on its options. */
  static int countMinRounds(JobSpec spec) {
    if (spec.sideInput() != null) {
      return 1;
    }
    return hasCandidates(spec) ? 2 : ChangeOptions.hasPrevious(spec) ? 4 : 3;
  }

  /** Refuses options that are invalid for any input. */
  static void checkSpec(JobSpec spec) {
    parseMaxLoad(spec);
    ChangeOptions.parseThreshold(spec);
    if (spec.getSideInputs().size() > (spec.sideInput() == null ? 0 : 1)) {
      ParameterChecks.requireValid(
          spec.sideInput() == null,
          "--initial-centers",
          "'" + spec.sideInput() + "'",
          "omitted with --candidates or --previous");
      Schedule.countFreeRounds(spec);
    }
  }

  private static double parseMaxLoad(JobSpec spec) {
    double maxLoad =
        Parameter.parseNumber(spec.parameters(), MAX_LOAD.name(), Double.POSITIVE_INFINITY);
    String value = spec.parameters().get(MAX_LOAD.name());
    ParameterChecks.requireValid(maxLoad > 0, MAX_LOAD.name(), value, "a positive number");
    ParameterChecks.requireValid(
        value == null || hasCandidates(spec),
        MAX_LOAD.name(),
        value,
        "omitted without --candidates");
    return maxLoad;
  }

  /** Returns the pool of a job, or null if it has none. */
  static @Nullable SiteSpec createSpec(
      JobSpec spec, InputStatistics statistics, PointSpace space, int centerCount) {
    SideTable candidates = statistics.sideTables().get(CANDIDATES);
    SideTable previous = statistics.sideTables().get(ChangeOptions.PREVIOUS);
    if (candidates == null && previous == null) {
      return null;
    }
    if (candidates != null) {
      ParameterChecks.requireValid(
          centerCount <= candidates.recordCount(),
          "k",
          centerCount,
          "at most the %d rows of --candidates".formatted(candidates.recordCount()));
      double minCapacity = candidates.columns().get(space.getColumnCount() + 1).minValue();
      ParameterChecks.requireValid(
          minCapacity >= 0, "A capacity of --candidates", minCapacity, "at least 0");
    }
    return new SiteSpec(
        space,
        centerCount,
        measureTable(CANDIDATES, candidates, space),
        measureTable(ChangeOptions.PREVIOUS, previous, space),
        parseMaxLoad(spec),
        ChangeOptions.parseThreshold(spec));
  }

  private static SiteSpec.@Nullable TableSize measureTable(
      String name, @Nullable SideTable table, PointSpace space) {
    if (table == null) {
      return null;
    }
    ParameterChecks.requireValid(
        table.recordCount() <= MAX_SITE_COUNT,
        "The row count of --" + name,
        table.recordCount(),
        "at most " + MAX_SITE_COUNT);
    return new SiteSpec.TableSize(
        (int) table.recordCount(), table.columns().get(space.getColumnCount()).textBytes());
  }
}
