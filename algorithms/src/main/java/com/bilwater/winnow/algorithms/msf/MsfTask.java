package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskSplits;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of one task.
 *
 * @param extension present if the task belongs to a pass that has one
 * @param splits the inputs of a {@link Operation.SplitScan} or a {@link Operation.Select}, or those
 *     that a merge only joins
 * @param groups the grouping in whose {@code partition} all of the task's edges lie
 * @param start the edges before it are joined, but not written
 * @param end the edges from it on are ignored
 * @param weightedInput whether the task's input has a weight column
 * @param excludedKey a key above every weight. Self-loops and edges outside {@code weightRange} get
 *     it, so that they sort last and only witness that their vertices exist.
 * @param outputGroupCount the group count by which the output is partitioned; 1 for a single run
 * @param isLastStage whether the output is a range of the forest of the whole scope
 * @param reportsQuantiles whether a task that is not last returns a {@link SortedRuns.Summary}
 * @param writesLabels whether the task writes the labels of its components
 */
record MsfTask(
    Scope scope,
    @Nullable PrefixExtension extension,
    Operation operation,
    TaskSplits splits,
    VertexGroups groups,
    int partition,
    Edge start,
    Edge end,
    boolean weightedInput,
    WeightRange weightRange,
    long excludedKey,
    OutputKind outputKind,
    int outputGroupCount,
    int outputPageRows,
    boolean isLastStage,
    boolean reportsQuantiles,
    boolean writesLabels)
    implements ForestJobTask {
  /**
   * What each last task of a pass reports. That of the highest range has seen every vertex.
   *
   * @param exactWeight the bytes of the forest's exact weight sum
   * @param contraction present for the highest range of a prefix or of its extension
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Summary(long vertexCount, byte[] exactWeight, Scope.@Nullable Contraction contraction) {}
}
