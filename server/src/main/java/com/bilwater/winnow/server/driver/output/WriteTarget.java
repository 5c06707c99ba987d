package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.CapShare;
import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.driver.cluster.WorkerState;

/**
 * A worker that may hold a range of blocks which no writer has reported yet. Placement prefers
 * workers for which less is planned, but no promise depends on that plan.
 */
final class WriteTarget {
  final WorkerState worker;
  final long firstBlockId;
  final int blockCount;
  final CapShare share;
  private final long incarnation;
  private long plannedRecords;
  private int plannedBlockCount;

  WriteTarget(WorkerState worker, long firstBlockId, int blockCount, CapShare share) {
    this.worker = worker;
    this.firstBlockId = firstBlockId;
    this.blockCount = blockCount;
    this.share = share;
    incarnation = worker.getInfo().incarnation();
  }

  WriteGrant.Target describeTarget() {
    return new WriteGrant.Target(Holder.create(worker.getInfo()), share);
  }

  String getAddress() {
    return worker.getInfo().address();
  }

  boolean containsBlock(long blockId) {
    return blockId >= firstBlockId && blockId < firstBlockId + blockCount;
  }

  /** Returns whether the worker has not restarted since the grant. */
  boolean isCurrent() {
    return incarnation == worker.getInfo().incarnation();
  }

  /** Removes {@code block}, whose replica is charged by itself from now on, from the plan. */
  void recordStoredBlock(Block block) {
    setPlan(
        Math.max(0, plannedBlockCount - 1), Math.max(0, plannedRecords - block.getCappedRecords()));
  }

  void setPlan(int newBlockCount, long newRecordCount) {
    worker.disk.addPlannedBlocks(
        newBlockCount - plannedBlockCount, newRecordCount - plannedRecords);
    plannedBlockCount = newBlockCount;
    plannedRecords = newRecordCount;
  }
}
