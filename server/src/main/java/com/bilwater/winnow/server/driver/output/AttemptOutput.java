package com.bilwater.winnow.server.driver.output;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The grants of one attempt, and the blocks that it has reported. */
public final class AttemptOutput {
  final WorkerState writer;

  /** Whether its round output must be fsynced. */
  public final boolean durable;

  /** The grants in which the attempt may still write. */
  final List<Grant> openGrants = new ArrayList<>(1);

  /** The closed grants whose blocks the writer is still copying. */
  final List<Grant> copyingGrants = new ArrayList<>(0);

  final Map<Long, Block> blocksById = new LinkedHashMap<>();

  /** The totals of its reported blocks of {@code ROUND_RECORDS}. */
  long roundRecordCount;

  long roundByteCount;

  public AttemptOutput(WorkerState writer, boolean durable) {
    this.writer = writer;
    this.durable = durable;
  }

  /** Returns the range of an open grant with {@code blockId}, if there is one. */
  Grant.@Nullable Range findRange(long blockId) {
    return openGrants.stream()
        .map(grant -> grant.findRange(blockId))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns the worker on which the attempt may be writing the block with {@code blockId}. */
  public @Nullable WorkerState findTarget(long blockId) {
    Grant.Range range = findRange(blockId);
    return range == null ? null : range.target().worker;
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
