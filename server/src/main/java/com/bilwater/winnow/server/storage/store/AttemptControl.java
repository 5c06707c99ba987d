package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.AttemptUpdate;
import com.bilwater.winnow.protocol.message.AttemptWait;

/**
 * How readers and writers reach the attempt that they work for. Several threads of one attempt may
 * call it at once.
 */
@FunctionalInterface
public interface AttemptControl {
  /**
   * Throws if the attempt is cancelled or evicted. It may also block while another task has the
   * core, so the caller must hold no lock or permit that another task takes.
   */
  void checkCancellation();

  /** Returns whether a driver answers {@link #awaitUpdate}. */
  default boolean canAwaitUpdates() {
    return false;
  }

  /**
   * Reports {@code wait} to the driver, and returns the driver's next update for the attempt. That
   * update may answer another thread's wait, so the caller checks it, and calls again if necessary.
   *
   * @throws WinnowException if the attempt is cancelled or evicted meanwhile, or has no driver
   */
  default AttemptUpdate awaitUpdate(AttemptWait wait) {
    throw new WinnowException(
        ErrorCode.BLOCK_UNAVAILABLE, "The operation has no driver that could answer " + wait);
  }
}
