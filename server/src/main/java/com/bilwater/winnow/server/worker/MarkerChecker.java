package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.formats.source.InputStore;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Answers the leader's repeated checks. A hung mount occupies one thread per job. */
final class MarkerChecker {
  private final InputStore inputs;
  private final Set<Long> pendingJobIds = ConcurrentHashMap.newKeySet();

  MarkerChecker(InputStore inputs) {
    this.inputs = inputs;
  }

  Message checkMarker(TaskMessage.CheckMarker request) {
    if (!pendingJobIds.add(request.jobId())) {
      return new Message.Unreachable(true);
    }
    try {
      inputs.requireMarker(request.location());
      return new Message.Ack();
    } finally {
      pendingJobIds.remove(request.jobId());
    }
  }
}
