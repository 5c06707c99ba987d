package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.protocol.message.Attempt;

/**
 * The jobs of one batch and priority, or a job without a batch. Groups of equal priority share a
 * worker equally. Within a group no task preempts another, because only the group's end matters.
 */
record ShareGroup(int priority, long id) {
  static ShareGroup findGroup(Attempt attempt) {
    return new ShareGroup(attempt.jobPriority(), attempt.shareGroupId());
  }
}
