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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Answers the leader's repeated checks. Each job has one check at a time. */
final class MarkerChecker {
  /** Keeps a check short. The driver's listing compares the marker with every part. */
  private static final int MAX_CHECKED_ENTRIES = 1000;

  /** Well below the leader's timeout, on a slow mount too. */
  private static final long MAX_SCAN_NANOS = 2_000_000_000;

  /** Ends the search for parts after about 20. */
  private static final long MAX_LISTING_BYTES = 2048;

  private final InputStore inputs;
  private final InputCallExecutor calls;
  private final long waitTimeoutMillis;
  private final Set<Long> pendingJobIds = ConcurrentHashMap.newKeySet();

  MarkerChecker(InputStore inputs, InputCallExecutor calls, long waitTimeoutMillis) {
    this.waitTimeoutMillis = waitTimeoutMillis;
    this.calls = calls;
    this.inputs = inputs;
  }

  Message checkMarker(TaskMessage.CheckMarker request) {
    if (!pendingJobIds.add(request.jobId())) {
      return new Message.Unreachable(true);
    }
    try {
      String location = request.location();
      return location.startsWith(WorkerPartMode.SCHEME)
          ? calls.runCall(location, () -> checkWorkerMarker(location))
          : checkSharedMarker(request);
    } finally {
      pendingJobIds.remove(request.jobId());
    }
  }

  private Message checkSharedMarker(TaskMessage.CheckMarker request) {
    String location = request.location();
    Message reply =
        calls.runCall(
            location,
            () -> {
              requireCurrentMarker(location);
              if (request.clientExport() != null && location.startsWith("/")) {
                request.clientExport().requireLaterMarker(Path.of(location));
              }
              return new Message.Ack();
            });
    if (SuccessMarker.requiresParts(location)) {
      requireParts(location);
    }
    return reply;
  }

  /** Leaves a search that exceeds {@link #MAX_SCAN_NANOS} to the driver's listing. */
  private void requireParts(String location) {
    boolean found =
        CompletableFuture.supplyAsync(
                () -> calls.runCall(location, () -> hasParts(location)), Thread::startVirtualThread)
            .orTimeout(MAX_SCAN_NANOS, TimeUnit.NANOSECONDS)
            .exceptionally(_ -> true)
            .join();
    if (!found) {
      throw SuccessMarker.createMissingParts(location);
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
    Content content = classifyParts(location);
    if (Files.isRegularFile(Path.of(path))) {
      content = content == Content.EMPTY_PARTS ? Content.EMPTY_FILE : Content.FILE;
    }
    return describeMarker(content, path);
  }

  private Message describeMarker(Content content, String path) {
    return new TaskMessage.WorkerMarker(
        content,
        SuccessMarker.resolvePath(Path.of(path)).toFile().lastModified(),
        waitTimeoutMillis);
  }

  private Content classifyParts(String location) {
    if (!hasParts(location)) {
      return Content.NO_PARTS;
    }
    try {
      return inputs.hasData(location) ? Content.PARTS : Content.EMPTY_PARTS;
    } catch (WinnowException _) {
      // The driver's listing reports the failure.
      return Content.PARTS;
    }
  }

  private boolean hasParts(String location) {
    try {
      return !inputs.listFiles(location, MAX_LISTING_BYTES).isEmpty();
    } catch (WinnowException failure) {
      // Otherwise the parts exceed MAX_LISTING_BYTES, or the driver's listing reports the failure.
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
