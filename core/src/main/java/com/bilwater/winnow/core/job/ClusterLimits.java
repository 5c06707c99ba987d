package com.bilwater.winnow.core.job;

/**
 * The resources that a plan may use.
 *
 * @param slotCount the number of tasks that the cluster runs at once, one per core
 * @param taskMemoryBytes the largest reservation of one task, reader buffers included
 * @param slotMemoryBytes the largest reservation that still lets every core run a task
 * @param reservedMachineCount the machines, of {@code machineCount}, whose capacity no plan counts
 * @param extraInputCopyCount the replicas of the input beyond two, whose capacity no plan counts
 */
public record ClusterLimits(
    int workerCount,
    int machineCount,
    int slotCount,
    long taskMemoryBytes,
    long slotMemoryBytes,
    double maxInputFraction,
    int reservedMachineCount,
    int extraInputCopyCount) {
  /** Creates limits without a reserved machine. */
  public ClusterLimits(
      int workerCount,
      int machineCount,
      int slotCount,
      long taskMemoryBytes,
      long slotMemoryBytes,
      double maxInputFraction) {
    this(
        workerCount,
        machineCount,
        slotCount,
        taskMemoryBytes,
        slotMemoryBytes,
        maxInputFraction,
        0,
        0);
  }

  /** Returns the input-fraction cap of an input of {@code recordCount} records. */
  public RecordCap getRecordCap(long recordCount) {
    return subtractInputCopies(
        RecordCap.create(maxInputFraction, recordCount, machineCount, reservedMachineCount),
        recordCount);
  }

  /**
   * Returns the cap under which a plan of {@code storedRecords} runs. It has smaller blocks, and so
   * more capacity, only if the plan needs that.
   */
  public RecordCap fitRecordCap(long recordCount, long storedRecords) {
    RecordCap cap = getRecordCap(recordCount);
    return storedRecords <= cap.clusterStoredRecords()
        ? cap
        : subtractInputCopies(
            RecordCap.createWithSmallBlocks(
                maxInputFraction, recordCount, machineCount, reservedMachineCount),
            recordCount);
  }

  private RecordCap subtractInputCopies(RecordCap cap, long recordCount) {
    return maxInputFraction >= 1
        ? cap
        : new RecordCap(
            cap.bufferedRecords(),
            cap.writeBufferRecords(),
            cap.storedRecords(),
            cap.blockRecords(),
            cap.clusterStoredRecords() - extraInputCopyCount * recordCount);
  }

  public NetworkModel getNetworkModel() {
    return new NetworkModel(machineCount);
  }

  /** Returns the threads of a task that has a worker to itself. */
  public int getWorkerSlotCount() {
    return Math.max(1, slotCount / workerCount);
  }

  /** Returns these limits with another task memory budget. */
  public ClusterLimits withTaskMemory(long bytes) {
    long slotBytes = slotMemoryBytes == taskMemoryBytes ? bytes : Math.min(bytes, slotMemoryBytes);
    return new ClusterLimits(
        workerCount,
        machineCount,
        slotCount,
        bytes,
        slotBytes,
        maxInputFraction,
        reservedMachineCount,
        extraInputCopyCount);
  }

  /** Returns these limits with at most {@code count} slots, on at most as many workers. */
  public ClusterLimits withMaxSlotCount(int count) {
    return new ClusterLimits(
        Math.min(workerCount, count),
        machineCount,
        Math.min(slotCount, count),
        taskMemoryBytes,
        slotMemoryBytes,
        maxInputFraction,
        reservedMachineCount,
        extraInputCopyCount);
  }

  /** Returns these limits with at most {@code count} machines. */
  public ClusterLimits withMaxMachineCount(int count) {
    return new ClusterLimits(
        workerCount,
        Math.min(machineCount, count),
        slotCount,
        taskMemoryBytes,
        slotMemoryBytes,
        maxInputFraction,
        reservedMachineCount,
        extraInputCopyCount);
  }

  /** Returns these limits with another input fraction. */
  public ClusterLimits withInputFraction(double fraction) {
    return new ClusterLimits(
        workerCount,
        machineCount,
        slotCount,
        taskMemoryBytes,
        slotMemoryBytes,
        fraction,
        reservedMachineCount,
        extraInputCopyCount);
  }

  /** Returns these limits with {@code count} reserved machines. */
  public ClusterLimits withReservedMachines(int count) {
    return new ClusterLimits(
        workerCount,
        machineCount,
        slotCount,
        taskMemoryBytes,
        slotMemoryBytes,
        maxInputFraction,
        count,
        extraInputCopyCount);
  }

  /** Returns these limits with room for {@code count} replicas of the input beyond two. */
  public ClusterLimits withExtraInputCopies(int count) {
    return new ClusterLimits(
        workerCount,
        machineCount,
        slotCount,
        taskMemoryBytes,
        slotMemoryBytes,
        maxInputFraction,
        reservedMachineCount,
        count);
  }

  /** Returns the runs of one stage that a driver can hold. Its heap grows with the task memory. */
  public long getMaxStageRunCount() {
    return Math.clamp(taskMemoryBytes / (16 * 1024), 90_000, 1_000_000);
  }
}
