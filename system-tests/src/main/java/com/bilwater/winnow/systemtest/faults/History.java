package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The operations of concurrent clients, on one monotonic clock. It is stored as JSON lines. */
final class History {
  private final long originNanos = System.nanoTime();
  private final Queue<Operation> operations = new ConcurrentLinkedQueue<>();

  long getTimeMicros() {
    return (System.nanoTime() - originNanos) / 1000;
  }

  /** Records an operation that ends now with a {@link JobStatus}, a digest or a {@link Reason}. */
  void recordOperation(
      Operation.Type type, String requestId, String jobName, long startMicros, Object outcome) {
    operations.add(
        new Operation(
            type,
            requestId,
            jobName,
            startMicros,
            getTimeMicros(),
            outcome instanceof JobStatus status ? status : null,
            outcome instanceof String digest ? digest : null,
            outcome instanceof Reason error ? error : null));
  }

  List<Operation> getOperations() {
    return List.copyOf(operations);
  }

  void writeOperations(Path file) throws IOException {
    Files.write(file, operations.stream().map(ApiJson.GSON::toJson).toList());
  }
}
