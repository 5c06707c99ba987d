package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.FileLookup;
import com.bilwater.winnow.core.job.SuccessMarker;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.formats.source.InputStore;
import com.bilwater.winnow.formats.source.S3Location;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskMessage.WorkerMarker.Content;
import com.bilwater.winnow.server.worker.task.InputCallExecutor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Answers the leader's repeated checks. Each job has one check at a time. */
final class MarkerChecker {
  /** Keeps a check short. The driver's listing compares the marker with every part. */
  private static final int MAX_CHECKED_ENTRIES = 1000;

  /** Well below the leader's timeout, on a slow mount too. */
  private static final long MAX_SCAN_NANOS = 2_000_000_000;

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
            if (request.clientExport() != null && request.location().startsWith("/")) {
              request.clientExport().requireLaterMarker(Path.of(request.location()));
            }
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
        return describeMarker(Content.NO_PATH, SuccessMarker.toFileGlob(path));
      }
      throw failure;
    }
    return describeMarker(
        Files.isRegularFile(Path.of(path))
            ? Content.FILE
            : hasParts(location) ? Content.PARTS : Content.NO_PARTS,
        path);
  }

  private static Message describeMarker(Content content, String path) {
    return new TaskMessage.WorkerMarker(
        content, SuccessMarker.resolvePath(Path.of(path)).toFile().lastModified());
  }

  private boolean hasParts(String location) {
    try {
      return !inputs.listFiles(location, 0).isEmpty();
    } catch (WinnowException failure) {
      // The first part exceeds the limit of this listing.
      return failure.getCode() != ErrorCode.INPUT_NOT_FOUND;
    }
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
    // S3 lists a whole page at once.
    long entryCount =
        location.startsWith(S3Location.SCHEME) ? MAX_CHECKED_ENTRIES : measureEntryLimit(location);
    try {
      inputs.requireMarker(location, entryCount);
    } catch (WinnowException failure) {
      // The driver's listing reports any other failure, without waiting for the job's deadline.
      if (failure.getCode() == ErrorCode.INPUT_NOT_READY) {
        throw failure;
      }
      inputs.requireMarker(location, 0);
    }
  }

  /** An entry takes about as many lookups as the marker. */
  private long measureEntryLimit(String location) {
    long startNanos = System.nanoTime();
    inputs.requireMarker(location, 0);
    return Math.min(
        MAX_CHECKED_ENTRIES, MAX_SCAN_NANOS / Math.max(1, System.nanoTime() - startNanos));
  }
}
