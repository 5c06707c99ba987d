package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One scan of the input, and the stages that reduce it to the forest of {@code scope}. Stages 0 and
 * 1 are the map and reduce tasks of the first round. Each later stage is one level of merging, and
 * so one round, whose tasks read the previous round's output.
 *
 * @param extension if present, the pass over a contraction ignores the heavier edges
 * @param maxPageRows the rows of the largest page that any task writes
 * @param rangeCount the most tasks that share the last merge; see {@link TaskInput}
 * @param minParallelRecords a merge of fewer edges has one thread
 * @param cost the estimate of the {@link CostModel}
 */
record Pass(
    Scope scope,
    @Nullable PrefixExtension extension,
    long recordCount,
    List<Stage> stages,
    int maxPageRows,
    int rangeCount,
    long minParallelRecords,
    double cost) {
  static final String EXTENSION_ROUND = "extend prefix";

  /** Smaller merges stay in one core's cache, and sharing their tables costs more than it gains. */
  static final long DEFAULT_MIN_PARALLEL_RECORDS = 10_000_000;

  Pass withMinParallelRecords(long count) {
    return new Pass(scope, extension, recordCount, stages, maxPageRows, rangeCount, count, cost);
  }

  /** Returns {@code operation}, if a merge, with the threads for one of {@code taskCount} tasks. */
  Operation limitThreads(Operation operation, long slotCount, double taskCount, long taskRecords) {
    return operation instanceof Operation.Merge merge
        ? merge.limitThreads(
            taskRecords < minParallelRecords ? 1 : (long) (slotCount / taskCount), taskRecords)
        : operation;
  }

  /** Returns whether each of {@code count} ranges of a stage's merge has several threads. */
  boolean hasParallelRanges(int stageIndex, long slotCount, int count, long mergedRecords) {
    Operation merge = stages.get(stageIndex).operation();
    return limitThreads(merge, slotCount, count, mergedRecords).threadCount() > 1;
  }

  Pass withFirstStage(Stage stage) {
    List<Stage> newStages = new ArrayList<>(stages);
    newStages.set(0, stage);
    return new Pass(
        scope,
        extension,
        recordCount,
        newStages,
        maxPageRows,
        rangeCount,
        minParallelRecords,
        cost);
  }

  Pass withRangeCount(int count) {
    return new Pass(
        scope, extension, recordCount, stages, maxPageRows, count, minParallelRecords, cost);
  }

  Pass withCost(double newCost) {
    return new Pass(
        scope,
        extension,
        recordCount,
        stages,
        maxPageRows,
        rangeCount,
        minParallelRecords,
        newCost);
  }

  Pass withExtension(PrefixExtension newExtension) {
    return new Pass(
        scope,
        newExtension,
        recordCount,
        stages,
        maxPageRows,
        rangeCount,
        minParallelRecords,
        cost);
  }

  /** Returns this pass over a {@code contraction} that has no more labels than its scope. */
  Pass withScope(Scope.Contraction contraction) {
    return new Pass(
        contraction,
        extension,
        recordCount,
        stages,
        maxPageRows,
        rangeCount,
        minParallelRecords,
        cost);
  }

  /** Returns whether the pass ignores heavy edges, and so ends with labels for a further pass. */
  boolean isPartial() {
    return scope instanceof Scope.Prefix || extension != null;
  }

  VertexDomain getDomain() {
    return stages.getFirst().groups().domain();
  }

  int getRoundCount() {
    return Math.max(1, stages.size() - 1);
  }

  /** Returns the name of the round that contains stage {@code stageIndex}. */
  String getRoundName(int stageIndex) {
    if (scope instanceof Scope.Prefix) {
      return stageIndex <= 1 ? "select prefix" : "merge prefix";
    }
    if (extension != null) {
      return stageIndex <= 1 ? EXTENSION_ROUND : "merge prefix";
    }
    return stageIndex <= 1 ? "filter" : "merge";
  }

  /** Returns the page size that the readers of a stage's output are sized for. */
  int getOutputPageRows(int stageIndex) {
    return stageIndex + 1 < stages.size()
            && stages.get(stageIndex + 1).operation() instanceof Operation.Merge merge
        ? merge.merger().pageRows()
        : maxPageRows;
  }

  /** Returns {@link JobPlan#storedRecords}. */
  long getStoredRecords() {
    long peakRecords = 3 * stages.getLast().outputRecords();
    for (int index = 1; index < stages.size(); index++) {
      long inputReplicas = index == 1 ? 1 : 2;
      peakRecords =
          Math.max(
              peakRecords,
              inputReplicas * stages.get(index - 1).outputRecords()
                  + 2 * stages.get(index).outputRecords());
    }
    return 2 * recordCount + peakRecords;
  }

  /** Returns whether no round shuffles, writes or stores more than that of {@code other} may. */
  boolean isWithinBounds(Pass other) {
    List<RoundBound> rounds = toJobPlan().rounds();
    List<RoundBound> bounds = other.toJobPlan().rounds();
    return rounds.size() <= bounds.size()
        && getStoredRecords() <= other.getStoredRecords()
        && IntStream.range(0, rounds.size())
            .allMatch(
                index ->
                    rounds.get(index).shuffleRecords() <= bounds.get(index).shuffleRecords()
                        && rounds.get(index).outputRecords() <= bounds.get(index).outputRecords());
  }

  JobPlan toJobPlan() {
    long labelRecords =
        scope instanceof Scope.Prefix ? LabelWriter.getMaxRecordCount(getDomain()) : 0;
    Stage map = stages.getFirst();
    List<RoundBound> rounds = new ArrayList<>();
    if (map.isLast()) {
      rounds.add(
          new RoundBound(getRoundName(0), map.getMaxMemoryBytes(), 0, 0, map.outputRecords()));
    }
    long pageCount = getStoredRecords() / maxPageRows + 3L * rangeCount;
    for (int index = 1; index < stages.size(); index++) {
      Stage previous = stages.get(index - 1);
      Stage stage = stages.get(index);
      rounds.add(
          new RoundBound(
              getRoundName(index),
              Math.max(stage.getMaxMemoryBytes(), index == 1 ? map.getMaxMemoryBytes() : 0),
              stage.taskRecords(),
              index == 1 ? map.outputRecords() : 0,
              stage.outputRecords() + labelRecords));
      pageCount +=
          2 * (previous.runCount() + previous.outputRecords() / getOutputPageRows(index - 1));
    }
    long diskBytes =
        getStoredRecords() * EdgeBuffer.getEdgeBytes(map.groups().domain())
            + pageCount * TaskContext.getMaxPageBytes(0, 3);
    long resultRecords = stages.getLast().outputRecords();
    long resultBytes =
        resultRecords * (2L * map.groups().domain().getPackedIdBytes() + Double.BYTES)
            + resultRecords / maxPageRows * TaskContext.getMaxPageBytes(0, 3);
    return new JobPlan(rounds, getStoredRecords(), diskBytes, resultBytes);
  }
}
