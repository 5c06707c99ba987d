package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.List;

/** The records and disk space that one quota may still take on one worker. */
final class Reservation {
  enum State {
    HELD,
    REVOKED,
    RELEASED
  }

  final WorkerState worker;
  final long incarnation;
  final long firstBlockId;
  final int blockCount;

  /** A revoked reservation stays charged until the worker has deleted what it holds under it. */
  State state = State.HELD;

  private long chargedRecords;
  private int chargedBlockCount;

  /** Charges {@code worker} and its machine. */
  Reservation(WorkerState worker, long firstBlockId, int blockCount, long recordCount) {
    this.worker = worker;
    this.firstBlockId = firstBlockId;
    this.blockCount = blockCount;
    incarnation = worker.getInfo().incarnation();
    addCharge(blockCount, recordCount);
  }

  boolean containsBlock(long blockId) {
    return blockId >= firstBlockId && blockId < firstBlockId + blockCount;
  }

  /** Returns whether the worker has not restarted since the reservation was made. */
  boolean isCurrent() {
    return incarnation == worker.getInfo().incarnation();
  }

  /** Removes the charge for {@code block}, whose replica is charged by itself from now on. */
  void transferCharge(Block block) {
    addCharge(-1, -block.getCappedRecords());
  }

  /** Reduces the charge to {@code blocks}, once no other block can be stored under it. */
  void limitCharge(List<Block> blocks) {
    long recordCount = blocks.stream().mapToLong(Block::getCappedRecords).sum();
    addCharge(blocks.size() - chargedBlockCount, recordCount - chargedRecords);
  }

  void releaseCharge() {
    addCharge(-chargedBlockCount, -chargedRecords);
    state = State.RELEASED;
  }

  private void addCharge(int addedBlockCount, long addedRecords) {
    chargedBlockCount += addedBlockCount;
    chargedRecords += addedRecords;
    worker.disk.addReservedBlocks(addedBlockCount);
    worker.addReservedRecords(addedRecords);
  }
}
