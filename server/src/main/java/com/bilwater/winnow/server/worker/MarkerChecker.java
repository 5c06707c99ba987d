package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.core.job.ExportLister;
import com.bilwater.winnow.formats.source.InputStore;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.server.worker.task.InputCallExecutor;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Answers the leader's repeated probes for a marker. Each job has one probe at a time. */
final class MarkerChecker {
  private final InputStore inputs;
  private final InputCallExecutor calls;
  private final Set<Long> pendingJobIds = ConcurrentHashMap.newKeySet();

  MarkerChecker(InputStore inputs, InputCallExecutor calls) {
    this.calls = calls;
    this.inputs = inputs;
  }

  Message checkMarker(TaskMessage.CheckMarker request) {
    if (!pendingJobIds.add(request.jobId())) {
      return new Message.Unreachable(true);
    }
    try {
      ExportLister lister = new ExportLister(inputs, request.location(), request.requirement());
      return new TaskMessage.MarkerReport(calls.runCall(request.location(), lister::readMarker));
    } finally {
      pendingJobIds.remove(request.jobId());
    }
  }
}
