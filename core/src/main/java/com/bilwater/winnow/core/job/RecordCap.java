package com.bilwater.winnow.core.job;

/**
 * The records of one job that one machine may hold: max(fraction x input records, 4,096).
 *
 * <p>The cap has fixed shares for tasks, for their remote writes and for blocks, so stored blocks
 * can never prevent the task that would retire them from starting.
 *
 * @param bufferedRecords the limit for the running tasks of a machine, and so for one task
 * @param writeBufferRecords the limit for a machine's pages that wait to be sent to a remote block;
 *     they may also use what the tasks leave of {@code bufferedRecords}
 * @param storedRecords the limit for the blocks of a machine
 * @param blockRecords the limit for one block
 * @param clusterStoredRecords the limit for all replicas on all machines, less a reserve for
 *     fragmentation and failed machines
 */
public record RecordCap(
    long bufferedRecords,
    long writeBufferRecords,
    long storedRecords,
    long blockRecords,
    long clusterStoredRecords) {
  /** The cap is never lower than this. */
  public static final long FLOOR_RECORDS = 4096;

  /** Larger than any input, and small enough to be multiplied by a record size. */
  private static final long NO_LIMIT = 1L << 48;

  public static final RecordCap UNLIMITED =
      new RecordCap(NO_LIMIT, NO_LIMIT, NO_LIMIT, NO_LIMIT, NO_LIMIT);

  /** Copies of the input that blocks get before the share of tasks grows past its minimum. */
  private static final double STORED_COPIES = 8.5;

  /** Copies of the input that plans get before blocks grow past their minimum. */
  private static final double PLANNED_COPIES = STORED_COPIES * 5 / 6;

  /** A page has an eighth of the smallest share of tasks, which is an eighth of the cap. */
  private static final int PAGES_PER_CAP = 64;

  /**
   * Returns the limit for one page. It does not depend on the machine count, so the tasks of a plan
   * for fewer machines, whose {@code bufferedRecords} are lower, can buffer the stored pages.
   */
  public int getMaxPageRecords() {
    long totalRecords = bufferedRecords + writeBufferRecords + storedRecords;
    return Math.clamp(totalRecords / PAGES_PER_CAP, 1, Integer.MAX_VALUE);
  }

  /** Returns the sum of the cap's shares, or {@link Long#MAX_VALUE} if there is no cap. */
  public static long computeTotalRecords(double fraction, long recordCount) {
    return fraction >= 1
        ? Long.MAX_VALUE
        : Math.max(FLOOR_RECORDS, (long) (fraction * recordCount));
  }

  /**
   * Returns this cap with the largest blocks, of up to half a machine's share, that leave the
   * cluster room for {@code requiredRecords}. A block costs about ten messages, whatever its size.
   */
  public RecordCap enlargeBlocks(long requiredRecords) {
    if (requiredRecords >= clusterStoredRecords || blockRecords >= storedRecords / 2) {
      return this;
    }
    double machineCount = (double) clusterStoredRecords / (double) (storedRecords - blockRecords);
    long block =
        Math.clamp(
            storedRecords - (long) Math.ceil((double) requiredRecords / machineCount),
            blockRecords,
            storedRecords / 2);
    return new RecordCap(
        bufferedRecords,
        writeBufferRecords,
        storedRecords,
        block,
        Math.max(requiredRecords, (long) (machineCount * (double) (storedRecords - block))));
  }

  /**
   * Returns the limit for a block of the input on machines that store {@code storedRecords} each. A
   * small cluster may have no empty machine for the copy of a block that fills one.
   */
  public static long getMaxInputBlockRecords(long storedRecords, int machineCount) {
    return machineCount > NetworkModel.CONNECTED_PEER_COUNT ? storedRecords : storedRecords / 2;
  }

  /** Returns the cap for an input of {@code recordCount} records. */
  public static RecordCap create(double fraction, long recordCount, int machineCount) {
    return create(fraction, recordCount, machineCount, 0);
  }

  /**
   * Returns the cap whose {@code clusterStoredRecords} omits at least {@code reservedMachineCount}
   * machines. The shares of a machine, which determine a job's rounds, do not depend on that count.
   */
  public static RecordCap create(
      double fraction, long recordCount, int machineCount, int reservedMachineCount) {
    if (fraction >= 1) {
      return UNLIMITED;
    }
    long capRecords = computeTotalRecords(fraction, recordCount);
    double copies = fraction * machineCount;
    long buffered = (long) (capRecords * computeTaskShare(copies));
    long stored = capRecords - buffered;
    // Each remote block costs round trips, so capacity that plans do not need goes to larger
    // blocks.
    long spare = stored - (long) (PLANNED_COPIES * recordCount / machineCount);
    long block = copies < 10 ? stored / 16 : Math.clamp(spare, stored / 6, stored / 2);
    // The write buffer comes from the share of tasks, as far as that exceeds its minimum.
    long writeBuffer = Math.min(Math.min(block / 2, buffered / 6), buffered - capRecords / 8);
    return new RecordCap(
        buffered - writeBuffer,
        writeBuffer,
        stored,
        block,
        (stored - block) * countUsableMachines(machineCount, reservedMachineCount));
  }

  /**
   * Returns the shares of {@link #create} with smaller blocks, for a plan that needs their room.
   * Its {@code clusterStoredRecords} never falls when the machine count grows, or the fraction
   * raises the cap.
   */
  static RecordCap createWithSmallBlocks(
      double fraction, long recordCount, int machineCount, int reservedMachineCount) {
    RecordCap cap = create(fraction, recordCount, machineCount, reservedMachineCount);
    if (fraction >= 1) {
      return cap;
    }
    int usableCount = countUsableMachines(machineCount, reservedMachineCount);
    double usableRecords = (double) computeTotalRecords(fraction, recordCount) * usableCount;
    // The share of tasks grows with all machines, so blocks of down to a 32nd of a machine's share
    // make up for those in reserve.
    double targetRecords = usableRecords * (1 - computeTaskShare(fraction * usableCount)) * 15 / 16;
    long block =
        Math.clamp(
            cap.storedRecords - (long) Math.ceil(targetRecords / Math.max(1, usableCount)),
            cap.storedRecords / 32,
            cap.storedRecords / 16);
    return new RecordCap(
        cap.bufferedRecords,
        cap.writeBufferRecords,
        cap.storedRecords,
        block,
        (cap.storedRecords - block) * usableCount);
  }

  /**
   * Returns the share of tasks in the cap of a cluster that holds the input {@code copies} times.
   */
  private static double computeTaskShare(double copies) {
    return Math.clamp(1 - STORED_COPIES / copies, 0.125, 0.5);
  }

  private static int countUsableMachines(int machineCount, int reservedMachineCount) {
    return machineCount - Math.max(machineCount / 32, reservedMachineCount);
  }
}
