package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.FileLookup;
import com.bilwater.winnow.core.job.SuccessMarker;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.formats.source.InputStore;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.server.worker.task.InputCallExecutor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Answers the leader's repeated checks. Each job has one check at a time. */
final class MarkerChecker {
  /** Keeps a check short. The driver's listing compares the marker with every part. */
  private static final int MAX_CHECKED_ENTRIES = 1000;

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
      return calls.runCall(
          request.location(),
          () -> {
            if (request.location().startsWith(WorkerPartMode.SCHEME)) {
              return checkWorkerMarker(request.location());
            }
            requireCurrentMarker(request.location());
            return new Message.Ack();
          });
    } finally {
      pendingJobIds.remove(request.jobId());
    }
  }

  private Message checkWorkerMarker(String location) {
    String path = location.substring(WorkerPartMode.SCHEME.length());
    try {
      requireCurrentMarker(location);
    } catch (WinnowException failure) {
      if (failure.getCode() == ErrorCode.INPUT_NOT_READY
          && !FileLookup.isPresent(Path.of(path))
          && hasMarker(SuccessMarker.toFileGlob(location))) {
        return new TaskMessage.SiblingMarker(false);
      }
      throw failure;
    }
    return Files.isRegularFile(Path.of(path))
        ? new TaskMessage.SiblingMarker(true)
        : new Message.Ack();
  }

  private boolean hasMarker(String location) {
    try {
      inputs.requireMarker(location, 0);
      return true;
    } catch (WinnowException _) {
      return false;
    }
  }

  private void requireCurrentMarker(String location) {
    try {
      inputs.requireMarker(location, MAX_CHECKED_ENTRIES);
    } catch (WinnowException failure) {
      // The driver's listing reports any other failure, without waiting for the job's deadline.
      if (failure.getCode() == ErrorCode.INPUT_NOT_READY) {
        throw failure;
      }
      inputs.requireMarker(location, 0);
    }
  }
}
