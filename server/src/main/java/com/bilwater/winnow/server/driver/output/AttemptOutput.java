package com.bilwater.winnow.server.driver.output;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The quotas of one attempt, and the blocks that it has reported. */
public final class AttemptOutput {
  final WorkerState writer;

  /** Whether its round output must be fsynced. */
  final boolean durable;

  /** The quotas in which the attempt may still write. */
  final List<Quota> openQuotas = new ArrayList<>(1);

  /** The closed quotas whose blocks the writer is still copying. */
  final List<Quota> copyingQuotas = new ArrayList<>(0);

  final Map<Long, Block> blocksById = new LinkedHashMap<>();

  /** The totals of its reported blocks of {@code ROUND_RECORDS}. */
  long roundRecordCount;

  long roundByteCount;

  public AttemptOutput(WorkerState writer, boolean durable) {
    this.writer = writer;
    this.durable = durable;
  }

  /** Returns the open quota with {@code blockId}, if there is one. */
  @Nullable Quota findQuota(long blockId) {
    for (Quota quota : openQuotas) {
      if (quota.target.containsBlock(blockId)) {
        return quota;
      }
    }
    return null;
  }

  /** Returns the worker on which the attempt may be writing the block with {@code blockId}. */
  public @Nullable WorkerState findTarget(long blockId) {
    Quota quota = findQuota(blockId);
    return quota == null ? null : quota.target.worker;
  }

  public int countBlocks() {
    return blocksById.size();
  }

  public Block getBlock(long blockId) {
    return requireNonNull(blocksById.get(blockId));
  }

  public long getRoundRecordCount() {
    return roundRecordCount;
  }

  public long getRoundByteCount() {
    return roundByteCount;
  }
}
