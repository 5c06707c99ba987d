package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.BlockQuota;
import java.util.ArrayList;
import java.util.List;

/** A {@link BlockQuota} that the driver has granted, and its reservations. */
final class Quota {
  final AttemptOutput output;
  final BlockQuota grant;
  final Reservation target;

  /** Emptied when the writer has reported its copies, or the driver has taken them over. */
  final List<Reservation> successors;

  /** The reported blocks of round output. */
  final List<Block> roundBlocks = new ArrayList<>();

  long closedMillis = Long.MAX_VALUE;

  Quota(AttemptOutput output, BlockQuota grant, Reservation target, List<Reservation> successors) {
    this.output = output;
    this.grant = grant;
    this.target = target;
    this.successors = successors;
  }
}
