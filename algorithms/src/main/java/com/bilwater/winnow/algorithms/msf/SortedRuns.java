package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The sorted runs of a stage, which the driver slices by edge order from their quantiles alone. */
final class SortedRuns {
  private final List<Summary> summaries;
  private final List<Run> runs;

  /** The {@linkplain JoinRuns join runs} by task; empty if the tasks wrote none. */
  private final Map<Integer, List<Run>> joinRuns;

  /** The quantiles that precede the end of the runs, and then that end, in ascending order. */
  private final List<Edge> limits;

  /**
   * What a task reports about its output stream, which consists of sorted runs.
   *
   * @param limit the task ignored no edge before this position
   * @param quantiles the {@linkplain QuantileCollector rounded} edges at the multiples of {@code
   *     step} in the stream, from offset 0 on
   * @param inputKeys the {@link PrefixExtension#sampleKeys} of a task that selects a prefix
   */
  record Summary(Edge limit, long step, List<Edge> quantiles, List<Long> inputKeys) {}

  private SortedRuns(
      List<Summary> summaries,
      List<Run> runs,
      Map<Integer, List<Run>> joinRuns,
      List<Edge> limits) {
    this.joinRuns = joinRuns;
    this.summaries = summaries;
    this.runs = runs;
    this.limits = limits;
  }

  /** Returns the runs of a stage with at least one task, up to the lowest limit of any task. */
  static SortedRuns decodeOutput(StageOutput output) {
    List<Summary> summaries =
        output.summaries().stream().map(bytes -> RecordCodec.decode(Summary.class, bytes)).toList();
    Edge end = Collections.min(summaries.stream().map(Summary::limit).toList());
    Stream<Edge> quantiles =
        summaries.stream()
            .flatMap(summary -> summary.quantiles().stream())
            .filter(edge -> edge.compareTo(end) < 0);
    List<Run> runs = new ArrayList<>();
    Map<Integer, List<Run>> joinRuns = new HashMap<>();
    for (Run run : output.runs()) {
      if (JoinRuns.isJoinRun(run)) {
        joinRuns.computeIfAbsent(run.task(), _ -> new ArrayList<>()).add(run);
      } else {
        runs.add(run);
      }
    }
    return new SortedRuns(
        summaries, runs, joinRuns, Stream.concat(quantiles, Stream.of(end)).sorted().toList());
  }

  /** Returns slices that contain all edges that precede {@link #getEnd}, and few others. */
  List<Run> getRuns() {
    return runs;
  }

  /** See {@link PrefixExtension#listExtensions}. */
  List<PrefixExtension> listExtensions() {
    return PrefixExtension.listExtensions(summaries.stream().map(Summary::inputKeys).toList());
  }

  Edge getEnd() {
    return limits.getLast();
  }

  /** Returns the longest prefix of the edge order whose slices have at most {@code maxRecords}. */
  SortedRuns selectPrefix(long maxRecords) {
    int low = -1;
    for (int high = limits.size(); high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (Runs.countRecords(sliceRange(Edge.MIN, limits.get(middle))) <= maxRecords) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low < 0
        ? new SortedRuns(summaries, List.of(), joinRuns, List.of(Edge.MIN))
        : new SortedRuns(
            summaries, sliceRange(Edge.MIN, limits.get(low)), joinRuns, limits.subList(0, low + 1));
  }

  /**
   * Returns a position, up to {@link #getEnd}, that about {@code edgeCount} edges precede. Runs of
   * one distribution have nearly the same quantiles, so it interpolates between those.
   */
  Edge estimatePosition(long edgeCount) {
    long stepRecords = runs.stream().mapToLong(run -> summaries.get(run.task()).step()).sum();
    long wholeStepRecords = edgeCount - edgeCount % Math.max(1, stepRecords);
    SortedRuns lower = selectPrefix(wholeStepRecords);
    SortedRuns upper = selectPrefix(wholeStepRecords + stepRecords);
    long lowerCount = Runs.countRecords(lower.runs);
    long upperCount = Runs.countRecords(upper.runs);
    Edge low = lower.getEnd();
    Edge high = upper.getEnd();
    if (upperCount <= edgeCount) {
      return high;
    }
    if (low.equals(Edge.MIN) || high.key() == Edge.MAX.key()) {
      return low;
    }
    double fraction = (double) (edgeCount - lowerCount) / (double) (upperCount - lowerCount);
    Edge position =
        low.key() == high.key()
            ? new Edge(
                low.key(),
                interpolateValue(low.lowerId(), high.lowerId(), fraction),
                Long.MIN_VALUE)
            : new Edge(
                interpolateValue(low.key(), high.key(), fraction), Long.MIN_VALUE, Long.MIN_VALUE);
    return Collections.max(List.of(low, position));
  }

  private static long interpolateValue(long low, long high, double fraction) {
    return Math.clamp((long) ((double) low * (1 - fraction) + (double) high * fraction), low, high);
  }

  /** Returns slices with all edges from {@code start} to {@code end}, exclusive, and few others. */
  List<Run> sliceRange(Edge start, Edge end) {
    List<Run> slices = new ArrayList<>();
    for (Run run : runs) {
      long skippedCount = sliceBefore(run, start).recordCount();
      slices.add(run.slice(skippedCount, getMaxCountBefore(run, end) - skippedCount));
    }
    slices.removeIf(slice -> slice.recordCount() == 0);
    return slices;
  }

  /** Returns the edges that {@link #sliceRange} skips, in no order. They precede {@code start}. */
  List<Run> sliceBefore(Edge start) {
    return runs.stream()
        .map(run -> sliceBefore(run, start))
        .filter(slice -> slice.recordCount() > 0)
        .toList();
  }

  /** If any task has join runs, the slice is the longest of those that precedes {@code start}. */
  private Run sliceBefore(Run run, Edge start) {
    long count = getMinCountBefore(run, start);
    if (count == 0 || joinRuns.isEmpty()) {
      return run.slice(0, count);
    }
    return joinRuns.getOrDefault(run.task(), List.of()).stream()
        .filter(joinRun -> joinRun.recordCount() <= count)
        .max(Comparator.comparingLong(Run::recordCount))
        .orElseGet(() -> run.slice(0, 0));
  }

  private long getMinCountBefore(Run run, Edge edge) {
    return Math.max(0, findQuantileIndex(run, edge) - summaries.get(run.task()).step());
  }

  private long getMaxCountBefore(Run run, Edge edge) {
    return Math.min(run.recordCount(), findQuantileIndex(run, edge));
  }

  /**
   * Returns the index in {@code run} of the first quantile that does not precede {@code edge} or is
   * past the run's end.
   */
  private long findQuantileIndex(Run run, Edge edge) {
    Summary summary = summaries.get(run.task());
    int low = (int) Math.ceilDiv(run.offset(), summary.step());
    int high = (int) Math.ceilDiv(run.offset() + run.recordCount(), summary.step());
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (summary.quantiles().get(middle).compareTo(edge) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * summary.step() - run.offset();
  }
}
