package com.bilwater.winnow.server.storage.output;

/**
 * Decides how long the copies of one job's input may wait for idle cores on one worker. Rounds
 * start before acceptance, so only publication waits for these copies. See journal/loading.md.
 */
final class CopyDeferral {
  /** The time without a new block after which a load may be over. */
  private static final long MAX_BLOCK_INTERVAL_MILLIS = 2000;

  /** Well below the time after which a driver takes over the copies of a quota. */
  static final long MAX_DEFERRAL_MILLIS = 40_000;

  /** About 2 GiB, which are likely to be still in the page cache when they are sent. */
  static final int MAX_DEFERRED_BLOCKS = 256;

  /** An input block's number on its worker, and the time at which it was complete. */
  record Ticket(long blockNumber, long writtenMillis) {}

  private long blockCount;
  private long firstBlockMillis;
  private long lastBlockMillis;

  Ticket addBlock(long nowMillis) {
    firstBlockMillis = blockCount == 0 ? nowMillis : firstBlockMillis;
    lastBlockMillis = nowMillis;
    return new Ticket(++blockCount, nowMillis);
  }

  /** Returns whether a further block would belong to the same load. */
  boolean isLoading(long nowMillis) {
    return blockCount > 0 && nowMillis - lastBlockMillis < MAX_BLOCK_INTERVAL_MILLIS;
  }

  /** A block may wait until the worker's load has been over for as long as it took. */
  boolean isDeferrable(Ticket ticket, long nowMillis) {
    return (isLoading(nowMillis)
            || nowMillis - lastBlockMillis < lastBlockMillis - firstBlockMillis)
        && nowMillis - ticket.writtenMillis() < MAX_DEFERRAL_MILLIS
        && blockCount - ticket.blockNumber() < MAX_DEFERRED_BLOCKS;
  }
}
