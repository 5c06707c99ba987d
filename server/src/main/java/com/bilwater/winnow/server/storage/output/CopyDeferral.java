package com.bilwater.winnow.server.storage.output;

import org.jspecify.annotations.Nullable;

/**
 * Decides how long the copies of one job's input may wait for idle cores on one worker. Rounds
 * start before acceptance, so only publication waits for these copies. See journal/loading.md.
 */
final class CopyDeferral {
  /** The copies of a short load overlap its parsing, because little idle time follows it. */
  static final long MIN_LOAD_MILLIS = 2000;

  /** Well below the time after which a driver takes over the copies of a quota. */
  static final long MAX_DEFERRAL_MILLIS = 40_000;

  /** About 2 GiB, which are likely to be still in the page cache when they are sent. */
  static final int MAX_DEFERRED_BLOCKS = 256;

  /** An input block's number on its worker, and the time at which it was complete. */
  record Ticket(long blockNumber, long writtenMillis) {}

  private long blockCount;
  private long firstBlockMillis;
  private long lastBlockMillis;

  /** Returns null for a block that is copied at once, to any successor. */
  @Nullable Ticket addBlock(long nowMillis) {
    firstBlockMillis = blockCount == 0 ? nowMillis : firstBlockMillis;
    lastBlockMillis = nowMillis;
    blockCount++;
    return nowMillis - firstBlockMillis < MIN_LOAD_MILLIS
        ? null
        : new Ticket(blockCount, nowMillis);
  }

  /** Returns whether a further block would belong to the same load. */
  boolean isLoading(long nowMillis) {
    return blockCount > 0 && nowMillis - lastBlockMillis < MIN_LOAD_MILLIS;
  }

  /** A block may wait until the worker's load has been over for as long as it took. */
  boolean isDeferrable(Ticket ticket, long nowMillis) {
    return nowMillis - lastBlockMillis < lastBlockMillis - firstBlockMillis
        && nowMillis - ticket.writtenMillis() < MAX_DEFERRAL_MILLIS
        && blockCount - ticket.blockNumber() < MAX_DEFERRED_BLOCKS;
  }
}
