package com.bilwater.winnow.core.round;

import com.bilwater.winnow.core.statistics.SideTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Operations on lists of runs. */
public final class Runs {
  /** The runs of one locality group that no task has yet. */
  private static final class LocalRuns {
    private final int localityGroup;
    private final Deque<Run> runs = new ArrayDeque<>();
    private long recordCount;

    LocalRuns(int localityGroup) {
      this.localityGroup = localityGroup;
    }

    void addRun(Run run) {
      runs.add(run);
      recordCount += run.recordCount();
    }

    /** Moves up to {@code maxCount} records to {@code group}, and returns their count. */
    long moveRecords(long maxCount, List<Run> group) {
      long movedCount = Math.min(maxCount, recordCount);
      for (long missingCount = movedCount; missingCount > 0; ) {
        Run run = runs.removeFirst();
        if (run.recordCount() > missingCount) {
          runs.addFirst(run.slice(missingCount, run.recordCount() - missingCount));
          run = run.slice(0, missingCount);
        }
        group.add(run);
        missingCount -= run.recordCount();
      }
      recordCount -= movedCount;
      return movedCount;
    }
  }

  private Runs() {}

  public static long countRecords(List<Run> runs) {
    long recordCount = 0;
    for (Run run : runs) {
      recordCount += run.recordCount();
    }
    return recordCount;
  }

  /**
   * Splits {@code runs} into {@code groupCount} groups whose record counts differ by at most 1.
   * Each starts with the largest remaining locality group and is filled from the smallest ones, so
   * few records are read from another disk.
   */
  public static List<List<Run>> splitEvenly(List<Run> runs, int groupCount) {
    long recordCount = countRecords(runs);
    Map<Integer, LocalRuns> runsByLocality = new HashMap<>();
    for (Run run : runs) {
      runsByLocality.computeIfAbsent(run.localityGroup(), LocalRuns::new).addRun(run);
    }
    NavigableSet<LocalRuns> remaining =
        new TreeSet<>(
            Comparator.<LocalRuns>comparingLong(local -> -local.recordCount)
                .thenComparingInt(local -> local.localityGroup));
    remaining.addAll(runsByLocality.values());
    List<List<Run>> groups = new ArrayList<>();
    for (int index = 0; index < groupCount; index++) {
      List<Run> group = new ArrayList<>();
      long missingCount = recordCount / groupCount + (index < recordCount % groupCount ? 1 : 0);
      while (missingCount > 0) {
        LocalRuns source = group.isEmpty() ? remaining.removeFirst() : remaining.removeLast();
        missingCount -= source.moveRecords(missingCount, group);
        if (source.recordCount > 0) {
          remaining.add(source);
        }
      }
      groups.add(group);
    }
    return groups;
  }

  /** Returns the runs of {@code table}, in row order, from those of all side inputs. */
  public static List<Run> selectTable(List<Run> sideInput, SideTable table) {
    return sideInput.stream().filter(run -> run.partition() == table.getPartition()).toList();
  }

  /** Groups {@code runs} by partition, in ascending order, and keeps their order within each. */
  public static NavigableMap<Integer, List<Run>> groupByPartition(List<Run> runs) {
    NavigableMap<Integer, List<Run>> partitions = new TreeMap<>();
    for (Run run : runs) {
      partitions.computeIfAbsent(run.partition(), _ -> new ArrayList<>()).add(run);
    }
    return partitions;
  }

  /**
   * Splits the concatenation of {@code runs} into {@code groupCount} consecutive groups whose
   * record counts differ by at most 1.
   */
  public static List<List<Run>> splitInOrder(List<Run> runs, int groupCount) {
    return splitInOrder(runs, groupCount, countRecords(runs));
  }

  /**
   * Returns the groups of {@link #splitInOrder(List, int)} for {@code totalCount} records that
   * start with {@code runs}, without the records that follow those.
   */
  public static List<List<Run>> splitInOrder(List<Run> runs, int groupCount, long totalCount) {
    LocalRuns remaining = new LocalRuns(0);
    runs.forEach(remaining::addRun);
    List<List<Run>> groups = new ArrayList<>();
    for (int index = 0; index < groupCount; index++) {
      groups.add(new ArrayList<>());
      remaining.moveRecords(Math.ceilDiv(totalCount - index, groupCount), groups.getLast());
    }
    return groups;
  }
}
