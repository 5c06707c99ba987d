package com.bilwater.winnow.algorithms.msf;

/**
 * One planned stage, with worst-case bounds for any distribution of the edges over partitions.
 *
 * @param groups the grouping of the stage's input; each task reads from one partition
 * @param taskRecords the most records that one task reads
 * @param partitionRunCount the most output runs in one partition of the next stage
 */
record Stage(
    Operation operation,
    VertexGroups groups,
    long taskRecords,
    long taskCount,
    long outputRecords,
    long runCount,
    long partitionRunCount) {
  /** Returns the stage that splits the input evenly, and partitions it by {@code outputGroups}. */
  static Stage createMap(
      Operation.Scan scan, VertexGroups outputGroups, long recordCount, long taskCount) {
    VertexGroups groups = outputGroups.withGroupCount(1);
    long taskRecords = Math.ceilDiv(recordCount, taskCount);
    long chunkCount =
        taskCount
            * (scan.carriesForest(groups) ? 1 : Math.ceilDiv(taskRecords, scan.chunkCapacity()));
    long outputRecords =
        scan.pruned()
            ? limitProduct(chunkCount, groups.domain().maxVertexCount(), recordCount)
            : recordCount;
    return new Stage(
        scan,
        groups,
        taskRecords,
        taskCount,
        outputRecords,
        chunkCount * outputGroups.getPartitionCount(),
        chunkCount);
  }

  /** Returns the stage that splits the input evenly, and writes one forest per task. */
  static Stage createSplitMap(
      Operation.SplitScan scan, VertexGroups groups, long recordCount, long taskCount) {
    long outputRecords = limitProduct(taskCount, groups.domain().maxVertexCount(), recordCount);
    return new Stage(
        scan,
        groups,
        Math.ceilDiv(recordCount, taskCount),
        taskCount,
        outputRecords,
        taskCount,
        taskCount);
  }

  /**
   * Returns the stage that splits the input evenly, and selects the lightest edges of each share.
   */
  static Stage createSelect(
      Operation.Select select, VertexGroups groups, long recordCount, long taskCount) {
    return new Stage(
        select,
        groups,
        Math.ceilDiv(recordCount, taskCount),
        taskCount,
        limitProduct(taskCount, select.getMaxEdgeCount(), recordCount)
            + taskCount * select.countJoinRunEdges(),
        taskCount,
        taskCount);
  }

  /**
   * Returns the stage that reduces each partition of this stage's output to a forest.
   *
   * <p>The first tasks of all partitions write at most g x n edges together. A partition gets
   * another task for each multiple of the run limit and of {@code maxRecords}, and each of those
   * writes at most the vertex count of a partition.
   */
  Stage createNext(Operation nextOperation, VertexGroups nextGroups, long maxRecords) {
    long readRecords = getReadRecords();
    long maxRuns = nextOperation.getMaxRunCount();
    long partitionCount = nextGroups.getPartitionCount();
    long splitCount =
        (readRecords - 1) / maxRecords
            + Math.min(
                (runCount - 1) / maxRuns, partitionCount * ((partitionRunCount - 1) / maxRuns));
    long nextRecords =
        nextGroups.groupCount() * nextGroups.domain().maxVertexCount()
            + limitProduct(
                splitCount, nextGroups.getPartitionDomain().maxVertexCount(), readRecords);
    long nextTaskCount = partitionCount + splitCount;
    return new Stage(
        nextOperation,
        nextGroups,
        Math.min(maxRecords, readRecords),
        nextTaskCount,
        Math.min(nextRecords, readRecords),
        nextTaskCount,
        nextTaskCount);
  }

  /** Returns this stage with the exact size of its output. */
  Stage withOutput(long recordCount, long outputRunCount) {
    return new Stage(
        operation, groups, taskRecords, taskCount, recordCount, outputRunCount, outputRunCount);
  }

  /** Returns the most output records that the next stage reads. */
  long getReadRecords() {
    return operation instanceof Operation.Select select
        ? Math.min(outputRecords, select.prefixEdgeCount())
        : outputRecords;
  }

  private static long limitProduct(long first, long second, long limit) {
    return first > limit / second ? limit : first * second;
  }

  /** Returns whether the stage writes one forest, which ends its pass. */
  boolean isLast() {
    return runCount == 1 && !(operation instanceof Operation.Select);
  }

  /** Returns whether one task can replace the stage and end the pass, given its actual input. */
  boolean canFinishEarly(long inputRecords, long inputRunCount) {
    return operation instanceof Operation.Merge
        && inputRecords <= taskRecords
        && inputRunCount <= operation.getMaxRunCount();
  }

  /** Returns the largest reservation, which for a merge is that of finishing early. */
  long getMaxMemoryBytes() {
    long bytes = operation.getMemoryBytes(groups);
    return operation instanceof Operation.Merge
        ? Math.max(bytes, operation.getMemoryBytes(groups.withGroupCount(1)))
        : bytes;
  }
}
