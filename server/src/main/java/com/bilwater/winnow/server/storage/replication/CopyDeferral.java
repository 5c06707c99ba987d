package com.bilwater.winnow.server.storage.replication;

import com.bilwater.winnow.protocol.message.JobActivity;

/**
 * Decides when the blocks of a long load are copied. A copy takes more CPU time than parsing its
 * records, and the job waits for its slowest worker. Rounds start before acceptance and leave most
 * workers idle, so copies use those cores. See journal/loading.md.
 */
public final class CopyDeferral {
  /** A block of this age is copied whatever the workers are doing. */
  public static final long MAX_DELAY_MILLIS = 30_000;

  /** The time after which a target that has declined a copy is asked again. */
  static final long RETRY_MILLIS = 150;

  private static final int TOLERATED_BLOCK_COUNT = 16;

  private CopyDeferral() {}

  static boolean maySend(JobActivity writerActivity) {
    return writerActivity != JobActivity.READING_INPUT;
  }

  /** A target that has more to send than the writer spends its cores on that. */
  static boolean mayReceive(JobActivity targetActivity, int targetBacklog, int writerBacklog) {
    return targetActivity == JobActivity.IDLE
        && targetBacklog <= writerBacklog + TOLERATED_BLOCK_COUNT;
  }
}
