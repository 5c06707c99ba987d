package com.bilwater.winnow.server.worker.input;

import com.bilwater.winnow.formats.table.TableWait;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.server.worker.task.InputCallExecutor;
import com.bilwater.winnow.stores.source.InputStore;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Answers the leader's repeated probes for a marker. Each job has one probe at a time. */
public final class MarkerChecker {
  private final InputStore inputs;
  private final InputCallExecutor calls;
  private final Set<Long> pendingJobIds = ConcurrentHashMap.newKeySet();

  public MarkerChecker(InputStore inputs, InputCallExecutor calls) {
    this.calls = calls;
    this.inputs = inputs;
  }

  public Message checkMarker(TaskMessage.CheckMarker request) {
    if (!pendingJobIds.add(request.jobId())) {
      return new Message.Unreachable(true);
    }
    try {
      return new TaskMessage.MarkerReport(
          calls.runCall(
              request.location(),
              () -> TableWait.readMarker(inputs, request.location(), request.requirement())));
    } finally {
      pendingJobIds.remove(request.jobId());
    }
  }
}
