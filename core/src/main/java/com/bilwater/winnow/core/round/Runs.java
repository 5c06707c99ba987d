package com.bilwater.winnow.core.round;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Operations on lists of runs. */
public final class Runs {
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
   * Runs of one locality group stay adjacent, so most of a group can be read from one local disk.
   */
  public static List<List<Run>> splitEvenly(List<Run> runs, int groupCount) {
    long recordCount = countRecords(runs);
    List<Run> ordered = new ArrayList<>(runs);
    ordered.sort(Comparator.comparingInt(Run::localityGroup));
    Deque<Run> remaining = new ArrayDeque<>(ordered);
    List<List<Run>> groups = new ArrayList<>();
    for (int index = 0; index < groupCount; index++) {
      List<Run> group = new ArrayList<>();
      long missingCount = recordCount / groupCount + (index < recordCount % groupCount ? 1 : 0);
      while (missingCount > 0) {
        Run run = remaining.removeFirst();
        if (run.recordCount() > missingCount) {
          remaining.addFirst(run.slice(missingCount, run.recordCount() - missingCount));
          run = run.slice(0, missingCount);
        }
        group.add(run);
        missingCount -= run.recordCount();
      }
      groups.add(group);
    }
    return groups;
  }

  /** Groups {@code runs} by partition, in ascending order, and keeps their order within each. */
  public static NavigableMap<Integer, List<Run>> groupByPartition(List<Run> runs) {
    NavigableMap<Integer, List<Run>> partitions = new TreeMap<>();
    for (Run run : runs) {
      partitions.computeIfAbsent(run.partition(), _ -> new ArrayList<>()).add(run);
    }
    return partitions;
  }
}
