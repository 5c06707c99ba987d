package com.bilwater.winnow.protocol.message;

import java.util.List;

/** The request from a driver to a worker's task executor, and its reply. */
public sealed interface TaskMessage extends Message {
  /**
   * Starts, cancels and queries attempts. A driver sends it when it has a change, and about every
   * 100 ms while it has attempts on the worker. The worker remembers a finished or cancelled
   * attempt for some minutes and never starts one twice. It cancels attempts that no request has
   * named for a minute.
   */
  record UpdateAttempts(
      JobLease lease,
      String driverAddress,
      List<Attempt> started,
      List<Long> cancelledIds,
      List<Long> queriedIds)
      implements TaskMessage {}

  /** The status of each attempt that the request named. */
  record AttemptStatuses(List<AttemptStatus> statuses) implements TaskMessage {}
}
