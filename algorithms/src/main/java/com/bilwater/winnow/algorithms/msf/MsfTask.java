package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.core.round.OutputKind;

/**
 * The arguments of one task.
 *
 * @param groups the grouping in whose {@code partition} all of the task's edges lie
 * @param weightedInput whether the task's input has a weight column
 * @param excludedKey a key above every weight. Self-loops and edges outside {@code weightRange} get
 *     it, so that they sort last and only witness that their vertices exist.
 * @param outputGroupCount the group count by which the output is partitioned; 1 for a single run
 * @param last whether the output is the job's result
 */
record MsfTask(
    Operation operation,
    VertexGroups groups,
    int partition,
    boolean weightedInput,
    WeightRange weightRange,
    long excludedKey,
    OutputKind outputKind,
    int outputGroupCount,
    int outputPageRows,
    boolean last) {
  /** What the last task reports. */
  record Summary(long vertexCount, double totalWeight) {}
}
